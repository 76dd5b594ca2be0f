package ownership

import (
	"slices"

	"bitlark.example/bitlark/internal/api"
)

// needsConfirmation reports whether outcome says that the broadcast of request is not the current one, and
// the epoch may have ended before request arrived. A paused owner does not know its successor's broadcast.
// A late retry waits too, because a backup that has missed it would expire its segment early after a takeover.
func (q *requestQueue) needsConfirmation(request *queuedRequest, outcome *Outcome) bool {
	isIgnoredEnd := request.endsBroadcast() && !outcome.Redirected && !hasEnded(q.stream.record, request.BroadcastID)
	isCompetitor := outcome.Problem != nil && outcome.Problem.Type == api.ProblemStreamBusy
	isLateRetry := outcome.Number != 0 && !request.retainedAt.IsZero()
	return (isIgnoredEnd || isCompetitor || isLateRetry || outcome.Number != 0 && q.isUnconfirmedTail(request)) && !q.isConfirmed(request)
}

// isUnconfirmedTail reports whether request uploads the tail of the record, and the backup has not confirmed that tail.
// The backup writes its commit marker when it enters the epoch, and the acknowledgement waits until that is durable.
func (q *requestQueue) isUnconfirmedTail(request *queuedRequest) bool {
	s := q.stream
	tail, hasSection := s.record.Tail.FindSection(request.Rendition)
	_, hasPart := tail.FindPart(request.Part.GetIndex())
	return s.role == roleOwner && hasSection && s.detector.partnerSavedPosition < tail.GetPosition() && !request.endsBroadcast() &&
		request.BroadcastID == tail.BroadcastID && request.Index == tail.Index && (hasPart || request.Part == nil)
}

// isConfirmed relies on the order of one connection: the backup gets a Retain before a later ping.
func (q *requestQueue) isConfirmed(request *queuedRequest) bool {
	if q.isUnconfirmedTail(request) {
		return false
	}
	if !request.retainedAt.IsZero() {
		return q.stream.detector.confirmedAt.After(request.retainedAt)
	}
	return !q.stream.detector.getCurrentAt().Before(request.arrivedAt)
}

// deferRequest asks for a confirmation of the epoch. Other requests do not wait for it.
func (q *requestQueue) deferRequest(request *queuedRequest) {
	s := q.stream
	request.deferredEpoch = s.record.Epoch
	q.deferred = append(q.deferred, request)
	if s.isOpen() {
		s.node.openPeer(s.getPartner().ID).nextPingAt = s.node.now // An unresponsive partner starts a failover, which reads the record.
	} else {
		s.access.requestRead()
	}
}

// resumeRequests queues the deferred requests that can be answered.
func (q *requestQueue) resumeRequests() {
	q.deferred = slices.DeleteFunc(q.deferred, func(request *queuedRequest) bool {
		isDue := request.deferredEpoch != q.stream.record.Epoch || q.isConfirmed(request) || q.isExpired(request)
		if isDue {
			q.queued = append(q.queued, request)
		}
		return isDue
	})
}
