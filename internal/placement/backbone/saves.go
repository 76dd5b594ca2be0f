package backbone

import (
	"cmp"
	"slices"

	"bitlark.example/bitlark/internal/cluster"
)

// maxSaveUtilization is the share of a link that saves take while another link has room. Copies need the rest.
const maxSaveUtilization = 0.5

// ListCheapestRegions returns all regions except region, ascending by the cost of their link to it.
func ListCheapestRegions(roster *cluster.Roster, region string) []string {
	regions := roster.ListNearestRegions(region)
	costs := make(map[string]float64, len(regions))
	for _, other := range regions {
		costs[other] = roster.GetLink(region, other).Cost
	}
	slices.SortStableFunc(regions, func(a, b string) int { return cmp.Compare(costs[a], costs[b]) })
	return regions
}

// SortBackups moves the candidates whose link from owner lacks room for more saves to the end, the least utilized
// first. getSaveBps returns what owner would then send to a region. Each server has an equal share of its
// region's links, so owners need no coordination.
func SortBackups(roster *cluster.Roster, owner cluster.NodeID, candidates []cluster.NodeID, getSaveBps func(region string) int64) {
	ownRegion := roster.GetRegion(owner)
	serverCount := len(roster.ListMembers(cluster.RoleServer, ownRegion))
	excesses := make(map[cluster.NodeID]float64)
	for _, candidate := range candidates {
		region := roster.GetRegion(candidate)
		if capacityBps := roster.GetLink(ownRegion, region).CapacityBps; capacityBps > 0 && region != ownRegion {
			if utilization := float64(getSaveBps(region)) * float64(serverCount) / float64(capacityBps); utilization > maxSaveUtilization {
				excesses[candidate] = utilization
			}
		}
	}
	slices.SortStableFunc(candidates, func(a, b cluster.NodeID) int { return cmp.Compare(excesses[a], excesses[b]) })
}
