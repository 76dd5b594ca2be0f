package ownership

import (
	"cmp"
	"time"

	"bitlark.example/bitlark/internal/metadata"
)

const (
	// A reservation of positions lasts about reservedTime, and is renewed when half of it is used.
	reservedTime = 48 * time.Hour
	// maxReservedCount keeps forced failovers and takedowns below the million positions a second that a restore assumes.
	maxReservedCount = 100_000
	// Parts of 90 ms need maxPartReservedCount for reservedTime. An epoch gets that many only after partReservationDelay,
	// which keeps that assumption.
	maxPartReservedCount = 2_000_000
	partReservationDelay = 10 * time.Second
	// The last 1/urgentJumpDivisor of a reservation, about 20 minutes of uploads, suffices to close all pending numbers.
	urgentJumpDivisor = 128
)

// canUpdateBroadcast reports whether this server has saved a segment in its epoch, and may swap the record within that epoch.
func (a *appender) canUpdateBroadcast() bool {
	s := a.stream
	return s.role == roleOwner && s.isOpen() && s.record.Live && s.tail.Epoch == s.record.Epoch &&
		s.coordinator.transition == nil && s.access.canSwap()
}

// extendReservedLimit reserves positions long before the owner needs them.
func (a *appender) extendReservedLimit() {
	s := a.stream
	if !a.canUpdateBroadcast() {
		return
	}
	limit, tail, renditionCount := uint64(maxReservedCount), s.tail.GetRenditionTail(0), max(s.tail.Renditions.GetCount(), 1)
	if (tail.PartCount > 0 || renditionCount > 1) && tail.Open == nil && s.node.now.Sub(a.enteredAt) >= partReservationDelay {
		// One short part is no measure.
		limit = maxPartReservedCount
	}
	next, count := s.getNextPosition(), min(countReservedPositions(getUploadDuration(tail)/time.Duration(renditionCount)), limit)
	if !isReservationDue(s.record, next, count) || s.isJumpDeferred() || a.urgentJumpPosition != 0 {
		return
	}
	if s.getNextNumber() <= s.record.Store.ColdStartMinimum {
		a.urgentJumpPosition = max(s.record.ReservedLimit, next+count/urgentJumpDivisor) - count/urgentJumpDivisor
		return
	}
	extended := s.record
	extended.ReservedLimit = next + count
	extended.Playlist.ReservedSequenceLimit = s.getNextNumber() + count - extended.Playlist.SequenceOffset
	s.access.updateRecord(extended)
}

// isRenewalJumpDue reports whether the owner must jump above the cold-start minimum to renew its reservation, and would abandon no number.
// Saves continue until the seal, so the jump waits for a moment without an open segment at which the metadata store answers.
func (a *appender) isRenewalJumpDue() bool {
	s := a.stream
	return a.urgentJumpPosition != 0 && a.pending == nil && (!s.hasOpenSegment() || s.getNextPosition() > s.record.ReservedLimit)
}

// isRenewalJumpUrgent reports whether the reservation ends too soon to wait for such a moment. The owner then begins no number.
func (a *appender) isRenewalJumpUrgent() bool {
	return a.urgentJumpPosition != 0 && a.stream.getNextPosition() >= a.urgentJumpPosition
}

// isReservationDue reports whether record reserves less than half of count positions from nextPosition.
func isReservationDue(record metadata.StreamRecord, nextPosition, count uint64) bool {
	return nextPosition+count/2 > record.ReservedLimit
}

func countReservedPositions(uploadDuration time.Duration) uint64 {
	return uint64(reservedTime / cmp.Or(uploadDuration, DefaultDuration))
}

// getUploadDuration returns the mean duration of the uploads of the segment of section.
func getUploadDuration(section metadata.Section) time.Duration {
	return section.Duration / time.Duration(max(section.PartCount, 1))
}
