package token

import (
	"time"

	"bitlark.example/bitlark/internal/timing"
)

// maxOutage bounds an outage. A node assumes one of that length before its start.
const maxOutage = 5 * time.Minute

// outage is a period in which viewers may have been unable to renew their tokens.
type outage struct{ startedAt, endedAt time.Time }

func (o *outage) isRecent(now time.Time) bool { return now.Sub(o.endedAt) < Lifetime }

// RecordOutage notes that viewers may be waiting for this node at now. A token that was valid at the start
// of the outage stays valid until Lifetime after its end. Calls must not overlap.
func (s *Signer) RecordOutage(now time.Time) {
	extended := &outage{startedAt: now, endedAt: now}
	if last := s.outage.Load(); last.isRecent(now) {
		extended.startedAt = timing.GetLater(last.startedAt, now.Add(-maxOutage))
	}
	s.outage.Store(extended)
}

func (s *Signer) hasExpired(expiresAt, now time.Time) bool {
	last := s.outage.Load()
	return s.origin.getEarlierReading(now).After(expiresAt) && (!last.isRecent(now) || s.origin.getEarlierReading(last.startedAt).After(expiresAt))
}
