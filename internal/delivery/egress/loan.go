package egress

import "time"

// maxLoan is the link time that live deliveries may take beyond their reservations before the queue is empty again. With one
// ordinary segment for every viewer, that is what the link sends before a live delivery's latest start.
const maxLoan = 2 * time.Second

// loan is link time that has been lent since the queue was last empty.
type loan struct {
	linkTime time.Duration
	lentAt   time.Duration // The latest addition.
}

// BorrowLinkTime reports whether a live delivery of bytes, which no reservation covers, may be queued without
// making another one late.
func (s *Scheduler) BorrowLinkTime(bytes int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Since(s.origin)
	// An empty queue shows nothing before the link can have sent the loan: its bodies may not be queued yet.
	if s.queue.limitCredit(now); s.queue.idleAt >= s.loan.lentAt+s.loan.linkTime {
		s.loan = loan{}
	}
	linkTime := s.loan.linkTime + s.queue.computeLinkTime(bytes)
	if linkTime > maxLoan {
		return false
	}
	s.loan = loan{linkTime, now}
	return true
}
