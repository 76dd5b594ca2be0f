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
	_, isUnresolved := s.findUnresolvedRange(func(r metadata.EpochRange) bool { return r.BroadcastID == request.BroadcastID })
	return isUnresolved || (hasEnded(s.record, request.BroadcastID) && s.mayBeMissing(request))
}

// refuseInterrupted returns 503, except to a publisher that keeps the stream offline because it
// repeats every 503. After interruptionGrace its highest index gets 409, which makes it start a new
// broadcast.
func (s *stream) refuseInterrupted(request *Request) *api.Problem {
	now, stalled := s.node.now, &s.stalledUploads
	if stalled.broadcastID != request.BroadcastID {
		*stalled = stalledUploads{broadcastID: request.BroadcastID}
	}
	if request.Index >= stalled.highestIndex && s.record.BroadcastID == "" {
		if gap := now.Sub(stalled.lastAt); gap <= maxRetryGap {
			stalled.retryTime += gap
		}
		stalled.highestIndex, stalled.lastAt = request.Index, now
		if stalled.retryTime >= interruptionGrace {
			return api.NewProblem(http.StatusConflict, api.ProblemBroadcastEnded,
				"broadcast %q has ended, and it is still unknown after %v whether index %d was saved", request.BroadcastID, interruptionGrace, request.Index)
		}
	}
	return api.NewProblem(http.StatusServiceUnavailable, api.ProblemBroadcastInterrupted,
		"broadcast %q has ended, and index %d may be saved on servers that have not answered yet", request.BroadcastID, request.Index)
}
