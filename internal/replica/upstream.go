package replica

import (
	"maps"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/replica/replicapb"
	"bitlark.example/bitlark/internal/timeouts"
)

const (
	// maxDepth bounds the hops from an origin. It leaves room below the planned depth for fallbacks.
	maxDepth = 6
	// silenceTimeout replaces a source that sends no status. It is two heartbeat intervals.
	silenceTimeout = 1250 * time.Millisecond
	// stallTimeout replaces a source that has announced a segment and does not deliver it.
	stallTimeout = 1500 * time.Millisecond
	// Each consecutive timeout extends the next by timeoutIncrement, so that a replica whose
	// sources are all slow settles on one.
	timeoutIncrement = 500 * time.Millisecond
	maxTimeoutCount  = 4
	// saturationExtension is the least extension while this server or its source lacks CPU time.
	saturationExtension = silenceTimeout
	sourceRetryDelay    = 300 * time.Millisecond
	failureRetention    = 10 * time.Second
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

// upstream is the subscription of a replica, and its alternatives.
type upstream struct {
	listedSources []cluster.NodeID // From the directory, in order of preference.
	source        cluster.NodeID   // "" on an origin, and while every candidate has just failed.
	// ancestors is source, its source, and so on. Its length is the depth.
	ancestors    []cluster.NodeID
	subscribedAt time.Time
	heardAt      time.Time
	// hasAnswered is false until the first status of source, for which a starting replica waits answerTimeout.
	hasAnswered       bool
	answerTimeout     time.Duration
	isSourceSaturated bool // As of its last status.
	// isRelay is true once a subscriber has made this gateway copy from an origin.
	isRelay           bool
	needsPredecessors bool
	// proposed replaces source once it has answered a probe. isLate is the result of recordTransit.
	proposed cluster.NodeID
	isLate   bool
	// progressAt is the start of the wait for the segment of a pending proof.
	progressAt   time.Time
	failedAt     map[cluster.NodeID]time.Time
	timeoutCount int

	probedAt   time.Time
	probeDelay time.Duration // Hub.probeLimiter allows the next probe this long after probedAt.
	// responsive has answered a probe while the source was silent. So has current, which can also give a
	// starting replica its first segment at once. fresher has a newer proof than the replica.
	responsive, current, fresher alternative
}

// selectSource subscribes to the first candidate without a recent failure, else to the one whose
// failure is oldest. If every candidate has failed, it also asks the Locator.
func (r *Replica) selectSource(now time.Time) {
	if r.isOrigin || !r.isStarted() || r.isSuperseded() {
		return
	}
	failedAt := r.upstream.failedAt
	maps.DeleteFunc(failedAt, func(_ cluster.NodeID, at time.Time) bool { return now.Sub(at) > failureRetention })
	var selected candidate
	for _, next := range r.listCandidates() {
		if at := failedAt[next.server]; now.Sub(at) >= sourceRetryDelay && (selected.server == "" || at.Before(failedAt[selected.server])) {
			selected = next
		}
	}
	if selected.server == "" || !failedAt[selected.server].IsZero() {
		r.refreshLocation(now)
	}
	r.setSource(selected, now)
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
	u.source, u.ancestors = next.server, nil
	u.responsive, u.current, u.fresher = alternative{}, alternative{}, alternative{}
	u.subscribedAt, u.heardAt, u.progressAt = now, now, now
	u.hasAnswered, u.isSourceSaturated, u.isLate, u.proposed = false, false, false, ""
	if u.source != "" {
		u.ancestors = []cluster.NodeID{u.source}
		link := r.hub.getLink(u.source)
		u.answerTimeout = timeouts.ComputeSourceAnswerTimeout(r.hub.estimateRoundTrip(u.source), link.isConnected())
		link.sendControl(r.encodeSubscription(relay), true)
		link.openSegmentConnection()
		r.sendPrefetch()
		r.repeatFetches()
		r.sendQuery(now)
		if len(r.segments) == 0 {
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
	openNumber := r.open.GetNumber()
	return &replicapb.Control{
		Stream: string(r.key), Kind: &replicapb.Control_SubscribeAfter{SubscribeAfter: r.getNewestNumber()}, Relay: relay,
		OpenNumber: openNumber, OpenPartCount: uint32(len(r.open.getParts(openNumber))),
	}
}

// recordFailure notes a failure of the current source.
func (r *Replica) recordFailure(reason changeReason, now time.Time) {
	u := &r.upstream
	if u.failedAt == nil {
		u.failedAt = make(map[cluster.NodeID]time.Time)
	}
	u.failedAt[u.source] = now
	if reason == reasonStalled || reason == reasonSilent && len(r.segments) > 0 {
		u.timeoutCount = min(u.timeoutCount+1, maxTimeoutCount)
	}
	r.hub.metrics.sourceFailures.WithLabelValues(string(reason)).Inc()
	r.hub.options.Logger.Debug("replica source failed", "stream", r.key, "source", u.source, "reason", reason)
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
		u.heardAt, u.hasAnswered, u.isSourceSaturated = now, true, received.isSenderSaturated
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

// computeTimeoutExtension returns the time that is added to each timeout of the subscription.
func (r *Replica) computeTimeoutExtension() time.Duration {
	extension := time.Duration(r.upstream.timeoutCount) * timeoutIncrement
	if r.upstream.isSourceSaturated || r.hub.options.IsSaturated() {
		return max(extension, saturationExtension)
	}
	return extension
}

// sharesSaturation reports whether this server and its source, which still answers, both lack CPU time.
// That explains late proofs and segments, and the probes and lookups of all replicas would prolong it.
func (r *Replica) sharesSaturation(now time.Time) bool {
	return r.upstream.isSourceSaturated && now.Sub(r.upstream.heardAt) < timeouts.MaxProofAge && r.hub.options.IsSaturated()
}

// checkUpstream enforces the timeouts of the subscription.
func (r *Replica) checkUpstream(now time.Time) {
	u := &r.upstream
	switch {
	case r.isSuperseded():
		r.isOrigin = false
		r.setSource(candidate{}, now)
		return
	case r.isOrigin:
		r.fetchUnpublishedSegment(now)
	case u.source == "":
		r.selectSource(now)
	case len(r.pendingProofs) > 0 && now.Sub(u.progressAt) > stallTimeout+r.computeTimeoutExtension() && !r.sharesSaturation(now):
		r.failSource(u.source, reasonStalled, now)
	case now.Sub(u.heardAt) > failureRetention:
		r.failSource(u.source, reasonSilent, now) // No candidate answers, and the source may have lost the subscription.
	case now.Sub(u.subscribedAt) > failureRetention:
		u.timeoutCount, u.failedAt = 0, nil
	}
	r.checkAlternatives(now)
}
