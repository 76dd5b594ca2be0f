package admin

import (
	"maps"
	"slices"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/streamlog/ownership"
)

// evidence is what a directory node has learned about the servers of record since a revocation. Silence and
// refused connections are no evidence.
type evidence struct {
	record metadata.StreamRecord
	// groups are the lease groups that must be unable to renew. A rotation has none.
	groups []metadata.LeaseGroup
	// permitsSaves is true for a change of access, which leaves the broadcast running. Only groups count then.
	permitsSaves bool
	roster       *cluster.Roster
	acks         map[cluster.NodeID]revocationAck
	// removedIDs are the servers that an operator has declared permanently stopped.
	removedIDs []cluster.NodeID
	// areLeasesExpired is true if neither holder process had its etcd lease after acknowledgements were collected.
	areLeasesExpired bool
}

func (e *evidence) isSufficient() bool {
	return (e.permitsSaves || e.hasPairStopped()) && !slices.ContainsFunc(e.groups, e.mayRenewLease)
}

// hasAck reports whether process itself has answered.
func (e *evidence) hasAck(process metadata.Holder) bool {
	answer, found := e.acks[process.ID]
	return found && answer.BootID == process.BootID
}

// hasRestarted reports whether another process has answered with the ID of process.
func (e *evidence) hasRestarted(process metadata.Holder) bool {
	answer, found := e.acks[process.ID]
	return found && answer.BootID != process.BootID
}

func (e *evidence) isRemoved(process metadata.Holder) bool {
	return slices.Contains(e.removedIDs, process.ID)
}

func (e *evidence) isUnresponsive(process metadata.Holder) bool {
	_, found := e.acks[process.ID]
	return !found && !e.isRemoved(process)
}

// hasPairStopped reports whether the holders can save no further segment with an earlier key. Each save needs both.
func (e *evidence) hasPairStopped() bool {
	owner, backup := e.record.Owner, e.record.Backup
	if e.hasAck(owner) || e.hasAck(backup) && e.acks[backup.ID].IsSealed || e.isRemoved(owner) || e.isRemoved(backup) {
		return true
	}
	proof := ownership.StopEvidence{
		Votes:            make(map[metadata.Holder]bool),
		RestartedHolders: map[cluster.NodeID]bool{owner.ID: e.hasRestarted(owner), backup.ID: e.hasRestarted(backup)},
	}
	for id, answer := range e.acks {
		if answer.HasVoted {
			proof.Votes[metadata.Holder{ID: id, BootID: answer.BootID}] = true
		}
	}
	return e.areLeasesExpired && proof.ProvesStop(e.record)
}

// mayRenewLease reports whether the members of group that may lack the revocation include a holder and a majority.
// The new processes of one failure domain may be duplicates, whose predecessors still run behind a partition.
func (e *evidence) mayRenewLease(group metadata.LeaseGroup) bool {
	return slices.ContainsFunc(e.listFailureDomains(group), func(duplicated []metadata.Holder) bool {
		isInformed := func(member metadata.Holder) bool {
			return !e.isUnresponsive(member) && (!e.hasRestarted(member) || !slices.Contains(duplicated, member))
		}
		return len(slices.DeleteFunc(slices.Clone(group.ListHolders()), isInformed)) > 0 &&
			len(slices.DeleteFunc(slices.Clone(group.Members), isInformed)) >= group.CountMajority()
	})
}

// listFailureDomains returns each member of group, and each holder with a voter of its domain. None of them is a majority,
// also if the roster's domains have changed since. If even the holders share a domain, each server counts as one.
func (e *evidence) listFailureDomains(group metadata.LeaseGroup) [][]metadata.Holder {
	getDomain := func(process metadata.Holder) string {
		member, _ := e.roster.GetMember(process.ID)
		return member.GetFailureDomain()
	}
	domains, holders := slices.Collect(slices.Chunk(group.Members, 1)), group.ListHolders()
	for _, holder := range holders {
		for _, voter := range group.Members[len(holders):] {
			shared := []metadata.Holder{holder, voter}
			if len(shared) < group.CountMajority() && getDomain(holder) == getDomain(voter) && getDomain(holders[0]) != getDomain(holders[1]) {
				domains = append(domains, shared)
			}
		}
	}
	return domains
}

// listServers returns the processes whose acknowledgements can be evidence, with the partner of each that is or was a holder.
func (e *evidence) listServers() (processes []metadata.Holder, partners map[cluster.NodeID]cluster.NodeID) {
	byID, partners := make(map[cluster.NodeID]metadata.Holder), make(map[cluster.NodeID]cluster.NodeID)
	groups := e.groups
	if !e.permitsSaves {
		groups = append(slices.Clone(groups), e.record.GetLeaseGroup())
	}
	for _, group := range groups {
		for _, member := range group.Members {
			byID[member.ID] = member
		}
		holders := group.ListHolders()
		partners[holders[0].ID], partners[holders[1].ID] = holders[1].ID, holders[0].ID
	}
	for _, id := range slices.Sorted(maps.Keys(byID)) {
		processes = append(processes, byID[id])
	}
	return processes, partners
}

func (e *evidence) listUnresponsiveIDs() (ids []cluster.NodeID) {
	processes, _ := e.listServers()
	for _, process := range processes {
		if e.isUnresponsive(process) {
			ids = append(ids, process.ID)
		}
	}
	return ids
}
