package workload

import (
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

// LocalRoundTrip is the round-trip time between two nodes of one region.
const LocalRoundTrip = 500 * time.Microsecond

const (
	minMergedServerCount = 8
	minMergedRegionCount = 3
)

// Region is one region of the scaled fleet.
type Region struct {
	// Name and Coordinates are those of the merged site with the most servers.
	Name        string              `json:"name"`
	Coordinates cluster.Coordinates `json:"coordinates"`
	ServerCount int                 `json:"server_count"`
	// ViewerShare is the region's share of the background viewers.
	ViewerShare float64 `json:"viewer_share"`
	// SiteIndexes are the region indexes of the workload file that map onto this region.
	SiteIndexes []int `json:"workload_region_indexes"`
}

// listSites returns the regions that a workload file refers to by index.
func listSites() []Region {
	newSite := func(name string, latitude, longitude float64) Region {
		return Region{Name: name, Coordinates: cluster.Coordinates{Latitude: latitude, Longitude: longitude}}
	}
	return []Region{
		newSite("ashburn", 39.04, -77.49), newSite("chicago", 41.88, -87.63),
		newSite("san-jose", 37.34, -121.89), newSite("dallas", 32.78, -96.80),
		newSite("london", 51.51, -0.13), newSite("frankfurt", 50.11, 8.68),
		newSite("madrid", 40.42, -3.70), newSite("stockholm", 59.33, 18.07),
		newSite("sao-paulo", -23.55, -46.63), newSite("tokyo", 35.68, 139.69),
		newSite("seoul", 37.57, 126.98), newSite("singapore", 1.35, 103.82),
		newSite("mumbai", 19.08, 72.88), newSite("sydney", -33.87, 151.21),
	}
}

// ComputeRoundTrip returns the round-trip time between nodes in two regions of s.Regions.
func (s *Scenario) ComputeRoundTrip(from, to int) time.Duration {
	if from == to {
		return LocalRoundTrip
	}
	return cluster.EstimateRoundTrip(s.Regions[from].Coordinates, s.Regions[to].Coordinates)
}

// buildRegions distributes serverCount servers over the sites. With merge, it joins the smallest
// region to its nearest neighbor until each has minMergedServerCount servers.
func buildRegions(serverShares, viewerShares []float64, serverCount int, merge bool) []Region {
	sites := listSites()
	regions := slices.Clone(sites[:len(serverShares)])
	for index := range regions {
		regions[index].SiteIndexes = []int{index}
		regions[index].ViewerShare = viewerShares[index]
	}
	shares := slices.Clone(serverShares)
	for merge && len(regions) > minMergedRegionCount && slices.Min(apportionCount(serverCount, shares)) < minMergedServerCount {
		smallest := slices.Index(shares, slices.Min(shares))
		removed, removedShare := regions[smallest], shares[smallest]
		regions, shares = slices.Delete(regions, smallest, smallest+1), slices.Delete(shares, smallest, smallest+1)
		nearest := findMinimumIndex(len(regions), func(index int) float64 {
			return cluster.ComputeDistance(removed.Coordinates, regions[index].Coordinates)
		})
		region := &regions[nearest]
		shares[nearest] += removedShare
		region.ViewerShare += removed.ViewerShare
		region.SiteIndexes = slices.Sorted(slices.Values(append(region.SiteIndexes, removed.SiteIndexes...)))
		largest := region.SiteIndexes[findMinimumIndex(len(region.SiteIndexes), func(index int) float64 {
			return -serverShares[region.SiteIndexes[index]]
		})]
		region.Name, region.Coordinates = sites[largest].Name, sites[largest].Coordinates
	}
	counts := apportionCount(max(serverCount, len(regions)), shares)
	for index := range counts {
		if counts[index] == 0 {
			counts[slices.Index(counts, slices.Max(counts))]--
			counts[index] = 1
		}
	}
	for index, count := range counts {
		regions[index].ServerCount = count
	}
	return regions
}
