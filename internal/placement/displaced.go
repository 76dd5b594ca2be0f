package placement

import (
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

// DisplacedPriorityDuration is how long a node refuses new viewers after it has found no capacity
// for a displaced one. Displaced viewers retry every second, so they get the capacity that appears
// meanwhile. journal/displaced-priority.md explains the rules in this file.
const DisplacedPriorityDuration = 3 * time.Second

// withholdCapacity divides the viewers of newly unresponsive servers among the others, whose next reports
// then offer that much less to new viewers. A raid could otherwise fill the region in the 2 s before
// those viewers time out.
func (r *planningRound) withholdCapacity() {
	var unresponsiveBps int64
	for _, server := range r.topology.servers {
		if expiresAt := instant(server.expiresAt.Load()); !r.areReportsLate && expiresAt != 0 && expiresAt <= r.now && r.now < expiresAt+DisplacedPriorityDuration {
			unresponsiveBps += server.load.ViewerBps
		}
	}
	r.policy.withheldBps = unresponsiveBps / max(int64(r.policy.availableServerCount.Load()), 1)
}

func (l *lookup) isHeldForDisplacedViewers() bool {
	return l.Kind == ViewerNew && l.now < instant(l.policy.refusesNewViewersUntil.Load())
}

// chooseEarlyReturn returns the way back to ExcludedServer for a viewer that asks again in a nearly
// full region, or "". Many viewers compete for the last free slots, whereas its own slot may still
// exist. Half of the attempts go elsewhere, in case the viewer cannot reach that server. A last
// attempt always does: its viewer has just lost a server, which may still count as reporting.
func (l *lookup) chooseEarlyReturn() cluster.NodeID {
	if l.IsLastAttempt || !l.repeated && !l.Forwarded || float64(l.policy.meanFreeShare.Load()) >= ampleCapacityShare*shareScale {
		return ""
	}
	target := l.chooseReturnTarget()
	if target == l.ExcludedServer && l.random.IntN(2) == 0 {
		return ""
	}
	return target
}

// routeDisplacedWithoutCapacity decides for a displaced viewer for which no server other than
// ExcludedServer has capacity. hasSummary is true if another region has said so.
func (l *lookup) routeDisplacedWithoutCapacity(hasSummary bool) Decision {
	server := l.topology.serversByID[l.ExcludedServer]
	hasEvidence := l.hasCurrentReports() || hasSummary && !l.policy.areReportsLate(l.now)
	lacksCapacity := hasEvidence && (server == nil || !server.isAvailable(l.now) || server.displacedFreeBps.Load() < l.location.BitrateBps)
	if lacksCapacity {
		l.policy.refusesNewViewersUntil.Store(int64(l.now + DisplacedPriorityDuration))
	}
	return Decision{Target: l.chooseReturnTarget(), LacksCapacity: lacksCapacity}
}

// hasCurrentReports reports whether this node knows the load of its region. Missing reports are no
// evidence of missing capacity.
func (l *lookup) hasCurrentReports() bool {
	return !l.policy.areReportsLate(l.now) && l.hasUsableServer()
}

// isMostlyFull reports whether fewer than half of this region's reporting servers have ample capacity for
// new viewers. Any client can make one full server refuse it, so that alone must stop no new viewer.
func (l *lookup) isMostlyFull() bool {
	ampleCount, reportingCount := 0, 0
	for _, server := range l.topology.servers {
		if server.isAvailable(l.now) {
			reportingCount++
			if float64(server.newViewerFreeBps.Load()) > ampleCapacityShare*float64(server.capacityBps.Load()) {
				ampleCount++
			}
		}
	}
	return 2*ampleCount < reportingCount
}

// chooseReturnTarget returns ExcludedServer if it is reporting to this node, or a directory node of
// its region, which knows whether it is. It returns "" if the viewer cannot return.
func (l *lookup) chooseReturnTarget() cluster.NodeID {
	if !l.MayReturn {
		return ""
	}
	if server := l.topology.serversByID[l.ExcludedServer]; server != nil {
		if server.isAvailable(l.now) {
			return server.id
		}
		return ""
	}
	member, _ := l.topology.roster.GetMember(l.ExcludedServer)
	if regions := l.topology.regionsByDistance[member.Region]; member.Live && !l.Forwarded && len(regions) > 0 {
		if offer := regions[0].getOffer(l.now); offer != nil {
			return l.chooseOfferDirectory(offer)
		}
	}
	return ""
}

// countSkippedRegions returns how many of regions, the nearest first, a viewer of another region passes
// over after a full server here has turned it away. It has found its own region full or silent, whose last summary
// may still offer servers that have failed. Displaced viewers are probably filling the last free servers here faster than they report, and each
// has few redirects left.
func (l *lookup) countSkippedRegions(regions []*regionState) int {
	server := l.topology.serversByID[l.ExcludedServer]
	switch {
	case server == nil || regions[0].name == l.policy.self.Region:
		return 0
	case l.Kind == ViewerNew || !server.isContended(l.now):
		return 1
	}
	return 1 + slices.IndexFunc(regions, func(region *regionState) bool { return region.name == l.policy.self.Region })
}
