package egress

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"bitlark.example/bitlark/internal/idle"
	"bitlark.example/bitlark/internal/timing"
)

const (
	// In a long queue, live bodies that one grant covers start in batches, batchInterval apart, so that they share the
	// wake-ups of threads (journal/delivery-cost.md). Any other transfer waits for minDispatchInterval.
	batchInterval       = 25 * time.Millisecond
	minDispatchInterval = 2 * time.Millisecond
	// maxBackgroundItems bounds the ClassWindow queue and the ClassRepair queue. Admission
	// bounds the others.
	maxBackgroundItems = 4096
	// maxRunnableCount bounds the transfers that have a grant and wait for a processor. The others stay in
	// the Queue, where they keep their priority and send their headers in time.
	maxRunnableCount = 16
	// maxSilence is how long a response that has begun waits for a grant. Clients give up after 2.9 s.
	maxSilence = 2300 * time.Millisecond
)

// ErrLinkBusy indicates that a transfer of a class below ClassLive could not start by its deadline.
var ErrLinkBusy = errors.New("egress link has no capacity for the transfer before its deadline")

// Options configures a Scheduler.
type Options struct {
	// CapacityBps is the payload capacity of the link in bit/s. It must be positive.
	CapacityBps int64
	// FairShare starts every transfer at once and leaves the sharing to TCP, as other servers
	// do. It saves one goroutine wake-up per delivery. It is off because a joiner then competes
	// with the live burst. Turn it on only to measure a baseline (journal/egress-scheduler.md).
	FairShare bool
	// MaxRandomDelay applies with FairShare: a ClassLive transfer first waits a random part of it.
	MaxRandomDelay time.Duration
	Metrics        prometheus.Registerer
}

// Scheduler runs a Queue in real time. It is safe for concurrent use. It has no goroutine: a
// timer is armed while a transfer waits.
type Scheduler struct {
	fairShare      bool
	maxRandomDelay time.Duration
	chunkSize      int
	origin         time.Time
	metrics        *metrics
	waiters        sync.Pool

	mu         sync.Mutex // Guards the fields below.
	queue      *Queue[wakeup]
	windowRate decayingRate
	timer      *time.Timer
	timerDue   time.Duration // 0 while the timer is not armed.
	// runnableCount is the number of waiters that have an outcome and are only waiting to run.
	runnableCount int
	// unbatchedCount is the number of waiters in the queue for which minDispatchInterval applies.
	unbatchedCount int
}

// waiter is one blocked transfer.
type waiter = Item[wakeup]

type wakeup struct {
	outcome    chan error  // Has capacity 1.
	flushTimer *time.Timer // Stopped while the waiter is pooled.
	// isParked is true while the waiter does nothing but wait. Scheduler.mu guards it.
	isParked  bool
	isBatched bool
}

func newWaiter() any {
	return &waiter{Value: wakeup{outcome: make(chan error, 1), flushTimer: timing.NewStoppedTimer()}}
}

// New returns a Scheduler with an idle link.
func New(options Options) *Scheduler {
	scheduler := &Scheduler{
		fairShare:      options.FairShare,
		maxRandomDelay: options.MaxRandomDelay,
		chunkSize:      computeChunkSize(options.CapacityBps),
		origin:         time.Now(),
		queue:          NewQueue[wakeup](options.CapacityBps),
		windowRate:     decayingRate{maxBps: maxWindowShare * float64(options.CapacityBps)},
		waiters:        sync.Pool{New: newWaiter},
	}
	scheduler.metrics = newMetrics(options.Metrics, scheduler.countWaiters)
	return scheduler
}

// ChargeBytes accounts for a save or a copy of bytes, which the caller sends without waiting.
func (s *Scheduler) ChargeBytes(bytes int) {
	s.metrics.chargedBytes.Add(float64(bytes))
	s.mu.Lock()
	defer s.mu.Unlock()
	s.queue.ChargeBytes(time.Since(s.origin), bytes)
}

// SetLiveBps records the rate that live deliveries and copies need. Window fetches and repair get
// the rest of the link without waiting for a live burst.
func (s *Scheduler) SetLiveBps(liveBps int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.queue.SetLiveBps(liveBps)
}

// GetBacklog returns how long the link needs for the first and live transfers that wait or have started.
func (s *Scheduler) GetBacklog() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.queue.GetBacklog(time.Since(s.origin))
}

// HasCPUQueue reports whether transfers wait for a processor rather than for the link.
func (s *Scheduler) HasCPUQueue() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.runnableCount >= maxRunnableCount
}

// AcquireGrant blocks until a transfer of bytes may start. At deadline a ClassFirst or ClassLive
// transfer starts whatever the load, and another fails with ErrLinkBusy.
func (s *Scheduler) AcquireGrant(ctx context.Context, class Class, bytes int, deadline time.Time) error {
	return s.waitForGrant(ctx, Transfer{Class: class, Deadline: deadline}, bytes, nil)
}

// waitForGrant implements AcquireGrant. If flush is not nil, it calls flush when the transfer still
// waits at transfer.FlushAt, and ends the wait maxSilence later.
func (s *Scheduler) waitForGrant(ctx context.Context, transfer Transfer, bytes int, flush func()) error {
	classMetrics := &s.metrics.classes[transfer.Class]
	if transfer.IsGranted {
		return nil
	}
	if s.fairShare {
		if s.maxRandomDelay > 0 && transfer.Class == ClassLive {
			startAt := time.Now().Add(rand.N(s.maxRandomDelay))
			if flush != nil && startAt.After(transfer.FlushAt) {
				flush()
			}
			if !timing.SleepFor(ctx, time.Until(startAt)) {
				return ctx.Err()
			}
		}
		classMetrics.bytes.Add(float64(bytes))
		return nil
	}
	item := s.waiters.Get().(*waiter)
	defer s.waiters.Put(item)
	item.Class, item.Bytes, item.Count, item.Deadline = transfer.Class, bytes, 1, transfer.Deadline.Sub(s.origin)
	item.IsContinuation = transfer.isContinuation
	item.Value.isBatched = transfer.Class == ClassLive && !transfer.isChunked
	enqueuedAt, isWaiting := s.enqueueWaiter(item)
	flushTimer := item.Value.flushTimer
	var flushTimeout <-chan time.Time
	if isWaiting && flush != nil {
		flushTimer.Reset(time.Until(transfer.FlushAt))
		defer flushTimer.Stop()
		flushTimeout = flushTimer.C
	}
	for {
		select {
		case err := <-item.Value.outcome:
			if isWaiting {
				idle.YieldSometimes()
				s.setParked(item, false)
			}
			if err == nil {
				classMetrics.bytes.Add(float64(bytes))
				classMetrics.waitSeconds.Observe((time.Since(s.origin) - enqueuedAt).Seconds())
			}
			return err
		case <-flushTimeout:
			if flush == nil {
				s.expediteWaiter(item)
				continue
			}
			s.setParked(item, false) // A write can block.
			flush()
			s.setParked(item, true)
			flush = nil
			flushTimer.Reset(maxSilence)
		case <-ctx.Done():
			s.setParked(item, false)
			s.cancelWaiter(item)
			return ctx.Err()
		}
	}
}

// enqueueWaiter returns the current queue time, and false if item already has the outcome.
func (s *Scheduler) enqueueWaiter(item *waiter) (now time.Duration, isWaiting bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now = time.Since(s.origin)
	if item.Class == ClassWindow {
		s.windowRate.addBytes(now, item.Bytes)
	}
	if item.Class >= ClassWindow && s.queue.CountItems(item.Class) >= maxBackgroundItems {
		s.metrics.classes[item.Class].overdueCount.Inc()
		item.Count = 0
		item.Value.outcome <- ErrLinkBusy
		return now, false
	}
	// A deadline in the past still gets one attempt, so an idle link never refuses a transfer.
	item.Deadline = max(item.Deadline, now+1)
	s.queue.Push(now, item)
	if !item.Value.isBatched {
		s.unbatchedCount++
	}
	if item.Class == ClassFirst {
		s.grantNext(now) // Its goroutine has a processor already, so maxRunnableCount does not apply.
	}
	s.dispatchGrants(now)
	item.Value.isParked = item.Count > 0
	return now, item.Value.isParked
}

// setParked records whether the goroutine of item is waiting, and passes a freed processor on.
func (s *Scheduler) setParked(item *waiter, isParked bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if item.Value.isParked && item.Count == 0 {
		if s.runnableCount--; s.runnableCount == maxRunnableCount-1 {
			s.dispatchGrants(time.Since(s.origin))
		}
	}
	item.Value.isParked = isParked && item.Count > 0
}

// expediteWaiter moves the deadline of item to the present.
func (s *Scheduler) expediteWaiter(item *waiter) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if item.Count > 0 {
		s.queue.RemoveItem(item)
		now := time.Since(s.origin)
		item.Count, item.Deadline = 1, now
		s.queue.Push(now, item)
		s.dispatchGrants(now)
	}
}

func (s *Scheduler) cancelWaiter(item *waiter) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if item.Count > 0 {
		s.queue.RemoveItem(item)
		s.recordDeparture(item)
	} else {
		_ = <-item.Value.outcome //nolint:staticcheck // The outcome is discarded so that item can be reused.
	}
}

// dispatchGrants wakes the transfers that start at now and arms the timer. The caller holds s.mu.
func (s *Scheduler) dispatchGrants(now time.Duration) {
	for s.runnableCount < maxRunnableCount && s.grantNext(now) {
	}
	s.armTimer(now)
}

func (s *Scheduler) recordDeparture(item *waiter) {
	if !item.Value.isBatched {
		s.unbatchedCount--
	}
}

// armTimer requires s.mu.
func (s *Scheduler) armTimer(now time.Duration) {
	if s.runnableCount >= maxRunnableCount {
		return // setParked continues.
	}
	next, isPending := s.queue.GetNextPopTime(now)
	if next = max(next, now+minDispatchInterval); s.unbatchedCount == 0 && s.queue.CountItems(ClassLive) >= maxRunnableCount {
		next = max(next, now+batchInterval)
	}
	if !isPending || (s.timerDue != 0 && s.timerDue <= next) {
		return
	}
	s.timerDue = next
	if s.timer == nil {
		s.timer = time.AfterFunc(next-now, s.handleTimer)
	} else {
		s.timer.Reset(next - now)
	}
}

// grantNext wakes the next transfer, and reports whether one starts or expires at now. The caller holds s.mu.
func (s *Scheduler) grantNext(now time.Duration) bool {
	grant, found := s.queue.Pop(now)
	if !found {
		return false
	}
	if s.recordDeparture(grant.Item); grant.Item.Value.isParked {
		s.runnableCount++
	}
	if grant.Overdue {
		s.metrics.classes[grant.Item.Class].overdueCount.Inc()
	}
	var outcome error
	if grant.IsExpired() {
		outcome = ErrLinkBusy
	}
	grant.Item.Value.outcome <- outcome
	return true
}

func (s *Scheduler) handleTimer() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.timerDue = 0
	s.dispatchGrants(time.Since(s.origin))
}

func (s *Scheduler) countWaiters(class Class) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.queue.CountItems(class)
}
