package ownership

import (
	"slices"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
)

// StopEvidence is what a server has learned about the holders of one revision of a record, if neither has sealed the epoch.
// Silence and refused connections are no evidence.
type StopEvidence struct {
	// Votes has the processes that have sent a ForcedFailoverVote for the revision.
	Votes map[metadata.Holder]bool
	// RestartedHolders has the holders for which a process with another boot ID has answered.
	RestartedHolders map[cluster.NodeID]bool
	// RemovedHolders are the holders that an operator has declared permanently stopped.
	RemovedHolders []cluster.NodeID
}

// ProvesStop reports whether the holders of record can save no further segment while neither has its lease.
// The caller must check the leases in the metadata store.
//
// A process with another boot ID may be a duplicate of one that still runs behind a partition. The proof
// therefore holds if the new processes of any one failure domain are duplicates.
func (e StopEvidence) ProvesStop(record metadata.StreamRecord) bool {
	return len(e.listUnknownHolders(record)) == 0 || e.hasQuorum(record)
}

func (e StopEvidence) hasQuorum(record metadata.StreamRecord) bool {
	return e.countVotes(record, record.Voters) >= record.ForcedFailoverQuorum &&
		e.countVotes(record, record.PreviousVoters) >= record.PreviousForcedFailoverQuorum
}

// listUnknownHolders returns the holders of record that have neither restarted nor been removed.
func (e StopEvidence) listUnknownHolders(record metadata.StreamRecord) []cluster.NodeID {
	return slices.DeleteFunc([]cluster.NodeID{record.Owner.ID, record.Backup.ID}, func(id cluster.NodeID) bool {
		return e.RestartedHolders[id] || slices.Contains(e.RemovedHolders, id)
	})
}

// countVotes returns the number of voters that have voted, less the one whose vote may be a duplicate's.
func (e StopEvidence) countVotes(record metadata.StreamRecord, voters []metadata.Holder) int {
	hasVoted := make(map[cluster.NodeID]bool)
	for process := range e.Votes {
		hasVoted[process.ID] = true
	}
	voteCount, duplicateCount := 0, 0
	for _, voter := range voters {
		if !hasVoted[voter.ID] {
			continue
		}
		voteCount++
		if !e.Votes[voter] && e.mayBeDuplicate(record, voter.ID) {
			duplicateCount = 1 // Each failure domain has at most one voter.
		}
	}
	return voteCount - duplicateCount
}

// mayBeDuplicate reports whether a new process of voterID can be a duplicate while both holders run.
// The new process of a holder is then a duplicate too, so both must be in one failure domain.
func (e StopEvidence) mayBeDuplicate(record metadata.StreamRecord, voterID cluster.NodeID) bool {
	hasRestartedHolder := e.RestartedHolders[record.Owner.ID] || e.RestartedHolders[record.Backup.ID]
	return !hasRestartedHolder || e.RestartedHolders[record.ColocatedVoters[voterID]]
}
