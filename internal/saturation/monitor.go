// Package saturation detects that a process gets less CPU time than it needs.
package saturation

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"bitlark.example/bitlark/internal/timing"
)

// A probe is a byte that a timer writes to a pipe, so it waits in the same queues as a request. The share
// of time in which a probe is delayed estimates the utilization, whatever limits the process: its
// cores, a quota or other programs. journal/overload-recovery.md has the measurements behind the values.
const (
	probeInterval = 50 * time.Millisecond
	// A delay below minCountedDelay is the normal jitter of a timer.
	minCountedDelay = 10 * time.Millisecond
	// maxProbeWeight keeps one stall, however long, from counting as saturation.
	maxProbeWeight = 300 * time.Millisecond
	// averagingTime is the time constant of the moving average, and the usual period of segments.
	averagingTime = 2 * time.Second
	// queuedShare is what a probe counts while work waits in an ordered queue, which tolerates longer bursts.
	queuedShare = 0.5
	enterShare  = 0.25
	exitShare   = 0.12
)

// Monitor probes the scheduler while Run is active.
type Monitor struct {
	logger       *slog.Logger
	hasQueue     func() bool
	delayedShare float64 // Owned by Run.
	isSaturated  atomic.Bool
}

// NewMonitor returns a Monitor that logs each change of its state. hasQueue reports whether work is
// waiting for a processor in a queue of the program's own.
func NewMonitor(logger *slog.Logger, hasQueue func() bool) *Monitor {
	return &Monitor{logger: logger, hasQueue: hasQueue}
}

// IsSaturated reports whether goroutines have had to wait for a core for a quarter of the last seconds.
func (m *Monitor) IsSaturated() bool { return m.isSaturated.Load() }

// Run returns nil within one probe of the end of ctx.
func (m *Monitor) Run(ctx context.Context) error {
	reader, writer, err := os.Pipe()
	if err != nil {
		return fmt.Errorf("open the pipe for CPU probes: %w", err)
	}
	defer reader.Close()
	defer writer.Close()
	for signal := make([]byte, 1); ctx.Err() == nil; {
		startedAt := time.Now()
		time.AfterFunc(probeInterval, func() { _, _ = writer.Write([]byte{0}) }) // An empty pipe takes one byte.
		if _, err := reader.Read(signal); err != nil {
			return fmt.Errorf("read a CPU probe: %w", err)
		}
		m.recordProbe(time.Since(startedAt) - probeInterval)
	}
	return nil
}

func (m *Monitor) recordProbe(delay time.Duration) {
	duration, share := probeInterval+delay, 0.0
	if delay >= minCountedDelay {
		// The queue existed for about as long before the probe woke as after.
		share = min(2*delay.Seconds()/duration.Seconds(), 1)
	}
	if m.hasQueue() {
		share = max(share, queuedShare)
	}
	weight := 1 - timing.ComputeDecay(min(duration, maxProbeWeight), averagingTime)
	m.delayedShare += weight * (share - m.delayedShare)
	if m.delayedShare >= enterShare && !m.isSaturated.Swap(true) {
		m.logger.Warn("process lacks CPU time", "delayed_share", m.delayedShare)
	} else if m.delayedShare <= exitShare && m.isSaturated.Swap(false) {
		m.logger.Info("process has enough CPU time again")
	}
}
