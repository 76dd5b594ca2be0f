package token

import "time"

// maxClockStep bounds how much longer a step of the wall clock keeps tokens valid.
const maxClockStep = 15 * time.Minute

// clockOrigin relates the wall clock to the monotonic one. A node cannot tell whether a step has
// corrected its wall clock or made it wrong, so a token expires only once it has by both clocks.
type clockOrigin struct {
	monotonic time.Time
	wall      time.Time // The same instant, without a monotonic reading.
}

func newClockOrigin(now time.Time) clockOrigin { return clockOrigin{now, now.Round(0)} }

// measureStep returns how far the wall clock has been stepped between the origin and instant. That is 0
// if instant has no monotonic reading.
func (o clockOrigin) measureStep(instant time.Time) time.Duration {
	return min(max(instant.Sub(o.wall)-instant.Sub(o.monotonic), -maxClockStep), maxClockStep)
}

// getEarlierReading returns instant by the clock that is behind.
func (o clockOrigin) getEarlierReading(instant time.Time) time.Time {
	return instant.Add(-max(o.measureStep(instant), 0))
}

// getLaterReading returns instant by the clock that is ahead.
func (o clockOrigin) getLaterReading(instant time.Time) time.Time {
	return instant.Add(-min(o.measureStep(instant), 0))
}

// IsFromFuture reports whether claims were renewed after now, by both of this node's clocks.
func (s *Signer) IsFromFuture(claims Claims, now time.Time) bool {
	return claims.ExpiresAt.After(s.origin.getLaterReading(now).Add(Lifetime))
}
