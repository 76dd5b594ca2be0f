package ingest

import (
	"context"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/egress"
)

const (
	// guaranteedRepairShare is the share of the link that repair gets even when viewers fill it.
	// The loss of one server needs about 1% for a minute, and the loss of a region 2 to 4%.
	guaranteedRepairShare = 0.04
	// spareCapacityTimeout is the wait for unused link capacity before the guarantee is used.
	spareCapacityTimeout = 300 * time.Millisecond
	// guaranteeTimeout bounds the queue of the guaranteed share.
	guaranteeTimeout = 2 * time.Second
	// reservationTime covers the pauses of a requester.
	reservationTime = 5 * time.Second
)

// repairBudget paces the segments that this server sends for repair.
type repairBudget struct {
	egress        Egress
	guaranteedBps float64

	mu     sync.Mutex // Guards the fields below.
	usedAt time.Time
	freeAt time.Time // When the guaranteed share has paid for all that it has granted.
}

// getReservedBps returns the rate that admission must keep free while a repair runs.
func (b *repairBudget) getReservedBps() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	if time.Since(b.usedAt) > reservationTime {
		return 0
	}
	return int64(b.guaranteedBps)
}

// acquireBytes reports whether a transfer of bytes may start. It blocks for a bounded time.
func (b *repairBudget) acquireBytes(ctx context.Context, bytes int) bool {
	b.mu.Lock()
	b.usedAt = time.Now()
	b.mu.Unlock()
	if b.egress.Acquire(ctx, egress.ClassRepair, bytes, time.Now().Add(spareCapacityTimeout)) == nil {
		return true
	}
	b.mu.Lock()
	delay := max(time.Until(b.freeAt), 0)
	if delay <= guaranteeTimeout {
		b.freeAt = time.Now().Add(delay + time.Duration(float64(8*bytes)/b.guaranteedBps*float64(time.Second)))
	}
	b.mu.Unlock()
	if delay > guaranteeTimeout || !waitFor(ctx, delay) {
		return false
	}
	b.egress.Charge(bytes)
	return true
}
