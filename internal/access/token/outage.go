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
// of the outage stays valid until Lifetime after its end. Of calls that overlap, any one takes effect.
func (s *Signer) RecordOutage(now time.Time) {
	extended := &outage{startedAt: now, endedAt: now}
	if last := s.outage.Load(); last.isRecent(now) {
		extended.startedAt = timing.GetLater(last.startedAt, now.Add(-maxOutage))
	}
	s.outage.Store(extended)
}

// GetOutageStart returns from when an outage would count if the node stopped at now.
func (s *Signer) GetOutageStart(now time.Time) time.Time {
	if last := s.outage.Load(); last.isRecent(now) {
		return last.startedAt
	}
	return now
}

// LimitStartOutage shortens the outage that the Signer assumes before its start, if startedAt is later than its
// beginning. startedAt is the last GetOutageStart of the previous process. The call must precede any RecordOutage.
func (s *Signer) LimitStartOutage(startedAt time.Time) {
	if assumed := s.outage.Load(); startedAt.After(assumed.startedAt) && startedAt.Before(assumed.endedAt) {
		s.outage.Store(&outage{startedAt: startedAt, endedAt: assumed.endedAt})
	}
}

func (s *Signer) hasExpired(expiresAt, now time.Time) bool {
	last := s.outage.Load()
	return s.origin.getEarlierReading(now).After(expiresAt) &&
		(!last.isRecent(now) || s.origin.getEarlierReading(last.startedAt).After(expiresAt))
}
