package replica

import (
	"time"

	"bitlark.example/bitlark/internal/timing"
)

// releaseLock unlocks mu. It first derives from the state the replica's report, and when it next needs handleTick, so no update has to.
func (r *Replica) releaseLock() {
	if deadline := timing.GetLater(r.computeCheckDeadline(), r.startedAt); !r.removed && !deadline.Equal(r.checkDeadline) {
		r.checkDeadline = deadline
		r.hub.checkDeadlines.setDeadline(r, deadline)
	}
	r.publishReport(time.Now())
	r.mu.Unlock()
}

// computeCheckDeadline returns an instant before which handleTick is not needed. That is in the future only for a healthy replica, whose
// proof is then younger than silenceTimeout. Each proof postpones it, so a tick visits that replica only to expire a segment.
func (r *Replica) computeCheckDeadline() time.Time {
	hasSubscribers := r.subscribers.getCount() > 0
	if !r.isStarted() || r.isSuperseded() || r.cache.awaitsSegment() {
		return time.Time{}
	}
	deadline := r.cache.limitToNextExpiry(r.GetCurrentAt().Add(silenceTimeout))
	if hasSubscribers {
		deadline = timing.GetEarlier(deadline, r.subscribers.statusSentAt.Add(heartbeatInterval))
	}
	if r.isOrigin {
		return deadline
	}
	if r.referenceCount == 0 && !hasSubscribers {
		deadline = timing.GetEarlier(deadline, r.heldUntil)
	}
	return timing.GetEarlier(deadline, r.upstream.computeIdleDeadline(!r.cache.isEmpty()))
}

// checkReplicas calls handleTick of the replicas that are due, and reports whether there are proofs, and all are older than silenceTimeout.
func (h *Hub) checkReplicas(now time.Time) (lacksProofs bool) {
	var newestProofAt time.Time
	due, healthyCount := h.checkDeadlines.listExpired(now)
	for _, r := range due {
		r.applyUpdate(func(r *Replica) {
			newestProofAt = timing.GetLater(newestProofAt, r.GetCurrentAt())
			r.handleTick(now)
		})
	}
	return healthyCount == 0 && !newestProofAt.IsZero() && now.Sub(newestProofAt) > silenceTimeout
}
