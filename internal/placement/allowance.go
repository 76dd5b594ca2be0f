package placement

import (
	"sync/atomic"
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

// journal/spill-forecast.md explains the rules in this file.
const (
	// A spilled viewer needs spillRoundTripCount round trips to reach its server, and the summary
	// that counts it needs the rest of one more.
	spillRoundTripCount = 3
	// spillReportDelay is the time from a redirect to a summary that does not depend on the distance.
	spillReportDelay = ReportInterval / 2
	// returnSharePerSecond of a region's capacity, and at least minReturnCount viewers for each
	// directory node and summary, may return to it from one other region.
	returnSharePerSecond = 0.0025
	minReturnCount       = 8
)

// allowance is the part of another region's free capacity that this node may use until the next summary.
// The nodes that spill do not communicate, and their allowances add up to the capacity that is forecast to be free.
type allowance struct {
	receivedAt instant
	spillBps   int64
	returnBps  int64

	// Lookups use these without a lock.
	spilledBps, returnedBps atomic.Int64
}

// countSpillingNodes returns the number of directory nodes that may be spending an offer: those of this region,
// and of each region that offers almost nothing.
func (p *regionPolicy) countSpillingNodes(now instant, topology *topology, target string) int {
	count := len(topology.directories)
	for _, region := range topology.regionsByDistance[p.self.Region][1:] {
		if offer := region.getOffer(now); offer != nil && region.name != target && float64(offer.newViewerFreeBps) < localReserveShare*float64(offer.capacityBps) {
			count += len(topology.roster.ListMembers(cluster.RoleDirectory, region.name))
		}
	}
	return count
}

// setAllowance forecasts the free capacity of offer from the change since previous, which may be nil.
func (p *regionPolicy) setAllowance(now instant, offer, previous *regionOffer) {
	topology := p.topology.Load()
	nodeCount, freeBps := float64(p.countSpillingNodes(now, topology, offer.region)), float64(offer.newViewerFreeBps)
	if previous != nil {
		elapsed := max(now-previous.receivedAt, SummaryInterval).Seconds()
		transit := spillReportDelay + spillRoundTripCount*min(topology.estimateRoundTrip(p.self.Region, offer.directory), SummaryInterval)
		spillRate := nodeCount * float64(previous.spilledBps.Load()) / elapsed
		localRate := max(float64(previous.newViewerFreeBps-offer.newViewerFreeBps)/elapsed-spillRate, 0)
		freeBps -= spillRate*transit.Seconds() + localRate*(transit+SummaryInterval).Seconds()
	}
	offer.receivedAt, offer.spillBps = now, int64(freeBps/nodeCount)
	offer.returnBps = int64(returnSharePerSecond * float64(offer.capacityBps) * float64(SummaryInterval) / float64(time.Second) / float64(len(topology.directories)))
}

func (a *allowance) allowsSpill() bool { return a.spilledBps.Load() < a.spillBps }

// takeReturn reports whether one more viewer of bitrateBps may return, and charges it.
func (a *allowance) takeReturn(bitrateBps int64) bool {
	return a.returnedBps.Add(bitrateBps) <= max(a.returnBps, minReturnCount*bitrateBps)
}

// IsInReserve reports whether a server with freeBps for new viewers must ask a directory node before it
// admits one, even to a stream that it has. The node keeps the last capacity for small streams.
func IsInReserve(freeBps, capacityBps int64) bool {
	return float64(freeBps) < maxReserveShare*float64(capacityBps)
}

// maxReserveShare is the upper limit of Settings.SmallStreamReserve.
const maxReserveShare = 0.02

// getReserveShare returns the share of each server of this region that the lookup's stream leaves to
// others while another region has capacity. A surging stream spills first, because it causes the shortage and
// needs the fewest copies for each viewer. Then come the other streams with several replicas.
func (l *lookup) getReserveShare() float64 {
	demand, settings := &l.stream.demand, &l.policy.settings
	switch {
	case l.Kind != ViewerNew || demand.replicaTarget.Load() <= 1:
		return 0
	case int(demand.spillCount.Load()) >= settings.RedirectsPerReplica || demand.surge.isSurging(settings, l.topology):
		return settings.SmallStreamReserve
	}
	return settings.SmallStreamReserve / 2
}

// isEntryInReserve reports whether the entry server has capacity only for smaller streams.
func (l *lookup) isEntryInReserve() bool {
	entry := l.topology.serversByID[l.EntryServer]
	return entry != nil && entry.isAvailable(l.now) && float64(entry.newViewerFreeBps.Load()) < l.getReserveShare()*float64(entry.capacityBps.Load())
}
