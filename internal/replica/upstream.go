package replica

import (
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/replica/replicapb"
	"bitlark.example/bitlark/internal/timeouts"
)

const (
	// maxDepth bounds the hops from an origin. It leaves room below the planned depth for fallbacks.
	maxDepth = 6
)

// changeReason is the label of a source change in metrics and logs.
type changeReason string

const (
	reasonDisconnected changeReason = "disconnected"
	reasonRejected     changeReason = "rejected"
	reasonSilent       changeReason = "silent"
	reasonStalled      changeReason = "stalled"
	reasonOutdated     changeReason = "outdated"
	reasonBadRoute     changeReason = "cycle_or_depth"
	reasonCorrupt      changeReason = "corrupt"
)

// describeState returns the input of the sourceSelector.
func (r *Replica) describeState(now time.Time) replicaState {
	return replicaState{
		hasSegment:    !r.cache.isEmpty(),
		awaitsSegment: r.cache.awaitsSegment(),
		isInUse:       r.isInUse(now),
		isSaturated:   r.hub.options.IsSaturated(),
		provenAt:      r.getNewestProofTime(),
	}
}

// selectSource subscribes to the best candidate. If every candidate has failed, it also asks the Locator.
func (r *Replica) selectSource(now time.Time) {
	if r.isOrigin || !r.isStarted() || r.isSuperseded() {
		return
	}
	r.upstream.expireFailures(now)
	selected, needsLookup := r.upstream.selectCandidate(r.listDialableCandidates(), now)
	if needsLookup {
		r.refreshLocation(now)
	}
	r.setSource(selected, now)
}

// listDialableCandidates omits a server at which a subscription would wait for the next dial, and then probably fail.
func (r *Replica) listDialableCandidates() []candidate {
	return slices.DeleteFunc(r.listCandidates(), func(listed candidate) bool {
		return r.hub.controlMessenger.IsRedialDelayed(listed.server)
	})
}

func (r *Replica) refreshLocation(now time.Time) {
	if now.Sub(r.locatedAt) >= locateInterval {
		r.startLocate(now)
	}
}

// setSource ends the current subscription and, unless next is the zero candidate, starts one.
func (r *Replica) setSource(next candidate, now time.Time) {
	u := &r.upstream
	if next.server == u.source {
		return
	}
	if u.source != "" {
		r.hub.sendUnsubscribe(u.source, r.key)
	}
	relay := r.encodeRelay(next)
	u.beginSubscription(next.server, now)
	if u.source != "" {
		link := r.hub.getLink(u.source)
		u.answerTimeout = timeouts.ComputeSourceAnswerTimeout(r.hub.estimateRoundTrip(u.source), link.isConnected())
		link.sendControl(r.encodeSubscription(relay), true)
		link.openSegmentConnection()
		r.sendPrefetch()
		r.repeatFetches()
		r.sendQuery(now)
		if r.cache.isEmpty() {
			r.scheduleCheck(u.answerTimeout)
		}
	}
	r.sendStatus(now, true, true)
}

// requestProof repeats the subscription, which the source answers at once with its status.
func (r *Replica) requestProof() {
	if r.upstream.hasAnswered {
		r.hub.getLink(r.upstream.source).sendControl(r.encodeSubscription(nil), false)
	}
}

func (r *Replica) encodeSubscription(relay *replicapb.Relay) *replicapb.Control {
	held := r.cache.getPartPosition()
	return &replicapb.Control{
		Stream: string(r.key), Kind: &replicapb.Control_SubscribeAfter{SubscribeAfter: r.cache.getNewestNumber()}, Relay: relay,
		OpenNumber: held.number, OpenPartCount: uint32(held.count),
	}
}

// recordFailure notes a failure of the current source.
func (r *Replica) recordFailure(reason changeReason, now time.Time) {
	r.upstream.recordFailure(reason, !r.cache.isEmpty(), now)
	r.hub.metrics.sourceFailures.WithLabelValues(string(reason)).Inc()
	r.hub.options.Logger.Debug("replica source failed", "stream", r.key, "source", r.upstream.source, "reason", reason)
}

func (r *Replica) replaceSource(next candidate, reason changeReason, now time.Time) {
	r.recordFailure(reason, now)
	r.setSource(next, now)
}

// failSource replaces failed if it is the current source.
func (r *Replica) failSource(failed cluster.NodeID, reason changeReason, now time.Time) {
	if failed == r.upstream.source {
		r.recordFailure(reason, now)
		r.selectSource(now)
	}
}

// handleStatus applies a status from the server from, which need not be the source any more.
func (r *Replica) handleStatus(from cluster.NodeID, received status, now time.Time) {
	u := &r.upstream
	if from != u.source {
		r.hub.sendUnsubscribe(from, r.key)
	} else {
		u.heardAt = now
		u.hasAnswered = true
		u.isSourceSaturated = received.isSenderSaturated
		if received.hasRoute {
			r.applyRoute(received, now)
		}
	}
	if received.hasProof && r.isStarted() {
		r.addProof(received.proof, now)
		if !received.isProofEarly {
			r.recordAnswer(r.hub.clock.convertToLocalTime(received.proof.ValidAt), received.proof.NewestNumber)
		}
	}
}

func (r *Replica) applyRoute(received status, now time.Time) {
	u := &r.upstream
	if r.setLocation(received.location, now) && !received.measured.IsZero() {
		r.setMeasuredRenditions(received.measured, now)
	}
	ancestors := append([]cluster.NodeID{u.source}, received.ancestors...)
	if len(ancestors) > maxDepth || slices.Contains(ancestors, r.hub.options.Self) {
		r.failSource(u.source, reasonBadRoute, now)
	} else if !slices.Equal(ancestors, u.ancestors) {
		u.ancestors = ancestors
		r.sendStatus(now, true, true)
	}
}

// checkUpstream enforces the timeouts of the subscription.
func (r *Replica) checkUpstream(now time.Time) {
	u := &r.upstream
	state := r.describeState(now)
	switch {
	case r.isSuperseded():
		r.isOrigin = false
		r.setSource(candidate{}, now)
		return
	case r.isOrigin:
		r.fetchUnpublishedSegment(now)
	case u.source == "":
		r.selectSource(now)
	default:
		if state.awaitsSegment && now.Sub(u.progressAt) > stallTimeout {
			r.hub.sources.recordLateSegment(u.source, u.progressAt, now)
		}
		if reason := u.checkTimeouts(state, now); reason == reasonStalled {
			r.handleStall(now)
		} else if reason != "" {
			r.failSource(u.source, reason, now)
		}
	}
	r.checkAlternatives(state, now)
}
