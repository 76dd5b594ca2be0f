package replica

import (
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/replica/replicapb"
	"bitlark.example/bitlark/internal/timeouts"
)

// A source that is silent, or has no fresh proof, may have failed. But this server may also be slow, or
// every server may be waiting for a takeover. A probe of the other candidates distinguishes the cases
// without moving the subscription.

// checkAlternatives executes the action of the sourceSelector.
func (r *Replica) checkAlternatives(state replicaState, now time.Time) {
	action := r.upstream.decideAction(state, now)
	if action.reason != "" {
		r.replaceSource(action.replacement, action.reason, now)
	}
	if action.needsLookup {
		r.refreshLocation(now)
	}
	if action.needsProbe {
		r.upstream.probeDelay = r.hub.probeLimiter.ReserveN(now, r.sendProbes()).DelayFrom(now)
	}
}

// sendProbes does not count a probe that shares the message of another control.
func (r *Replica) sendProbes() (messageCount int) {
	for _, probed := range r.listCandidates() {
		control := &replicapb.Control{Stream: string(r.key), Kind: &replicapb.Control_Probe{}, Relay: r.encodeRelay(probed)}
		if probed.server != r.upstream.source && r.hub.getLink(probed.server).sendControl(control, r.cache.isEmpty()) {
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
	provenAt := r.hub.clock.convertToLocalTime(received.proof.ValidAt)
	reply := probeReply{from: from, hasProof: received.hasProof, provenAt: provenAt, ancestors: received.ancestors}
	if u.recordProbeReply(reply, r.listCandidates(), r.describeState(now), now) {
		r.hub.getLink(u.responsive.server).openSegmentConnection()
		r.scheduleCheck(u.responsive.foundAt.Add(timeouts.ProbeReplyWindow).Sub(now))
	}
}

// scheduleCheck applies a timeout that is shorter than tickInterval.
func (r *Replica) scheduleCheck(delay time.Duration) {
	time.AfterFunc(delay, func() {
		if r.hub.lifetime.Err() == nil {
			r.applyUpdate(func(r *Replica) {
				now := time.Now()
				r.checkAlternatives(r.describeState(now), now)
			})
		}
	})
}
