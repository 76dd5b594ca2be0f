package ownership

import (
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/streamlog/logpb"
	"bitlark.example/bitlark/internal/timing"
)

type role int

const (
	roleNone role = iota
	roleOwner
	roleBackup
)

// stream is what one server knows about one stream. It is level-triggered: handlers record facts,
// and advanceState starts whatever the facts require.
//
// A stream with a role is never discarded, so its memory is a complete record of its epoch.
type stream struct {
	node *Node
	name string
	// stateID distinguishes this state from earlier, discarded states of the same stream.
	stateID   uint64
	keepUntil time.Time

	record metadata.StreamRecord // The newest known.
	access recordAccess
	// heldBeforeStart is from the previous process, or nil.
	heldBeforeStart *HeldStream
	epochState

	window window
	repair repair
	// returnDeadline, unless zero, is when the end of the broadcast becomes final.
	returnDeadline time.Time
	// unresolvedSince has, by epoch, when this server has learned of each unresolved range.
	unresolvedSince map[uint64]time.Time
	// receiptWriteCount is the number of receipts that are being written.
	receiptWriteCount int
	// failedReceiptNumber is the number of the newest receipt whose write has failed, or 0.
	failedReceiptNumber uint64

	requests []*queuedRequest
	// deferredRequests wait for a confirmation of the epoch.
	deferredRequests []*queuedRequest
	// lastUploadAt is the last time at which a holder had an unanswered upload of the current broadcast.
	lastUploadAt time.Time
	// idleSince is the same, plus the time in which this server could not have received an upload.
	idleSince time.Time
	// inheritedTimeoutAt, unless zero, is when the broadcast ends. Otherwise idleSince determines that.
	inheritedTimeoutAt time.Time
	// formerOverdueMark is from the last epoch that this server has held, in this process or the previous one.
	formerOverdueMark overdueMark
	rateLimit         rateLimit
	// nextLagFailoverAt is the earliest replacement of a partner that answers pings.
	nextLagFailoverAt time.Time
	// startsPaidUntil is when the permitted rate of broadcast starts has covered all starts.
	startsPaidUntil time.Time

	// earlyAppend overtook the activation of its epoch.
	earlyAppend  *unsavedSegment
	owedPrepares []owedPrepare
	// Until awaitEpochUntil the record is polled for the successor of closingEpoch, because a
	// coordinator may die right after its swap.
	closingEpoch    uint64
	awaitEpochUntil time.Time
	inspectUntil    time.Time
	nextInspectAt   time.Time
}

// epochState is reset by each new epoch.
type epochState struct {
	role role
	// roleRevision is that of the record which gave this server its role, or 0. The server is told of each later change of the key.
	roleRevision int64
	// sealReason is set once this server has stopped all saves and confirmations of the epoch.
	sealReason Reason
	// tail is the newest saved segment.
	tail metadata.SegmentRecord
	// pending is the only segment that is being saved.
	pending   *unsavedSegment
	observers observerCache
	appendLag appendLag

	// silentSince starts the partner's timeout. A grace period moves it into the future.
	silentSince      time.Time
	partnerRestarted bool
	partnerSealed    bool
	partnerRevision  int64 // Of the partner's record.
	// partnerSavedNumber is the highest StreamStatus.SavedNumber.
	partnerSavedNumber uint64
	// partnerNeedsSuccessor is the owner's last StreamStatus.NeedsSuccessor.
	partnerNeedsSuccessor bool
	// confirmedAt is the send time of the newest ping that found the epoch open on the partner.
	confirmedAt time.Time
	// partnerVerifiedAt is the same for pings that also found the partner's record verified.
	partnerVerifiedAt time.Time
	votes             pairVotes
	// provedAt is the last time at which a holder has found the epoch current.
	provedAt time.Time

	resolution         *resolution // Nil until a witness or a retried upload extends the known tail of an unresolved range.
	nextWitnessQueryAt time.Time

	bitrateChange bitrateChange

	rebalanceAt time.Time // Zero until it is drawn.
	votersDueAt time.Time // Zero unless the voters must be replaced soon.
	transition  *transition
	recovery    *recovery
}

func newStream(node *Node, name string) *stream {
	return &stream{
		node:      node,
		name:      name,
		stateID:   node.random.Uint64() | 1,
		keepUntil: node.now.Add(idleStateLifetime),
		window:    newWindow(),
	}
}

func (s *stream) advanceState() {
	s.advanceSave()
	s.advanceRequests()
	s.answerPrepares()
	s.expireDueEntries()
	s.advanceRecovery()
	s.updateReturnDeadline()
	s.advanceTransition()
	s.extendCeiling()
	s.replaceVoters()
	s.recordMaxDuration()
	s.queryWitnesses()
	s.advanceRepair()
	s.advanceRead()
}

// isIdle reports whether the state may be discarded.
func (s *stream) isIdle() bool {
	return s.role == roleNone && s.node.now.After(s.keepUntil) && len(s.window.entries) == 0 &&
		len(s.requests)+len(s.deferredRequests) == 0 && s.transition == nil && s.recovery == nil && s.receiptWriteCount == 0 &&
		!s.access.reading && s.access.swap == nil && len(s.repair.fetches) == 0
}

// isOpen reports whether this server is a holder and has not sealed the epoch.
func (s *stream) isOpen() bool { return s.role != roleNone && s.sealReason == reasonNone }

// isVacant reports whether the record is known and names no holders.
func (s *stream) isVacant() bool {
	return s.access.known && (s.record.Revision == 0 || s.record.Retired)
}

// isNamedIn reports whether this server, in this or an earlier process, is a holder of record.
func (s *stream) isNamedIn(record metadata.StreamRecord) bool {
	return record.Owner.ID == s.node.self.ID || record.Backup.ID == s.node.self.ID
}

// restartRetention discards the timers of a server that becomes a holder. It may have missed retries that extend them.
func (s *stream) restartRetention() {
	s.window.expiredThrough = min(s.window.expiredThrough, s.record.ExpiredThrough)
	s.window.postponeExpiry(0, s.node.now.Add(Retention))
}

func (s *stream) getPartner() metadata.Holder {
	if s.role == roleOwner {
		return s.record.Backup
	}
	return s.record.Owner
}

func (s *stream) sealEpoch(reason Reason) {
	if s.isOpen() {
		s.sealReason = reason
	}
}

func (s *stream) sendMessage(to cluster.NodeID, message *logpb.Message, payload []byte) {
	message.Stream = s.name
	s.node.sendMessage(to, message, payload)
}

// discountStall moves the timeouts that measure the silence of other servers.
func (s *stream) discountStall(stall time.Duration) {
	s.discountIdleStall(stall)
	s.silentSince = s.silentSince.Add(stall)
	if s.pending != nil && s.pending.replicating {
		s.pending.timeoutAt = s.pending.timeoutAt.Add(stall)
	}
	if s.recovery != nil {
		s.recovery.silentSince = s.recovery.silentSince.Add(stall)
	}
}

// adoptRecord installs a record that was current at verifiedAt or later, during the lifetime of
// this state. An older record could return this server to an epoch that it has forgotten.
func (s *stream) adoptRecord(record metadata.StreamRecord, verifiedAt time.Time) {
	if s.access.known && record.Revision < s.record.Revision {
		return
	}
	s.access.verifiedAt = timing.GetLater(s.access.verifiedAt, verifiedAt)
	record.ExpiredHolders, record.RemovedHolders = nil, nil
	confirmPresumedEnd(&record)
	previous, wasKnown := s.record, s.access.known
	if record.Epoch != previous.Epoch {
		s.formerOverdueMark = s.getOverdueMark()
	}
	s.record, s.access.known = record, true
	s.node.effects.RequireCheckpoint(record.GetCheckpoint())
	if !wasKnown || record.Epoch != previous.Epoch {
		s.enterEpoch(previous)
	} else if !slices.Equal(record.Voters, previous.Voters) {
		s.votes = pairVotes{}
	}
}

func (s *stream) enterEpoch(previous metadata.StreamRecord) {
	now, record := s.node.now, s.record
	previousRole, pending, rebalanceAt := s.role, s.pending, s.rebalanceAt
	s.epochState = epochState{tail: record.Tail, silentSince: now.Add(partnerGrace)}
	if record.Owner == previous.Owner && record.Backup == previous.Backup {
		s.rebalanceAt = rebalanceAt
	}
	switch {
	case record.Retired:
	case record.Owner == s.node.self:
		s.role, s.roleRevision = roleOwner, record.Revision
	case record.Backup == s.node.self:
		s.role, s.roleRevision = roleBackup, record.Revision
	}

	if s.role != roleNone && (!s.isNamedIn(previous) || record.Epoch > previous.Epoch+1) {
		s.restartRetention()
	}
	if record.FirstNumber > s.window.expiredThrough+1 {
		s.window.marks = append(s.window.marks, expiryMark{record.FirstNumber - 1, now.Add(Retention), now.Add(2 * Retention)})
	}
	s.expireThrough(record.ExpiredThrough)
	for _, e := range s.window.entries {
		wasSaved := e.saved
		if s.reconcileEntry(e); !wasSaved && s.role != roleNone && s.window.byNumber[e.Number] == e {
			s.storeReceipt(e) // The swap has saved it, and the metadata store may lose the record.
		}
	}
	// The first proof after a jump may cause the first delivery of the tail.
	if number := record.Tail.Number; mayHaveNewerSegment(previous, number) && !mayHaveNewerSegment(record, number) {
		s.window.postponeExpiry(number, now.Add(Retention))
	}
	s.dateUnresolvedRanges()
	s.repair.outdated = true
	s.access.recheckAt = time.Time{}
	if record.Epoch > s.closingEpoch {
		s.awaitEpochUntil = time.Time{}
	}

	s.restartIdleTimers(previous, previousRole)
	if record.BroadcastID != "" && (record.BroadcastID != previous.BroadcastID || record.BitrateBps != previous.BitrateBps) {
		s.chargeBroadcastStart()
	}

	if s.role == roleNone {
		if previousRole != roleNone {
			s.node.effects.WithdrawOrigin(s.name)
		}
		if previous.Revision != 0 {
			s.nextInspectAt = now.Add(recordRecheckDelay)
		}
		return
	}
	if previousRole == roleNone && s.node.draining { // The swap may be so late that the drain has ended.
		s.sealEpoch(ReasonHandover)
	}
	if pending != nil && pending.SegmentRecord == record.Tail {
		s.publishSegment(pending)
	}
	s.node.openPeer(s.getPartner().ID).nextPingAt = now
	if early := s.earlyAppend; early != nil {
		s.earlyAppend = nil
		s.handleAppend(early.SegmentRecord, early.body)
	}
}
