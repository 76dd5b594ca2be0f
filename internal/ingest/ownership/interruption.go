package ownership

import (
	"net/http"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/metadata"
)

// stalledUploads is the latest series of refused uploads of one interrupted broadcast.
type stalledUploads struct {
	broadcastID  string
	highestIndex uint64
	lastAt       time.Time
	// retryTime is the duration of the series, without the gaps above maxRetryGap.
	retryTime time.Duration
}

// isInterrupted reports whether the broadcast of request has ended, and its index may be saved on
// servers that have not answered yet.
func (s *stream) isInterrupted(request *Request) bool {
	_, isUnresolved := s.findInterruptedRange(request.BroadcastID)
	return isUnresolved || (hasEnded(s.record, request.BroadcastID) && s.mayBeMissing(request))
}

func isSameUpload(record metadata.SegmentRecord, request *Request) bool {
	return record.BroadcastID == request.BroadcastID && record.Index == request.Index && record.Digest == request.Digest
}

// mayHaveNumber reports whether request may have a number. Only the last assignment of its broadcast shows
// that it has none: an observer's while its range is unresolved, and otherwise the tail. Silence shows nothing.
func (s *stream) mayHaveNumber(request *Request) bool {
	coversRequest := func(record metadata.SegmentRecord) bool {
		return isSameUpload(record, request) || (record.BroadcastID == request.BroadcastID && request.Index < record.Index)
	}
	r, isUnresolved := s.findInterruptedRange(request.BroadcastID)
	if !isUnresolved {
		return coversRequest(s.tail) || (s.tail.BroadcastID != request.BroadcastID && !isLastBroadcast(s.record, request.BroadcastID))
	}
	assigned := s.node.getAssignment(s.name, r.Epoch)
	return assigned.BroadcastID != request.BroadcastID || coversRequest(assigned) || coversRequest(s.tail)
}

// observeRetry adds request to the series, and returns the duration of the series if request has
// its highest index. Another broadcast replaces the series only after maxRetryGap.
func (u *stalledUploads) observeRetry(now time.Time, request *Request) time.Duration {
	gap := now.Sub(u.lastAt)
	if u.broadcastID != request.BroadcastID && gap > maxRetryGap {
		*u = stalledUploads{broadcastID: request.BroadcastID}
	}
	if u.broadcastID != request.BroadcastID || request.Index < u.highestIndex {
		return 0
	}
	if gap <= maxRetryGap {
		u.retryTime += gap
	}
	u.highestIndex, u.lastAt = request.Index, now
	return u.retryTime
}

// refuseInterrupted returns 503, except to a publisher that keeps the stream offline because it
// repeats every 503. After interruptionGrace, in which the observers answer, its highest index gets
// 409 unless it may have a number. That makes the publisher start a new broadcast, which is of no use
// while another one is uploading.
func (s *stream) refuseInterrupted(request *Request) *api.Problem {
	if s.checkReplacement() == nil && !s.mayHaveNumber(request) && s.stalledUploads.observeRetry(s.node.now, request) >= interruptionGrace {
		return api.NewProblem(http.StatusConflict, api.ProblemBroadcastEnded,
			"broadcast %q has ended, and no server has reported a number for index %d within %v", request.BroadcastID, request.Index, interruptionGrace)
	}
	return api.NewProblem(http.StatusServiceUnavailable, api.ProblemBroadcastInterrupted,
		"broadcast %q has ended, and index %d may be saved on servers that have not answered yet", request.BroadcastID, request.Index)
}
