package replica

import (
	"maps"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/delivery/replica/replicapb"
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
	timeoutIncrement  = 500 * time.Millisecond
	maxTimeoutCount   = 4
	sourceRetryDelay  = 300 * time.Millisecond
	failureRetention  = 10 * time.Second
	healthyResetDelay = 10 * time.Second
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
	// progressAt is the start of the wait for the segment of a pending proof.
	progressAt   time.Time
	failedAt     map[cluster.NodeID]time.Time
	timeoutCount int

	probedAt time.Time
	// fresherSource answered a probe at fresherSourceAt with a newer proof than the replica has.
	fresherSource   cluster.NodeID
	fresherSourceAt time.Time
}

// listCandidates returns the possible sources in order of preference.
func (r *Replica) listCandidates() []cluster.NodeID {
	var live, others []cluster.NodeID
	roster := r.hub.options.Roster.GetRoster()
	for _, id := range slices.Concat(r.upstream.listedSources, []cluster.NodeID{r.location.Owner, r.location.Backup}) {
		if id == "" || id == r.hub.options.Self || slices.Contains(live, id) || slices.Contains(others, id) {
			continue
		}
		if member, _ := roster.GetMember(id); member.Live {
			live = append(live, id)
		} else {
			others = append(others, id)
		}
	}
	return append(live, others...)
}

// selectSource subscribes to the first candidate without a recent failure, else to the one whose
// failure is oldest. If every candidate has failed, it also asks the Locator.
func (r *Replica) selectSource(now time.Time) {
	if r.isOrigin || !r.isStarted() {
		return
	}
	failedAt := r.upstream.failedAt
	maps.DeleteFunc(failedAt, func(_ cluster.NodeID, at time.Time) bool { return now.Sub(at) > failureRetention })
	var selected cluster.NodeID
	for _, candidate := range r.listCandidates() {
		if now.Sub(failedAt[candidate]) >= sourceRetryDelay && (selected == "" || failedAt[candidate].Before(failedAt[selected])) {
			selected = candidate
		}
	}
	if selected == "" || !failedAt[selected].IsZero() {
		r.refreshLocation(now)
	}
	r.setSource(selected, now)
}

func (r *Replica) refreshLocation(now time.Time) {
	if now.Sub(r.locatedAt) >= locateInterval {
		r.startLocate(now)
	}
}

// setSource ends the current subscription and, unless source is "", starts one.
func (r *Replica) setSource(source cluster.NodeID, now time.Time) {
	u := &r.upstream
	if source == u.source {
		return
	}
	if u.source != "" {
		r.hub.sendUnsubscribe(u.source, r.stream)
	}
	u.source, u.ancestors, u.fresherSource = source, nil, ""
	u.subscribedAt, u.heardAt, u.progressAt = now, now, now
	if source != "" {
		u.ancestors = []cluster.NodeID{source}
		link := r.hub.getLink(source)
		link.sendControl(&replicapb.Control{
			Stream: r.stream, Kind: &replicapb.Control_SubscribeAfter{SubscribeAfter: r.getNewestNumber()}}, true)
		link.openSegmentConnection()
	}
	r.sendStatus(now, true, true)
}

// recordFailure notes a failure of the current source.
func (r *Replica) recordFailure(reason changeReason, now time.Time) {
	u := &r.upstream
	if u.failedAt == nil {
		u.failedAt = make(map[cluster.NodeID]time.Time)
	}
	u.failedAt[u.source] = now
	r.hub.metrics.sourceFailures.WithLabelValues(string(reason)).Inc()
	r.hub.options.Logger.Debug("replica source failed", "stream", r.stream, "source", u.source, "reason", reason)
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
		r.hub.sendUnsubscribe(from, r.stream)
	} else {
		u.heardAt = now
		if received.hasRoute {
			r.applyRoute(received, now)
		}
	}
	if received.hasProof && r.isStarted() {
		r.addProof(received.proof, now)
	}
}

func (r *Replica) applyRoute(received status, now time.Time) {
	u := &r.upstream
	r.setLocation(received.location, now)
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
	extension := time.Duration(u.timeoutCount) * timeoutIncrement
	isSilent := now.Sub(u.heardAt) > silenceTimeout+extension
	isStalled := len(r.pendingProofs) > 0 && now.Sub(u.progressAt) > stallTimeout+extension
	switch {
	case r.isOrigin:
		r.fetchUnpublishedSegment(now)
	case u.source == "":
		r.selectSource(now)
	case isSilent || isStalled:
		u.timeoutCount = min(u.timeoutCount+1, maxTimeoutCount)
		reason := reasonStalled
		if isSilent {
			reason = reasonSilent
		}
		r.failSource(u.source, reason, now)
	case now.Sub(u.subscribedAt) > healthyResetDelay:
		u.timeoutCount = 0
	}
	r.checkProofAge(now)
}
