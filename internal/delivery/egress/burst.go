package egress

import "time"

// maxBurstAllowance is the link time that live deliveries may take beyond their reservations before the queue is empty again. With one
// ordinary segment for every viewer, that is what the link sends before a live delivery's latest start.
const maxBurstAllowance = 2 * time.Second

// burstUsage is the link time that has been granted beyond reservations since the queue was last empty.
type burstUsage struct {
	linkTime  time.Duration
	grantedAt time.Duration // The latest addition.
}

// ReserveBurstTime reports whether a live delivery of bytes, which no reservation covers, may be queued without
// making another one late.
func (s *Scheduler) ReserveBurstTime(bytes int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Since(s.origin)
	// An empty queue shows nothing before the link can have sent the burst: its bodies may not be queued yet.
	s.queue.limitCredit(now)
	if s.queue.idleAt >= s.burstUsage.grantedAt+s.burstUsage.linkTime {
		s.burstUsage = burstUsage{}
	}
	linkTime := s.burstUsage.linkTime + s.queue.computeLinkTime(bytes)
	if linkTime > maxBurstAllowance {
		return false
	}
	s.burstUsage = burstUsage{linkTime, now}
	return true
}
