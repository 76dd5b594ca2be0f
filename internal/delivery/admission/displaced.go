package admission

import (
	"time"

	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/timing"
)

// journal/displaced-priority.md explains the rules in this file.
const (
	// A server expects surgeFactor times its recent displaced viewers to follow. They count as
	// recent with the time constant surgeDecayTime.
	surgeFactor    = 3
	surgeDecayTime = 1500 * time.Millisecond
	// Despite a surge, recent new viewers may have turnoverPercent of the capacity. That admits the ordinary joins,
	// which are under a third of it, and keeps a raid out.
	turnoverPercent = 1
	// Above newReservedPercent, displaced viewers have taken most of their reserve, so others may be
	// waiting at a directory node. That is assumed for displacedRetention after the last one asked.
	displacedRetention = time.Minute
)

// displacedDemand keeps new viewers out of the capacity that displaced viewers are about to ask for.
type displacedDemand struct {
	// recentBps is the decayed rate of the displaced viewers that were admitted, without the last one:
	// one viewer alone is no surge.
	recentBps, lastBps float64
	// recentNewBps is the decayed rate of the new viewers that were admitted.
	recentNewBps float64
	// hasAsked and wasRefused are the events since updatedAt.
	hasAsked, wasRefused bool
	updatedAt            time.Time
	askedAt              time.Time
	exclusiveUntil       time.Time
}

func (d *displacedDemand) recordRequest(bitrateBps int64, isAdmitted bool) {
	d.hasAsked, d.wasRefused = true, d.wasRefused || !isAdmitted
	if isAdmitted {
		d.recentBps, d.lastBps = d.recentBps+d.lastBps, float64(bitrateBps)
	}
}

// recordRelease keeps a token that moves back and forth between servers from looking like a surge.
func (d *displacedDemand) recordRelease(bitrateBps int64) {
	d.recentBps = max(d.recentBps-float64(bitrateBps), 0)
}

func (d *displacedDemand) isExclusive() bool {
	return d.wasRefused || d.updatedAt.Before(d.exclusiveUntil)
}

func (d *displacedDemand) getExpectedBps() int64 { return int64(surgeFactor * d.recentBps) }

// getTurnoverBps returns what viewers of kind may take of the capacity that is kept for a surge.
func (b *Budget) getTurnoverBps(kind placement.ViewerKind) int64 {
	if kind != placement.ViewerNew {
		return 0
	}
	return b.computeShare(turnoverPercent) - int64(b.displaced.recentNewBps)
}

// UpdateDisplacedDemand advances the priority of displaced viewers to now. Call it at least twice a second.
func (b *Budget) UpdateDisplacedDemand(now time.Time) {
	d := &b.displaced
	if d.hasAsked {
		d.askedAt = now
	}
	if d.wasRefused || (now.Sub(d.askedAt) < displacedRetention && b.getReservedBps() > b.computeShare(newReservedPercent)) {
		d.exclusiveUntil = now.Add(placement.DisplacedPriorityDuration)
	}
	decay := timing.ComputeDecay(now.Sub(d.updatedAt), surgeDecayTime)
	if d.updatedAt.IsZero() {
		decay = 1
	}
	d.recentBps = d.recentBps * decay
	d.lastBps = d.lastBps * decay
	d.recentNewBps = d.recentNewBps * decay
	d.hasAsked = false
	d.wasRefused = false
	d.updatedAt = now
}
