package cluster

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
)

const (
	maxLinkMbps = 1e9
	maxLinkCost = 1e6
)

// Link is the connection between the servers of two regions. It is the same in both directions.
type Link struct {
	// CapacityBps is the payload capacity of each direction in bit/s, or 0 for no limit.
	CapacityBps int64
	// Cost is the relative price of a byte. Its default is RoundTrip in milliseconds.
	Cost      float64
	RoundTrip time.Duration
}

// ParseLinks parses the items REGION=MBPS or REGION=MBPS:COST, and returns them by region.
// REGION may be AllRegions. A capacity of 0 is unlimited, and an absent cost is returned as 0.
func ParseLinks(items []string) (map[string]Link, error) {
	links := make(map[string]Link, len(items))
	for _, item := range items {
		region, values, _ := strings.Cut(item, "=")
		capacityText, costText, hasCost := strings.Cut(values, ":")
		capacityMbps, err := strconv.ParseFloat(capacityText, 64)
		if err != nil || region == "" || !(capacityMbps >= 0 && capacityMbps <= maxLinkMbps) {
			return nil, fmt.Errorf("item is %q, expected REGION=MBPS or REGION=MBPS:COST with MBPS from 0 to %.0f", item, maxLinkMbps)
		}
		link := Link{CapacityBps: int64(math.Ceil(capacityMbps * 1e6))}
		if hasCost {
			if link.Cost, err = strconv.ParseFloat(costText, 64); err != nil || !(link.Cost > 0 && link.Cost <= maxLinkCost) {
				return nil, fmt.Errorf("item %q has the cost %q, expected more than 0 and at most %.0f", item, costText, maxLinkCost)
			}
		}
		if _, found := links[region]; found {
			return nil, fmt.Errorf("region %q is listed twice", region)
		}
		links[region] = link
	}
	return links, nil
}

// GetLink returns the link between two different regions. A declaration that names the other region
// precedes one for AllRegions. Among equally specific ones, the lowest capacity and the highest cost apply.
func (r *Roster) GetLink(first, second string) Link {
	declared := r.listDeclaredLinks()
	var link Link
	for _, keys := range [][2][2]string{{{first, second}, {second, first}}, {{first, AllRegions}, {second, AllRegions}}} {
		forward, hasForward := declared[keys[0]]
		backward, hasBackward := declared[keys[1]]
		if hasForward || hasBackward {
			link = mergeLinks(forward, backward)
			break
		}
	}
	link.RoundTrip = EstimateRoundTrip(r.coordinates[first], r.coordinates[second])
	if link.Cost == 0 {
		link.Cost = link.RoundTrip.Seconds() * 1000
	}
	return link
}

// parseDeclaredLinks returns the declarations of all directory nodes, by their region and the declared one.
func (r *Roster) parseDeclaredLinks() map[[2]string]Link {
	declared := make(map[[2]string]Link)
	for _, member := range r.ListMembers(RoleDirectory, AllRegions) {
		links, _ := ParseLinks(strings.Fields(member.Links)) // A node does not start with an invalid item.
		for region, link := range links {
			key := [2]string{member.Region, region}
			declared[key] = mergeLinks(declared[key], link)
		}
	}
	return declared
}

func mergeLinks(a, b Link) Link {
	if a.CapacityBps == 0 || b.CapacityBps != 0 && b.CapacityBps < a.CapacityBps {
		a.CapacityBps = b.CapacityBps
	}
	a.Cost = max(a.Cost, b.Cost)
	return a
}
