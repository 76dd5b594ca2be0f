package ingest

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"bitlark.example/bitlark/internal/egress"
	"bitlark.example/bitlark/internal/timing"
)

const (
	// guaranteedRepairShare is the share of the link that repair gets even when viewers fill it.
	// The loss of one server needs about 1% for a minute, and the loss of a region 2 to 4%.
	guaranteedRepairShare = 0.04
	// guaranteedWindowShare is the same for window fetches, of which windowBurst may start at once.
	guaranteedWindowShare = 0.03
	windowBurst           = 3 * time.Second
	// spareCapacityTimeout is the wait for unused link capacity before the guarantee is used.
	spareCapacityTimeout = 300 * time.Millisecond
	// guaranteeTimeout bounds the queue of the guaranteed share.
	guaranteeTimeout = 2 * time.Second
	// reservationTime covers the pauses of a requester.
	reservationTime = 5 * time.Second
)

// linkShare is a rate that bypasses the egress scheduler's priorities.
type linkShare struct {
	rateBps float64

	mu     sync.Mutex // Guards freeAt.
	freeAt time.Time  // When the rate has paid for all reserved bytes.
}

// reserveBytes returns when the rate reaches bytes. It reserves nothing and returns false if that
// takes more than maxDelay.
func (l *linkShare) reserveBytes(bytes int, maxDelay time.Duration) (delay time.Duration, isReserved bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if delay = max(time.Until(l.freeAt), 0); delay > maxDelay {
		return 0, false
	}
	l.freeAt = time.Now().Add(delay + time.Duration(float64(8*bytes)/l.rateBps*float64(time.Second)))
	return delay, true
}

func (l *linkShare) getBacklog() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return time.Until(l.freeAt)
}

// linkBudget keeps viewers from starving repair and window fetches, both of which are promised.
type linkBudget struct {
	egress         Egress
	repair, window linkShare
	repairedAt     atomic.Pointer[time.Time]
}

func newLinkBudget(scheduler Egress, capacityBps int64) *linkBudget {
	return &linkBudget{
		egress: scheduler,
		repair: linkShare{rateBps: guaranteedRepairShare * float64(capacityBps)},
		window: linkShare{rateBps: guaranteedWindowShare * float64(capacityBps)},
	}
}

// getReservedBps returns the rate that admission must keep free while a repair runs, or while
// window fetches use up their share.
func (b *linkBudget) getReservedBps() (reservedBps int64) {
	if repairedAt := b.repairedAt.Load(); repairedAt != nil && time.Since(*repairedAt) <= reservationTime {
		reservedBps += int64(b.repair.rateBps)
	}
	if b.window.getBacklog() > windowBurst/2 {
		reservedBps += int64(b.window.rateBps)
	}
	return reservedBps
}

// acquireRepair reports whether a repair transfer of bytes may start. It blocks for a bounded time.
func (b *linkBudget) acquireRepair(ctx context.Context, bytes int) bool {
	b.repairedAt.Store(new(time.Now()))
	if b.egress.AcquireGrant(ctx, egress.ClassRepair, bytes, time.Now().Add(spareCapacityTimeout)) == nil {
		return true
	}
	if delay, isReserved := b.repair.reserveBytes(bytes, guaranteeTimeout); !isReserved || !timing.SleepFor(ctx, delay) {
		return false
	}
	b.egress.ChargeBytes(bytes)
	return true
}

// classifyFetch returns the class and the latest start of a window fetch of bytes. A fetch within
// the guaranteed share starts at once, and any other waits for unused capacity until deadline.
func (b *linkBudget) classifyFetch(bytes int, deadline time.Time) (egress.Class, time.Time) {
	if _, isReserved := b.window.reserveBytes(bytes, windowBurst); isReserved {
		return egress.ClassLive, time.Now()
	}
	return egress.ClassWindow, deadline
}
