package ownership

import (
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/timing"
)

// coordinator starts the next epoch, and changes the voters of the current one.
type coordinator struct {
	stream *stream

	transition   *transition // Nil while no new epoch is needed.
	rebalanceAt  time.Time   // Zero until it is drawn.
	votersDueAt  time.Time   // Zero unless the voters must be replaced soon.
	votersTicket ticket
	// nextReadFaultHandoverAt follows an attempt that has found no successor.
	nextReadFaultHandoverAt time.Time
	// slowReplacementEndsAt is zero unless planSlowReplacement has selected the stream in this epoch.
	slowReplacementEndsAt time.Time
	// advancedRoster is not newer than any roster that the last advanceState has read.
	advancedRoster *cluster.Roster
}

func (co *coordinator) enterEpoch(previous metadata.StreamRecord) {
	co.transition, co.votersDueAt, co.slowReplacementEndsAt = nil, time.Time{}, time.Time{}
	if record := co.stream.record; record.Owner != previous.Owner || record.Backup != previous.Backup {
		co.rebalanceAt = time.Time{}
	}
}

// transition is the attempt of this server, the coordinator, to start the next epoch.
type transition struct {
	startedAt  time.Time
	candidates []*candidate
	// admittedAt is zero while the transition waits for a budget, with one of the tickets.
	admittedAt                                       time.Time
	takeoverTicket, otherEpochTicket, doubtfulTicket ticket
	// yieldsUntil is zero until isYieldingToOwner first holds.
	yieldsUntil time.Time
	// roster is that of the last call of selectHolders.
	roster *cluster.Roster
}

func (t *transition) openCandidate(id cluster.NodeID) *candidate {
	index := slices.IndexFunc(t.candidates, func(c *candidate) bool { return c.holder.ID == id })
	if index < 0 {
		index = len(t.candidates)
		t.candidates = append(t.candidates, &candidate{holder: metadata.Holder{ID: id}})
	}
	return t.candidates[index]
}

// findReason returns why this server must start a new epoch, or reasonNone.
func (co *coordinator) findReason() Reason {
	s := co.stream
	switch {
	case s.role == roleOwner && !s.record.Live && len(s.requests.queued) == 0 && s.window.expiredThrough+1 >= s.record.GetFirstPosition():
		return ReasonRetire
	case s.sealReason != reasonNone && s.sealReason != ReasonRetire:
		return s.sealReason
	case s.recoverer.recovery != nil:
		return s.recoverer.findRecoveryReason()
	case s.role != roleNone && s.detector.hasPartnerFailed():
		return ReasonFailover
	case co.mustHandOver():
		return ReasonHandover
	case co.isDeferredJumpDue():
		return ReasonColdStart
	case s.sealReason == ReasonRetire || s.requests.findBroadcastChange() != nil || s.activity.isFinalEndDue():
		return ReasonBroadcast
	case s.recoverer.resolution != nil && s.appender.pending == nil:
		return ReasonResolve
	case co.isRebalanceDue() || co.isReplacingSlowPartner():
		return ReasonRebalance
	case co.isReadFaultHandoverDue():
		return ReasonHandover
	case s.appender.isRenewalJumpDue():
		return ReasonColdStart
	}
	return reasonNone
}

// mustHandOver reports whether this holder needs a new epoch with any other holders.
func (co *coordinator) mustHandOver() bool {
	return co.stream.role != roleNone && (!co.stream.node.canHold() || co.mustSucceedOwner())
}

// mustSucceedOwner reports whether only this backup can start the epoch that its owner needs. After an outage
// of the metadata store, the owner gets forcedFailoverDelay to renew its lease too.
func (co *coordinator) mustSucceedOwner() bool {
	s := co.stream
	return s.detector.partnerNeedsSuccessor && s.node.now.Sub(s.node.isolation.isolatedAt) > forcedFailoverDelay
}

// advanceTransition runs the steps of a takeover in their safe order: seal, copy the tail to both
// new holders, swap the record. enterEpoch then exposes the tail.
//
// A seal cannot be undone, so it waits until the metadata store and two servers have answered. A
// server that is partitioned therefore seals nothing, and neither does a false suspicion while the
// metadata store is down or full.
func (co *coordinator) advanceTransition() {
	s := co.stream
	reason := co.findReason()
	if reason == reasonNone {
		co.transition = nil
		return
	}
	if co.transition == nil {
		co.transition = &transition{startedAt: s.node.now}
	}
	if co.transition.admittedAt.IsZero() && co.admitTransition(reason) {
		s.access.ensureRecentRecord()
	}
	if s.access.swap != nil {
		return
	}
	if s.role != roleNone && !s.access.reading && (reason == ReasonFailover || s.sealReason != reasonNone) {
		s.access.scheduleRead(pingInterval) // Each answer is a proof, which the partner no longer gives.
	}
	if co.transition.admittedAt.IsZero() {
		return
	}
	if s.record.Store.IsReadOnly && s.sealReason == reasonNone {
		s.access.ensureRecentRecord()
		return
	}
	if reason == ReasonRetire {
		if s.access.ensureRecentRecord() && s.access.canSwap() {
			s.sealEpoch(reason)
			s.access.startSwap(co.buildRetiredRecord(), metadata.SwapOptions{}, reason, nil)
		}
		return
	}
	if co.isMetadataSilent() {
		// Each prepared server polls the record, so a server that cannot swap prepares no more.
		s.access.ensureRecentRecord()
		return
	}
	if s.sealReason == reasonNone {
		owner, backup := co.selectHolders(nil)
		if owner == nil {
			s.access.scheduleRead(recordRecheckDelay)
			return
		}
		if !s.access.ensureRecentRecord() || co.isYieldingToOwner(reason, backup) {
			return
		}
		s.sealEpoch(reason)
	}
	tail := co.getUnsavedTail()
	owner, backup := co.selectHolders(tail)
	if owner == nil {
		s.access.scheduleRead(recordRecheckDelay)
	} else if s.access.canSwap() {
		var prepared []*candidate
		for _, c := range co.transition.candidates {
			if c.stateID != 0 {
				prepared = append(prepared, new(*c)) // A later answer may follow the swap.
			}
		}
		s.access.startSwap(co.buildRecord(reason, tail, owner.holder, backup.holder), co.buildSwapOptions(reason), reason, prepared)
	}
}

// isMetadataSilent reports whether the metadata store has left the current transition waiting.
func (co *coordinator) isMetadataSilent() bool {
	s := co.stream
	if co.transition.admittedAt.IsZero() {
		return s.node.budgets.isMetadataFailing
	}
	isWaiting := s.access.reading || s.access.answeredAt.IsZero()
	return isWaiting && s.node.now.Sub(timing.GetLater(co.transition.admittedAt, s.access.answeredAt)) > partitionDelay
}

// getUnsavedTail returns the segment that the old epoch may have exposed but that is not known to
// be on two servers, or nil.
func (co *coordinator) getUnsavedTail() *unsavedEntry {
	s := co.stream
	if s.recoverer.recovery != nil {
		return s.recoverer.recovery.findLongestTail()
	}
	if s.sealReason == ReasonResolve {
		return s.recoverer.resolution.tail
	}
	if s.appender.pending != nil && s.appender.pending.replicating {
		return s.appender.pending
	}
	return nil
}

// selectHolders returns two prepared servers that store tail, or nil and nil.
func (co *coordinator) selectHolders(tail *unsavedEntry) (owner, backup *candidate) {
	s := co.stream
	n, t := s.node, co.transition
	t.roster = n.membership.GetRoster()
	preferred := co.listPreferredHolders()
	owners := slices.Concat(preferred, s.listSubstituteOwners(t.roster), []cluster.NodeID{n.self.ID})
	if !n.canHold() || n.hasReadFault() {
		owners = append(owners, s.rankBackupsWithinLinks(t.roster, n.self.ID, nil)...)
	}
	owner = co.selectCandidate(owners, tail)
	if owner == nil {
		return nil, nil
	}

	ownerMember, _ := t.roster.GetMember(owner.holder.ID)
	isAllowed := newBackupFilter(t.roster, ownerMember)
	backups := slices.DeleteFunc(preferred, func(id cluster.NodeID) bool {
		member, found := t.roster.GetMember(id)
		return !found || !isAllowed(member)
	})
	// The loads are computed once, because a ranking that changed would prepare one candidate after another.
	isFirstChoice := len(backups) == 0 && owner.backupLoads == nil && owner.sharedStreamCounts != nil
	if isFirstChoice {
		owner.backupLoads = n.partnerLoads.computeLoads(n.now, owner.holder.ID, owner.sharedStreamCounts)
	}
	var suspected []cluster.NodeID
	for _, id := range s.rankBackupsWithinLinks(t.roster, owner.holder.ID, owner.backupLoads) {
		switch {
		case slices.Contains(backups, id):
		case n.isSuspectedCandidate(t.roster, id) || (s.role != roleNone && id == s.getPartner().ID):
			suspected = append(suspected, id)
		default:
			backups = append(backups, id)
		}
	}
	backups = append(backups, suspected...)
	if co.findReason() == ReasonRebalance && co.isRegionMoveDue() {
		backups = slices.DeleteFunc(backups, func(id cluster.NodeID) bool { return shareRegion(t.roster, id, owner.holder.ID) })
	}
	if co.findReason() == ReasonRebalance && s.sealReason == reasonNone && co.isReplacingSlowPartner() {
		backups = slices.DeleteFunc(backups, func(id cluster.NodeID) bool { return s.isNoBetterThanSlowPartner(t.roster, id) })
	}
	if isFirstChoice && len(backups) > 0 {
		n.partnerLoads.recordChoice(n.now, owner.holder.ID, backups[0])
	}
	backup = co.selectCandidate(backups, tail)
	if backup == nil {
		return nil, nil
	}
	return owner, backup
}

// listPreferredHolders returns the responsive servers that probably store the window.
func (co *coordinator) listPreferredHolders() []cluster.NodeID {
	s := co.stream
	var ids []cluster.NodeID
	if s.recoverer.recovery != nil {
		for _, id := range []cluster.NodeID{s.record.Owner.ID, s.record.Backup.ID} {
			if s.recoverer.recovery.tailReports[id] != nil {
				ids = append(ids, id)
			}
		}
	} else if s.role != roleNone {
		ids = append(ids, s.node.self.ID)
		if !s.detector.hasPartnerFailed() && !co.isReplacingSlowPartner() ||
			(s.detector.partnerRestarted && !s.node.isSuspected(s.getPartner().ID)) {
			ids = append(ids, s.getPartner().ID)
		}
	}
	return ids
}
