package replica

import (
	"cmp"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/replica/replicapb"
	"bitlark.example/bitlark/internal/timeouts"
)

// A source that is silent, or has no fresh proof, may have failed. But this server may also be slow, or
// every server may be waiting for a takeover. A probe of the other candidates distinguishes the cases
// without moving the subscription.
const (
	// probedSilence is the silence of a source from which probes start. A heartbeat is then overdue.
	probedSilence = heartbeatInterval + 3*tickInterval/2
	// Probes also start at the proof age minProbeAge, plus probeAgePerHop for each hop after the first,
	// so that the replica next to a fault recovers before its subscribers leave it.
	minProbeAge    = 1500 * time.Millisecond
	probeAgePerHop = 500 * time.Millisecond
	maxProbeAge    = 3 * time.Second
	probeInterval  = 500 * time.Millisecond
	// maxProbeRate is the number of messages a second, and their burst, that all repeated probes of a server share. A failed
	// server causes fewer. On a congested network every source is suspect, and probes would prolong that.
	maxProbeRate = 200
	// fresherMargin exceeds the difference between two healthy replicas.
	fresherMargin = time.Second
	// confirmationDelay lets the source forward the proof that the probe found, after a takeover.
	confirmationDelay = 150 * time.Millisecond
)

// alternative is the most preferred candidate among those whose probe replies meet one condition.
type alternative struct {
	candidate
	foundAt time.Time // The time of the first such reply.
}

func (a *alternative) recordReply(from cluster.NodeID, candidates []candidate, now time.Time) {
	index := slices.IndexFunc(candidates, func(listed candidate) bool { return listed.server == from || listed.server == a.server })
	if a.server == "" {
		a.foundAt = now
	}
	a.candidate = candidates[index]
}

func (a *alternative) isOlderThan(delay time.Duration, now time.Time) bool {
	return a.server != "" && now.Sub(a.foundAt) >= delay
}

// computeSilenceLimits returns the silence of the source at which probes start, and the one at which
// it is replaced. Viewers wait for a starting replica, so it takes the first alternative.
func (r *Replica) computeSilenceLimits() (probeAfter, replaceAfter time.Duration) {
	u, extension := &r.upstream, r.computeTimeoutExtension()
	switch {
	case len(r.segments) > 0:
		return probedSilence + extension, silenceTimeout + extension
	case u.hasAnswered:
		return probedSilence + extension, probedSilence + extension
	default:
		return u.answerTimeout + extension/2, u.answerTimeout + extension/2
	}
}

// checkAlternatives probes while the source is suspect, and replaces it once a reply justifies that.
func (r *Replica) checkAlternatives(now time.Time) {
	u := &r.upstream
	probeAfter, replaceAfter := r.computeSilenceLimits()
	probeAge := min(minProbeAge+time.Duration(max(len(u.ancestors)-1, 0))*probeAgePerHop+r.computeTimeoutExtension(), maxProbeAge)
	isUnresponsive := u.source != "" && now.Sub(u.heardAt) >= probeAfter
	isOutdated := now.Sub(r.getNewestProofTime()) > probeAge && now.Sub(u.subscribedAt) >= probeInterval && !r.sharesSaturation(now)
	if !isUnresponsive {
		u.responsive, u.current = alternative{}, alternative{}
	}
	if !isOutdated {
		u.fresher = alternative{}
	}
	switch {
	case !isUnresponsive && !isOutdated || !r.isInUse(now):
	case now.Sub(u.heardAt) >= replaceAfter && u.responsive.isOlderThan(timeouts.ProbeReplyWindow, now):
		r.replaceSource(cmp.Or(u.current.candidate, u.responsive.candidate), reasonSilent, now)
	case u.fresher.isOlderThan(confirmationDelay, now):
		r.replaceSource(u.fresher.candidate, reasonOutdated, now)
	case now.Sub(u.probedAt) >= max(probeInterval, u.probeDelay):
		u.probedAt = now
		if isOutdated {
			r.refreshLocation(now)
		}
		u.probeDelay = r.hub.probeLimiter.ReserveN(now, r.sendProbes()).DelayFrom(now)
	}
}

// sendProbes does not count a probe that shares the message of another control.
func (r *Replica) sendProbes() (messageCount int) {
	for _, probed := range r.listCandidates() {
		control := &replicapb.Control{Stream: string(r.key), Kind: &replicapb.Control_Probe{}, Relay: r.encodeRelay(probed)}
		if probed.server != r.upstream.source && r.hub.getLink(probed.server).sendControl(control, len(r.segments) == 0) {
			messageCount++
		}
	}
	return messageCount
}

// handleProbe answers if this server could be a source of the server from. A gateway can without a replica.
func (h *Hub) handleProbe(from cluster.NodeID, key cluster.ReplicaKey, isGateway bool) {
	link := h.getLink(from)
	var reply *replicapb.Status
	if isGateway {
		reply = &replicapb.Status{}
	}
	h.updateReplica(key, func(r *Replica) {
		if r.isStarted() && r.canServe(from) && r.hasCapacityFor(from) {
			reply = r.encodeStatus(link, true)
		} else if r.IsDraining() {
			reply = nil
		}
	})
	if reply != nil {
		link.sendControl(&replicapb.Control{Stream: string(key), Kind: &replicapb.Control_ProbeReply{ProbeReply: reply}}, false)
	}
}

func (r *Replica) handleProbeReply(from cluster.NodeID, received status, now time.Time) {
	u := &r.upstream
	if received.hasRoute && r.isStarted() {
		r.learnLocation(received.location, now)
	}
	if r.acceptProposal(from, received, now) {
		return
	}
	candidates := r.listCandidates()
	index := slices.IndexFunc(candidates, func(listed candidate) bool { return listed.server == from })
	if index < 0 || u.source == "" || u.source == from {
		return
	}
	provenAt := r.hub.clock.convertToLocalTime(received.proof.ValidAt)
	if received.hasProof && provenAt.Sub(r.getNewestProofTime()) > fresherMargin {
		u.fresher.recordReply(from, candidates, now)
	}
	// The reply to a probe from before the silence says nothing about the source.
	if probeAfter, _ := r.computeSilenceLimits(); u.probedAt.Sub(u.heardAt) < probeAfter {
		return
	}
	// A descendant of the unresponsive source can still supply a first segment, and replaces that source itself.
	isCurrent := len(r.segments) == 0 && received.hasProof && now.Sub(provenAt) < outdatedProofAge
	if isCurrent {
		u.current.recordReply(from, candidates, now)
	}
	if isCurrent || candidates[index].relayedOrigin != "" || !slices.Contains(received.ancestors, u.source) {
		u.responsive.recordReply(from, candidates, now)
		r.hub.getLink(u.responsive.server).openSegmentConnection()
		r.scheduleCheck(u.responsive.foundAt.Add(timeouts.ProbeReplyWindow).Sub(now))
	}
}

// scheduleCheck applies a timeout that is shorter than tickInterval.
func (r *Replica) scheduleCheck(delay time.Duration) {
	time.AfterFunc(delay, func() {
		if r.hub.lifetime.Err() == nil {
			r.applyUpdate(func(r *Replica) { r.checkAlternatives(time.Now()) })
		}
	})
}
