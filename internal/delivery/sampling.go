package delivery

import (
	"net/http"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/delivery/replica"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timing"
)

// applyTransferReport handles the report of a viewer whose number is after. The client's measurement
// includes the server's waits between chunks, and the server's the client's pause, so the shorter
// is better.
func (s *Session) applyTransferReport(after uint64) {
	report := s.hints.Transfer
	if report.Size == 0 {
		return
	}
	transferTime := report.Time + defaultTransferTime // The report excludes a round trip.
	if isMeasured := s.hasSlot && s.link.transferTime != 0 && after >= s.highestNumber; isMeasured {
		if s.link.sampleSize != report.Size || s.link.transferTime < min(transferTime, api.SlowTransferTime) {
			return
		}
		transferTime = min(transferTime, s.link.transferTime)
	}
	s.link = newLinkEstimate(s.receivedAt, transferTime, report.Size)
	s.storeEstimate()
}

// lacksSample reports whether a stock client has just arrived, and its link is unmeasured although
// it has had a segment.
func (s *Session) lacksSample() bool {
	isArriving := s.request.Token != "" && (!s.hasSlot || s.request.Hops > 0 || s.viewer.claims.Server != s.service.options.Self.ID)
	return isArriving && s.link.isUnmeasured() && !s.hints.FollowsDeadlines()
}

// boundLink returns what follows from the viewer having segment after by now: its transfer began
// after the segment was saved, and with the token if that names one. The token's time is by another
// server's wall clock, and up to a second early.
func (s *Session) boundLink(snapshot *replica.Snapshot, after uint64) linkEstimate {
	var startedAt time.Time
	size := len(getNewest(snapshot).Body)
	if index := slices.IndexFunc(snapshot.Segments, func(retained *segment.Segment) bool { return retained.Number == after }); index >= 0 {
		startedAt, size = snapshot.Segments[index].SavedAt, len(snapshot.Segments[index].Body)
	}
	if issuedAt := s.getTokenIssueTime(); s.viewer.claims.PendingBytes > 0 && issuedAt.Before(s.receivedAt) {
		startedAt, size = timing.GetLater(startedAt, issuedAt), s.viewer.claims.PendingBytes
	}
	return boundLinkEstimate(s.receivedAt.Sub(startedAt), size, s.audience.getDeclaredBitrate())
}

// getTokenIssueTime is too late for the long-lived token of a 204, which names no pending body.
func (s *Session) getTokenIssueTime() time.Time {
	return s.viewer.claims.ExpiresAt.Add(-computeTokenLifetime(s.viewer.claims.PendingBytes, s.audience.getDeclaredBitrate()))
}

// tokenOutlastsNextBody reports whether a viewer that loses its next body, and resumes with the same
// token, still has its rank. It fails only after slotIdleTimeout, which ends the admission of a
// viewer that has paused.
func (s *Session) tokenOutlastsNextBody() bool {
	return s.viewer.claims.ExpiresAt.Sub(s.receivedAt) > s.receivedAt.Sub(s.getTokenIssueTime())*3/2
}

// keepEstimateForIdleViewer precedes a 204, after which the viewer's next body must be in time. A
// slow sample must not expire, and a missing one is replaced by a bound.
func (s *Session) keepEstimateForIdleViewer(after uint64) {
	switch snapshot := s.audience.replica.GetSnapshot(); {
	case s.link.isSlow():
		s.link.sampledAt = time.Now()
	case s.lacksSample() && len(snapshot.Segments) > 0:
		// A slow bound could have a fast viewer refused when the next segment comes, long after any fault.
		if s.link = s.boundLink(snapshot, after); s.link.isSlow() {
			s.link.kind = sampleAmbiguous
		}
	default:
		return
	}
	s.storeEstimate()
}

// checkUnmeasuredLink precedes a body, which it lets be planned for the slowest link that the viewer
// can have. If that may meet no deadline, it ends the viewer's service once, so that a first segment
// can measure the link. Directories route every retry with one token to the same server.
func (s *Session) checkUnmeasuredLink(snapshot *replica.Snapshot, after uint64) error {
	isOwnToken := s.viewer.claims.Server == s.service.options.Self.ID
	followsMove := isOwnToken && s.hasSlot && s.request.Hops > 0
	// A token can expire during the body that it came with.
	mayBeServed := s.viewer.kind == placement.ViewerDisplaced || s.viewer.claims.PendingBytes > 0
	if !followsMove && mayBeServed && s.link.transferTime == 0 && s.lacksSample() {
		if bound := s.boundLink(snapshot, after); isSignificantSize(bound.sampleSize, s.audience.getDeclaredBitrate()) {
			s.link = bound
			s.storeEstimate()
		}
	}
	if s.link.kind != sampleAmbiguous {
		return nil
	}
	s.link = linkEstimate{}
	s.storeEstimate()
	// This server's own viewer may be admitted, on an adequate link, and long past any fault, so it
	// is refused only if the repeated measurement is ambiguous too.
	if isOwnToken && s.tokenOutlastsNextBody() && !s.request.isRemeasuring {
		s.service.slots.announceSlot(s.attachment)
		redirect := s.newSlotRedirect(s.service.options.Self, "measure")
		redirect.remeasures = true
		return redirect
	}
	if !s.service.slots.recordAmbiguousRefusal(s.receivedAt, s.viewer.claims.ViewerID, after) {
		return nil
	}
	return s.refuseSlowLink("segment %d may have needed more than %v on this link", after, maxSafeTransferTime)
}

func (s *Session) refuseSlowLink(format string, arguments ...any) error {
	s.service.metrics.refusals.WithLabelValues("slow_link").Inc()
	return api.NewProblem(http.StatusServiceUnavailable, api.ProblemSlowLink, format, arguments...)
}

func (s *Session) storeEstimate() {
	s.service.slots.updateLink(s.slot, func(link *linkEstimate) { *link = s.link })
}
