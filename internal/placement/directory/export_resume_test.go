package directory

import "time"

// SimulatePause makes the node's latest tick as old as after a pause of duration.
func (s *Service) SimulatePause(duration time.Duration) {
	s.pauses.mu.Lock()
	defer s.pauses.mu.Unlock()
	s.pauses.tickedAt = s.pauses.tickedAt.Add(-duration)
}
