package replica

import (
	"time"

	"bitlark.example/bitlark/internal/replica/replicapb"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timing"
)

// A routine proof differs from its predecessor only in its number and its time. The routine proofs of all subscriptions of a
// link share one message, which leaves as soon as each has one, and otherwise before the earliest of their deadlines.
// journal/cost-of-replicas.md has the measurements.

// proofBatch is the routine proofs that a link has not sent yet.
type proofBatch struct {
	statuses []*replicapb.Status
	// sequence is the number of messages that the link has sent.
	sequence uint64
	// subscriptionCount is the number of subscriptions with a proof.
	subscriptionCount int
	// deadline is the zero Time unless the link is in Hub.flushDeadlines.
	deadline time.Time
}

func isRoutineSuccessor(previous, next segment.Proof) bool {
	previous.NewestNumber, previous.ValidAt = next.NewestNumber, next.ValidAt
	return previous == next && !next.Ended && !next.IsStarting
}

// forwardProof sends a new proof for which no reader waits.
func (r *Replica) forwardProof(now time.Time) {
	s := &r.subscribers
	if !isRoutineSuccessor(s.sentProof, r.cache.proof) {
		r.sendStatus(now, false, false)
		return
	}
	// Each save gives the owner a proof between those of its pings.
	if r.isOrigin && r.cache.proof.ValidAt.Sub(s.sentProof.ValidAt) < minProofSpacing {
		return
	}
	// A queue in the network ages a proof at least on its ping and its pong. More messages would prolong that queue.
	maxAge := maxReplacedProofAge + 2*r.hub.GetQueueDelay()
	deadline := timing.GetEarlier(s.statusSentAt.Add(maxStatusInterval), r.hub.clock.convertToLocalTime(s.sentProof.ValidAt).Add(maxAge))
	s.statusSentAt, s.sentProof = now, r.cache.proof
	for _, target := range s.byID {
		encoded := r.encodeStatus(target.link, false)
		encoded.Stream = string(r.key)
		target.link.addRoutineProof(target, encoded, deadline, now)
	}
}

// addRoutineProof sends encoded by deadline or within batchDelay.
func (l *link) addRoutineProof(target *subscriber, encoded *replicapb.Status, deadline, now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.proofs.statuses = append(l.proofs.statuses, encoded)
	if batch := &l.proofs; target.nextBatchSequence <= batch.sequence {
		target.nextBatchSequence = batch.sequence + 1
		batch.subscriptionCount++
	}
	switch {
	case l.proofs.subscriptionCount >= int(l.subscriptionCount.Load()) || len(l.proofs.statuses) >= maxBatchControls:
		l.flushControls()
	case deadline.Sub(now) < tickInterval:
		l.startFlushTimer()
	case l.proofs.deadline.IsZero() || deadline.Before(l.proofs.deadline):
		l.proofs.deadline = deadline
		l.hub.flushDeadlines.setDeadline(l, deadline)
	}
}

// resetProofBatch requires l.mu.
func (l *link) resetProofBatch() {
	if !l.proofs.deadline.IsZero() {
		l.hub.flushDeadlines.removeKey(l)
	}
	clear(l.proofs.statuses)
	l.proofs = proofBatch{statuses: l.proofs.statuses[:0], sequence: l.proofs.sequence + 1}
}

// flushProofBatches sends the batches that cannot wait for the next tick.
func (h *Hub) flushProofBatches(now time.Time) {
	links, _ := h.flushDeadlines.listExpired(now.Add(tickInterval))
	for _, expired := range links {
		expired.flushPendingControls()
	}
}
