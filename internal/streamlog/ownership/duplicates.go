package ownership

import (
	"slices"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
)

// mayHoldersBeDuplicates reports whether new processes of both holders have answered, and only the voters can exclude that
// their predecessors still save. A pair with too few voters for a jump needs no votes, so those exclude nothing.
func (rc *recoverer) mayHoldersBeDuplicates() bool {
	record, evidence := rc.stream.record, rc.recovery
	hasAnswered := func(id cluster.NodeID) bool { return evidence.tailReports[id] != nil || evidence.unreadableTails[id] }
	return !evidence.hasStopProof && hasAnswered(record.Owner.ID) && hasAnswered(record.Backup.ID) &&
		record.JumpQuorum > 0 && len(record.Voters) >= record.JumpQuorum && len(record.PreviousVoters) >= record.PreviousJumpQuorum
}

// haveVotersExcludedPair counts a removed voter as a vote, which is the operator's step if too few voters return.
func (rc *recoverer) haveVotersExcludedPair() bool {
	s, evidence := rc.stream, rc.collectStopEvidence()
	for _, voter := range rc.listRemovedVoters() {
		evidence.Votes[voter] = true
	}
	return s.node.now.Sub(rc.recovery.silentSince) >= jumpDelay && !rc.hasRunningHolder() && evidence.hasQuorum(s.record)
}

// listRemovedVoters returns the voters that the roster lacks. The swap verifies their removal.
func (rc *recoverer) listRemovedVoters() []metadata.Holder {
	s := rc.stream
	return slices.DeleteFunc(slices.Concat(s.record.Voters, s.record.PreviousVoters), func(voter metadata.Holder) bool {
		_, isRegistered := s.node.membership.GetRoster().GetMember(voter.ID)
		return isRegistered
	})
}

// addStopConditions makes the swap of next depend on the parts of the proof that only the metadata store can verify.
func (rc *recoverer) addStopConditions(reason Reason, next *metadata.StreamRecord) {
	if rc.recovery == nil || ((reason != ReasonJump || len(rc.recovery.tailReports) > 1) && !rc.mayHoldersBeDuplicates()) {
		return
	}
	next.ExpiredHolders = []metadata.Holder{rc.stream.record.Owner, rc.stream.record.Backup}
	next.RemovedHolders = rc.collectStopEvidence().RemovedHolders
	if rc.mayHoldersBeDuplicates() {
		next.RemovedHolders = listHolderIDs(rc.listRemovedVoters())
	}
}

func listHolderIDs(holders []metadata.Holder) (ids []cluster.NodeID) {
	for _, holder := range holders {
		ids = append(ids, holder.ID)
	}
	return ids
}
