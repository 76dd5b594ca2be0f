package placement

import (
	"sync/atomic"
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

// One directory node sends at most maxNearbyRedirects viewers of one stream to a nearby region
// in each nearbyPeriod. A stream with more joins is not small, and gets a local replica.
const (
	maxNearbyRedirects = 3
	nearbyPeriod       = 10 * time.Minute
)

// nearbyUsage counts the redirects of one stream under Settings.NearbyReplicaRoundTrip.
type nearbyUsage struct {
	periodEnd     atomic.Int64 // An instant.
	redirectCount atomic.Int32
}

// routeToNearbyRegion returns a server of another region for a stream without a local replica,
// or "". Among the regions within NearbyReplicaRoundTrip it takes the one nearest to the stream's
// origin, so neighboring regions share one replica without exchanging any replica list.
func (l *lookup) routeToNearbyRegion(regionsByDistance []*regionState) cluster.NodeID {
	limit := l.policy.settings.NearbyReplicaRoundTrip
	if limit == 0 || l.Kind != ViewerNew || l.ExcludedServer != "" || len(l.stream.listServingReplicas()) > 0 {
		return ""
	}
	estimateOriginRoundTrip := func(region string) time.Duration {
		return l.topology.estimateRoundTrip(region, l.topology.listOrigins(region, l.location)[0])
	}
	var best *regionOffer
	bestRoundTrip := estimateOriginRoundTrip(l.Region)
	for _, region := range regionsByDistance {
		offer := region.getOffer(l.now)
		if offer == nil || l.topology.estimateRoundTrip(l.policy.self.Region, offer.directory) > limit {
			continue
		}
		if roundTrip := estimateOriginRoundTrip(region.name); roundTrip < bestRoundTrip {
			best, bestRoundTrip = offer, roundTrip
		}
	}
	if best == nil {
		return ""
	}
	usage := &l.stream.nearby
	if l.now >= instant(usage.periodEnd.Load()) {
		usage.periodEnd.Store(int64(l.now + nearbyPeriod))
		usage.redirectCount.Store(0)
	}
	if usage.redirectCount.Add(1) > maxNearbyRedirects {
		return ""
	}
	return l.routeToOffer(best, false)
}

// isServedNearby reports whether a viewer of another region may stay in this one, because routeToNearbyRegion sends such viewers.
func (l *lookup) isServedNearby() bool {
	limit := l.policy.settings.NearbyReplicaRoundTrip
	return limit > 0 && l.stream.demand.replicaTarget.Load() <= 1 && l.topology.estimateRoundTrip(l.Region, l.policy.self.ID) <= limit
}
