package retry

import (
	"math/rand/v2"
	"time"

	"bitlark.example/bitlark/internal/timeouts"
)

const (
	// handshakeCost is the cost of a timeout, or of a refusal on a new connection. Both load a running node.
	handshakeCost = timeouts.FreshnessBound / 2
	// failureCost is the cost of a refused or broken connection.
	failureCost = handshakeCost / 2
	// queueCost replaces handshakeCost if the budget is low and the node's kernel has accepted the
	// connection. The node will answer on it once it runs, so another one would only add load.
	queueCost = timeouts.SlotLease * 3 / 4
	// maxBudget starts three attempts without a delay despite timeouts, or five despite failures.
	maxBudget = 2 * handshakeCost
)

// budget is a token bucket of time, so each cost is also the mean backoff once the bucket is empty.
type budget struct {
	random rand.PCG
	// availableAt is the instant at which the balance is zero.
	availableAt time.Duration
}

// spendTime varies a cost that empties the bucket by a third, in either direction. It replaces any debt.
func (b *budget) spendTime(now, cost time.Duration) {
	if b.availableAt = min(max(b.availableAt, now-maxBudget), now) + cost; b.availableAt > now {
		b.availableAt += time.Duration(b.random.Uint64()%uint64(2*cost/3)) - cost/3
	}
}

func (b *budget) isLow(now time.Duration) bool { return b.availableAt > now-failureCost }
