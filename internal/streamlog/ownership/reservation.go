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
	// The last 1/finalJumpDivisor of a reservation, about 20 minutes of uploads, suffices to close all pending numbers.
	finalJumpDivisor = 128
	// renewalJumpDelay follows each cold start. A metadata store in a crash loop could stop between the jump's seal and its swap.
	renewalJumpDelay = time.Minute
)

// renewalJump has the positions from which the owner begins no number before the jump that renews its reservation.
// It is zero unless that jump is needed.
type renewalJump struct {
	// urgentPosition applies only while the metadata store can take the jump. The later positions are for an outage.
	urgentPosition uint64
	finalPosition  uint64
}

// canUpdateBroadcast reports whether this server has saved a segment in its epoch, and may swap the record within that epoch.
func (a *appender) canUpdateBroadcast() bool {
	s := a.stream
	return s.role == roleOwner && s.isOpen() && s.record.Live && s.tail.Epoch == s.record.Epoch &&
		s.coordinator.transition == nil && s.access.canSwap()
}

// extendReservedLimit reserves positions long before the owner needs them.
func (a *appender) extendReservedLimit() {
	s := a.stream
	if a.hasReachedUrgentPosition() {
		s.access.ensureRecentRecord()
	}
	if !a.canUpdateBroadcast() {
		return
	}
	limit, tail, renditionCount := uint64(maxReservedCount), s.tail.GetRenditionTail(0), max(s.tail.Renditions.GetCount(), 1)
	if (tail.PartCount > 0 || renditionCount > 1) && tail.Open == nil && s.node.now.Sub(a.enteredAt) >= partReservationDelay {
		// One short part is no measure.
		limit = maxPartReservedCount
	}
	next, count := s.getNextPosition(), min(countReservedPositions(getUploadDuration(tail)/time.Duration(renditionCount)), limit)
	if !isReservationDue(s.record, next, count) || s.isJumpDeferred() || a.needsRenewalJump() {
		return
	}
	if s.getNextNumber() <= s.record.Store.ColdStartMinimum {
		finalPosition := max(s.record.ReservedLimit, next+count/finalJumpDivisor) - count/finalJumpDivisor
		a.renewalJump = renewalJump{urgentPosition: next + (finalPosition-next)/2, finalPosition: finalPosition}
		return
	}
	extended := s.record
	extended.ReservedLimit = next + count
	extended.Playlist.ReservedSequenceLimit = s.getNextNumber() + count - extended.Playlist.SequenceOffset
	s.access.updateRecord(extended)
}

func (a *appender) needsRenewalJump() bool { return a.renewalJump != renewalJump{} }

func (a *appender) hasReachedUrgentPosition() bool {
	return a.needsRenewalJump() && a.stream.getNextPosition() >= a.renewalJump.urgentPosition
}

// isRenewalJumpDue reports whether the owner must jump above the cold-start minimum to renew its reservation, and would abandon no number.
// Saves continue until the seal, so the jump waits for a moment without an open segment at which the metadata store answers.
func (a *appender) isRenewalJumpDue() bool {
	s := a.stream
	return a.needsRenewalJump() && a.pending == nil && (!s.hasOpenSegment() || s.getNextPosition() > s.record.ReservedLimit) &&
		(s.node.now.Sub(s.record.Store.ColdStartSeenAt) >= renewalJumpDelay || a.isRenewalJumpUrgent())
}

// isRenewalJumpUrgent reports whether the reservation ends too soon to wait for such a moment. The owner then begins no number.
func (a *appender) isRenewalJumpUrgent() bool {
	s := a.stream
	if !a.hasReachedUrgentPosition() {
		return false
	}
	isStoreWritable := s.node.now.Sub(s.access.answeredAt) <= confirmationLifetime && !s.record.Store.IsReadOnly
	return isStoreWritable || s.getNextPosition() >= a.renewalJump.finalPosition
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
