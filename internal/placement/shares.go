package placement

import (
	"math"
	"slices"
)

const (
	// minShareChange is the share of a region's viewers that must get another standby region before a
	// server replaces its StandbyShares.
	minShareChange = 0.05
)

// StandbyShares divides the viewers of one region among the regions that take them if it fails. It is immutable.
type StandbyShares struct {
	// ByRegion has positive values that sum to 1.
	ByRegion map[string]float64
}

// SelectNewer returns next, unless that is nil or nearly equal to s, which may be nil. Each
// replacement makes a server send all of its viewers their standbys again.
func (s *StandbyShares) SelectNewer(next *StandbyShares) *StandbyShares {
	if next == nil {
		return s
	}
	if s != nil {
		movedShare := 0.0
		for region, share := range next.ByRegion {
			movedShare += math.Max(share-s.ByRegion[region], 0)
		}
		if movedShare < minShareChange {
			return s
		}
	}
	return next
}

func (p *regionPolicy) GetStandbyShares() *StandbyShares { return p.standbyShares.Load() }

// hasInconclusiveExpiry reports whether an offer may have expired because this region is partitioned. The summaries of
// the regions then stop and resume at different times, and the last or first region would get all viewers. An expiry is
// conclusive once the summaries of other regions have continued for SummaryTimeout without one of that region.
func (r *planningRound) hasInconclusiveExpiry() bool {
	lastSummaryAt := instant(r.policy.offersExpireAt.Load()) - SummaryTimeout
	return slices.ContainsFunc(r.topology.regionsByDistance[r.policy.self.Region][1:], func(region *regionState) bool {
		offer := region.offer.Load()
		return offer != nil && r.now >= offer.expiresAt && lastSummaryAt < max(offer.expiresAt, r.policy.summariesResumedAt+SummaryTimeout)
	})
}

// planStandbyShares assigns this region's viewers to the nearest other regions, each up to its allowance. If all
// allowances are too small, they are exceeded in proportion. Without an offer, the last shares stay.
func (r *planningRound) planStandbyShares() {
	if r.hasInconclusiveExpiry() {
		return
	}
	settings := &r.policy.settings
	viewerBps := 1.0 // A region without viewers assigns them to the nearest one.
	for _, server := range r.topology.servers {
		if server.isConnected() {
			viewerBps += float64(server.load.ViewerBps)
		}
	}
	shares, assignedBps := make(map[string]float64), 0.0
	for _, region := range r.topology.regionsByDistance[r.policy.self.Region][1:] {
		if offer := region.getOffer(r.now); offer != nil && offer.newViewerFreeBps > 0 && assignedBps < viewerBps {
			allowanceBps := min(settings.StandbyFreeShare*float64(offer.newViewerFreeBps), settings.StandbyCapacityShare*float64(offer.capacityBps))
			if allowanceBps > 0 {
				shares[region.name] = min(allowanceBps, viewerBps-assignedBps)
				assignedBps += shares[region.name]
			}
		}
	}
	for name := range shares {
		shares[name] /= assignedBps
	}
	if len(shares) > 0 {
		r.policy.standbyShares.Store(&StandbyShares{shares})
	}
}
