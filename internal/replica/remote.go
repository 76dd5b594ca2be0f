package replica

import (
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement/backbone"
	"bitlark.example/bitlark/internal/replica/replicapb"
	"bitlark.example/bitlark/internal/segment"
)

// The directory node that proposes a source in another region knows neither whether this server can reach it,
// nor whether its replica still exists. So the replica probes it, and keeps its source until a fresh proof answers.

// proposeSource probes id, unless that is the source or has failed recently.
func (r *Replica) proposeSource(id cluster.NodeID, now time.Time) {
	u := &r.upstream
	if failedAt, hasFailed := u.failedAt[id]; id != u.source && (!hasFailed || now.Sub(failedAt) > failureRetention) {
		u.proposed = id
		r.hub.getLink(id).sendControl(&replicapb.Control{Stream: string(r.key), Kind: &replicapb.Control_Probe{}}, false)
	}
}

// acceptProposal moves to the proposed source if received is its reply, and reports whether it has.
func (r *Replica) acceptProposal(from cluster.NodeID, received status, now time.Time) bool {
	// The proof's age includes the round trip, by which the probe's clock reading and the reply were delayed.
	isFresh := received.hasProof && now.Sub(r.hub.clock.convertToLocalTime(received.proof.ValidAt)) <= reportedCurrentAge
	if from != r.upstream.proposed || !isFresh || r.isOrigin {
		return false
	}
	r.setSource(candidate{server: from}, now)
	return true
}

// recordTransit notes whether a segment that a source in another region has pushed has waited on its path. Segments from
// before the subscription, and a lack of CPU time at either end, say nothing about the link.
func (r *Replica) recordTransit(from cluster.NodeID, received *segment.Segment, now time.Time) {
	u := &r.upstream
	if from != u.source || received.Number <= r.cache.getNewestNumber() || received.SavedAt.Before(u.subscribedAt) {
		return
	}
	sourceRoundTrip := r.hub.estimateRoundTrip(from)
	// The path through a relay is at least as long as that from the nearer origin.
	roundTrip := max(sourceRoundTrip, min(r.hub.estimateRoundTrip(r.location.Owner), r.hub.estimateRoundTrip(r.location.Backup)))
	u.isLate = sourceRoundTrip > 0 && !u.isSourceSaturated && !r.hub.options.IsSaturated() &&
		backbone.IsTransitLate(now.Sub(received.SavedAt), roundTrip)
}
