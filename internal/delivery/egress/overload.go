package egress

import (
	"errors"
	"time"

	"bitlark.example/bitlark/internal/timeouts"
)

// minOverloadBacklog is the CPU backlog from which a waiter ends at its expiry. The wake-ups
// after a pause of the process take less.
const minOverloadBacklog = timeouts.SegmentDuration / 2

// ErrNoProcessor means that nothing was sent, because the transfer still waited for a processor at Transfer.RefuseAt.
var ErrNoProcessor = errors.New("the server has no CPU time for the transfer before its deadline")

// GetCPUBacklog returns for how long waiters have waited for an idle processor without a break.
func (s *Scheduler) GetCPUBacklog() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.getCPUBacklog(time.Since(s.origin))
}

// IsOverloaded reports whether a waiter that is overdue must not count on an idle processor.
func (s *Scheduler) IsOverloaded() bool { return s.GetCPUBacklog() >= minOverloadBacklog }

// getCPUBacklog requires s.mu.
func (s *Scheduler) getCPUBacklog(now time.Duration) time.Duration {
	if !s.hasCPUBacklog {
		return 0
	}
	return now - s.cpuBacklogSince
}

// expireWaiters wakes the waiters that may no longer wait for an idle processor. It requires s.mu.
func (s *Scheduler) expireWaiters(now time.Duration) {
	for len(s.deferrable) > 0 && now-s.deferrable[0].deadline >= MaxTimeoutDelay {
		s.wakeWaiter(s.deferrable[0].Value, errNoGrant)
	}
	for s.getCPUBacklog(now) >= minOverloadBacklog && len(s.expiries) > 0 && s.expiries[0].deadline <= now {
		if w := s.expiries[0].Value; w.expiryOutcome != nil {
			s.wakeWaiter(w, w.expiryOutcome)
		} else {
			s.grantOrWake(now, w)
		}
	}
}
