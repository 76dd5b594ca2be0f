package client

import "time"

// After maxUselessHedgeBurst, one in uploadsPerUselessHedge uploads may have a useless hedge.
const (
	maxUselessHedgeBurst   = 2
	uploadsPerUselessHedge = 10
)

// hedgeBudget limits the hedges that only repeat a body to a slow owner, and so slow it further.
type hedgeBudget struct {
	// debt is the number of uploads after which the whole burst is available again.
	debt int
}

// limitHedgeDelay charges the acknowledged request, and returns the hedge delay of the next one. A hedge was useless if
// the first attempt has overtaken it, or if it was late itself. The latter can also hold for a failover, which the burst covers.
func (b *hedgeBudget) limitHedgeDelay(request *hedgedRequest) time.Duration {
	const maxDebt = maxUselessHedgeBurst * uploadsPerUselessHedge
	b.debt = max(b.debt-1, 0)
	if request.isHedged && (request.final == request.first || request.isFinalAttemptLate()) {
		b.debt = min(b.debt+uploadsPerUselessHedge, maxDebt)
	}
	switch {
	case b.debt+uploadsPerUselessHedge <= maxDebt:
		return request.adaptHedgeDelay()
	case time.Since(request.startedAt) < maxUploadHedgeDelay: // The owner is prompt again, so a failover must end within its 3 s.
		return 2 * maxUploadHedgeDelay
	}
	return slowUploadHedgeDelay
}
