package ownership

import (
	"cmp"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/timing"
)

// maxEndedBroadcasts covers three windows at the highest rate of broadcast starts.
const maxEndedBroadcasts = 256

// transition is the attempt of this server, the coordinator, to start the next epoch.
type transition struct {
	startedAt  time.Time
	candidates []*candidate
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
func (s *stream) findReason() Reason {
	switch {
	case s.role == roleOwner && !s.record.Live && len(s.requests) == 0 && s.window.expiredThrough+1 >= s.record.FirstNumber:
		return ReasonRetire
	case s.sealReason != reasonNone && s.sealReason != ReasonRetire:
		return s.sealReason
	case s.recovery != nil:
		return s.findRecoveryReason()
	case s.role != roleNone && s.hasPartnerFailed():
		return ReasonFailover
	case s.role != roleNone && (!s.node.canHold() || s.mustSucceedOwner()):
		return ReasonHandover
	case s.sealReason == ReasonRetire || s.findBroadcastChange() != nil || s.isFinalEndDue() || (s.bitrateChange.bitrateBps != 0 && s.pending == nil):
		return ReasonBroadcast
	case s.resolution != nil && s.pending == nil:
		return ReasonResolve
	case s.isRebalanceDue():
		return ReasonRebalance
	}
	return reasonNone
}

// mustSucceedOwner reports whether only this backup can start the epoch that its owner needs. After an outage
// of the metadata store, the owner gets jumpDelay to renew its lease too.
func (s *stream) mustSucceedOwner() bool {
	return s.partnerNeedsSuccessor && s.node.now.Sub(s.node.isolation.isolatedAt) > jumpDelay
}

// advanceTransition runs the steps of a takeover in their safe order: seal, copy the tail to both
// new holders, swap the record. enterEpoch then exposes the tail.
//
// A seal cannot be undone, so it waits until the metadata store and two servers have answered. A
// server that is cut off therefore seals nothing, and neither does a false suspicion while the
// metadata store is down or full.
func (s *stream) advanceTransition() {
	reason := s.findReason()
	if reason == reasonNone {
		s.transition = nil
		return
	}
	if s.transition == nil {
		s.transition = &transition{startedAt: s.node.now}
		s.ensureRecentRecord()
	}
	if s.access.swap != nil {
		return
	}
	if s.role != roleNone && !s.access.reading && (reason == ReasonFailover || s.sealReason != reasonNone) {
		s.scheduleRead(pingInterval) // Each answer is a proof, which the partner no longer gives.
	}
	if s.record.IsReadOnly && s.sealReason == reasonNone {
		s.ensureRecentRecord()
		return
	}
	if reason == ReasonRetire {
		if s.ensureRecentRecord() && s.canSwap() {
			s.sealEpoch(reason)
			s.startSwap(s.buildRetiredRecord(), reason, nil)
		}
		return
	}
	if s.isMetadataSilent() {
		// Each prepared server polls the record, so a server that cannot swap prepares no more.
		s.ensureRecentRecord()
		return
	}
	if s.sealReason == reasonNone {
		owner, backup := s.selectHolders(nil)
		if owner == nil {
			s.scheduleRead(recordRecheckDelay)
			return
		}
		if !s.ensureRecentRecord() || s.isYieldingToOwner(reason, backup) {
			return
		}
		s.sealEpoch(reason)
	}
	tail := s.getUnsavedTail()
	owner, backup := s.selectHolders(tail)
	if owner == nil {
		s.scheduleRead(recordRecheckDelay)
	} else if s.canSwap() {
		var prepared []*candidate
		for _, c := range s.transition.candidates {
			if c.stateID != 0 {
				prepared = append(prepared, new(*c)) // A later answer may follow the swap.
			}
		}
		s.startSwap(s.buildRecord(reason, tail, owner.holder, backup.holder), reason, prepared)
	}
}

// isMetadataSilent reports whether the metadata store has left the current transition waiting.
func (s *stream) isMetadataSilent() bool {
	isWaiting := s.access.reading || s.access.answeredAt.IsZero()
	return isWaiting && s.node.now.Sub(timing.GetLater(s.transition.startedAt, s.access.answeredAt)) > cutOffDelay
}

// getUnsavedTail returns the segment that the old epoch may have exposed but that is not known to
// be on two servers, or nil.
func (s *stream) getUnsavedTail() *unsavedSegment {
	if s.recovery != nil {
		return s.recovery.findLongestTail()
	}
	if s.sealReason == ReasonResolve {
		return s.resolution.tail
	}
	if s.pending != nil && s.pending.replicating {
		return s.pending
	}
	return nil
}

// selectHolders returns two prepared servers that store tail, or nil and nil.
func (s *stream) selectHolders(tail *unsavedSegment) (owner, backup *candidate) {
	n, t := s.node, s.transition
	t.roster = n.membership.GetRoster()
	getRanking := func(ownerID cluster.NodeID) []cluster.NodeID {
		return n.backups.getCandidates(t.roster, ownerID).rankBackups(s.name)
	}
	preferred := s.listPreferredHolders()
	owners := append(slices.Clone(preferred), n.self.ID)
	if !n.canHold() {
		owners = append(owners, getRanking(n.self.ID)...)
	}
	if owner = s.selectCandidate(owners, tail); owner == nil {
		return nil, nil
	}

	ownerMember, _ := t.roster.GetMember(owner.holder.ID)
	isAllowed := newBackupFilter(t.roster, ownerMember)
	backups := slices.DeleteFunc(preferred, func(id cluster.NodeID) bool {
		member, found := t.roster.GetMember(id)
		return !found || !isAllowed(member)
	})
	var suspected []cluster.NodeID
	for _, id := range getRanking(owner.holder.ID) {
		switch {
		case slices.Contains(backups, id):
		case n.isSuspected(id) || (s.role != roleNone && id == s.getPartner().ID):
			suspected = append(suspected, id)
		default:
			backups = append(backups, id)
		}
	}
	backups = append(backups, suspected...)
	if s.findReason() == ReasonRebalance && s.isRegionMoveDue() {
		backups = slices.DeleteFunc(backups, func(id cluster.NodeID) bool { return shareRegion(t.roster, id, owner.holder.ID) })
	}
	if backup = s.selectCandidate(backups, tail); backup == nil {
		return nil, nil
	}
	return owner, backup
}

// listPreferredHolders returns the responsive servers that probably store the window.
func (s *stream) listPreferredHolders() []cluster.NodeID {
	var ids []cluster.NodeID
	if s.recovery != nil {
		for _, id := range []cluster.NodeID{s.record.Owner.ID, s.record.Backup.ID} {
			if s.recovery.tailReports[id] != nil {
				ids = append(ids, id)
			}
		}
	} else if s.role != roleNone {
		ids = append(ids, s.node.self.ID)
		if !s.hasPartnerFailed() || (s.partnerRestarted && !s.node.isSuspected(s.getPartner().ID)) {
			ids = append(ids, s.getPartner().ID)
		}
	}
	return ids
}

// buildRecord closes the current epoch at its tail and opens the next one.
func (s *stream) buildRecord(reason Reason, unsaved *unsavedSegment, owner, backup metadata.Holder) metadata.StreamRecord {
	previous := s.record
	next := previous
	next.Stream, next.Epoch, next.Retired = s.name, previous.Epoch+1, false
	next.Owner, next.Backup, next.Tail = owner, backup, s.tail
	voters := s.node.voters.getVoters(s.transition.roster, owner.ID, backup.ID)
	next.Voters, next.JumpQuorum, next.ColocatedVoters = voters.processes, countJumpQuorum(len(voters.processes)), voters.colocated
	next.PreviousVoters, next.PreviousJumpQuorum = nil, 0
	if reason == ReasonJump && len(s.recovery.tailReports) < 2 {
		next.ExpiredHolders = []metadata.Holder{previous.Owner, previous.Backup}
		next.RemovedHolders = s.collectStopEvidence().RemovedHolders
	}
	if unsaved != nil && reason != ReasonResolve {
		next.Tail = unsaved.SegmentRecord
	}
	next.IdleTime = s.getIdleTime(reason, next.Tail)
	next.FirstNumber = max(previous.FirstNumber, next.Tail.Number+1)
	next.Ranges = slices.Clone(previous.Ranges)
	if next.Tail.Number > previous.Tail.Number {
		next.Ranges = append(next.Ranges, metadata.EpochRange{Epoch: previous.Epoch, First: previous.FirstNumber, Last: next.Tail.Number})
	}
	if reason == ReasonResolve {
		s.resolution.applyTo(&next)
	}
	// Disks may be rolled back, so only a seal in memory proves that higher numbers are unused.
	if s.recovery != nil && previous.BroadcastID != "" {
		if reason == ReasonJump {
			next.Ranges = append(next.Ranges, s.buildUnresolvedRange(next.FirstNumber))
			endBroadcast(&next) // Its new uploads cannot be told from retries.
		}
		next.FirstNumber = previous.Ceiling + 1
	}
	floor := s.node.numberFloor // A restored record may be older than the lost ones.
	next.Epoch, next.FirstNumber = max(next.Epoch, floor+1), max(next.FirstNumber, floor+1)
	// A running holder would have detected a rollback of the metadata store. Without one, the record may be an old copy.
	if next.IsUnsealed = s.recovery != nil || s.isVacant(); next.IsUnsealed {
		next.FirstNumber = max(next.FirstNumber, previous.ColdStartFloor+1)
	}

	duration := next.Tail.Duration
	if s.bitrateChange.bitrateBps != 0 {
		next.BitrateBps, next.AwaitsSegment = s.bitrateChange.bitrateBps, false
	}
	if change := s.findBroadcastChange(); reason == ReasonBroadcast && change != nil {
		next.Run = s.buildRunMark(change)
		if change.CancelsStart {
			next.BroadcastID = ""
		}
		endBroadcast(&next)
		if next.Live, next.IdleTime = !change.End, 0; next.Live {
			next.BroadcastID, next.BitrateBps, duration = change.BroadcastID, s.getBitrate(change), change.Duration
			next.HasHeartbeats, next.AwaitsSegment = change.Open, change.Open && !previous.GetLocation().Live
		}
	}
	if next.BroadcastID != "" {
		next.Ceiling = max(next.Ceiling, next.FirstNumber+countReservedNumbers(duration))
	}

	if s.isNamedIn(previous) { // Another server knows of no retried upload.
		next.ExpiredThrough = max(next.ExpiredThrough, s.window.expiredThrough)
	}
	next.ExpiredThrough = min(next.ExpiredThrough, next.FirstNumber-1)
	next.Ranges = slices.DeleteFunc(next.Ranges, func(r metadata.EpochRange) bool { return r.Last <= next.ExpiredThrough || r.First > r.Last })
	next.Playlist = s.buildPlaylistState(next, duration)
	next.FormerHolders, next.FormerLastNumbers = listFormerHolders(previous, next)
	next.FormerLeaseGroups = listFormerLeaseGroups(previous, next)
	return next
}

func (s *stream) buildRetiredRecord() metadata.StreamRecord {
	retired := s.record
	retired.Epoch++
	endBroadcast(&retired)
	retired.Retired, retired.ExpiredThrough = true, retired.FirstNumber-1
	retired.Ranges, retired.FormerHolders, retired.FormerLastNumbers, retired.Voters, retired.PreviousVoters = nil, nil, nil, nil, nil
	retired.ColocatedVoters, retired.FormerLeaseGroups = nil, nil
	return retired
}

// listFormerHolders keeps each server until all numbers that it may store have expired. Its copy may be the only one.
func listFormerHolders(previous, next metadata.StreamRecord) (ids []cluster.NodeID, lastNumbers map[cluster.NodeID]uint64) {
	if len(next.Ranges) == 0 {
		return nil, nil
	}
	lastNumbers = make(map[cluster.NodeID]uint64)
	for _, id := range append([]cluster.NodeID{previous.Owner.ID, previous.Backup.ID}, previous.FormerHolders...) {
		lastNumber := cmp.Or(previous.FormerLastNumbers[id], next.FirstNumber-1)
		if id != next.Owner.ID && id != next.Backup.ID && !slices.Contains(ids, id) && lastNumber > next.ExpiredThrough {
			ids, lastNumbers[id] = append(ids, id), lastNumber
		}
	}
	return ids, lastNumbers
}

// endBroadcast tombstones the current broadcast of record, if it has one.
func endBroadcast(record *metadata.StreamRecord) {
	if record.BroadcastID != "" {
		appendEnd(record, metadata.HashBroadcastID(record.BroadcastID))
		record.BroadcastID = ""
	}
}

func appendEnd(record *metadata.StreamRecord, hash uint64) {
	others := slices.DeleteFunc(slices.Clone(record.EndedBroadcasts), func(other uint64) bool { return other == hash })
	record.EndedBroadcasts = append(others[max(len(others)+1-maxEndedBroadcasts, 0):], hash)
}

func hasEnded(record metadata.StreamRecord, broadcastID string) bool {
	return slices.Contains(record.EndedBroadcasts, metadata.HashBroadcastID(broadcastID))
}

// isLastBroadcast reports whether broadcastID has ended, and no other has started since.
func isLastBroadcast(record metadata.StreamRecord, broadcastID string) bool {
	count := len(record.EndedBroadcasts)
	return record.BroadcastID == "" && count > 0 && record.EndedBroadcasts[count-1] == metadata.HashBroadcastID(broadcastID)
}
