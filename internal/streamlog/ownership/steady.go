package ownership

// Most ticks and pongs have no news for a stream, and advanceState reads several kilobytes of its state to find that.
// The predicates of this file read only facts, so no handler has to invalidate them. See journal/cost-of-a-save.md.

// advanceUnlessSteady replaces advanceState in the events that concern all streams.
func (s *stream) advanceUnlessSteady() {
	if !s.isSteady() {
		s.advanceState()
	}
}

// isSteady reports whether this server holds a running broadcast for which advanceState would start nothing. It is false
// at least once in each expiryScanInterval. A new step of advanceState that a tick or a pong can enable needs a condition here.
func (s *stream) isSteady() bool {
	return s.role != roleNone && s.isOpen() && !s.window.isExpiryScanDue() && !s.hasUnfinishedWork() &&
		s.isPairHealthy() && s.isUploading() && !s.coordinator.mayNeedMaintenance()
}

func (s *stream) hasUnfinishedWork() bool {
	return s.appender.pending != nil || len(s.requests.queued)+len(s.requests.deferred)+len(s.participant.pendingPrepares) > 0 ||
		s.access.readNeeded || s.access.pollNeeded || !s.access.recheckAt.IsZero() || s.node.now.Before(s.participant.awaitEpochUntil) ||
		s.coordinator.transition != nil || s.recoverer.resolution != nil || len(s.recoverer.unresolvedSince) > 0 ||
		s.repair.outdated || s.repair.countMissing() > 0 || s.repair.heldExpiredThrough != s.window.expiredThrough ||
		!s.repair.loss.partnerLacksSince.IsZero() || !s.repair.loss.inheritedSince.IsZero() ||
		!s.interimSource.unpairedSince.IsZero() || len(s.interimCopy.queue)+len(s.interimCopy.fetchedSince) > 0
}

// isPairHealthy reports whether this server can hold streams, and trackPartner has seen a timely pong.
func (s *stream) isPairHealthy() bool {
	n, d := s.node, &s.detector
	return n.now.Sub(d.unresponsiveSince) <= silenceTimeout && s.repair.loss.partnerHeardAt.Equal(d.unresponsiveSince) &&
		!d.partnerRestarted && !d.partnerNeedsSuccessor && !d.votes.isRefused && !n.now.Before(s.appender.appendLag.replaceUntil) &&
		!d.needsVotes() && n.canHold() && !n.hasReadFault() && !s.coordinator.isReplacingSlowPartner()
}

// isUploading reports whether the broadcast runs, and is far from being overdue.
func (s *stream) isUploading() bool {
	return s.record.Live && s.record.OverdueSinceNanos == 0 &&
		s.activity.getTimeoutAt().Sub(s.node.now) >= broadcastTimeout-publisherFailoverTime
}

// mayNeedMaintenance reports whether the owner may have to move its backup, or to change or read the record.
func (co *coordinator) mayNeedMaintenance() bool {
	s := co.stream
	return s.role == roleOwner && (co.advancedRoster != s.node.membership.GetRoster() || !s.node.now.Before(co.rebalanceAt) ||
		!co.votersDueAt.IsZero() || s.record.PreviousForcedFailoverQuorum > 0 || s.record.Store.IsReadOnly || s.appender.isRenewalJumpDue() ||
		s.appender.hasReachedUrgentPosition() || s.node.now.Sub(s.appender.enteredAt) <= partReservationDelay+expiryScanInterval)
}
