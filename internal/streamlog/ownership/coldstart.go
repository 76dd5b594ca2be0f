package ownership

import (
	"slices"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/timing"
)

// After a cold start, the metadata store may be an old copy that has lost later epochs. Their numbers are below the cold-start minimum.
// One rule keeps them from being reused: a number below that minimum is begun only within the reservation from before the cold start,
// by a pair that descends from two holders which have both outlasted it, and whose broadcast has not ended.
// No lost epoch has such a number:
//
//   - A lost sealed epoch needed the seal of one of those holders.
//   - A lost forced failover began above that reservation. After the end of a broadcast it begins within it, so a start jumps.
//
// Such a pair saves as usual, and jumps to renew its reservation (reservation.go).
// Every other pair jumps at once. An open segment defers that jump, and meanwhile gets only the uploads that continue it.
// A lost epoch has saved the same ones. The owner closes nothing early, because a lost epoch may have saved more.
// See journal/numbers-after-a-cold-start.md.

// grantNumbers applies that rule to next, the successor of the stream's record, and reserves reservedCount positions if they are due.
func (co *coordinator) grantNumbers(next *metadata.StreamRecord, reason Reason, reservedCount uint64) {
	previous := co.stream.record
	needsReservation := func() bool {
		return next.BroadcastID != "" && isReservationDue(*next, next.GetFirstPosition(), reservedCount)
	}
	mustJump := next.FirstNumber <= previous.DeferredMinimum || co.isUnsealed() || reason == ReasonColdStart ||
		startsAfterEnd(previous, *next) || (co.replacesPartner(*next) && !co.hasPairOutlastedColdStart())
	next.EpochColdStart, next.DeferredMinimum = previous.Store.ColdStartMinimum, 0
	minimum := max(previous.DeferredMinimum, previous.Store.ColdStartMinimum)
	if next.FirstNumber <= minimum && (mustJump || needsReservation()) {
		if reason != ReasonColdStart && continuesOpenSegment(*next) && next.GetFirstPosition() <= next.ReservedLimit {
			if mustJump {
				next.DeferredMinimum = minimum
			}
			return
		}
		continueAbove(next, minimum)
	}
	if needsReservation() {
		next.ReservedLimit = next.GetFirstPosition() + reservedCount
	}
}

// startsAfterEnd reports whether next has a broadcast, and previous has none.
func startsAfterEnd(previous, next metadata.StreamRecord) bool {
	return previous.BroadcastID == "" && next.BroadcastID != ""
}

// hasPairOutlastedColdStart reports whether the epoch was open on the partner after the last cold start. It compares no wall clocks.
func (co *coordinator) hasPairOutlastedColdStart() bool {
	record := co.stream.record
	return record.EpochColdStart == record.Store.ColdStartMinimum || co.stream.detector.confirmedAt.After(record.Store.ColdStartSeenAt)
}

// continuesOpenSegment reports whether a jump of record would abandon a number that has saved parts or renditions.
func continuesOpenSegment(record metadata.StreamRecord) bool {
	tail := record.Tail
	return hasUnclosedNumber(tail) && tail.BroadcastID == record.BroadcastID && record.GetFirstPosition() == tail.GetPosition()+1
}

func (s *stream) isJumpDeferred() bool { return s.record.DeferredMinimum != 0 }

// awaitsJump reports whether request is a new upload that would begin a number before a jump that must come first,
// or close one early before a deferred jump.
func (q *requestQueue) awaitsJump(request *Request) bool {
	s := q.stream
	isJumpNext := s.isJumpDeferred() || s.appender.isRenewalJumpUrgent()
	if !isJumpNext || s.role != roleOwner || request.Kind != KindUpload || request.BroadcastID != s.record.BroadcastID ||
		q.checkRendition(request) != nil || q.isPassed(request) {
		return false
	}
	renditionIndex, _ := s.tail.Renditions.FindIndex(request.Rendition)
	return !s.isRenditionOpen(renditionIndex) || (s.isJumpDeferred() && request.getUploadID() != s.getNextUploadID(request))
}

// listUploadsAwaitingJump returns the uploads that only the jump blocks, or none if another request is ready.
func (q *requestQueue) listUploadsAwaitingJump() []*queuedRequest {
	if q.findFirstReady() >= 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(q.queued), func(request *queuedRequest) bool {
		return !q.awaitsJump(&request.Request) || q.awaitsPredecessor(&request.Request)
	})
}

// haveOpenRenditionsTimedOut reports whether an upload awaits the jump, and none has been saved for silentRenditionTimeout.
func (s *stream) haveOpenRenditionsTimedOut() bool {
	return s.node.now.Sub(timing.GetLater(s.appender.saveTimes.latestAt, s.appender.enteredAt)) >= silentRenditionTimeout &&
		len(s.requests.listUploadsAwaitingJump()) > 0
}

// needsRepetition reports whether request would continue an open segment, but has waited since before the epoch, as during a pause.
// Its publisher may have given up on it, so that a lost epoch has closed the segment without it.
// After a redirect to the same owner, it returns only if its publisher still waits.
func (q *requestQueue) needsRepetition(request *queuedRequest) bool {
	s := q.stream
	return s.isJumpDeferred() && s.role == roleOwner && request.Kind == KindUpload && request.arrivedAt.Before(s.appender.enteredAt) &&
		!q.isPassed(&request.Request)
}

// isRenditionOpen is hasOpenSegment for the rendition with renditionIndex, which is 0 without renditions.
func (s *stream) isRenditionOpen(renditionIndex int) bool {
	return s.hasOpenSegment() && (s.tail.Multiplex == nil || s.getMultiplex().FindNextPending(renditionIndex) != nil)
}

// isDeferredJumpDue reports whether no upload is expected that continues an open segment. The jump abandons those that are left.
func (co *coordinator) isDeferredJumpDue() bool {
	s := co.stream
	q := &s.requests
	if !s.isJumpDeferred() || s.role != roleOwner || s.appender.pending != nil {
		return false
	}
	if !s.hasOpenSegment() || s.getNextPosition() > s.record.ReservedLimit || s.isOpenSegmentStalled() || q.findRequestedChange() != nil {
		return true
	}
	waiting := q.listUploadsAwaitingJump()
	if len(waiting) == 0 {
		return false
	}
	if s.haveOpenRenditionsTimedOut() {
		return true
	}
	for renditionIndex := range max(s.tail.Renditions.GetCount(), 1) {
		tail := s.tail.GetRenditionTail(renditionIndex)
		hasSkipped := slices.ContainsFunc(waiting, func(request *queuedRequest) bool { return request.Rendition == tail.GetRenditionName() })
		if s.isRenditionOpen(renditionIndex) && !hasSkipped {
			return false
		}
	}
	return true
}
