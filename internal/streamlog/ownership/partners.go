package ownership

import (
	"cmp"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement/backbone"
)

const (
	// The backups of one owner are partnerCount servers in the partnerRegionCount regions with the cheapest links.
	partnerCount       = 6
	partnerRegionCount = 3
	// fallbackCount is the number of candidates in each further group.
	fallbackCount = 3
)

// backupCandidates are the servers that may be a backup of one owner.
type backupCandidates struct {
	partners []cluster.NodeID // In the regions with the cheapest links.
	distant  []cluster.NodeID
	local    []cluster.NodeID // In the owner's region.
	expired  []cluster.NodeID // Without a lease.
	// hasLiveOtherDomain is true if a candidate with a lease is not in the owner's failure domain.
	hasLiveOtherDomain bool
}

// rankBackups returns the candidates for the backup of stream, best first.
func (c backupCandidates) rankBackups(stream string) []cluster.NodeID {
	return slices.Concat(rotateByStream(c.partners, stream), c.distant, rotateByStream(c.local, stream), c.expired)
}

// rankBackupsWithinLinks is rankBackups for an epoch of ownerID, with the candidates last whose link is full of saves.
// Only an owner itself knows its other streams. Slow servers are last among the remote candidates, and among the local ones.
// loads is a result of computeLoads, or nil.
func (s *stream) rankBackupsWithinLinks(roster *cluster.Roster, ownerID cluster.NodeID, loads map[cluster.NodeID]int) []cluster.NodeID {
	n := s.node
	candidates := n.backups.getCandidates(roster, ownerID)
	ranking := candidates.rankBackups(s.name)
	if loads != nil {
		replacedID := s.record.Owner.ID
		if replacedID == ownerID {
			replacedID = s.record.Backup.ID
		}
		candidates.sortByLoad(roster, ranking, loads, replacedID)
	}
	remoteCount, slowIDs := len(candidates.partners)+len(candidates.distant), n.listSlowServers()
	demoteServers(ranking[:remoteCount], slowIDs)
	demoteServers(ranking[remoteCount:remoteCount+len(candidates.local)], slowIDs)
	backbone.SortBackups(roster, ownerID, ranking[:remoteCount], func(region string) int64 {
		saveBps := cmp.Or(s.record.SumBitrates(), n.maxBitrateBps)
		for _, other := range n.streams {
			if record := &other.record; other != s && record.Live && record.Owner.ID == ownerID && roster.GetRegion(record.Backup.ID) == region {
				saveBps += record.SumBitrates()
			}
		}
		return saveBps
	})
	return ranking
}

// backupCache holds the results of listBackupCandidates for one roster, which all streams of an owner share.
type backupCache struct {
	roster  *cluster.Roster
	byOwner map[cluster.NodeID]backupCandidates
}

func (c *backupCache) getCandidates(roster *cluster.Roster, ownerID cluster.NodeID) backupCandidates {
	if roster != c.roster {
		*c = backupCache{roster, make(map[cluster.NodeID]backupCandidates)}
	}
	if _, found := c.byOwner[ownerID]; !found {
		c.byOwner[ownerID] = listBackupCandidates(roster, ownerID)
	}
	return c.byOwner[ownerID]
}

func listBackupCandidates(roster *cluster.Roster, ownerID cluster.NodeID) (candidates backupCandidates) {
	owner, _ := roster.GetMember(ownerID)
	isAllowed := newBackupFilter(roster, owner)
	isLive := func(member cluster.Member) bool { return member.Live && isAllowed(member) }
	neighbors := roster.ListMembers(cluster.RoleServer, owner.Region)
	position := max(slices.IndexFunc(neighbors, func(member cluster.Member) bool { return member.ID == ownerID }), 0)
	// Owners map proportionally onto the ring of a region, so its servers get even load.
	selectServers := func(region string, count int, isEligible func(cluster.Member) bool) []cluster.NodeID {
		members := roster.ListMembers(cluster.RoleServer, region)
		start := position * len(members) / max(len(neighbors), 1)
		var ids []cluster.NodeID
		for offset := 0; offset < len(members) && len(ids) < count; offset++ {
			if member := members[(start+offset)%len(members)]; isEligible(member) {
				ids = append(ids, member.ID)
			}
		}
		return ids
	}

	var groups [][]cluster.NodeID
	for _, region := range backbone.ListCheapestRegions(roster, owner.Region) {
		if servers := selectServers(region, partnerCount, isLive); len(servers) > 0 {
			groups = append(groups, servers)
		}
	}
	near := groups[:min(len(groups), partnerRegionCount)]
	for depth := range partnerCount { // Consecutive candidates are in different regions.
		for _, servers := range near {
			if depth < len(servers) && len(candidates.partners) < partnerCount {
				candidates.partners = append(candidates.partners, servers[depth])
			}
		}
	}
	for _, servers := range groups[len(near):min(len(groups), len(near)+fallbackCount)] {
		candidates.distant = append(candidates.distant, servers[0])
	}
	candidates.local = selectServers(owner.Region, partnerCount, isLive)
	candidates.expired = selectServers(cluster.AllRegions, fallbackCount, func(member cluster.Member) bool {
		return !member.Live && isAllowed(member)
	})
	candidates.hasLiveOtherDomain = slices.ContainsFunc(roster.ListMembers(cluster.RoleServer, cluster.AllRegions),
		func(member cluster.Member) bool {
			return isLive(member) && member.GetFailureDomain() != owner.GetFailureDomain()
		})
	return candidates
}

// isRebalanceDue reports whether the owner should now replace a working backup, or an epoch that a voter refuses.
func (co *coordinator) isRebalanceDue() bool {
	s := co.stream
	n := s.node
	if s.role != roleOwner {
		return false
	}
	if n.now.Sub(co.rebalanceAt) >= rebalanceTimeout {
		co.rebalanceAt = n.now.Add(rebalanceDelay + time.Duration(n.random.Int64N(int64(rebalanceDelay))))
	}
	return co.isDomainMoveDue() || co.isRegionMoveDue() || s.detector.votes.isRefused
}

// isRebalanceTime reports whether a rebalance that is not urgent may run now.
func (co *coordinator) isRebalanceTime() bool {
	return !co.stream.node.now.Before(co.rebalanceAt) && co.stream.node.now.Sub(co.rebalanceAt) < rebalanceTimeout
}

// isRegionMoveDue reports whether the owner should now move its backup out of its own region,
// where a failover has put it. One region's outage would otherwise take both holders.
func (co *coordinator) isRegionMoveDue() bool {
	s := co.stream
	n, roster := s.node, s.node.membership.GetRoster()
	if !co.isRebalanceTime() || !shareRegion(roster, s.record.Backup.ID, n.self.ID) {
		return false
	}
	ranking := n.backups.getCandidates(roster, n.self.ID).rankBackups(s.name)
	return len(ranking) > 0 && !shareRegion(roster, ranking[0], n.self.ID)
}

// isDomainMoveDue reports whether the backup is in the owner's failure domain although a server of another domain
// runs, as after a drain of that domain or its first start. Nothing is saved until the backup has moved.
func (co *coordinator) isDomainMoveDue() bool {
	s := co.stream
	n, roster := s.node, s.node.membership.GetRoster()
	owner, _ := roster.GetMember(n.self.ID)
	backup, found := roster.GetMember(s.record.Backup.ID)
	return found && backup.GetFailureDomain() == owner.GetFailureDomain() && n.backups.getCandidates(roster, n.self.ID).hasLiveOtherDomain
}

func shareRegion(roster *cluster.Roster, a, b cluster.NodeID) bool {
	first, _ := roster.GetMember(a)
	second, _ := roster.GetMember(b)
	return first.Region == second.Region
}

func rotateByStream(ids []cluster.NodeID, stream string) []cluster.NodeID {
	if len(ids) == 0 {
		return nil
	}
	first := xxh3.HashString(stream) % uint64(len(ids))
	return slices.Concat(ids[first:], ids[:first])
}

// newBackupFilter returns a predicate for the servers that may be the backup of owner. If the
// cluster has servers in another failure domain, those in the owner's domain may not.
func newBackupFilter(roster *cluster.Roster, owner cluster.Member) func(cluster.Member) bool {
	if hasOtherDomain(roster, owner) {
		return func(member cluster.Member) bool { return isInOtherDomain(member, owner) }
	}
	return func(member cluster.Member) bool { return !member.Draining && member.ID != owner.ID }
}

// hasOtherDomain reports whether roster has a server, running or not, that isInOtherDomain.
func hasOtherDomain(roster *cluster.Roster, owner cluster.Member) bool {
	return slices.ContainsFunc(roster.ListMembers(cluster.RoleServer, cluster.AllRegions), func(member cluster.Member) bool {
		return isInOtherDomain(member, owner)
	})
}

// isInOtherDomain reports whether member is outside the failure domain of owner and is not draining.
func isInOtherDomain(member, owner cluster.Member) bool {
	return !member.Draining && member.GetFailureDomain() != owner.GetFailureDomain()
}
