package replica

import (
	"time"

	"bitlark.example/bitlark/internal/host/suspension"
	"bitlark.example/bitlark/internal/segment"
)

const (
	// maxDriftDivisor bounds the rate difference of two monotonic clocks to 1/1000. NTP slews each
	// by at most 1/2000.
	maxDriftDivisor = 1000
	// maxConvertedAge keeps the conversion of the zero Time from overflowing.
	maxConvertedAge = 24 * time.Hour
)

// clock is the monotonic clock of a Hub. A reading is the nanoseconds since startedAt, including
// the time for which the machine was suspended, so the anchors of peers stay lower bounds.
type clock struct {
	id          uint64 // Never 0.
	startedAt   time.Time
	suspensions *suspension.Detector
}

func (c clock) getReading(at time.Time) int64 {
	return int64(at.Sub(c.startedAt) + c.suspensions.GetHistory().Total)
}

// A proof's ValidAt is a hub time: startedAt plus a reading. A suspension thus ages the stored proofs,
// and not those that a peer sends afterwards.

// decodeReading returns the hub time of a reading that a peer has computed. It is never after now.
func (c clock) decodeReading(reading int64, now time.Time) time.Time {
	return c.startedAt.Add(time.Duration(min(reading, c.getReading(now))))
}

func (c clock) convertToHubTime(local time.Time) time.Time {
	history := c.suspensions.GetHistory()
	return shiftTime(history.BackdateTime(local), history.Total)
}

func (c clock) convertToLocalTime(hubTime time.Time) time.Time {
	return shiftTime(hubTime, -c.suspensions.GetHistory().Total)
}

// shiftTime keeps the zero Time.
func shiftTime(instant time.Time, offset time.Duration) time.Time {
	if instant.IsZero() {
		return instant
	}
	return instant.Add(offset)
}

// backdateSegment returns saved, or a copy if the machine was suspended after the save.
func (c clock) backdateSegment(saved *segment.Segment) *segment.Segment {
	savedAt := c.suspensions.GetHistory().BackdateTime(saved.SavedAt)
	if savedAt.Equal(saved.SavedAt) {
		return saved
	}
	backdated := *saved
	backdated.SavedAt = savedAt
	return &backdated
}

// clockAnchor relates the clock of a peer to the local one: the peer's clock showed at least
// sentAt at the local time receivedAt. The zero value has no relation.
type clockAnchor struct {
	clockID    uint64
	sentAt     int64
	receivedAt time.Time
}

// convertTime returns a lower bound of the peer's clock at the local time at. The error is the
// transit time of the anchor's message, plus the drift allowance.
func (a clockAnchor) convertTime(at time.Time) int64 {
	elapsed := max(at.Sub(a.receivedAt), -maxConvertedAge)
	return a.sentAt + int64(elapsed-elapsed.Abs()/maxDriftDivisor)
}

// selectTighter returns the anchor with the higher bound, so a delayed message does no harm.
func (a clockAnchor) selectTighter(newer clockAnchor) clockAnchor {
	if newer.clockID == a.clockID && newer.sentAt < a.convertTime(newer.receivedAt) {
		return a
	}
	return newer
}
