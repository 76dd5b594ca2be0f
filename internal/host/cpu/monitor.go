package cpu

import (
	"context"
	"fmt"
	"log/slog"
	"math/bits"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
)

// A probe waits for a timer and then for the network poller, so it passes the same queues as a request, whatever
// limits the process: its cores, a quota or other programs. journal/cpu-admission.md explains the values.
const (
	probeInterval = 50 * time.Millisecond
	// windowLength is the number of probe intervals in the period of the load.
	windowLength = int(timeouts.SegmentDuration / probeInterval)
	windowMask   = 1<<windowLength - 1
	// minDelayedCount intervals of the window must have had a queue.
	minDelayedCount = windowLength * 2 / 3
	// maxHandshakeLimit handshakes in one probe interval need about 50 cores.
	maxHandshakeLimit = 4096
	// recoveryMask selects the intervals in which a resume and a queue must coincide for Queue.IsRecovering.
	recoveryMask = 1<<(windowLength/4) - 1
)

// maxDeliveryBacklog is how long handshakes may keep admitted viewers waiting.
const maxDeliveryBacklog = timeouts.SegmentDuration / 2

// Monitor probes the scheduler while Run is active.
type Monitor struct {
	logger      *slog.Logger
	queue       *Queue
	onCongested func(now time.Time)

	isSaturated, isCongested atomic.Bool
	probe                    atomic.Pointer[probe] // Nil before Run.

	// Run owns the fields below. The intervals have one bit for each probe interval, the newest lowest.
	delayedIntervals, limitedIntervals, resumeIntervals uint64
	// deliveryBacklog is the time for which deliveries have waited without a break, and pausedTime the time without a handshake.
	deliveryBacklog, pausedTime time.Duration
	handshakeLimit              int64
	warningLog                  rate.Sometimes
}

// probe is the outstanding probe.
type probe struct {
	dueAt         time.Time
	previousDelay time.Duration
}

// NewMonitor returns a Monitor that logs saturation, and reports it to queue. Deliveries that wait
// there count as a late probe. It calls onCongested after each probe while IsCongested is true.
func NewMonitor(logger *slog.Logger, queue *Queue, onCongested func(now time.Time)) *Monitor {
	return &Monitor{logger: logger, queue: queue, onCongested: onCongested, handshakeLimit: maxHandshakeLimit, warningLog: rate.Sometimes{Interval: time.Minute}}
}

// IsSaturated reports whether goroutines have had to wait for a core for most of the last segment duration.
func (m *Monitor) IsSaturated() bool { return m.isSaturated.Load() }

// IsCongested reports whether the process is saturated, or has limited handshakes during the last segment duration.
func (m *Monitor) IsCongested() bool { return m.isCongested.Load() }

// GetQueueDelay returns the delay of the last probe, or that of the outstanding one if it is longer.
func (m *Monitor) GetQueueDelay() time.Duration {
	if current := m.probe.Load(); current != nil {
		return max(current.previousDelay, time.Since(current.dueAt))
	}
	return 0
}

// Run returns nil within one probe of the end of ctx.
func (m *Monitor) Run(ctx context.Context) error {
	waiter, err := NewWaiter()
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
		m.queue.RecordDelay(delay)
		m.recordProbe(delay)
	}
	return nil
}

func (m *Monitor) recordProbe(delay time.Duration) {
	// One stall, however long, is no saturation.
	intervalCount := min(1+int(max(delay, 0)/probeInterval), minDelayedCount/2)
	isLate, hasDeliveries := delay >= MinQueueDelay, m.queue.HasTask(ClassDelivery)
	if m.delayedIntervals <<= intervalCount; isLate || hasDeliveries {
		m.delayedIntervals |= 1<<intervalCount - 1
	}
	isSaturated := bits.OnesCount64(m.delayedIntervals&windowMask) >= minDelayedCount
	if m.isSaturated.Store(isSaturated); isSaturated {
		m.warningLog.Do(func() { m.logger.Warn("process lacks CPU time", "queue_delay", delay) })
	}
	m.adjustHandshakeLimit(isLate || isSaturated && hasDeliveries)
	limit := m.orderHandshakes(intervalCount, delay, hasDeliveries)
	if m.limitedIntervals <<= intervalCount; m.queue.LimitHandshakes(limit) {
		m.limitedIntervals |= 1
	}
	isCongested := isSaturated || m.limitedIntervals&windowMask != 0
	if m.isCongested.Store(isCongested); isCongested {
		m.onCongested(time.Now())
	}
}

// adjustHandshakeLimit gives handshakes the CPU time that other work leaves, also on cores that are shared with
// other processes. They can make half of the probes late, which is less than saturation. One handshake for each
// probe remains, because its client may be a publisher or an operator.
func (m *Monitor) adjustHandshakeLimit(hasQueue bool) {
	if hasQueue {
		m.handshakeLimit = max(m.handshakeLimit/2, 1)
	} else {
		m.handshakeLimit = min(m.handshakeLimit*2, maxHandshakeLimit)
	}
}

// orderHandshakes lets resumes delay admitted viewers by up to maxDeliveryBacklog, and returns the limit of the other
// handshakes. Beyond that backlog only one starts in each maxDeliveryBacklog.
func (m *Monitor) orderHandshakes(intervalCount int, delay time.Duration, hasDeliveries bool) (limit int64) {
	resumes, elapsed := &m.queue.resumes, time.Duration(intervalCount)*probeInterval
	if m.deliveryBacklog += elapsed; m.queue.hasEmptiedDeliveries.Swap(false) || !hasDeliveries {
		m.deliveryBacklog = 0
	}
	isOverdue := max(m.deliveryBacklog, delay) >= maxDeliveryBacklog
	resumes.isSuspended.Store(isOverdue)
	if m.resumeIntervals <<= intervalCount; resumes.wasUsed.Swap(false) || isOverdue && m.resumeIntervals&recoveryMask != 0 && resumes.count.Load() > 0 {
		m.resumeIntervals |= 1
	}
	resumes.isRecovering.Store(m.resumeIntervals&recoveryMask != 0 && m.delayedIntervals&recoveryMask != 0)
	if m.pausedTime += elapsed; isOverdue && m.pausedTime < maxDeliveryBacklog {
		return 0
	}
	resumes.expireCredits(intervalCount)
	m.pausedTime = 0
	return m.handshakeLimit
}
