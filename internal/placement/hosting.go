package placement

import (
	"math"
	"slices"
	"sync/atomic"
)

// HostingRule decides whether an entry server that lacks a stream hosts it or redirects the viewer.
// journal/hosting-rule.md compares the rules.
type HostingRule string

// Hosting rules.
const (
	// HostOnSurge hosts while the stream's audience grows faster than its turnover explains.
	HostOnSurge HostingRule = "surge"
	// HostOnJoinRate hosts while the stream has many joins, whether or not its audience grows. It spares
	// channel surfers redirects, and is off because it then copies 12% more. Choose it if copies are free.
	HostOnJoinRate HostingRule = "join-rate"
	// HostBelowTarget hosts while the stream has fewer replicas than its replica target. It moves
	// almost no viewer after a raid, and is off because it redirects 5% to 76% of one. Choose it if
	// viewers must keep their server.
	HostBelowTarget HostingRule = "replica-target"
)

const (
	// surgeDecay is the share of a surge's moving sums that survives one PlanInterval. They cover 2 s.
	surgeDecay = 0.9
	// baseSurgeViewerCount is the growth that a surge needs besides Settings.SurgeViewersPerServer.
	baseSurgeViewerCount = 5
	// missWindowShare is the share of the moving sums' duration that the two miss counts cover.
	missWindowShare = 2 * (1 - surgeDecay)
	// surgeDeviationCount is the number of standard deviations by which a surge exceeds the random
	// changes of a steady audience.
	surgeDeviationCount = 4
)

// surgeDetector tells a raid from the turnover of a steady audience, in one region.
type surgeDetector struct {
	// Lookups use these without a lock.
	// missCount counts this node's lookups from entry servers in the current PlanInterval. They show
	// a raid before any report does.
	missCount, previousMissCount atomic.Int32
	// confirmedGrowth is the reported growth beyond the random changes. It may be negative.
	confirmedGrowth atomic.Int32

	// Only the serialized methods use these moving sums of viewers.
	growthSum, departureSum float32
}

// recordReport adds one replica's changes since its previous report. Viewers that move between replicas
// cancel out of the growth.
func (d *surgeDetector) recordReport(viewerCountChange, admittedCount int) {
	d.growthSum += float32(viewerCountChange)
	d.departureSum += float32(admittedCount - viewerCountChange)
}

// closeInterval ends one PlanInterval, and reports whether the sums have become negligible.
func (d *surgeDetector) closeInterval(rule HostingRule) (isIdle bool) {
	missCount := d.missCount.Swap(0)
	d.previousMissCount.Store(missCount)
	// For Poisson arrivals and departures, the variance of growthSum is about the mean of departureSum.
	// The misses that only replace departures are no growth either.
	turnover := float64(max(d.departureSum, 0))
	growth := float64(d.growthSum) - surgeDeviationCount*math.Sqrt(turnover) - missWindowShare*turnover
	if rule == HostOnJoinRate {
		growth = float64(d.growthSum + d.departureSum)
	}
	d.growthSum *= surgeDecay
	d.departureSum *= surgeDecay
	if missCount == 0 && max(d.growthSum, d.departureSum) <= negligibleSum {
		d.growthSum, d.departureSum, growth, isIdle = 0, 0, 0, true
	}
	d.confirmedGrowth.Store(int32(growth))
	return isIdle
}

func (d *surgeDetector) isSurging(settings *Settings, topology *topology) bool {
	// Each server asks one directory node, so this node sees that share of the misses.
	askedCount := min(len(topology.directories), len(topology.servers))
	growth := int(d.confirmedGrowth.Load()) + askedCount*max(int(d.missCount.Load()+d.previousMissCount.Load())-1, 0)
	return float64(growth) >= baseSurgeViewerCount+settings.SurgeViewersPerServer*float64(len(topology.servers))
}

// routeEntry returns a decision without a target unless the entry server should serve the viewer
// although a replica elsewhere could.
func (l *lookup) routeEntry() Decision {
	if l.Kind == ViewerDisplaced { // Its silence timeout has left no time for another connection.
		return l.hostAtEntryServer()
	}
	entry := l.topology.serversByID[l.EntryServer]
	if entry == nil { // The directory nodes of its own region do not answer.
		if l.listRegions()[0].getOffer(l.now) == nil {
			return l.hostAtEntryServer()
		}
		return Decision{}
	}
	l.stream.demand.surge.missCount.Add(1)
	replicas := l.stream.listServingReplicas()
	switch {
	case l.isEntryInReserve(), entry.isSlow.Load():
	case len(replicas) == 0:
		// The region's first replica belongs on the gateway, whose connection to the origin is warm. The
		// redirect costs little then, because it overlaps the copy.
	case slices.ContainsFunc(replicas, func(replica *replicaState) bool { return replica.server == entry }), // Its replica is starting.
		l.appliesHostingRule(replicas):
		return l.hostAtEntryServer()
	case l.CanMove && entry.moveCredits.Load() > 0:
		return l.hostUntilMove(entry, replicas)
	}
	return Decision{}
}

// hostAtEntryServer returns a decision without a target if there is no entry server, or it must not host.
func (l *lookup) hostAtEntryServer() Decision {
	entry := l.topology.serversByID[l.EntryServer]
	if entry == nil {
		return Decision{Target: l.EntryServer}
	}
	if l.policy.degraded.Load() || entry.degraded.Load() || l.isHeldForDisplacedViewers() {
		return Decision{}
	}
	commands := l.holdReplica(entry)
	return Decision{Target: l.recordRedirect(entry), Commands: commands}
}

func (l *lookup) appliesHostingRule(replicas []*replicaState) bool {
	if l.policy.settings.HostingRule == HostBelowTarget {
		return l.isBelowTarget(len(replicas), replicas[0])
	}
	return l.stream.demand.surge.isSurging(&l.policy.settings, l.topology)
}
