package placement

import (
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

// journal/region-evacuation.md explains the rules in this file.
const (
	// The viewers of a degraded region are shared by the nearest regions that together have
	// evacuationServerRatio times its servers, so each server gains a fraction of a server's viewers.
	evacuationServerRatio = 5
	// overflowReserveShare of a server's capacity must be free before it gets a viewer that another standby has turned
	// away. Its own share of the failed region may not have arrived yet, and the viewer has few redirects left.
	overflowReserveShare = 0.1
	// lastSummaryLifetime is how long an isolated node spends the last summaries that it received.
	// It covers the time in which the region's servers give up their viewers.
	lastSummaryLifetime = 10 * time.Second
)

func (p *regionPolicy) IsIsolated(wallTime time.Time) bool {
	return p.isIsolated(p.convertTime(wallTime))
}

func (p *regionPolicy) isIsolated(now instant) bool {
	offersExpireAt := instant(p.offersExpireAt.Load())
	return p.degraded.Load() && offersExpireAt != 0 && now >= offersExpireAt
}

// mayBePartitioned reports whether a lack of all summaries more likely means a partition of this region than
// the failure of the others. Its servers then reserve capacity to repair all of their streams, and
// can be full for seconds before the region is degraded.
func (l *lookup) mayBePartitioned() bool {
	return l.policy.offersExpireAt.Load() != 0 && len(l.listRegions()) > 2 && !l.isHeldForDisplacedViewers()
}

// isOverflowOfStandby reports whether a full server of this region has turned away a displaced viewer of another.
// The rest of that region's viewers are probably arriving at their standbys, here and in the neighboring regions.
func (l *lookup) isOverflowOfStandby() bool { return l.countSkippedRegions(l.listRegions()) > 1 }

// routeEvacuatedViewer returns a server of another region for a displaced viewer of a degraded or silent
// region, or "". All of the region's viewers arrive within seconds, so it spreads them over
// several regions and spares them a second directory node.
func (l lookup) routeEvacuatedViewer() cluster.NodeID {
	if l.policy.isIsolated(l.now) {
		lastSummaryAt := instant(l.policy.offersExpireAt.Load()) - SummaryTimeout
		if l.IsLastAttempt || l.now-lastSummaryAt > lastSummaryLifetime {
			return ""
		}
		l.now = lastSummaryAt // Only on this copy of the lookup.
	}
	var offers []*regionOffer
	sharingServerCount, evacuatedServerCount := 0, len(l.topology.roster.ListMembers(cluster.RoleServer, l.listRegions()[0].name))
	for _, region := range l.listRegions()[min(l.countSkippedRegions(l.listRegions()), 1):] {
		if offer := region.getOffer(l.now); offer != nil && offer.newViewerFreeBps > 0 {
			offers = append(offers, offer)
			if sharingServerCount < evacuationServerRatio*max(evacuatedServerCount, 1) {
				sharingServerCount += len(offer.servers)
			}
		}
	}
	if sharingServerCount == 0 {
		return ""
	}
	// The viewers of a small stream stay together, so that they need one replica.
	key := l.stream.hash
	if l.stream.demand.replicaTarget.Load() > 1 {
		key = mixHashes(key, l.ViewerID)
	}
	position := int(key % uint64(sharingServerCount))
	chosenIndex := slices.IndexFunc(offers, func(offer *regionOffer) bool {
		position -= len(offer.servers)
		return position < 0
	})
	offers[0], offers[chosenIndex] = offers[chosenIndex], offers[0]
	l.mode = l.selectMode(false, false, false)
	for _, offer := range offers {
		if target := l.routeToOffer(offer, false); target != "" {
			return target
		}
	}
	return ""
}
