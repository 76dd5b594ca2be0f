package placement

import (
	"sync/atomic"

	"bitlark.example/bitlark/internal/cluster"
)

// journal/spill-forecast.md explains the rules in this file.
const (
	// A spilled viewer needs spillRoundTripCount round trips to reach its server, and the summary
	// that counts it needs the rest of one more.
	spillRoundTripCount = 3
	// spillReportDelay is the time from a redirect to a summary that does not depend on the distance.
	spillReportDelay = ReportInterval / 2
	// allowanceDecay is the share of an allowance's moving sums that survives one summary.
	allowanceDecay = 0.7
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
	// declineSum and spilledSum are moving sums of the fall in the region's offers, and of this node's part in it.
	declineSum, spilledSum float64
	// unreportedBps was spilled too late for this summary.
	unreportedBps float64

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

// setAllowance forecasts the free capacity of offer from the change since previous, which may be nil. This
// node's portion of it is its portion of the recent decline, and an equal one until that is known.
func (p *regionPolicy) setAllowance(now instant, offer, previous *regionOffer) {
	topology := p.topology.Load()
	directoryCount, freeBps := float64(len(topology.directories)), float64(offer.newViewerFreeBps)
	var declineBps, spilledBps, transitShare float64
	if previous != nil {
		transit := spillReportDelay + spillRoundTripCount*min(topology.estimateRoundTrip(p.self.Region, offer.directory), SummaryInterval)
		transitShare = float64(transit) / float64(max(now-previous.receivedAt, SummaryInterval))
		declineBps, spilledBps = max(float64(previous.newViewerFreeBps)-freeBps, 0), float64(previous.spilledBps.Load())
		offer.unreportedBps = min(transitShare, 1) * spilledBps
		offer.declineSum = allowanceDecay*previous.declineSum + declineBps
		offer.spilledSum = allowanceDecay*previous.spilledSum + previous.unreportedBps + spilledBps - offer.unreportedBps
	}
	priorBps := localReserveShare*float64(offer.capacityBps) + 1
	priorPortion := 1 / float64(p.countSpillingNodes(now, topology, offer.region))
	portion := min((offer.spilledSum+priorPortion*priorBps)/(offer.declineSum+priorBps), 1/directoryCount)
	offer.receivedAt, offer.spillBps = now, int64(portion*freeBps-transitShare*max(portion*declineBps, spilledBps))
	offer.returnBps = int64(returnSharePerSecond * SummaryInterval.Seconds() * float64(offer.capacityBps) / directoryCount)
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
