package ownership

import (
	"slices"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
)

// mayHoldersBeDuplicates reports whether new processes of both holders have answered, and only the voters can exclude that
// their predecessors still save. A record without voters has no such evidence to wait for.
func (rc *recoverer) mayHoldersBeDuplicates() bool {
	record, evidence := rc.stream.record, rc.recovery
	hasAnswered := func(id cluster.NodeID) bool { return evidence.tailReports[id] != nil || evidence.unreadableTails[id] }
	return !evidence.hasStopProof && hasAnswered(record.Owner.ID) && hasAnswered(record.Backup.ID) && len(record.Voters) > 0
}

// haveVotersExcludedPair counts a removed voter as a vote, which is the operator's step if too few voters return.
func (rc *recoverer) haveVotersExcludedPair() bool {
	s, evidence := rc.stream, rc.collectStopEvidence()
	for _, voter := range rc.listRemovedVoters() {
		evidence.Votes[voter] = true
	}
	return s.node.now.Sub(rc.recovery.unresponsiveSince) >= forcedFailoverDelay && !rc.hasRunningHolder() &&
		evidence.hasRestartQuorum(s.record, s.record.Voters, s.record.ForcedFailoverQuorum) &&
		evidence.hasRestartQuorum(s.record, s.record.PreviousVoters, s.record.PreviousForcedFailoverQuorum)
}

// hasRestartQuorum reports whether voters permit new processes of both holders to close the epoch. A single voter
// suffices, also after its own restart: a discount of that vote would block the recovery from a power failure.
func (e StopEvidence) hasRestartQuorum(record metadata.StreamRecord, voters []metadata.Holder, forcedFailoverQuorum int) bool {
	if len(voters) != 1 {
		return e.countVotes(record, voters) >= min(forcedFailoverQuorum, len(voters))
	}
	for process := range e.Votes {
		if process.ID == voters[0].ID {
			return true
		}
	}
	return false
}

// listRemovedVoters returns the voters that the roster lacks. The swap verifies their removal.
func (rc *recoverer) listRemovedVoters() []metadata.Holder {
	s := rc.stream
	return slices.DeleteFunc(slices.Concat(s.record.Voters, s.record.PreviousVoters), func(voter metadata.Holder) bool {
		_, isRegistered := s.node.membership.GetRoster().GetMember(voter.ID)
		return isRegistered
	})
}

// addStopConditions makes a swap depend on the parts of the proof that only the metadata store can verify.
func (rc *recoverer) addStopConditions(reason Reason, options *metadata.SwapOptions) {
	if rc.recovery == nil || ((reason != ReasonForcedFailover || len(rc.recovery.tailReports) > 1) && !rc.mayHoldersBeDuplicates()) {
		return
	}
	options.ExpiredHolders = []metadata.Holder{rc.stream.record.Owner, rc.stream.record.Backup}
	options.RemovedHolders = rc.collectStopEvidence().RemovedHolders
	if rc.mayHoldersBeDuplicates() {
		options.RemovedHolders = listHolderIDs(rc.listRemovedVoters())
	}
}

func listHolderIDs(holders []metadata.Holder) (ids []cluster.NodeID) {
	for _, holder := range holders {
		ids = append(ids, holder.ID)
	}
	return ids
}
