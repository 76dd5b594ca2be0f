package retry

import (
	"math/rand/v2"
	"time"

	"bitlark.example/bitlark/internal/timeouts"
)

// Each cost is also the mean backoff once the budget is spent.
const (
	// handshakeCost is the cost of a timeout, or of a refusal on a new connection. Both load a running node.
	handshakeCost = timeouts.FreshnessBound / 2
	// failureCost is the cost of a refused or broken connection.
	failureCost = handshakeCost / 2
	// queueCost replaces handshakeCost if the budget is spent and the node's kernel has accepted the
	// connection. The node will answer on it once it runs, so another one would only add load.
	queueCost = timeouts.SlotLease * 3 / 4
	// maxBudget starts three attempts without a backoff despite timeouts, or five despite failures.
	maxBudget = 2 * handshakeCost
)

// budget is the backoff that a viewer may still omit. Only a 200 or 204 restores it.
type budget struct {
	random        rand.PCG
	balance       time.Duration
	backoffEndsAt time.Duration
}

// spendTime starts a backoff of two to four thirds of cost, if that exceeds the balance.
func (b *budget) spendTime(now, cost time.Duration) {
	b.balance -= cost
	if b.balance < 0 {
		b.balance, b.backoffEndsAt = 0, now+2*cost/3+time.Duration(b.random.Uint64()%uint64(2*cost/3))
	}
}

func (b *budget) endBackoff(now time.Duration) { b.backoffEndsAt = min(b.backoffEndsAt, now) }

func (b *budget) restoreBalance(balance time.Duration) {
	b.balance, b.backoffEndsAt = max(b.balance, balance), -Never
}

// hasBackedOff reports whether a backoff has started since the last call of restoreBalance.
func (b *budget) hasBackedOff() bool { return b.backoffEndsAt != -Never }
