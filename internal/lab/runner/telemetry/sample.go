// Package telemetry carries the measurements that each child process sends to its parent once a
// second, as lines of JSON on its standard output.
package telemetry

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/prometheus/procfs"
)

// Sample describes one process. Counters cover the time since the process's previous sample.
type Sample struct {
	// At lies in the first half of a wall-clock second, unless the process was delayed.
	At      time.Time
	CPUTime time.Duration
	// MemoryBytes is resident anonymous memory, which excludes the executable's shared pages.
	MemoryBytes int64
	Load
	// Counters holds increases. While completeSample runs, it holds totals instead.
	Counters Counters `json:",omitempty"`
	Symptoms Symptoms `json:",omitzero"`
}

// Load holds the fields of a Sample that can be summed over processes.
type Load struct {
	// ControlBytes and CopyBytes are sent to other nodes. CopyBytes is payload at full size.
	ControlBytes int64 `json:",omitempty"`
	CopyBytes    int64 `json:",omitempty"`
	// InterRegionCopyBytes is the part of CopyBytes that goes to other regions, and IntercontinentalBytes to other continents.
	InterRegionCopyBytes  int64 `json:",omitempty"`
	IntercontinentalBytes int64 `json:",omitempty"`
	// ViewerCount is the number of slots of a server.
	ViewerCount  int `json:",omitempty"`
	ReplicaCount int `json:",omitempty"`
	// ServerReplicaCount is the ReplicaCount of one server. AddLoad keeps the highest.
	ServerReplicaCount int `json:",omitempty"`
	// UnrepairedCount is the number of window segments that have no second copy.
	UnrepairedCount int `json:",omitempty"`
	// RepairAge is the age of the oldest unfinished repair. AddLoad keeps the highest.
	RepairAge time.Duration `json:",omitempty"`
	// ReservedShare is the ratio of reserved viewer bitrate to capacity. AddLoad keeps the highest.
	ReservedShare float64 `json:",omitempty"`
	// NodeCPUTime is measured by the nodes' parent.
	NodeCPUTime time.Duration `json:",omitempty"`

	// The remaining fields are those of a worker.
	AudienceSize       int   `json:",omitempty"`
	WaitingViewerCount int   `json:",omitempty"`
	DeliveryCount      int64 `json:",omitempty"`
	UploadCount        int64 `json:",omitempty"`
	RetryCount         int64 `json:",omitempty"`
}

// AddLoad accumulates other.
func (l *Load) AddLoad(other Load) {
	l.ControlBytes += other.ControlBytes
	l.CopyBytes += other.CopyBytes
	l.InterRegionCopyBytes += other.InterRegionCopyBytes
	l.IntercontinentalBytes += other.IntercontinentalBytes
	l.ViewerCount += other.ViewerCount
	l.ReplicaCount += other.ReplicaCount
	l.ServerReplicaCount = max(l.ServerReplicaCount, other.ServerReplicaCount)
	l.UnrepairedCount += other.UnrepairedCount
	l.RepairAge = max(l.RepairAge, other.RepairAge)
	l.ReservedShare = max(l.ReservedShare, other.ReservedShare)
	l.NodeCPUTime += other.NodeCPUTime
	l.AudienceSize += other.AudienceSize
	l.WaitingViewerCount += other.WaitingViewerCount
	l.DeliveryCount += other.DeliveryCount
	l.UploadCount += other.UploadCount
	l.RetryCount += other.RetryCount
}

// SendSamples writes a Sample of this process to output each second, until ctx ends. completeSample sets Load and Symptoms.
func SendSamples(ctx context.Context, output io.Writer, completeSample func(*Sample) error) error {
	self, err := procfs.Self()
	if err != nil {
		return fmt.Errorf("open the process's /proc entry: %w", err)
	}
	// A random phase keeps the processes of a host from sampling at the same instant.
	origin := time.Now()
	origin = origin.Add(rand.N(time.Second/2) - time.Duration(origin.Nanosecond()))
	encoder := json.NewEncoder(output)
	var previousCPUTime time.Duration
	previousTotals := make(Counters)
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(time.Second - time.Since(origin)%time.Second):
		}
		sample := Sample{At: origin.Add(time.Since(origin)), Counters: readProcessTotals()}
		// A process that has run out of file descriptors cannot read /proc, and must keep running.
		// Its CPU time then counts in a later sample.
		if stat, err := self.Stat(); err == nil {
			cpuTime := time.Duration(stat.CPUTime() * float64(time.Second))
			sample.CPUTime, previousCPUTime = cpuTime-previousCPUTime, cpuTime
		}
		if status, err := self.NewStatus(); err == nil {
			sample.MemoryBytes = int64(status.RssAnon)
		}
		if err := completeSample(&sample); err != nil {
			return err
		}
		sample.Counters = previousTotals.takeIncreases(sample.Counters)
		if err := encoder.Encode(sample); err != nil {
			return fmt.Errorf("send sample: %w", err)
		}
	}
}
