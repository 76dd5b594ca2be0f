package delivery

import (
	"time"

	"bitlark.example/bitlark/internal/egress"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timing"
	"bitlark.example/bitlark/internal/token"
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
		if s.link.sampleSize != report.Size || s.link.transferTime < min(transferTime, slowTransferTime) {
			return
		}
		transferTime = min(transferTime, s.link.transferTime)
	}
	s.link = newLinkEstimate(s.receivedAt, transferTime, report.Size)
	s.storeEstimate()
}

// lacksSample reports whether a stock client has arrived with a token that says nothing about its
// link, because its server failed before the request that follows a first segment.
func (s *Session) lacksSample() bool {
	isArriving := s.request.Token != "" && (!s.hasSlot || s.request.Hops > 0)
	return isArriving && s.link.transferTime == 0 && !s.hints.FollowsDeadlines()
}

func (s *Session) getTokenIssueTime() time.Time {
	return s.viewer.claims.ExpiresAt.Add(-token.Lifetime)
}

// sampleAcrossRestart takes a sample from the age of this server's own token, if the slot has ended
// with the previous process during the transfer of a segment like newest.
func (s *Session) sampleAcrossRestart(newest *segment.Segment) {
	if !s.lacksSample() || s.hasSlot || s.viewer.claims.Server != s.service.options.Self.ID || newest == nil {
		return
	}
	sampled := linkEstimate{pending: egress.Timeline{StartedAt: s.getTokenIssueTime(), Size: len(newest.Body)}}
	if sampled.observeRequest(s.receivedAt, s.audience.getDeclaredBitrate()); sampled.isSlow || sampled.isDoubtful {
		s.link = sampled
		s.storeEstimate()
	}
}

// keepEstimateForIdleViewer precedes a 204, after which the viewer is served and its next body must
// be in time. A slow sample must not expire, and a missing one is bounded by the age of the
// viewer's segment and token.
func (s *Session) keepEstimateForIdleViewer() {
	switch newest := getNewest(s.audience.replica.GetSnapshot()); {
	case s.link.isSlow:
		s.link.sampledAt = time.Now()
	case s.lacksSample() && newest != nil:
		startedAt := newest.SavedAt
		if issuedAt := s.getTokenIssueTime(); !s.hasSlot && issuedAt.Before(s.receivedAt) {
			startedAt = timing.GetLater(startedAt, issuedAt)
		}
		s.link = boundLinkEstimate(s.receivedAt.Sub(startedAt), len(newest.Body), s.audience.getDeclaredBitrate())
	default:
		return
	}
	s.storeEstimate()
}

// resolveDoubt follows a refusal for a slow link. A doubtful link is measured again by a first segment.
func (s *Session) resolveDoubt() {
	if s.link.isDoubtful {
		s.link = linkEstimate{}
		s.storeEstimate()
	}
}

func (s *Session) storeEstimate() {
	s.service.slots.updateLink(s.slot, func(link *linkEstimate) { *link = s.link })
}

func (t *slotTable) updateLink(updated *slot, update func(*linkEstimate)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	update(&updated.link)
}
