package replica

import (
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/delivery/replica/replicapb"
	"bitlark.example/bitlark/internal/timing"
)

// A source that answers but has no fresh proof is either cut off, or waits for a takeover like
// every other server. A probe of the other candidates distinguishes the cases without moving
// the subscription.
const (
	// Probes start at the proof age minProbeAge, plus probeAgePerHop for each hop after the first,
	// so that the replica next to a fault recovers before its subscribers leave it.
	minProbeAge    = 1500 * time.Millisecond
	probeAgePerHop = 500 * time.Millisecond
	maxProbeAge    = 3 * time.Second
	probeInterval  = 500 * time.Millisecond
	// fresherMargin exceeds the difference between two healthy replicas.
	fresherMargin = time.Second
	// confirmationDelay lets the source forward the proof that the probe found, after a takeover.
	confirmationDelay = 150 * time.Millisecond
)

func (r *Replica) checkProofAge(now time.Time) {
	u := &r.upstream
	probeAge := min(minProbeAge+time.Duration(max(len(u.ancestors)-1, 0))*probeAgePerHop, maxProbeAge)
	if now.Sub(r.getNewestProofTime()) <= probeAge || !r.isInUse(now) {
		u.fresherSource = ""
		return
	}
	if u.fresherSource != "" && now.Sub(u.fresherSourceAt) >= confirmationDelay {
		r.recordFailure(reasonOutdated, now)
		r.setSource(u.fresherSource, now)
	}
	if now.Sub(timing.GetLater(u.probedAt, u.subscribedAt)) < probeInterval {
		return
	}
	u.probedAt = now
	r.refreshLocation(now)
	for _, candidate := range r.listCandidates() {
		if candidate != u.source {
			r.hub.getLink(candidate).sendControl(&replicapb.Control{Stream: r.stream, Kind: &replicapb.Control_Probe{}}, false)
		}
	}
}

func (r *Replica) handleProbe(from cluster.NodeID) {
	if r.isStarted() && r.canServe(from) {
		link := r.hub.getLink(from)
		link.sendControl(&replicapb.Control{
			Stream: r.stream, Kind: &replicapb.Control_ProbeReply{ProbeReply: r.encodeStatus(link, true)}}, false)
	}
}

// handleProbeReply keeps the most preferred of the candidates that are fresher.
func (r *Replica) handleProbeReply(from cluster.NodeID, received status, now time.Time) {
	u := &r.upstream
	if received.hasRoute && r.isStarted() {
		r.learnLocation(received.location, now)
	}
	if !received.hasProof || u.source == "" || u.source == from ||
		received.proof.ValidAt.Sub(r.getNewestProofTime()) <= fresherMargin {
		return
	}
	if u.fresherSource == "" {
		u.fresherSource, u.fresherSourceAt = from, now
	}
	for _, candidate := range r.listCandidates() {
		if candidate == from || candidate == u.fresherSource {
			u.fresherSource = candidate
			return
		}
	}
}
