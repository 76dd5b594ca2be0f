package ownership

import (
	"maps"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
)

const (
	// maxVoters is even, so that a forced failover outlasts the loss of both holders' regions, or of one of two.
	maxVoters = 6
	// minForcedFailoverQuorum is the size of a pair. Fewer servers could not continue the stream anyway.
	minForcedFailoverQuorum = 2
)

// voterSet has the values of the record's Voters and ColocatedVoters. It is read-only.
type voterSet struct {
	processes []metadata.Holder
	colocated map[cluster.NodeID]cluster.NodeID
}

// pairCache holds the results of one selection for one roster, which all streams of a pair share. They are read-only.
type pairCache[Result any] struct {
	roster    *cluster.Roster
	byHolders map[[2]cluster.NodeID]Result
}

func (c *pairCache[Result]) getResult(
	roster *cluster.Roster, ownerID, backupID cluster.NodeID, selectServers func(*cluster.Roster, cluster.NodeID, cluster.NodeID) Result,
) Result {
	if roster != c.roster {
		*c = pairCache[Result]{roster, make(map[[2]cluster.NodeID]Result)}
	}
	holders := [2]cluster.NodeID{ownerID, backupID}
	result, found := c.byHolders[holders]
	if !found {
		result = selectServers(roster, ownerID, backupID)
		c.byHolders[holders] = result
	}
	return result
}

type voterCache struct{ pairCache[voterSet] }

func (c *voterCache) getVoters(roster *cluster.Roster, ownerID, backupID cluster.NodeID) voterSet {
	return c.getResult(roster, ownerID, backupID, selectVoters)
}

func countForcedFailoverQuorum(voterCount int) int {
	return max((voterCount+1)/2, minForcedFailoverQuorum)
}

// selectVoters returns running servers other than the holders, at most one of each failure domain. The pair's quorum
// therefore outlasts the loss of any domain. At least half of the voters are outside the holders' regions and
// domains if a pair could continue there, so the quorum for a forced failover outlasts the loss of those.
// In a cluster of one domain, each server counts as a domain. Without such a server, the result is that of listFallbackVoter.
func selectVoters(roster *cluster.Roster, ownerID, backupID cluster.NodeID) (voters voterSet) {
	owner, _ := roster.GetMember(ownerID)
	backup, _ := roster.GetMember(backupID)
	getDomain := selectDomainFunction(roster, owner)
	holderByDomain := map[string]cluster.NodeID{getDomain(backup): backupID, getDomain(owner): ownerID}
	var independent, colocated []cluster.Member
	isDomainUsed := make(map[string]bool)
	candidates := rankVoterCandidates(roster, owner, backup)
	if len(candidates) == 0 {
		candidates = listFallbackVoter(roster, ownerID, backupID)
	}
	for _, member := range candidates {
		switch domain := getDomain(member); {
		case isDomainUsed[domain]:
		case holderByDomain[domain] == "":
			independent, isDomainUsed[domain] = append(independent, member), true
		default:
			colocated, isDomainUsed[domain] = append(colocated, member), true
		}
	}
	isInside := func(member cluster.Member) bool {
		return member.Region == owner.Region || member.Region == backup.Region || holderByDomain[getDomain(member)] != ""
	}
	insideLimit := maxVoters
	if outsideCount := len(slices.DeleteFunc(slices.Clone(independent), isInside)); outsideCount >= minForcedFailoverQuorum {
		insideLimit = min(outsideCount, maxVoters/2)
	}
	for _, member := range slices.Concat(independent, colocated) {
		if len(voters.processes) == maxVoters || (isInside(member) && insideLimit == 0) {
			continue
		}
		if isInside(member) {
			insideLimit--
		}
		voters.processes = append(voters.processes, metadata.Holder{ID: member.ID, BootID: member.BootID})
		if holderID := holderByDomain[getDomain(member)]; holderID != "" {
			voters.colocated = mergeColocatedVoters(voters.colocated, map[cluster.NodeID]cluster.NodeID{member.ID: holderID})
		}
	}
	return voters
}

// selectDomainFunction returns a function that gives each server its own failure domain if roster has only that of owner.
func selectDomainFunction(roster *cluster.Roster, owner cluster.Member) func(cluster.Member) string {
	if hasOtherDomain(roster, owner) {
		return cluster.Member.GetFailureDomain
	}
	return func(member cluster.Member) string { return string(member.ID) }
}

// listFallbackVoter returns one server that is draining or has no lease, unless only the holders are registered. A pair
// needs no vote of a single voter, but duplicates of both holders must wait for its vote or its removal.
func listFallbackVoter(roster *cluster.Roster, ownerID, backupID cluster.NodeID) (fallback []cluster.Member) {
	for _, member := range roster.ListMembers(cluster.RoleServer, cluster.AllRegions) {
		if member.ID != ownerID && member.ID != backupID && (fallback == nil || (member.Live && !fallback[0].Live)) {
			fallback = []cluster.Member{member}
		}
	}
	return fallback
}

// rankVoterCandidates returns the running servers near owner that are neither holders nor draining.
// Consecutive servers are in different regions, beginning with the regions that have no holder.
func rankVoterCandidates(roster *cluster.Roster, owner, backup cluster.Member) (ranking []cluster.Member) {
	var outside, inside [][]cluster.Member
	outsideDomains := make(map[string]bool)
	for _, region := range append([]string{owner.Region}, roster.ListNearestRegions(owner.Region)...) {
		isHolderRegion := region == owner.Region || region == backup.Region
		if !isHolderRegion && len(outside) >= maxVoters && len(outsideDomains) >= maxVoters {
			continue
		}
		servers := slices.DeleteFunc(rankBystanders(roster, region, owner, backup), func(member cluster.Member) bool { return member.Draining })
		switch {
		case len(servers) == 0:
		case isHolderRegion:
			inside = append(inside, servers)
		default:
			outside = append(outside, servers)
			for _, member := range servers {
				outsideDomains[member.GetFailureDomain()] = true
			}
		}
	}
	for groups := slices.Concat(outside, inside); len(groups) > 0; groups = groups[1:] {
		ranking = append(ranking, groups[0][0])
		if len(groups[0]) > 1 {
			groups = append(groups, groups[0][1:])
		}
	}
	return ranking
}

// mergeColocatedVoters returns the union of two values of ColocatedVoters, and modifies neither.
func mergeColocatedVoters(previous, next map[cluster.NodeID]cluster.NodeID) map[cluster.NodeID]cluster.NodeID {
	if previous == nil {
		return next
	}
	merged := maps.Clone(previous)
	maps.Copy(merged, next)
	return merged
}

// replaceVoters changes the voters within the epoch. A seal would stop the stream if the metadata store
// failed before the swap. A holder may count either set until it learns of the new one, so a forced failover needs a
// quorum of both until then. The owner's lease outlasts the trust that the previous set has given.
func (co *coordinator) replaceVoters() {
	s := co.stream
	if s.role != roleOwner || !s.isOpen() || co.transition != nil || !s.access.canSwap() || !s.node.hasLease() {
		return
	}
	next := s.record
	if next.PreviousForcedFailoverQuorum > 0 {
		if s.detector.partnerRevision >= next.Revision {
			next.PreviousVoters, next.PreviousForcedFailoverQuorum = nil, 0
			s.access.updateRecord(next)
		}
		return
	}
	voters := s.node.voters.getVoters(s.node.membership.GetRoster(), next.Owner.ID, next.Backup.ID)
	if next.ForcedFailoverQuorum > 0 && slices.Equal(voters.processes, next.Voters) {
		co.votersDueAt = time.Time{}
	} else if co.areVotersDue() && s.node.budgets.maintenance.takeUnit(s.node.now, &co.votersTicket) {
		next.PreviousVoters, next.PreviousForcedFailoverQuorum = next.Voters, next.ForcedFailoverQuorum
		next.Voters, next.ForcedFailoverQuorum = voters.processes, countForcedFailoverQuorum(len(voters.processes))
		next.ColocatedVoters = mergeColocatedVoters(next.ColocatedVoters, voters.colocated)
		co.votersDueAt = time.Time{}
		s.access.updateRecord(next)
	}
}

// areVotersDue reports whether outdated voters should be replaced now. A server's loss affects the
// voters of many streams, so that waits for the next rebalanceAt while both quorums have a spare voter.
func (co *coordinator) areVotersDue() bool {
	s := co.stream
	n, roster := s.node, s.node.membership.GetRoster()
	runningCount := 0
	for _, voter := range s.record.Voters {
		if member, _ := roster.GetMember(voter.ID); isRunning(roster, voter) && !member.Draining {
			runningCount++
		}
	}
	if runningCount > max(countPairQuorum(s.record), s.record.ForcedFailoverQuorum) {
		return co.isRebalanceTime()
	}
	if co.votersDueAt.IsZero() { // The delay lets one change cover servers that start or stop together.
		co.votersDueAt = n.now.Add(voterRenewalDelay + time.Duration(n.random.Int64N(int64(voterRenewalDelay))))
	}
	return !n.now.Before(co.votersDueAt)
}
