package replica

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
)

// sourceSelector is the subscription of a replica, and its alternatives. It decides, from the time and a replicaState, when to
// probe and when to change the source. It sends nothing, and reads no clock.
type sourceSelector struct {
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
	// isCheckingDisk is true during a call of Options.IsSegmentStored, and diskCheckedAt is the end of the last.
	isCheckingDisk bool
	diskCheckedAt  time.Time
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

// replicaState is what a sourceSelector needs to know of its replica.
type replicaState struct {
	hasSegment bool
	// awaitsSegment is true if a proof names a segment that has not arrived.
	awaitsSegment bool
	isInUse       bool
	// isSaturated is true if this server lacks CPU time.
	isSaturated bool
	// provenAt is the time of the newest proof, also of a pending one.
	provenAt time.Time
}

// sourceAction is what a replica must do about a source that may have failed. The zero value is nothing.
type sourceAction struct {
	// reason, unless "", is why replacement becomes the source.
	reason                  changeReason
	replacement             candidate
	needsProbe, needsLookup bool
}

// selectCandidate returns the first candidate without a recent failure, else the one whose failure is oldest, else
// the zero candidate. needsLookup is true if every candidate has failed.
func (s *sourceSelector) selectCandidate(candidates []candidate, now time.Time) (selected candidate, needsLookup bool) {
	for _, next := range candidates {
		failedAt := s.failedAt[next.server]
		if now.Sub(failedAt) >= sourceRetryDelay && (selected.server == "" || failedAt.Before(s.failedAt[selected.server])) {
			selected = next
		}
	}
	return selected, selected.server == "" || !s.failedAt[selected.server].IsZero()
}

func (s *sourceSelector) expireFailures(now time.Time) {
	maps.DeleteFunc(s.failedAt, func(_ cluster.NodeID, failedAt time.Time) bool { return now.Sub(failedAt) > failureRetention })
}

// beginSubscription forgets all but the failures of the previous sources. source may be "".
func (s *sourceSelector) beginSubscription(source cluster.NodeID, now time.Time) {
	s.source = source
	s.ancestors = nil
	if source != "" {
		s.ancestors = []cluster.NodeID{source}
	}
	s.proposed = ""
	s.responsive, s.current, s.fresher = alternative{}, alternative{}, alternative{}
	s.subscribedAt, s.heardAt, s.progressAt = now, now, now
	s.hasAnswered, s.isSourceSaturated, s.isLate = false, false, false
}

// recordFailure notes a failure of the current source.
func (s *sourceSelector) recordFailure(reason changeReason, hasSegment bool, now time.Time) {
	if s.failedAt == nil {
		s.failedAt = make(map[cluster.NodeID]time.Time)
	}
	s.failedAt[s.source] = now
	if reason == reasonStalled || reason == reasonSilent && hasSegment {
		s.timeoutCount = min(s.timeoutCount+1, maxTimeoutCount)
	}
}

// computeTimeoutExtension returns the time that is added to each timeout of the subscription.
func (s *sourceSelector) computeTimeoutExtension(state replicaState) time.Duration {
	extension := time.Duration(s.timeoutCount) * timeoutIncrement
	if s.isSourceSaturated || state.isSaturated {
		return max(extension, saturationExtension)
	}
	return extension
}

// sharesSaturation reports whether this server and its source, which still answers, both lack CPU time.
// That explains late proofs and segments, and the probes and lookups of all replicas would prolong it.
func (s *sourceSelector) sharesSaturation(state replicaState, now time.Time) bool {
	return s.isSourceSaturated && now.Sub(s.heardAt) < timeouts.MaxProofAge && state.isSaturated
}

// checkTimeouts returns the reason why the source has failed although no alternative is known, or "".
func (s *sourceSelector) checkTimeouts(state replicaState, now time.Time) changeReason {
	switch {
	case state.awaitsSegment && now.Sub(s.progressAt) > stallTimeout+s.computeTimeoutExtension(state) && !s.sharesSaturation(state, now):
		return reasonStalled
	case now.Sub(s.heardAt) > failureRetention:
		return reasonSilent // No candidate answers, and the source may have lost the subscription.
	case now.Sub(s.subscribedAt) > failureRetention:
		s.timeoutCount, s.failedAt = 0, nil
	}
	return ""
}

// computeIdleDeadline returns an instant before which checkTimeouts and decideAction change nothing, if the replica's proof is younger than
// minProbeAge and awaits no segment.
func (s *sourceSelector) computeIdleDeadline(hasSegment bool) time.Time {
	if s.source == "" || !hasSegment || cmp.Or(s.responsive.server, s.current.server, s.fresher.server) != "" {
		return time.Time{}
	}
	deadline := s.heardAt.Add(probedSilence)
	if s.failedAt != nil {
		deadline = timing.GetEarlier(deadline, s.subscribedAt.Add(failureRetention))
	}
	return deadline
}

// computeSilenceLimits returns the silence of the source at which probes start, and the one at which
// it is replaced. Viewers wait for a starting replica, so it takes the first alternative.
func (s *sourceSelector) computeSilenceLimits(state replicaState) (probeAfter, replaceAfter time.Duration) {
	switch extension := s.computeTimeoutExtension(state); {
	case state.hasSegment:
		return probedSilence + extension, silenceTimeout + extension
	case s.hasAnswered:
		return probedSilence + extension, probedSilence + extension
	default:
		return s.answerTimeout + extension/2, s.answerTimeout + extension/2
	}
}

// decideAction probes while the source may have failed, and replaces it once a reply justifies that.
func (s *sourceSelector) decideAction(state replicaState, now time.Time) sourceAction {
	probeAfter, replaceAfter := s.computeSilenceLimits(state)
	probeAge := min(minProbeAge+time.Duration(max(len(s.ancestors)-1, 0))*probeAgePerHop+s.computeTimeoutExtension(state), maxProbeAge)
	isUnresponsive := s.source != "" && now.Sub(s.heardAt) >= probeAfter
	isOutdated := now.Sub(state.provenAt) > probeAge && now.Sub(s.subscribedAt) >= probeInterval && !s.sharesSaturation(state, now)
	if !isUnresponsive {
		s.responsive, s.current = alternative{}, alternative{}
	}
	if !isOutdated {
		s.fresher = alternative{}
	}
	switch {
	case !isUnresponsive && !isOutdated || !state.isInUse:
	case now.Sub(s.heardAt) >= replaceAfter && s.responsive.isOlderThan(timeouts.ProbeReplyWindow, now):
		return sourceAction{reason: reasonSilent, replacement: cmp.Or(s.current.candidate, s.responsive.candidate)}
	case s.fresher.isOlderThan(confirmationDelay, now):
		return sourceAction{reason: reasonOutdated, replacement: s.fresher.candidate}
	case now.Sub(s.probedAt) >= max(probeInterval, s.probeDelay):
		s.probedAt = now
		return sourceAction{needsProbe: true, needsLookup: isOutdated}
	}
	return sourceAction{}
}

// probeReply is the answer of another server to a probe. provenAt is valid if hasProof is true.
type probeReply struct {
	from      cluster.NodeID
	hasProof  bool
	provenAt  time.Time
	ancestors []cluster.NodeID
}

// recordProbeReply reports whether reply shows an alternative to an unresponsive source.
func (s *sourceSelector) recordProbeReply(reply probeReply, candidates []candidate, state replicaState, now time.Time) bool {
	index := slices.IndexFunc(candidates, func(listed candidate) bool { return listed.server == reply.from })
	if index < 0 || s.source == "" || s.source == reply.from {
		return false
	}
	if reply.hasProof && reply.provenAt.Sub(state.provenAt) > fresherMargin {
		s.fresher.recordReply(reply.from, candidates, now)
	}
	// The reply to a probe from before the silence says nothing about the source.
	if probeAfter, _ := s.computeSilenceLimits(state); s.probedAt.Sub(s.heardAt) < probeAfter {
		return false
	}
	// A descendant of the unresponsive source can still supply a first segment, and replaces that source itself.
	isCurrent := !state.hasSegment && reply.hasProof && now.Sub(reply.provenAt) < outdatedProofAge
	if isCurrent {
		s.current.recordReply(reply.from, candidates, now)
	}
	isAlternative := isCurrent || candidates[index].relayedOrigin != "" || !slices.Contains(reply.ancestors, s.source)
	if isAlternative {
		s.responsive.recordReply(reply.from, candidates, now)
	}
	return isAlternative
}
