package egress

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"bitlark.example/bitlark/internal/host/cpu"
	"bitlark.example/bitlark/internal/timing"
)

const (
	// maxBackgroundItems bounds the ClassWindow queue and the ClassRepair queue. Admission
	// bounds the others.
	maxBackgroundItems = 4096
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
	// CPUQueue delays further wake-ups while every processor is busy. If it is nil, only the link delays them.
	CPUQueue *cpu.Queue
	Metrics  prometheus.Registerer
}

// Scheduler runs a Queue in real time, and parks the requests that wait for a segment. It is safe for
// concurrent use. It has no goroutine: one timer is armed while any caller waits.
type Scheduler struct {
	fairShare      bool
	maxRandomDelay time.Duration
	chunkSize      int
	origin         time.Time
	cpuQueue       *cpu.Queue
	metrics        *metrics
	waiters        sync.Pool

	mu        sync.Mutex // Guards the fields below, and every waiter that has no outcome.
	queue     *Queue[*Waiter]
	waitlists map[<-chan struct{}]*itemHeap[*Waiter]
	// deferrable has the timeouts of waits with CanDefer, and timeouts has the others.
	deferrable, timeouts itemHeap[*Waiter]
	expiries             itemHeap[*Waiter] // Has each waiter of timeouts.
	hasCPUBacklog        bool
	cpuBacklogSince      time.Duration
	waiterCount          uint64 // Since New.
	windowRate           decayingRate
	chargedRate          decayingRate
	repairBytes          int64 // Granted since New.
	repairPace           repairPace
	burstUsage           burstUsage
	timer                *time.Timer
	timerDue             time.Duration
}

// New returns a Scheduler with an idle link.
func New(options Options) *Scheduler {
	scheduler := &Scheduler{
		fairShare:      options.FairShare,
		maxRandomDelay: options.MaxRandomDelay,
		chunkSize:      computeChunkSize(options.CapacityBps),
		origin:         time.Now(),
		queue:          NewQueue[*Waiter](options.CapacityBps),
		waitlists:      make(map[<-chan struct{}]*itemHeap[*Waiter]),
		cpuQueue:       options.CPUQueue,
		windowRate:     decayingRate{maxBps: maxWindowShare * float64(options.CapacityBps)},
		chargedRate:    decayingRate{maxBps: float64(options.CapacityBps)},
		waiters:        sync.Pool{New: newBlockedWaiter},
	}
	scheduler.metrics = newMetrics(options.Metrics, scheduler.countWaiters)
	return scheduler
}

// ChargeBytes accounts for a save or a copy of bytes, which the caller sends without waiting.
func (s *Scheduler) ChargeBytes(bytes int) {
	s.metrics.chargedBytes.Add(float64(bytes))
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Since(s.origin)
	s.queue.ChargeBytes(now, bytes)
	s.chargedRate.addBytes(now, bytes)
}

// SetReservedRates is Queue.SetReservedRates. Window fetches and repair get what liveBps leaves of the
// link without waiting for a live burst.
func (s *Scheduler) SetReservedRates(liveBps, repairBps int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.queue.SetReservedRates(liveBps, repairBps)
	s.repairPace.isKnown, s.repairPace.reservedBps = true, repairBps
}

// SetRequiredRates is Queue.SetRequiredRates. Of the declared copyBps it counts only the recent rate of ChargeBytes.
func (s *Scheduler) SetRequiredRates(copyBps, repairBps int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Since(s.origin)
	s.repairPace.requiredBps = repairBps
	s.queue.SetRequiredRates(now, min(copyBps, int64(s.chargedRate.getBps(now))), repairBps)
}

// GetBacklog returns how long the link needs for the first and live transfers that wait or have started.
func (s *Scheduler) GetBacklog() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.queue.GetBacklog(time.Since(s.origin))
}

// AcquireGrant blocks until a transfer of bytes may start. At deadline a ClassFirst or ClassLive
// transfer starts whatever the load, and another fails with ErrLinkBusy.
func (s *Scheduler) AcquireGrant(ctx context.Context, class Class, bytes int, deadline time.Time) error {
	return s.waitForGrant(ctx, Transfer{Class: class, Deadline: deadline}, bytes, nil)
}

// waitForGrant implements AcquireGrant. If flush is not nil, it calls flush when the transfer still
// waits at transfer.FlushAt, and then lets it precede the responses that have not begun, for at most maxSilence.
func (s *Scheduler) waitForGrant(ctx context.Context, transfer Transfer, bytes int, flush func()) error {
	classMetrics := &s.metrics.classes[transfer.Class]
	if transfer.GrantedBytes > 0 {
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
	if flush == nil {
		return s.waitForLink(ctx, transfer, bytes, transfer.Deadline)
	}
	err := s.waitForLink(ctx, transfer, bytes, transfer.FlushAt)
	if errors.Is(err, errNoGrant) {
		flush()
		transfer.RefuseAt = time.Time{}
		transfer.isContinuation = transfer.Class != ClassFirst
		transfer.Deadline = timing.GetEarlier(transfer.Deadline, time.Now().Add(maxSilence))
		return s.waitForLink(ctx, transfer, bytes, transfer.Deadline)
	}
	return err
}

func (s *Scheduler) countWaiters(class Class) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.queue.CountItems(class)
}
