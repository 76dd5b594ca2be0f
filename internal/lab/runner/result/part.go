package result

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/lab/runner/plan"
	"bitlark.example/bitlark/internal/lab/runner/telemetry"
	"bitlark.example/bitlark/internal/lab/runner/timetable"
)

// Part is the result of a worker, of a host, or of several of them.
type Part struct {
	Spec plan.Spec
	// Hosts holds the indexes of the hosts whose complete results are included.
	Hosts  []int
	Client *ClientFigures
	// History is a summary in the format of package history.
	History []byte
	// Seconds holds the load of the nodes in each second of the measured period.
	Seconds     []telemetry.Load
	Processes   []ProcessUsage
	HostUsages  []HostUsage
	HostRecords []*timetable.HostRecord
	Faults      []Fault
	// RaidSamples come from the first host.
	RaidSamples []RaidSample
	// Failures lists what went wrong apart from the promises, such as the crash of a node.
	Failures []string
}

// RoleWorker is the role of a load worker in ProcessUsage.
const RoleWorker = timetable.RoleWorker

// ProcessUsage is the resource use of one process in the measured period.
type ProcessUsage struct {
	ID   string       `json:"id"`
	Role cluster.Role `json:"role"`
	Host int          `json:"host"`
	// MeanCores and PeakCores are CPU time per second, over the period and in its busiest second.
	MeanCores       float64 `json:"mean_cores"`
	PeakCores       float64 `json:"peak_cores"`
	PeakMemoryBytes int64   `json:"peak_memory_bytes"`
	// ControlBytesPerSecond is all that the process sent to other nodes, except segment bodies.
	ControlBytesPerSecond float64 `json:"control_bytes_per_second"`
}

// Fault records the nodes that a fault hit. Times count from the start of the
// measured period.
type Fault struct {
	// Event is the index in Scenario.Events.
	Event int
	Nodes []cluster.NodeID
	// End is when the fault was undone. It equals Start for a kill without a restart.
	Start, End time.Duration
	Snapshot   Snapshot
}

// RaidSample is the state of the first raid's stream, as the admin API reports it.
type RaidSample struct {
	Second, ViewerCount, ReplicaCount int
}

// WriteFile saves p as compressed JSON. The file appears at path only when it is complete.
func (p *Part) WriteFile(path string) error {
	file, err := os.Create(path + ".partial")
	if err != nil {
		return fmt.Errorf("create result: %w", err)
	}
	compressor := gzip.NewWriter(file)
	if err := errors.Join(json.NewEncoder(compressor).Encode(p), compressor.Close(), file.Close()); err != nil {
		return fmt.Errorf("write result %s: %w", path, err)
	}
	return os.Rename(file.Name(), path)
}

// ReadFile loads a Part that WriteFile has saved.
func ReadFile(path string) (*Part, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("open result: %w", err)
	}
	defer file.Close()
	decompressor, err := gzip.NewReader(file)
	if err != nil {
		return nil, fmt.Errorf("decompress result %s: %w", path, err)
	}
	var part Part
	if err := json.NewDecoder(decompressor).Decode(&part); err != nil {
		return nil, fmt.Errorf("decode result %s: %w", path, err)
	}
	if part.Client == nil || part.Client.Measurements == nil {
		return nil, fmt.Errorf("result %s has no client measurements", path)
	}
	return &part, nil
}
