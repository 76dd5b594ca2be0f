package backbone

import (
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

const (
	// A copy moves to a link that it leaves at most entryUtilization full, and from one above exitUtilization.
	// The remainder carries first copies, window fetches, repair and control messages.
	entryUtilization = 0.8
	exitUtilization  = 0.9
	// excessMargin is the difference in utilization that justifies a move between two links without room.
	excessMargin = 0.05

	// A link is congested while more than lateShare of its copies are late, and at least minLateCount.
	lateShare    = 0.25
	minLateCount = 2
	// Congestion lowers a link's capacity to decreaseFactor times its load, once in each decreaseInterval. That
	// covers the moves, and the next segment of each copy.
	decreaseFactor   = 0.6
	decreaseInterval = 3 * time.Second
	// The estimate then grows by the load at the congestion in each recoveryDuration, until it has doubled that.
	recoveryDuration = 400 * time.Second

	// lateAllowance is the transit time of a segment, besides two round trips, from which a copy is late.
	lateAllowance = 250 * time.Millisecond
)

// IsTransitLate reports whether a segment whose transfer and one further one-way trip took transitTime has waited for its link.
func IsTransitLate(transitTime, roundTrip time.Duration) bool {
	return transitTime > lateAllowance+2*roundTrip
}

// link is the direction from another region to this one.
type link struct {
	cluster.Link
	region string

	saveBps, copyBps     int64
	copyCount, lateCount int
	// unreportedBps is what the other directory nodes have probably moved onto the link in this round.
	unreportedBps int64

	// estimatedBps is the capacity that congestion has shown, or 0. congestedBps was the highest load then.
	estimatedBps, congestedBps float64
	decreasedAt                time.Duration

	offers offerTable
}

// getCapacityBps returns 0 for no limit.
func (l *link) getCapacityBps() float64 {
	if l.estimatedBps > 0 && (l.CapacityBps == 0 || l.estimatedBps < float64(l.CapacityBps)) {
		return l.estimatedBps
	}
	return float64(l.CapacityBps)
}

func (l *link) computeUtilization(addedBps int64) float64 {
	if capacityBps := l.getCapacityBps(); capacityBps > 0 {
		return float64(l.saveBps+l.copyBps+l.unreportedBps+addedBps) / capacityBps
	}
	return 0
}

// computeExcess returns 0 if the link has room for a copy of bitrateBps, and otherwise a utilization by which links compare.
func (l *link) computeExcess(bitrateBps int64, carriesCopy bool) float64 {
	if utilization := l.computeUtilization(0); carriesCopy && utilization > exitUtilization {
		return utilization
	} else if utilization = l.computeUtilization(bitrateBps); !carriesCopy && utilization > entryUtilization {
		return utilization + excessMargin
	}
	return 0
}

func (l *link) isCongested() bool {
	return l.lateCount >= minLateCount && float64(l.lateCount) > lateShare*float64(l.copyCount)
}

// updateEstimate follows the congestion signal by multiplicative decrease and additive increase.
func (l *link) updateEstimate(now, elapsed time.Duration) {
	loadBps := float64(l.saveBps + l.copyBps)
	switch {
	case l.isCongested():
		if l.estimatedBps == 0 || now-l.decreasedAt >= decreaseInterval {
			l.estimatedBps, l.congestedBps, l.decreasedAt = decreaseFactor*loadBps, max(l.congestedBps, loadBps), now
		}
	case l.estimatedBps > 2*l.congestedBps:
		l.estimatedBps, l.congestedBps = 0, 0
	case l.estimatedBps > 0:
		l.estimatedBps += l.congestedBps * float64(elapsed) / float64(recoveryDuration)
	}
}
