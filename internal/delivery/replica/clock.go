package replica

import (
	"time"

	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/suspension"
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

// getTime converts a reading that a peer has computed. The result is never after now.
func (c clock) getTime(reading int64, now time.Time) time.Time {
	return c.startedAt.Add(min(time.Duration(reading)-c.suspensions.GetHistory().Total, now.Sub(c.startedAt)))
}

// backdateTime must be applied to each time of a proof or a save that leaves the Hub.
func (c clock) backdateTime(at time.Time) time.Time {
	return c.suspensions.GetHistory().BackdateTime(at)
}

// backdateSegment returns saved, or a copy if the machine was suspended after the save.
func (c clock) backdateSegment(saved *segment.Segment) *segment.Segment {
	savedAt := c.backdateTime(saved.SavedAt)
	if savedAt.Equal(saved.SavedAt) {
		return saved
	}
	return &segment.Segment{Info: saved.Info, SavedAt: savedAt, Body: saved.Body}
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
