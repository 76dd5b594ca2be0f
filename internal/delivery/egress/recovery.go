package egress

import "time"

// journal/recovery-order.md explains these values.
const (
	// requiredRepairFactor keeps the pace above the rate at which admission calls a repair late.
	requiredRepairFactor = 1.1
	// spareRepairFactor ends a repair in 30 s, where the reserved rate needs 48.
	spareRepairFactor = 1.6
	// spareRepairBps is a rate that takes little of any server's CPU time and disk, so that a small repair ends at once.
	spareRepairBps = 200e6
	// minRepairShare of the link serves the copies that have no reservation.
	minRepairShare = 0.001
	// catchUpCheckInterval is how often a deferred catch-up checks whether the resumes have ended.
	catchUpCheckInterval = 100 * time.Millisecond
)

// RecordResume is cpu.Queue.RecordResume.
func (s *Scheduler) RecordResume() {
	if s.cpuQueue != nil {
		s.cpuQueue.RecordResume()
	}
}

// repairPace is the rate of the repairs that a server feeds.
type repairPace struct {
	isKnown bool
	// reservedBps ends them in 48 s, and requiredBps keeps their deadlines.
	reservedBps, requiredBps int64
}

// computeLimit returns the rate of repair. An idle link does not show that the CPU and the disks of both ends are idle,
// so a repair never takes all of it.
func (p repairPace) computeLimit(hasWaitingViewers bool) (limitBps int64) {
	limitBps = max(p.reservedBps, int64(requiredRepairFactor*float64(p.requiredBps)))
	if hasWaitingViewers {
		return limitBps
	}
	return max(int64(spareRepairFactor*float64(limitBps)), spareRepairBps)
}

// applyRecoveryOrder lets admitted viewers and resumes precede catch-up, and any repair beyond its pace. It requires s.mu.
func (s *Scheduler) applyRecoveryOrder(now time.Duration) {
	isRecovering := s.cpuQueue != nil && s.cpuQueue.IsRecovering()
	if isRecovering {
		s.queue.DeferCatchUp(now + catchUpCheckInterval)
	}
	if s.repairPace.isKnown {
		limitBps := s.repairPace.computeLimit(isRecovering || s.queue.CountItems(ClassLive) > 0)
		s.queue.LimitRepair(now, max(limitBps, int64(minRepairShare*float64(s.queue.capacityBps)), 1))
	}
}
