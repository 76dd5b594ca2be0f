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

// recoverer closes an epoch that no holder can seal, and resolves the ranges that a forced failover has left.
type recoverer struct {
	stream *stream

	recovery        *recovery   // Nil unless this server tries to close the epoch.
	resolution      *resolution // Nil until an unreported holder or a retried upload extends the known tail of an unresolved range.
	nextTailQueryAt time.Time
	// unresolvedSince has, by epoch, when this server has learned of each unresolved range.
	unresolvedSince map[uint64]time.Time
	// isReportEmpty is true for each unreported holder whose last answer to this draining server could not change its range.
	isReportEmpty    map[epochHolder]bool
	inspectUntil     time.Time
	nextInspectAt    time.Time
	inspectionTicket ticket
}

type epochHolder struct {
	epoch uint64
	id    cluster.NodeID
}

func (rc *recoverer) enterEpoch(previous metadata.StreamRecord) {
	rc.recovery = nil
	rc.resolution = nil
	rc.nextTailQueryAt = time.Time{}
	rc.dateUnresolvedRanges()
	if rc.stream.role == roleNone && previous.Revision != 0 {
		rc.nextInspectAt = rc.stream.node.now.Add(recordRecheckDelay)
	}
}

// recovery is the attempt of a server without a role to close an epoch whose holders have both
// restarted or gone silent. A holder that has not restarted takes over by itself.
type recovery struct {
	// tailReports holds the answers of restarted holders.
	tailReports map[cluster.NodeID]*tailReport
	// unreadableTails has the restarted holders whose report has lacked its body.
	unreadableTails map[cluster.NodeID]bool
	// unresponsiveSince is the last sign of a holder that has not restarted.
	unresponsiveSince time.Time
	nextAskAt         time.Time
	// hasStopProof is true once a tail report has proved the end of a holder.
	hasStopProof bool
	answered     bool // A holder that has not restarted has answered.

	// forcedFailoverVotes has the revision of the record under which each process has voted for a forced failover.
	forcedFailoverVotes map[metadata.Holder]int64
	nextVoteRequestAt   time.Time
}

type tailReport struct {
	hasEntries bool
	// mayBeTorn replaces hasEntries if wrong bytes follow the tail. That is a power loss if both holders report it.
	mayBeTorn bool
	// newest is the holder's newest entry of the epoch or a later one, or nil if it stores none.
	newest *unsavedEntry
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
		s.recoverer.startInspection()
	}
	n.endEvent(s)
}

func (rc *recoverer) startInspection() {
	s := rc.stream
	now := s.node.now
	rc.inspectUntil, s.keepUntil, rc.nextInspectAt = now.Add(inspectionTime), now.Add(idleStateLifetime), now.Add(inspectionInterval)
	s.access.ensureRecentRecord()
}

func (rc *recoverer) advanceRecovery() {
	s := rc.stream
	now, self := s.node.now, s.node.self.ID
	// A former holder learns which of its entries are orphans, and wakes holders that missed
	// their activation and so would not repair the window.
	if s.role == roleNone && len(s.window.entries) > 0 && now.After(rc.nextInspectAt) && now.After(s.participant.awaitEpochUntil) &&
		s.node.budgets.maintenance.takeUnit(now, &rc.inspectionTicket) {
		rc.startInspection()
	}
	isRestartedHolder := s.isNamedIn(s.record)
	// An inspection that finds only silence lasts until the forced failover is due.
	isUnanswered := rc.recovery != nil && !rc.recovery.answered && now.Before(rc.inspectUntil.Add(2*forcedFailoverDelay))
	if s.role != roleNone || !s.access.known || s.isUnassigned() || (!isRestartedHolder && !isUnanswered && now.After(rc.inspectUntil)) {
		rc.recovery = nil
		return
	}
	if rc.recovery == nil {
		rc.recovery = &recovery{
			tailReports: make(map[cluster.NodeID]*tailReport), unreadableTails: make(map[cluster.NodeID]bool),
			forcedFailoverVotes: make(map[metadata.Holder]int64), unresponsiveSince: now,
		}
	}
	rc.requestForcedFailoverVotes()
	if now.Before(rc.recovery.nextAskAt) {
		return
	}
	rc.recovery.nextAskAt = now.Add(tailQueryInterval)
	if !rc.recovery.answered || isRestartedHolder {
		s.access.scheduleRead(recordRecheckDelay)
	}
	for _, holder := range []metadata.Holder{s.record.Owner, s.record.Backup} {
		if rc.recovery.tailReports[holder.ID] != nil {
			continue
		}
		// Holders usually have the same tail. Its body would wait for slow start on a new connection.
		var storedPosition uint64
		if newest := s.window.findNewestEntry(s.record.Epoch); newest != nil && isRestartedHolder && holder.ID != self {
			storedPosition = newest.GetPosition()
		}
		rc.sendTailQuery(holder, s.record.Epoch, storedPosition)
	}
}

func (rc *recoverer) handleTailReport(from cluster.NodeID, answer *logpb.TailReport, body []byte) {
	s := rc.stream
	report := &tailReport{
		hasEntries: answer.HasEntries && !answer.MayLackTail, mayBeTorn: answer.HasEntries && answer.MayLackTail, stateID: answer.StateId,
	}
	if answer.IdleNanos > 0 {
		if s.node.startedAt.Add(time.Duration(answer.QuerySentNanos)).Before(s.node.pauseEndedAt) {
			return // The idle time may be as old as the pause. The next query gets a current one.
		}
		report.idleSince = s.node.now.Add(-time.Duration(answer.IdleNanos))
	}
	isRecovering := rc.recovery != nil && answer.Epoch == s.record.Epoch
	if isRecovering && answer.HasStopProof {
		rc.recovery.hasStopProof = true
	}
	if answer.Newest != nil {
		report.newest = rc.newRecoveredEntry(logpb.DecodeSegment(answer.Newest), body)
		report.storedKey = report.newest.getKey()
		if len(body) != report.newest.GetBodySize() {
			if !isRecovering {
				return
			}
			// The sender, or the server that named the entry in its query, may be unable to read it.
			report.newest = rc.recovery.findLongestTail()
			if report.newest == nil || report.newest.GetPosition() < report.storedKey.position {
				rc.recovery.unreadableTails[from] = true
				return
			}
		}
	}
	switch {
	case isRecovering && answer.Final:
		rc.recovery.tailReports[from] = report
	case isRecovering:
		rc.recovery.unresponsiveSince, rc.recovery.answered = s.node.now, true
	case answer.Final:
		rc.handleFormerHolderReport(from, answer.Epoch, report)
	}
}

// newRecoveredEntry returns a segment of a lost epoch, which may have been exposed at any time.
func (rc *recoverer) newRecoveredEntry(header metadata.EntryHeader, body []byte) *unsavedEntry {
	return &unsavedEntry{EntryHeader: header, body: body, replicatingAt: rc.stream.node.now.Add(-segment.WindowDuration)}
}

// findRecoveryReason returns reasonNone while the epoch must not be closed.
func (rc *recoverer) findRecoveryReason() Reason {
	s := rc.stream
	owner, backup := rc.recovery.tailReports[s.record.Owner.ID], rc.recovery.tailReports[s.record.Backup.ID]
	switch {
	case rc.mayHoldersBeDuplicates() && !rc.haveVotersExcludedPair():
		return reasonNone
	case owner != nil && backup != nil && (owner.hasEntries || backup.hasEntries || owner.mayBeTorn && backup.mayBeTorn):
		return ReasonRestart
	case owner != nil && backup != nil:
		return ReasonForcedFailover
	case s.node.now.Sub(rc.recovery.unresponsiveSince) < forcedFailoverDelay:
		return reasonNone
	case rc.hasRunningHolder() || !rc.collectStopEvidence().ProvesStop(s.record):
		return reasonNone
	}
	return ReasonForcedFailover
}

// collectStopEvidence takes a holder that the roster lacks for removed. The swap of the forced failover verifies that.
func (rc *recoverer) collectStopEvidence() StopEvidence {
	s := rc.stream
	evidence := StopEvidence{Votes: make(map[metadata.Holder]bool), RestartedHolders: make(map[cluster.NodeID]bool)}
	for voter, revision := range rc.recovery.forcedFailoverVotes {
		if revision == s.record.Revision {
			evidence.Votes[voter] = true
		}
	}
	for _, id := range []cluster.NodeID{s.record.Owner.ID, s.record.Backup.ID} {
		if rc.recovery.tailReports[id] != nil || rc.recovery.unreadableTails[id] {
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
	if s == nil || s.recoverer.recovery == nil || n.now.Sub(s.recoverer.recovery.unresponsiveSince) < forcedFailoverDelay ||
		s.recoverer.hasRunningHolder() {
		return nil
	}
	evidence := s.recoverer.collectStopEvidence()
	if s.recoverer.mayHoldersBeDuplicates() && !s.recoverer.haveVotersExcludedPair() {
		return newUnavailable(
			"the holders of stream %q have restarted on a new machine boot or data-dir, "+
				"and too few of its voters %v exclude that their predecessors still run; "+
				"start those voters, or run `bitlark remove` for each that has stopped permanently", name, listHolderIDs(s.record.Voters))
	}
	if evidence.ProvesStop(s.record) {
		return nil
	}
	return newUnavailable("stream %q may still be saved by the unresponsive servers %v, and too few of its voters exclude that; "+
		"start those servers, or run `bitlark remove` for each that has stopped permanently", name, evidence.listUnknownHolders(s.record))
}

func (rc *recoverer) hasRunningHolder() bool {
	s := rc.stream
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
func (rc *recoverer) hasReportedTail(c *candidate, tail *unsavedEntry) bool {
	if rc.recovery == nil {
		return false
	}
	report := rc.recovery.tailReports[c.holder.ID]
	return report != nil && report.stateID == c.stateID && report.storedKey == tail.getKey()
}

func (r *recovery) findLongestTail() *unsavedEntry {
	var longest *unsavedEntry
	for _, answer := range r.tailReports {
		if answer.newest != nil && (longest == nil || answer.newest.GetPosition() > longest.GetPosition()) {
			longest = answer.newest
		}
	}
	return longest
}
