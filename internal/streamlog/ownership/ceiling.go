package ownership

import (
	"cmp"
	"time"
)

const (
	// A reservation of positions lasts about reservedTime, and is renewed when half of it is used.
	reservedTime = 48 * time.Hour
	// maxReservedCount keeps jumps and takedowns below the million positions a second that a restore assumes.
	maxReservedCount = 100_000
)

// canUpdateBroadcast reports whether this server has saved a segment in its epoch, and may swap the record within that epoch.
func (a *appender) canUpdateBroadcast() bool {
	s := a.stream
	return s.role == roleOwner && s.isOpen() && s.record.Live && s.tail.Epoch == s.record.Epoch && s.coordinator.transition == nil && s.access.canSwap()
}

// extendCeiling reserves positions long before the owner needs them.
func (a *appender) extendCeiling() {
	s := a.stream
	if !a.canUpdateBroadcast() {
		return
	}
	next, count := s.getNextPosition(), countReservedNumbers(s.tail.Duration)
	if next+count/2 > s.record.Ceiling {
		extended := s.record
		extended.Ceiling = next + count
		extended.Playlist.SequenceCeiling = extended.Ceiling - extended.Playlist.SequenceOffset
		s.access.updateRecord(extended)
	}
}

func countReservedNumbers(segmentDuration time.Duration) uint64 {
	return min(uint64(reservedTime/cmp.Or(segmentDuration, DefaultDuration)), maxReservedCount)
}
