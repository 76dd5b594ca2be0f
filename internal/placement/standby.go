package placement

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"

	"bitlark.example/bitlark/internal/cluster"
)

// journal/shared-standbys.md explains the rules in this file.
const (
	// FarStandbyCount standbys in other regions let a viewer resume in time after two regions have failed.
	FarStandbyCount = 2
	// A standby group has at most one in standbyGroupDivisor of its server's slots, within these limits.
	standbyGroupDivisor = 64
	minStandbyGroupSize = 4
	maxStandbyGroupSize = 64
)

// CountStandbyGroups returns the number of groups into which a server of capacityBps divides the viewerCount
// viewers of one replica. It is a power of two, so a steady audience keeps its groups.
func CountStandbyGroups(viewerCount int, bitrateBps, capacityBps int64) int {
	groupSize := int(min(max(capacityBps/max(bitrateBps, 1)/standbyGroupDivisor, minStandbyGroupSize), maxStandbyGroupSize))
	return 1 << bits.Len(uint(max(viewerCount-1, 0)/groupSize))
}

// StandbyAudience is the viewers of one replica. Those of one group have the same standbys, so a
// failure starts at most one replica for each group.
type StandbyAudience struct {
	// Location needs only Stream. With its origins, the standbys of a small stream are those that probably have it.
	Location cluster.StreamLocation
	// Server has the replica.
	Server cluster.NodeID
	// GroupCount is the result of CountStandbyGroups. With 0, each viewer is a group.
	GroupCount int
	// Shares are those of the region whose failure the far standbys cover. With nil, the nearest regions take all viewers.
	Shares *StandbyShares
	// SlowServers are standbys only if their region has no other.
	SlowServers *cluster.SlowServers
}

// GetGroup returns the group of a viewer.
func (a *StandbyAudience) GetGroup(viewerID uint64) uint64 {
	return mixHashes(viewerID, 0) & uint64(a.GroupCount-1)
}

// SelectStandbys returns the servers at which the viewers of group resume: up to nearCount of region,
// or of others if that has too few, and then one of each of farCount further regions. Shares orders all other regions,
// so the viewers of a region's only server are divided like those of any failed region.
func (a *StandbyAudience) SelectStandbys(roster *cluster.Roster, region string, group uint64, nearCount, farCount int) []cluster.Member {
	selector := standbySelector{StandbyAudience: a, roster: roster, standbys: make([]cluster.Member, 0, nearCount+farCount)}
	selector.key = mixHashes(mixHashes(xxh3.HashString(a.Location.Stream), xxh3.HashString(string(a.Server))), group)
	// Each region has few such replicas, so however large the stream is, few groups go to one gateway.
	selector.usesGateways = group == 0 && slices.Contains(selector.listGateways(region, func(cluster.Member) bool { return false }), a.Server)
	otherRegions := a.Shares.sortRegions(roster.ListNearestRegions(region), selector.key)
	for _, name := range append([]string{region}, otherRegions...) {
		for len(selector.standbys) < nearCount && selector.addStandby(name, func(origin cluster.Member) bool { return origin.ID == a.Server }) {
		}
	}
	expectedCount := len(selector.standbys) + farCount
	for _, name := range otherRegions {
		isUsed := slices.ContainsFunc(selector.standbys, func(standby cluster.Member) bool { return standby.Region == name })
		if !isUsed && len(selector.standbys) < expectedCount {
			selector.addStandby(name, func(origin cluster.Member) bool { return origin.Region == region })
		}
	}
	return selector.standbys
}

// standbySelector is the context of one SelectStandbys call.
type standbySelector struct {
	*StandbyAudience
	roster *cluster.Roster
	// key identifies the group.
	key          uint64
	usesGateways bool
	standbys     []cluster.Member
}

// listGateways returns the servers on which region has its first replica, best first, once the origins for which
// isLost is true have failed: the nearest other origin if it is in region, and otherwise its gateways.
func (s *standbySelector) listGateways(region string, isLost func(origin cluster.Member) bool) []cluster.NodeID {
	coordinates, _ := s.roster.GetCoordinates(region)
	var nearest cluster.Member
	nearestDistance := math.Inf(1)
	for _, id := range [...]cluster.NodeID{s.Location.Owner, s.Location.Backup} {
		origin, _ := s.roster.GetMember(id)
		if !origin.Live || isLost(origin) {
			continue
		}
		if origin.Region == region {
			return []cluster.NodeID{id}
		}
		if distance := cluster.ComputeDistance(coordinates, origin.Coordinates); distance < nearestDistance {
			nearest, nearestDistance = origin, distance
		}
	}
	return ListGateways(s.roster, nearest.ID, region)
}

func (s *standbySelector) isEligible(member *cluster.Member) bool {
	for index := range s.standbys {
		if s.standbys[index].ID == member.ID {
			return false
		}
	}
	return member.Live && member.AcceptsClients() && member.ID != s.Server
}

// addStandby returns false if region has no further server. Except for a gateway, it draws the server
// by capacity from a sample that the key determines.
func (s *standbySelector) addStandby(region string, isLost func(origin cluster.Member) bool) bool {
	if s.usesGateways {
		for _, id := range s.listGateways(region, isLost) {
			if gateway, _ := s.roster.GetMember(id); s.isEligible(&gateway) && !s.SlowServers.ContainsServer(id) {
				s.standbys = append(s.standbys, gateway)
				return true
			}
		}
	}
	members := s.roster.ListMembers(cluster.RoleServer, region)
	var best *cluster.Member
	bestScore, sampledCount := 0.0, 0
	for offset := 0; offset < len(members) && sampledCount < 2*drawSampleSize; offset++ {
		member := &members[(s.key%uint64(len(members))+uint64(offset)*sampleStride)%uint64(len(members))]
		if s.isEligible(member) {
			sampledCount++
			score := computeWeightedScore(s.key, xxh3.HashString(string(member.ID)), float64(member.CapacityBps))
			if s.SlowServers.ContainsServer(member.ID) {
				score = 0
			}
			if best == nil || score > bestScore {
				best, bestScore = member, score
			}
		}
	}
	if best != nil {
		s.standbys = append(s.standbys, *best)
	}
	return best != nil
}

// sampleStride is a prime above any region's server count. A sample therefore repeats no server, and is
// no run of neighboring IDs, which tend to have equal capacities.
const sampleStride = 2654435761

// computeWeightedScore returns a rendezvous score that is the highest with a probability proportional to weight.
func computeWeightedScore(key, hash uint64, weight float64) float64 {
	return weight / -math.Log(computeUniformScore(key, hash))
}

// sortRegions orders regions for key, as draws by share without replacement. Those without a share follow in their order.
func (s *StandbyShares) sortRegions(regions []string, key uint64) []string {
	if s != nil {
		scores := make(map[string]float64, len(s.ByRegion))
		for region, share := range s.ByRegion {
			scores[region] = computeWeightedScore(key, xxh3.HashString(region), share)
		}
		slices.SortStableFunc(regions, func(a, b string) int { return cmp.Compare(scores[b], scores[a]) })
	}
	return regions
}
