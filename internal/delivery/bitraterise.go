package delivery

import (
	"cmp"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/segment"
)

// computeRequiredBitrate returns the link rate that one viewer needs for the recent segments, whatever is declared. That is
// their mean without the largest, or the rate that sends the newest ones within maxBurstTime of the last save, if that is higher.
func (a *audience) computeRequiredBitrate() int64 {
	var bits, burstBps float64
	var duration time.Duration
	var largest *segment.Segment
	for _, recent := range slices.Backward(a.replica.GetSnapshot().Segments) {
		bits += 8 * float64(len(recent.Body))
		burstBps = max(burstBps, bits/(duration+maxBurstTime).Seconds())
		duration += recent.Duration
		if largest == nil || len(recent.Body) > len(largest.Body) {
			largest = recent
		}
	}
	if largest == nil || duration == largest.Duration {
		return int64(burstBps)
	}
	return int64(max(burstBps, (bits-8*float64(len(largest.Body)))/(duration-largest.Duration).Seconds()))
}

// raiseSlot follows a rise of the declared bitrate above raised.grantedBps. If the budget lacks reservedBps, the viewer stays
// and reserves requiredBps. It requires t.mu and the lock of raised.
func (t *slotTable) raiseSlot(raised *slot, declaredBps, reservedBps, requiredBps int64) {
	if reservedBps-raised.bitrateBps < t.budget.GetFreeBps(placement.ViewerDisplaced) {
		raised.grantedBps = declaredBps
	} else {
		reservedBps = max(raised.grantedBps, min(requiredBps, reservedBps))
	}
	t.resizeSlot(raised, reservedBps, reservedBps)
}

// linkDemand sums the rates of the valid slots in one round of maintenance.
type linkDemand struct {
	declaredBps, requiredBps int64
	// unreservedBps is the part of declaredBps for which the budget has no capacity.
	unreservedBps int64
	// candidates need more than they were granted, after a rise of their declared bitrate.
	candidates []slotDemand
}

type slotDemand struct {
	slot        *slot
	requiredBps int64
}

// addSlot requires added.mu.
func (d *linkDemand) addSlot(added *slot, declaredBps, requiredBps int64) {
	requiredBps = min(requiredBps, added.bitrateBps) // Anything more gets only spare capacity.
	d.declaredBps += declaredBps
	d.requiredBps += requiredBps
	d.unreservedBps += max(declaredBps-added.bitrateBps, 0)
	if added.grantedBps < min(declaredBps, requiredBps) {
		d.candidates = append(d.candidates, slotDemand{added, requiredBps})
	}
}

// shedExcess invalidates the fewest candidates that make the rest fit capacityBps. declaredCopyBps is assumed to
// be used in the same proportion as the viewers' declared bitrates.
func (d *linkDemand) shedExcess(capacityBps, declaredCopyBps int64) {
	copyBps := int64(float64(declaredCopyBps) * float64(d.requiredBps) / float64(max(d.declaredBps, 1)))
	excessBps := d.requiredBps + copyBps - capacityBps
	slices.SortFunc(d.candidates, func(a, b slotDemand) int {
		return cmp.Or(cmp.Compare(b.requiredBps, a.requiredBps), b.slot.createdAt.Compare(a.slot.createdAt))
	})
	for _, candidate := range d.candidates {
		if excessBps <= 0 {
			return
		}
		candidate.slot.applyUpdate(func(shed *slot) { shed.isShed = true })
		excessBps -= candidate.requiredBps
	}
}
