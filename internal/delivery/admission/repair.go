package admission

import "time"

const (
	// repairCheckInterval covers two live bursts, and gives planned moves the time to free the link.
	repairCheckInterval = 4 * time.Second
	// An interval also lasts until the repair has required minRepairLinkTime of the whole link. Less is only a few
	// segments, which give no rate. A repair without progress requires ever more, so its interval ends in time.
	minRepairLinkTime = 100 * time.Millisecond
)

// RepairSample is the state of the repairs that a server feeds.
type RepairSample struct {
	// RequiredBps is the rate below which a repair misses its deadline, or 0 if no segment has lost a copy.
	RequiredBps int64
	// SentBytes is the total that the server has sent for repair.
	SentBytes int64
	// IsWaiting is true if a segment waits for the server's link.
	IsWaiting bool
}

// lateRepair detects that the server's link makes a repair miss its deadline.
type lateRepair struct {
	// rateBps is taken from viewers until the repairs have ended. It is 0 unless one was late.
	rateBps int64
	// The current interval.
	startedAt                 time.Time
	startBytes                int64
	sampleCount, waitingCount int
}

// ObserveRepair must be called at regular intervals, well below repairCheckInterval. A repair is late once
// it has mostly waited for the link during one interval, and has got less than it requires. Declared
// bitrates do not decide that, because viewers may leave their reservations unused.
func (b *Budget) ObserveRepair(now time.Time, sample RepairSample) {
	late := &b.lateRepair
	if sample.RequiredBps == 0 || late.startedAt.IsZero() {
		*late = lateRepair{startedAt: now, startBytes: sample.SentBytes}
		return
	}
	late.sampleCount++
	if sample.IsWaiting {
		late.waitingCount++
	}
	elapsed := now.Sub(late.startedAt)
	if elapsed < repairCheckInterval || float64(sample.RequiredBps)*elapsed.Seconds() < float64(b.capacityBps)*minRepairLinkTime.Seconds() {
		return
	}
	sentBps := 8 * float64(sample.SentBytes-late.startBytes) / elapsed.Seconds()
	if 2*late.waitingCount >= late.sampleCount && sentBps < float64(sample.RequiredBps) {
		late.rateBps = max(late.rateBps, sample.RequiredBps)
	}
	*late = lateRepair{rateBps: late.rateBps, startedAt: now, startBytes: sample.SentBytes}
}

// GetEvictionBps returns the rate of viewers that must lose their slots, because a repair is late.
func (b *Budget) GetEvictionBps() int64 {
	if b.lateRepair.rateBps == 0 {
		return 0
	}
	return max(b.load.ViewerBps+b.load.CopyBps+b.lateRepair.rateBps-b.computeShare(displacedTotalPercent), 0)
}
