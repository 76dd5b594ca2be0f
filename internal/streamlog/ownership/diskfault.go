package ownership

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"syscall"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/streamlog/logpb"
)

// A fault completes the sentence "the disk of server ID ...". It has no path, because publishers see it.
const (
	faultFull     = "is full"
	faultReadOnly = "is read-only"
	faultStalled  = "is stalled"
	faultSlow     = "is slower than its streams"
)

const (
	// diskReportLifetime covers prepareRetryInterval, and a whole upload at a server that forwards it.
	diskReportLifetime = 7 * time.Second
	// readFaultLifetime covers the interval of the scrub, which repeats a failed read.
	readFaultLifetime = 30 * time.Second
)

// ErrDiskStalled is the cause of a write that has not returned in time.
var ErrDiskStalled = errors.New("the disk is stalled")

type diskReport struct {
	fault      string
	reportedAt time.Time
}

func (r diskReport) getFault(now time.Time, lifetime time.Duration) string {
	if now.Sub(r.reportedAt) > lifetime {
		return ""
	}
	return r.fault
}

// diskFaults names the causes of diskHealth, and the faults of other servers.
// Except for probeFault and readFault, it serves only messages to operators and publishers.
type diskFaults struct {
	// writeFault is from the latest failed write, and probeFault from the latest probe.
	writeFault, probeFault string
	readFault              diskReport
	// latestBodyBytes is the size of the latest segment whose write has started.
	latestBodyBytes int
	byServer        map[cluster.NodeID]diskReport
}

// describeWriteError returns the fault that err shows, or "" for nil.
func describeWriteError(err error) string {
	switch {
	case err == nil:
		return ""
	case errors.Is(err, syscall.ENOSPC), errors.Is(err, syscall.EDQUOT):
		return faultFull
	case errors.Is(err, syscall.EROFS):
		return faultReadOnly
	case errors.Is(err, ErrDiskStalled):
		return faultStalled
	}
	return "fails writes" + formatErrno(err)
}

func formatErrno(err error) string {
	if errno, found := errors.AsType[syscall.Errno](err); found {
		return " (" + errno.Error() + ")"
	}
	return ""
}

// getBlockingFault returns why the disk stores no segment, or "".
func (d *diskHealth) getBlockingFault(now time.Time) string {
	switch {
	case d.stalled:
		return faultStalled
	case now.Before(d.backoffUntil):
		return d.faults.writeFault
	case now.Before(d.slowUntil):
		return faultSlow
	}
	return d.faults.probeFault
}

// GetDiskFault returns the fault of this server's disk, or "".
func (n *Node) GetDiskFault() string {
	return cmp.Or(n.disk.getBlockingFault(n.now), n.disk.faults.readFault.getFault(n.now, readFaultLifetime))
}

// GetLatestBodyBytes returns the size of the latest segment that this server has tried to store.
func (n *Node) GetLatestBodyBytes() int { return n.disk.faults.latestBodyBytes }

// HandleDiskProbe reports the outcome of a test write. A disk that was full or read-only needs no backoff once it accepts one.
func (n *Node) HandleDiskProbe(now time.Time, err error) {
	n.beginEvent(now)
	if previous := n.disk.faults.probeFault; err == nil && (previous == faultFull || previous == faultReadOnly) {
		n.disk.backoffUntil = now
	}
	n.disk.faults.probeFault = describeWriteError(err)
}

func hasDiskReport(message *logpb.Message) bool {
	return message.GetPong() != nil || message.GetPrepared() != nil
}

// HandleDiskReport records the fault of the disk of server id, which is "" for a working disk.
func (n *Node) HandleDiskReport(id cluster.NodeID, fault string) {
	faults := &n.disk.faults
	if fault == "" {
		delete(faults.byServer, id)
		return
	}
	if faults.byServer == nil {
		faults.byServer = make(map[cluster.NodeID]diskReport)
	}
	faults.byServer[id] = diskReport{fault, n.now}
}

// ListDiskFaults returns the known faults of the holders of a stream and of the candidates for its next epoch, by server ID.
func (n *Node) ListDiskFaults(name string) map[string]string {
	s := n.streamsByName[name]
	if s == nil {
		return nil
	}
	var ids []cluster.NodeID
	if !s.record.Retired {
		ids = append(ids, s.record.Owner.ID, s.record.Backup.ID)
	}
	if s.coordinator.transition != nil {
		for _, c := range s.coordinator.transition.candidates {
			ids = append(ids, c.holder.ID)
		}
	}
	faults := make(map[string]string)
	for _, id := range ids {
		fault := n.disk.faults.byServer[id].getFault(n.now, diskReportLifetime)
		if id == n.self.ID {
			fault = n.disk.getBlockingFault(n.now)
		}
		if fault != "" {
			faults[string(id)] = fault
		}
	}
	return faults
}

// ExplainDiskFaults returns the error of an upload that has timed out while ListDiskFaults is not empty, or nil.
func (n *Node) ExplainDiskFaults(name string) *api.Problem {
	faults := n.ListDiskFaults(name)
	if len(faults) == 0 {
		return nil
	}
	var causes []string
	for _, id := range slices.Sorted(maps.Keys(faults)) {
		causes = append(causes, fmt.Sprintf("the disk of server %s %s", id, faults[id]))
	}
	return newUnavailable("stream %q cannot be saved: %s", name, strings.Join(causes, "; "))
}
