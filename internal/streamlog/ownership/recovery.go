package ownership

import (
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/streamlog/logpb"
)

// inspectionTime is how long one call of Node.InspectStream keeps a recovery going while a holder answers.
const inspectionTime = 3 * time.Second

// recovery is the attempt of a server without a role to close an epoch whose holders have both
// restarted or gone silent. A holder that has not restarted takes over by itself.
type recovery struct {
	// tailReports holds the answers of restarted holders.
	tailReports map[cluster.NodeID]*tailReport
	// unreadableTails has the restarted holders whose report has lacked its body.
	unreadableTails map[cluster.NodeID]bool
	// silentSince is the last sign of a holder that has not restarted.
	silentSince time.Time
	nextAskAt   time.Time
	answered    bool // A holder that has not restarted has answered.

	// jumpVotes has the revision of the record under which each process has voted for a jump.
	jumpVotes         map[metadata.Holder]int64
	nextVoteRequestAt time.Time
}

type tailReport struct {
	hasEntries bool
	// mayBeTorn replaces hasEntries if wrong bytes follow the tail. That is a power loss if both holders report it.
	mayBeTorn bool
	// newest is the holder's newest entry of the epoch or a later one, or nil if it stores none.
	newest *unsavedSegment
	// storedKey is durable on the holder in its state stateID.
	storedKey entryKey
	stateID   uint64
	// idleSince is zero unless the holder has found the broadcast overdue.
	idleSince time.Time
}

// InspectStream makes this server check that the stream has a running holder, and otherwise recover it.
func (n *Node) InspectStream(now time.Time, name string) {
	n.beginEvent(now)
	s := n.openStream(name)
	if s.role == roleNone {
		s.startInspection()
	}
	n.endEvent(s)
}

func (s *stream) startInspection() {
	now := s.node.now
	s.inspectUntil, s.keepUntil, s.nextInspectAt = now.Add(inspectionTime), now.Add(idleStateLifetime), now.Add(inspectionInterval)
	s.ensureRecentRecord()
}

func (s *stream) advanceRecovery() {
	now, self := s.node.now, s.node.self.ID
	// A former holder learns which of its entries are orphans, and wakes holders that missed
	// their activation and so would not repair the window.
	if s.role == roleNone && len(s.window.entries) > 0 && now.After(s.nextInspectAt) && now.After(s.awaitEpochUntil) {
		s.startInspection()
	}
	isRestartedHolder := s.isNamedIn(s.record)
	// An inspection that finds only silence lasts until the jump is due.
	isUnanswered := s.recovery != nil && !s.recovery.answered && now.Before(s.inspectUntil.Add(2*jumpDelay))
	if s.role != roleNone || !s.access.known || s.isVacant() || (!isRestartedHolder && !isUnanswered && now.After(s.inspectUntil)) {
		s.recovery = nil
		return
	}
	if s.recovery == nil {
		s.recovery = &recovery{tailReports: make(map[cluster.NodeID]*tailReport), unreadableTails: make(map[cluster.NodeID]bool), jumpVotes: make(map[metadata.Holder]int64), silentSince: now}
	}
	s.requestJumpVotes()
	if now.Before(s.recovery.nextAskAt) {
		return
	}
	s.recovery.nextAskAt = now.Add(tailQueryInterval)
	if !s.recovery.answered || isRestartedHolder {
		s.scheduleRead(recordRecheckDelay)
	}
	for _, holder := range []metadata.Holder{s.record.Owner, s.record.Backup} {
		if s.recovery.tailReports[holder.ID] != nil {
			continue
		}
		// Holders usually have the same tail. Its body would wait for slow start on a new connection.
		var storedNumber uint64
		if newest := s.findNewestEntry(s.record.Epoch); newest != nil && isRestartedHolder && holder.ID != self {
			storedNumber = newest.Number
		}
		s.sendTailQuery(holder, s.record.Epoch, storedNumber)
	}
}

func (s *stream) handleTailQuery(from cluster.NodeID, tailQuery *logpb.TailQuery) {
	isRestarted := cluster.BootID(tailQuery.HolderBootId) != s.node.self.BootID
	answer := &logpb.TailReport{Epoch: tailQuery.Epoch, Final: isRestarted || (tailQuery.Closed && s.record.Epoch > tailQuery.Epoch)}
	message := &logpb.Message{Stream: s.name, Kind: &logpb.Message_TailReport{TailReport: answer}}
	if tailQuery.Epoch > s.record.Epoch || (tailQuery.Closed && tailQuery.Epoch == s.record.Epoch) {
		s.requestRead()
	}
	var newest *entry
	if answer.Final {
		answer.HasEntries, answer.StateId, newest = !isRestarted, s.stateID, s.findNewestEntry(tailQuery.Epoch)
		// A disk that was emptied may have received entries of any epoch since.
		for _, e := range s.window.entries {
			answer.HasEntries = answer.HasEntries || e.restored && e.holderEpoch <= tailQuery.Epoch
		}
		answer.IdleNanos = int64(s.getReportedIdleTime(tailQuery.Epoch, newest))
		answer.MayLackTail = isRestarted && s.node.mayLackEntries && (newest == nil || newest.precedesDamage)
		answer.HasEntries = answer.HasEntries && !s.hasOmittedTail(tailQuery.Epoch, newest) && (!answer.MayLackTail || !s.node.hasConfirmedDamage)
	}
	if newest != nil {
		if answer.Newest = logpb.EncodeSegment(newest.SegmentRecord); !newest.isIntact() {
			answer.StateId = 0 // The coordinator must send the tail again.
		}
	}
	switch {
	case newest != nil && !newest.durable: // The next query finds the write completed.
	case newest == nil || newest.Number <= tailQuery.StoredNumber:
		s.sendMessage(from, message, nil)
	default:
		s.node.effects.SendStored(from, message, s.getLogKey(newest.getKey()))
	}
}

// hasOmittedTail reports whether findNewestEntry has omitted an entry of epoch above newest, which may be nil.
// Like an empty disk, the report of newest then does not show that higher numbers are unused.
func (s *stream) hasOmittedTail(epoch uint64, newest *entry) bool {
	for _, e := range s.window.entries {
		if e.Epoch == epoch && !s.mayBeTail(e) && (newest == nil || e.Number > newest.Number) {
			return true
		}
	}
	return false
}

func (s *stream) handleTailReport(from cluster.NodeID, answer *logpb.TailReport, body []byte) {
	report := &tailReport{hasEntries: answer.HasEntries && !answer.MayLackTail, mayBeTorn: answer.HasEntries && answer.MayLackTail, stateID: answer.StateId}
	if answer.IdleNanos > 0 {
		report.idleSince = s.node.now.Add(-time.Duration(answer.IdleNanos))
	}
	isRecovering := s.recovery != nil && answer.Epoch == s.record.Epoch
	if answer.Newest != nil {
		report.newest = s.newRecoveredSegment(logpb.DecodeSegment(answer.Newest), body)
		report.storedKey = report.newest.getKey()
		if len(body) == 0 {
			if !isRecovering {
				return
			}
			// The sender, or the server that named the entry in its query, may be unable to read it.
			if report.newest = s.recovery.findLongestTail(); report.newest == nil || report.newest.Number < answer.Newest.Number {
				s.recovery.unreadableTails[from] = true
				return
			}
		}
	}
	switch {
	case isRecovering && answer.Final:
		s.recovery.tailReports[from] = report
	case isRecovering:
		s.recovery.silentSince, s.recovery.answered = s.node.now, true
	case answer.Final:
		s.handleWitnessReport(from, answer.Epoch, report)
	}
}

// newRecoveredSegment returns a segment of a lost epoch, which may have been exposed at any time.
func (s *stream) newRecoveredSegment(record metadata.SegmentRecord, body []byte) *unsavedSegment {
	return &unsavedSegment{SegmentRecord: record, body: body, replicatingAt: s.node.now.Add(-segment.WindowDuration)}
}

// findRecoveryReason returns reasonNone while the epoch must not be closed.
func (s *stream) findRecoveryReason() Reason {
	owner, backup := s.recovery.tailReports[s.record.Owner.ID], s.recovery.tailReports[s.record.Backup.ID]
	switch {
	case owner != nil && backup != nil && (owner.hasEntries || backup.hasEntries || owner.mayBeTorn && backup.mayBeTorn):
		return ReasonRestart
	case owner != nil && backup != nil:
		return ReasonJump
	case s.node.now.Sub(s.recovery.silentSince) < jumpDelay:
		return reasonNone
	case s.hasRunningHolder() || !s.collectStopEvidence().ProvesStop(s.record):
		return reasonNone
	}
	return ReasonJump
}

// collectStopEvidence takes a holder that the roster lacks for removed. The swap of the jump verifies that.
func (s *stream) collectStopEvidence() StopEvidence {
	evidence := StopEvidence{Votes: make(map[metadata.Holder]bool), RestartedHolders: make(map[cluster.NodeID]bool)}
	for voter, revision := range s.recovery.jumpVotes {
		if revision == s.record.Revision {
			evidence.Votes[voter] = true
		}
	}
	for _, id := range []cluster.NodeID{s.record.Owner.ID, s.record.Backup.ID} {
		if s.recovery.tailReports[id] != nil || s.recovery.unreadableTails[id] {
			evidence.RestartedHolders[id] = true
		} else if _, isRegistered := s.node.membership.GetRoster().GetMember(id); !isRegistered {
			evidence.RemovedHolders = append(evidence.RemovedHolders, id)
		}
	}
	return evidence
}

// ExplainBlockedRecovery returns a 503 with the operator's step if this server lacks the evidence to replace
// the unresponsive holders of the stream name. Otherwise it returns nil.
func (n *Node) ExplainBlockedRecovery(name string) *api.Problem {
	s := n.streamsByName[name]
	if s == nil || s.recovery == nil || n.now.Sub(s.recovery.silentSince) < jumpDelay || s.hasRunningHolder() {
		return nil
	}
	evidence := s.collectStopEvidence()
	if evidence.ProvesStop(s.record) {
		return nil
	}
	return newUnavailable("stream %q may still be saved by the unresponsive servers %v, and too few of its voters exclude that; "+
		"start those servers, or run `bitlark remove` for each that has stopped permanently", name, evidence.listUnknownHolders(s.record))
}

func (s *stream) hasRunningHolder() bool {
	roster := s.node.membership.GetRoster()
	return isRunning(roster, s.record.Owner) || isRunning(roster, s.record.Backup)
}

// HasLostHolder reports whether one of the processes that record names has no lease in roster.
func HasLostHolder(roster *cluster.Roster, record metadata.StreamRecord) bool {
	return !isRunning(roster, record.Owner) || !isRunning(roster, record.Backup)
}

func isRunning(roster *cluster.Roster, holder metadata.Holder) bool {
	member, found := roster.GetMember(holder.ID)
	return found && member.Live && member.BootID == holder.BootID
}

// hasReportedTail reports whether the tail report of c shows that it needs no copy of tail.
func (s *stream) hasReportedTail(c *candidate, tail *unsavedSegment) bool {
	if s.recovery == nil {
		return false
	}
	report := s.recovery.tailReports[c.holder.ID]
	return report != nil && report.stateID == c.stateID && report.storedKey == tail.getKey()
}

func (r *recovery) findLongestTail() *unsavedSegment {
	var longest *unsavedSegment
	for _, answer := range r.tailReports {
		if answer.newest != nil && (longest == nil || answer.newest.Number > longest.Number) {
			longest = answer.newest
		}
	}
	return longest
}
