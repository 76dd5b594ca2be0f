package admin

import (
	"maps"
	"slices"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
)

// failoverLoadShare is the share of a server that the viewers of a lost region can fill. Servers admit them up
// to 97%, and their streams need copies.
const failoverLoadShare = 0.93

// sumLinks replaces the rates of the nodes of region by their sums, so that a status does not grow with nodes times regions.
func sumLinks(roster *cluster.Roster, region *api.RegionStatus) {
	sums := make(api.SentRates)
	moveRates := func(rates *api.SentRates) {
		for toRegion, byClass := range *rates {
			for class, rateBps := range byClass {
				sums.AddRate(toRegion, class, rateBps)
			}
		}
		*rates = nil
	}
	for index := range region.Servers {
		moveRates(&region.Servers[index].SentBps)
	}
	for index := range region.Directories {
		moveRates(&region.Directories[index].SentBps)
	}
	delete(sums, region.Name)
	for _, toRegion := range slices.Sorted(maps.Keys(sums)) {
		region.Links = append(region.Links, api.LinkStatus{ToRegion: toRegion, SentBps: sums[toRegion], CapacityBps: roster.GetLink(region.Name, toRegion).CapacityBps})
	}
}

// assessRegionLosses sets the Loss of each region.
func assessRegionLosses(regions []api.RegionStatus) {
	allDomains := make(map[string]bool)
	for _, region := range regions {
		for _, server := range region.Servers {
			allDomains[server.FailureDomain] = true
		}
	}
	for lostIndex := range regions {
		var loss api.RegionLoss
		domains, serverCount := make(map[string]bool), 0
		for index, region := range regions {
			for _, server := range region.Servers {
				if index == lostIndex {
					loss.DisplacedBps += server.ReservedBps
				} else if server.State == api.NodeServing {
					loss.SpareBps += max(int64(failoverLoadShare*float64(server.CapacityBps))-server.ReservedBps, 0)
					if serverCount++; len(domains) < holderCount {
						domains[server.FailureDomain] = true
					}
				}
			}
		}
		loss.IsCovered = loss.DisplacedBps <= loss.SpareBps && serverCount >= holderCount && len(domains) == min(len(allDomains), holderCount)
		regions[lostIndex].Loss = loss
	}
}
