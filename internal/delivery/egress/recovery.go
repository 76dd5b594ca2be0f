package egress

import "time"

// journal/recovery-order.md explains these values.
const (
	// repairPaceFactor ends a repair in 30 s, where the reserved rate needs 48.
	repairPaceFactor = 1.6
	// spareRepairBps is a rate that takes little of any server's CPU time and disk, so that a small repair ends at once.
	spareRepairBps = 200e6
	// catchUpCheckInterval is how often a deferred catch-up checks whether the resumes have ended.
	catchUpCheckInterval = 100 * time.Millisecond
)

// RecordResume is cpu.Queue.RecordResume.
func (s *Scheduler) RecordResume() {
	if s.cpuQueue != nil {
		s.cpuQueue.RecordResume()
	}
}

// applyRecoveryOrder limits repair and catch-up. An idle link does not show that the CPU and the disks of both ends
// are idle, so a repair never takes all of it. It requires s.mu.
func (s *Scheduler) applyRecoveryOrder(now time.Duration) {
	limitBps := max(s.repairPaceBps, spareRepairBps)
	if s.cpuQueue != nil && s.cpuQueue.IsRecovering() {
		limitBps = s.repairPaceBps
		s.queue.DeferCatchUp(now + catchUpCheckInterval)
	}
	if s.repairPaceBps > 0 {
		s.queue.LimitRepair(now, limitBps)
	}
}
