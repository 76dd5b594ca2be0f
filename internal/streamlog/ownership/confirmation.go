package ownership

import (
	"slices"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/timing"
)

// getCurrentAt returns the last time at which the known record was provably current.
func (s *stream) getCurrentAt() time.Time { return timing.GetLater(s.provedAt, s.access.verifiedAt) }

// needsConfirmation reports whether outcome says that the broadcast of request is not the current one, and
// the epoch may have ended before request arrived. A paused owner does not know its successor's broadcast.
// A late retry waits too, because a backup that has missed it would expire its segment early after a takeover.
func (s *stream) needsConfirmation(request *queuedRequest, outcome *Outcome) bool {
	isIgnoredEnd := request.End && !outcome.Redirected && !hasEnded(s.record, request.BroadcastID)
	isCompetitor := outcome.Problem != nil && outcome.Problem.Type == api.ProblemStreamBusy
	isLateRetry := outcome.Number != 0 && !request.retainedAt.IsZero()
	return (isIgnoredEnd || isCompetitor || isLateRetry || outcome.Number != 0 && s.isUnconfirmedTail(request)) && !s.isConfirmed(request)
}

// isUnconfirmedTail reports whether request uploads the tail of the record, and the backup has not confirmed that tail.
// The backup writes its receipt when it enters the epoch, and the acknowledgement waits until that is durable.
func (s *stream) isUnconfirmedTail(request *queuedRequest) bool {
	tail := s.record.Tail
	return s.role == roleOwner && s.partnerSavedNumber < tail.Number && !request.End && request.BroadcastID == tail.BroadcastID && request.Index == tail.Index
}

// handlePartnerSavedNumber repeats the ping at the next tick while a request waits for the backup's receipt.
func (s *stream) handlePartnerSavedNumber(number uint64) {
	s.partnerSavedNumber = max(s.partnerSavedNumber, number)
	if slices.ContainsFunc(s.deferredRequests, s.isUnconfirmedTail) {
		s.node.openPeer(s.getPartner().ID).nextPingAt = s.node.now
	}
}

// isConfirmed relies on the order of one connection: the backup gets a Retain before a later ping.
func (s *stream) isConfirmed(request *queuedRequest) bool {
	if s.isUnconfirmedTail(request) {
		return false
	}
	if !request.retainedAt.IsZero() {
		return s.confirmedAt.After(request.retainedAt)
	}
	return !s.getCurrentAt().Before(request.arrivedAt)
}

// deferRequest asks for a confirmation of the epoch. Other requests do not wait for it.
func (s *stream) deferRequest(request *queuedRequest) {
	request.deferredEpoch = s.record.Epoch
	s.deferredRequests = append(s.deferredRequests, request)
	if s.isOpen() {
		s.node.openPeer(s.getPartner().ID).nextPingAt = s.node.now // A silent partner starts a failover, which reads the record.
	} else {
		s.requestRead()
	}
}

// resumeRequests queues the deferred requests that can be answered.
func (s *stream) resumeRequests() {
	s.deferredRequests = slices.DeleteFunc(s.deferredRequests, func(request *queuedRequest) bool {
		isDue := request.deferredEpoch != s.record.Epoch || s.isConfirmed(request) || s.isExpired(request)
		if isDue {
			s.requests = append(s.requests, request)
		}
		return isDue
	})
}
