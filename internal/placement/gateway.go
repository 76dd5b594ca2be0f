package placement

import (
	"slices"

	"github.com/zeebo/xxh3"

	"bitlark.example/bitlark/internal/cluster"
)

// gatewayCount is the number of an origin's gateways in each other region. The second replaces a
// first that is full or has failed.
const gatewayCount = 2

// MaxWarmUpBytes is what an origin sends to each gateway to open the congestion window: four segments at 6 Mbit/s.
const MaxWarmUpBytes = 6_000_000

// ListGateways returns the servers through which the streams of origin enter region, best first.
// It returns none for the region of origin. The result depends only on roster, so all nodes agree.
func ListGateways(roster *cluster.Roster, origin cluster.NodeID, region string) []cluster.NodeID {
	if member, found := roster.GetMember(origin); !found || member.Region == region {
		return nil
	}
	key := xxh3.HashString(string(origin))
	gateways, scores := make([]cluster.NodeID, 0, gatewayCount+1), make([]float64, 0, gatewayCount+1)
	members := roster.ListMembers(cluster.RoleServer, region)
	for position := range members {
		member := &members[position]
		hash, weight := xxh3.HashString(string(member.ID)), float64(member.CapacityBps)
		if len(scores) == gatewayCount && !mayExceedScore(key, hash, weight, -scores[gatewayCount-1]) || !member.Live || !member.AcceptsClients() {
			continue
		}
		// The order is that of lookup.rankServers, and the best server has the lowest score.
		score := -computeWeightedScore(key, hash, weight)
		index, _ := slices.BinarySearch(scores, score)
		count := min(len(scores)+1, gatewayCount)
		gateways, scores = slices.Insert(gateways, index, member.ID)[:count], slices.Insert(scores, index, score)[:count]
	}
	return gateways
}

// addGatewayReplica records a replica on a gateway of origin and returns it, unless first, the
// region's first replica, is on one itself or none is available. The subscription of first starts it.
// It requires the stream's mutex.
func (p *regionPolicy) addGatewayReplica(now instant, topology *topology, origin cluster.NodeID, first *replicaState) *replicaState {
	gateways := ListGateways(topology.roster, origin, p.self.Region)
	if slices.Contains(gateways, first.server.id) {
		return nil
	}
	for _, id := range gateways {
		if server := topology.serversByID[id]; server.isAvailable(now) && !server.isSlow.Load() && first.stream.findReplica(server) == nil {
			added := first.stream.addReplica(now, server)
			added.source, added.depth = origin, 1
			return added
		}
	}
	return nil
}
