package workload

import (
	"fmt"
	"math"
)

// GetLinkBps returns the capacity from one region of s.Regions to another at full size, or 0 for no limit.
// A merged pair has the scaled sum of its pairs of sites.
func (s *Scenario) GetLinkBps(from, to int) int64 {
	if from == to {
		return 0
	}
	pairCount := len(s.Regions[from].SiteIndexes) * len(s.Regions[to].SiteIndexes)
	return int64(math.Ceil(s.fleet.RegionLinkGbps * 1e9 * s.Scale * float64(pairCount)))
}

// FormatRegionLinks returns the setting region-links of the directory nodes of a region, for bitrates that are
// sizeFactor times their full size.
func (s *Scenario) FormatRegionLinks(region int, sizeFactor float64) []string {
	var items []string
	for index, other := range s.Regions {
		if capacityBps := s.GetLinkBps(index, region); capacityBps > 0 && !s.fleet.HasUndeclaredLinks {
			items = append(items, fmt.Sprintf("%s=%g", other.Name, sizeFactor*float64(capacityBps)/1e6))
		}
	}
	return items
}

// siteContinents numbers the groups of sites between which traffic is intercontinental: North America, Europe,
// South America, East Asia, South Asia and Australia.
var siteContinents = map[string]int{
	"ashburn": 0, "chicago": 0, "san-jose": 0, "dallas": 0, "london": 1, "frankfurt": 1, "madrid": 1, "stockholm": 1,
	"sao-paulo": 2, "tokyo": 3, "seoul": 3, "singapore": 4, "mumbai": 4, "sydney": 5,
}

// GetContinent returns a number from 0 to 5.
func (r Region) GetContinent() int { return siteContinents[r.Name] }
