// Package saturation detects that a process gets less CPU time than it needs.
package saturation

import (
	"context"
	"fmt"
	"log/slog"
	"math/bits"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"bitlark.example/bitlark/internal/idle"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
)

// A probe waits for a timer and then for the network poller, so it passes the same queues as a request, whatever
// limits the process: its cores, a quota or other programs. journal/cpu-admission.md explains the values.
const (
	probeInterval = 50 * time.Millisecond
	// A delay below minCountedDelay is the normal jitter of a timer.
	minCountedDelay = 10 * time.Millisecond
	// windowLength is the number of probe intervals in the period of the load.
	windowLength = int(timeouts.SegmentDuration / probeInterval)
	// minDelayedCount intervals of the window must have had a queue.
	minDelayedCount = windowLength * 2 / 3
)

// Monitor probes the scheduler while Run is active.
type Monitor struct {
	logger           *slog.Logger
	queue            *idle.Queue
	delayedIntervals uint64 // One bit for each probe interval, the newest lowest. Owned by Run.
	warningLog       rate.Sometimes
	isSaturated      atomic.Bool
	probe            atomic.Pointer[probe] // Nil before Run.
}

// probe is the outstanding probe.
type probe struct {
	dueAt         time.Time
	previousDelay time.Duration
}

// NewMonitor returns a Monitor that logs saturation, and reports it to queue. Deliveries that wait
// there count as a late probe.
func NewMonitor(logger *slog.Logger, queue *idle.Queue) *Monitor {
	return &Monitor{logger: logger, queue: queue, warningLog: rate.Sometimes{Interval: time.Minute}}
}

// IsSaturated reports whether goroutines have had to wait for a core for most of the last segment duration.
func (m *Monitor) IsSaturated() bool { return m.isSaturated.Load() }

// GetQueueDelay returns the delay of the last probe, or that of the outstanding one if it is longer.
func (m *Monitor) GetQueueDelay() time.Duration {
	if current := m.probe.Load(); current != nil {
		return max(current.previousDelay, time.Since(current.dueAt))
	}
	return 0
}

// Run returns nil within one probe of the end of ctx.
func (m *Monitor) Run(ctx context.Context) error {
	waiter, err := idle.NewWaiter()
	if err != nil {
		return err
	}
	defer waiter.Close()
	for delay := time.Duration(0); ctx.Err() == nil; {
		dueAt := time.Now().Add(timing.GetTimeUntilTick(probeInterval))
		m.probe.Store(&probe{dueAt, delay})
		time.Sleep(time.Until(dueAt))
		if err := waiter.WaitForProcessor(); err != nil {
			return fmt.Errorf("send a CPU probe: %w", err)
		}
		delay = time.Since(dueAt)
		m.recordProbe(delay)
	}
	return nil
}

func (m *Monitor) recordProbe(delay time.Duration) {
	// One stall, however long, is no saturation.
	intervalCount := min(1+int(max(delay, 0)/probeInterval), minDelayedCount/2)
	if m.delayedIntervals <<= intervalCount; delay >= minCountedDelay || m.queue.HasTask(idle.ClassDelivery) {
		m.delayedIntervals |= 1<<intervalCount - 1
	}
	isSaturated := bits.OnesCount64(m.delayedIntervals&(1<<windowLength-1)) >= minDelayedCount
	m.queue.SetSaturated(isSaturated)
	if m.isSaturated.Store(isSaturated); isSaturated {
		m.warningLog.Do(func() { m.logger.Warn("process lacks CPU time", "queue_delay", delay) })
	}
}
