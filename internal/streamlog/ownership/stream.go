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

// phase is the relation of this server to the newest epoch that it knows.
type phase int

const (
	// phaseUnknown precedes the first read of the record.
	phaseUnknown phase = iota
	// phaseUnassigned is a stream without holders. Any server may start an epoch.
	phaseUnassigned
	// phaseBystander is an epoch of other processes.
	phaseBystander
	// phaseOpen is an epoch in which this server saves and confirms.
	phaseOpen
	// phaseSealed is an epoch of this server in which it has stopped both. Only a new epoch ends this phase.
	phaseSealed
)

// stream is what one server knows about one stream. It is level-triggered: handlers record facts,
// and advanceState starts whatever the facts require. Each component has its own state, and a pointer to the stream.
//
// A stream with a role is never discarded, so its memory is a complete record of its epoch.
type stream struct {
	node *Node
	name string
	// stateID distinguishes this state from earlier, discarded states of the same stream.
	stateID   uint64
	keepUntil time.Time

	record        metadata.StreamRecord // The newest known.
	recordVersion uint64                // The value of Node.adoptedRecordCount for record.
	// heldBeforeStart is from the previous process, or nil.
	heldBeforeStart *HeldStream
	epochState

	access      recordAccess
	requests    requestQueue
	activity    broadcastActivity
	appender    appender
	detector    failureDetector
	coordinator coordinator
	participant participant
	recoverer   recoverer
	window      window
	repair      repair

	interimSource interimSource
	interimCopy   interimCopy
}

// epochState is reset by each new epoch.
type epochState struct {
	role role
	// partnerPeer is the element of Node.peers for the partner, or nil without a role. Its pings keep it there.
	partnerPeer *peer
	// roleRevision is that of the record which gave this server its role, or 0. The server is told of each later change of the key.
	roleRevision int64
	// sealReason is set once this server has stopped all saves and confirmations of the epoch.
	sealReason Reason
	// tail is the newest saved entry.
	tail metadata.EntryHeader
}

func newStream(node *Node, name string) *stream {
	s := &stream{node: node, name: name, stateID: node.random.Uint64() | 1, keepUntil: node.now.Add(idleStateLifetime)}
	s.access = recordAccess{stream: s}
	s.requests = requestQueue{stream: s}
	s.activity = broadcastActivity{stream: s}
	s.appender, s.detector, s.window, s.repair = appender{stream: s}, failureDetector{stream: s}, newWindow(s), repair{stream: s}
	s.coordinator = coordinator{stream: s}
	s.participant = participant{stream: s}
	s.recoverer = recoverer{stream: s}
	s.interimSource, s.interimCopy = interimSource{stream: s}, interimCopy{stream: s}
	return s
}

// advanceState calls the components in the order of their dependencies, so one call handles all consequences of an event.
func (s *stream) advanceState() {
	s.coordinator.advancedRoster = s.node.membership.GetRoster()
	// A completed save answers its requests, and lets the next one start.
	s.appender.advanceSave()
	s.requests.advanceRequests()
	s.participant.answerPrepares()
	// These steps produce the reasons for a new epoch.
	s.window.expireDueEntries()
	s.recoverer.advanceRecovery()
	s.activity.updateReturnDeadline()
	// One swap is in flight, so a new epoch precedes the changes within an epoch.
	s.coordinator.advanceTransition()
	s.requests.recordDeclaration()
	s.appender.extendReservedLimit()
	s.coordinator.replaceVoters()
	s.appender.recordMaxDuration()
	s.activity.recordOverdueMark()
	s.recoverer.queryUnreportedHolders()
	s.repair.advanceRepair()
	s.interimSource.advanceOffers()
	s.interimCopy.advanceFetches()
	// Each step above may have requested a read.
	s.access.advanceRead()
}

func (s *stream) getPhase() phase {
	switch {
	case !s.access.known:
		return phaseUnknown
	case s.record.Revision == 0 || s.record.Retired:
		return phaseUnassigned
	case s.role == roleNone:
		return phaseBystander
	case s.sealReason == reasonNone:
		return phaseOpen
	}
	return phaseSealed
}

// isIdle reports whether the state may be discarded.
func (s *stream) isIdle() bool {
	return s.role == roleNone && s.node.now.After(s.keepUntil) && len(s.window.entries) == 0 &&
		len(s.requests.queued)+len(s.requests.deferred) == 0 && s.coordinator.transition == nil &&
		s.recoverer.recovery == nil && s.appender.commitMarkerWriteCount == 0 &&
		!s.access.reading && s.access.swap == nil && len(s.repair.fetches) == 0
}

func (s *stream) isOpen() bool       { return s.getPhase() == phaseOpen }
func (s *stream) isUnassigned() bool { return s.getPhase() == phaseUnassigned }

// isNamedIn reports whether this server, in this or an earlier process, is a holder of record.
func (s *stream) isNamedIn(record metadata.StreamRecord) bool {
	return record.Owner.ID == s.node.self.ID || record.Backup.ID == s.node.self.ID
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
	s.activity.discountIdleStall(stall)
	s.detector.unresponsiveSince = s.detector.unresponsiveSince.Add(stall)
	if s.appender.pending != nil && s.appender.pending.replicating {
		s.appender.pending.timeoutAt = s.appender.pending.timeoutAt.Add(stall)
	}
	if s.recoverer.recovery != nil {
		s.recoverer.recovery.unresponsiveSince = s.recoverer.recovery.unresponsiveSince.Add(stall)
	}
}

// adoptRecord installs a record that was current at verifiedAt or later, during the lifetime of
// this state. An older record could return this server to an epoch that it has forgotten.
func (s *stream) adoptRecord(record metadata.StreamRecord, verifiedAt time.Time) {
	if s.access.known && record.Revision < s.record.Revision {
		return
	}
	s.access.verifiedAt = timing.GetLater(s.access.verifiedAt, verifiedAt)
	confirmPresumedEnd(&record)
	previous, wasKnown := s.record, s.access.known
	if record.Epoch != previous.Epoch {
		s.activity.formerOverdueMark = s.activity.getOverdueMark()
	}
	s.node.adoptedRecordCount++
	s.record, s.recordVersion, s.access.known = record, s.node.adoptedRecordCount, true
	s.node.effects.RequireCheckpoint(record.GetCheckpoint())
	if !wasKnown || record.Epoch != previous.Epoch {
		s.enterEpoch(previous)
		return
	}
	s.requests.adoptDeclaration(previous)
	if !slices.Equal(record.Voters, previous.Voters) {
		s.detector.votes = pairVotes{}
	}
}

func (s *stream) enterEpoch(previous metadata.StreamRecord) {
	record, previousRole := s.record, s.role
	s.epochState = epochState{tail: record.Tail}
	switch {
	case record.Retired:
	case record.Owner == s.node.self:
		s.role, s.roleRevision = roleOwner, record.Revision
	case record.Backup == s.node.self:
		s.role, s.roleRevision = roleBackup, record.Revision
	}
	if s.role != roleNone {
		s.partnerPeer = s.node.openPeer(s.getPartner().ID)
	}

	pending := s.appender.leaveEpoch()
	s.detector.enterEpoch()
	s.coordinator.enterEpoch(previous)
	s.recoverer.enterEpoch(previous)
	s.participant.enterEpoch()
	s.interimSource.enterEpoch()
	s.interimCopy.enterEpoch()
	s.window.enterEpoch(previous)
	s.repair.outdated, s.access.recheckAt = true, time.Time{}
	s.activity.restartIdleTimers(previous, previousRole)
	s.requests.enterEpoch(previous)

	if s.role == roleNone {
		if previousRole != roleNone {
			s.node.effects.WithdrawOrigin(s.name)
		}
		return
	}
	if previousRole == roleNone && s.node.draining { // The swap may be so late that the drain has ended.
		s.sealEpoch(ReasonHandover)
	}
	s.partnerPeer.nextPingAt = s.node.now
	s.appender.enterEpoch(pending)
}
