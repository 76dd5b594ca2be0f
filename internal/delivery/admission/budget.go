package admission

import (
	"time"

	"bitlark.example/bitlark/internal/placement"
)

// Limits in percent of the egress capacity. journal/admission-budgets.md explains the values.
const (
	// newViewerPercent limits the viewers alone when a new viewer asks.
	newViewerPercent = 88
	// newTotalPercent limits viewers plus copying when a new viewer asks.
	newTotalPercent = 93
	// newReservedPercent limits viewers, copying and background traffic when a new viewer asks.
	newReservedPercent = 95
	// displacedTotalPercent limits the same when a displaced viewer asks.
	displacedTotalPercent = 97
	// maxBackgroundPercent bounds SetBackgroundBps, so that a repair that is stuck cannot close the server.
	maxBackgroundPercent = 70
)

// Budget is the egress reservations of one server. It is not safe for concurrent use.
type Budget struct {
	capacityBps   int64
	load          placement.ServerLoad // GetLoad computes the free rates.
	displaced     displacedDemand
	restart       restartReserve
	cpu           cpuLimit
	reserve       cpuReserve
	moves         moveLimit
	backgroundBps int64
	catchUpBps    int64
	absentBps     int64
	lateRepair    lateRepair
	nextRetryAt   time.Time // It belongs to ScheduleRetry.
}

// NewBudget returns the empty Budget of a server with a payload capacity of capacityBps.
func NewBudget(capacityBps int64) *Budget {
	return &Budget{capacityBps: capacityBps}
}

// SetCopyBps records the rate that the server sends to other servers.
func (b *Budget) SetCopyBps(copyBps int64) { b.load.CopyBps = copyBps }

// SetBackgroundBps records the rate to keep free for window fetches and repair.
func (b *Budget) SetBackgroundBps(backgroundBps int64) {
	b.backgroundBps = min(backgroundBps, b.computeShare(maxBackgroundPercent))
}

// SetCatchUpBps records what admitted viewers need beyond their reservations to catch up in time. Only displaced viewers may take it.
func (b *Budget) SetCatchUpBps(catchUpBps int64) { b.catchUpBps = catchUpBps }

// GetCatchUpExcessBps returns the rate of viewers that must move to other servers so that the others catch up in time.
func (b *Budget) GetCatchUpExcessBps() int64 {
	return max(b.getReservedBps()+b.catchUpBps-b.computeShare(displacedTotalPercent), 0)
}

// getBackgroundBps has no limit for a late repair.
func (b *Budget) getBackgroundBps() int64 {
	return max(b.backgroundBps, min(b.lateRepair.rateBps, b.capacityBps))
}

func (b *Budget) computeShare(percent int64) int64 { return b.capacityBps * percent / 100 }

func (b *Budget) getReservedBps() int64 {
	return b.load.ViewerBps + b.load.CopyBps + b.getBackgroundBps()
}

// SetDraining makes the Budget refuse every further reservation while draining is true.
func (b *Budget) SetDraining(draining bool) { b.load.Draining = draining }

// GetFreeBps returns what viewers of kind can still reserve. A placement.ViewerMoving has a
// working slot elsewhere, so it does not use the reserve for displaced viewers.
func (b *Budget) GetFreeBps(kind placement.ViewerKind) int64 {
	if b.load.Draining || b.lacksCPU(kind) || b.moves.excludes(kind) || b.displaced.isExclusive() && kind != placement.ViewerDisplaced {
		return 0
	}
	limitBps := b.computeShare(displacedTotalPercent) - b.load.CopyBps - b.getBackgroundBps()
	if kind != placement.ViewerDisplaced {
		limitBps = min(b.computeShare(newViewerPercent), b.computeShare(newTotalPercent)-b.load.CopyBps,
			b.computeShare(newReservedPercent)-b.load.CopyBps-b.getBackgroundBps()-b.catchUpBps)
		limitBps -= b.getUncoveredAbsentBps()
		limitBps = min(limitBps-b.restart.remainingBps, max(limitBps-b.displaced.getExpectedBps(), b.load.ViewerBps+b.getTurnoverBps(kind)))
	}
	return max(limitBps-b.load.ViewerBps, 0)
}

// GetExcessBps returns the rate of viewers that should move to other servers because copying
// or background traffic has grown since their admission.
func (b *Budget) GetExcessBps() int64 {
	return max(b.getReservedBps()-b.computeShare(displacedTotalPercent), 0)
}

// ComputeSaveExcessBps returns the rate of viewers that must leave if saveBps more is copied. Background traffic is transient.
func (b *Budget) ComputeSaveExcessBps(saveBps int64) int64 {
	return max(b.load.ViewerBps+b.load.CopyBps+saveBps-b.computeShare(displacedTotalPercent), 0)
}

// AdmitViewer reserves bitrateBps for one viewer and reports whether it fits.
func (b *Budget) AdmitViewer(kind placement.ViewerKind, bitrateBps int64) bool {
	if b.moves.excludes(kind) { // A counted refusal would tell directory nodes that the capacity is scarce.
		return false
	}
	isAdmitted := max(bitrateBps, 1) <= b.GetFreeBps(kind)
	if kind == placement.ViewerDisplaced {
		b.displaced.recordRequest(bitrateBps, isAdmitted)
	}
	if !isAdmitted {
		b.load.RefusedCount++
		return false
	}
	switch kind {
	case placement.ViewerMoving:
		b.moves.admittedCount++
	case placement.ViewerNew:
		b.displaced.recentNewBps += float64(bitrateBps)
	}
	b.load.ViewerCount++
	b.load.ViewerBps += bitrateBps
	b.load.AdmittedCount++
	return true
}

// ChangeBitrate changes an admitted viewer's reservation from oldBps to newBps and reports
// whether it fits. Only a rise can fail, and a failure keeps the old reservation.
func (b *Budget) ChangeBitrate(oldBps, newBps int64) bool {
	if newBps-oldBps > b.GetFreeBps(placement.ViewerDisplaced) {
		b.load.RefusedCount++
		return false
	}
	b.ForceBitrate(oldBps, newBps)
	return true
}

// ForceBitrate is ChangeBitrate without a limit.
func (b *Budget) ForceBitrate(oldBps, newBps int64) { b.load.ViewerBps += newBps - oldBps }

// ReleaseViewer frees the reservation of one admitted viewer.
func (b *Budget) ReleaseViewer(bitrateBps int64) {
	b.displaced.recordRelease(bitrateBps)
	b.load.ViewerCount--
	b.load.ViewerBps -= bitrateBps
}

// GetLoad returns the state that the server reports to directory nodes.
func (b *Budget) GetLoad() placement.ServerLoad {
	load := b.load
	load.CopyBps += b.getBackgroundBps()
	load.NewViewerFreeBps = b.GetFreeBps(placement.ViewerNew)
	if !b.cpu.limitsDisplaced { // Otherwise its little room is for viewers that need no handshake.
		load.DisplacedFreeBps = b.GetFreeBps(placement.ViewerDisplaced)
	}
	return load
}
