package ownership

import (
	"time"

	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timing"
)

// hasRestartedRetention reports whether e may stay noticeably longer than Retention from its save.
func (e *entry) hasRestartedRetention() bool {
	return e.expiresAt.Sub(e.savedAt) > Retention+expiryScanInterval
}

// getListedExpiry returns the expiry of stored for a listing. A restart returns no segment to the window.
func (s *stream) getListedExpiry(stored *entry) time.Time {
	if s.heldBeforeStart != nil && stored.Number <= s.heldBeforeStart.WindowEndedThrough {
		return timing.GetEarlier(stored.expiresAt, s.node.now)
	}
	return stored.expiresAt
}

// findWindowEndedNumber returns the highest number whose window has ended, or ends before a HeldStream of now is replaced on disk.
func (s *stream) findWindowEndedNumber() (number uint64) {
	if s.heldBeforeStart != nil {
		number = s.heldBeforeStart.WindowEndedThrough
	}
	latestExpiry := s.node.now.Add(Retention - segment.WindowDuration + expiryScanInterval)
	for _, e := range s.window.byNumber {
		if e.expiresAt.Before(latestExpiry) {
			number = max(number, e.Number)
		}
	}
	return number
}
