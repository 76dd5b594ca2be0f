package delivery

import (
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/egress"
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
	return isArriving && (s.link.transferTime == 0 || s.link.isUninformative) && !s.hints.FollowsDeadlines()
}

// getTokenTransfer returns the transfer with which the viewer's token was sent, if that was the
// first. Its start is by the wall clock of the token's server, and up to a second early.
func (s *Session) getTokenTransfer() (transfer egress.Timeline, found bool) {
	claims := s.viewer.claims
	transfer = egress.Timeline{StartedAt: claims.ExpiresAt.Add(-token.Lifetime), Size: claims.TransferBytes}
	return transfer, claims.TransferTime == 0 && transfer.Size > 0 && transfer.StartedAt.Before(s.receivedAt)
}

// sampleAcrossRestart takes a sample from the age of this server's own token, if the slot has ended
// with the previous process during a first transfer.
func (s *Session) sampleAcrossRestart() {
	transfer, found := s.getTokenTransfer()
	if !found || s.hasSlot || !s.lacksSample() || s.viewer.claims.Server != s.service.options.Self.ID {
		return
	}
	sampled := linkEstimate{pending: transfer}
	if sampled.observeRequest(s.receivedAt, s.audience.getDeclaredBitrate()); sampled.isSlow || sampled.isDoubtful {
		s.link = sampled
		s.storeEstimate()
	}
}

// keepEstimateForIdleViewer precedes a 204, after which the viewer is served and its next body must
// be in time. A slow sample must not expire, and a missing one is bounded by the age of the
// viewer's segment after, or of its token.
func (s *Session) keepEstimateForIdleViewer(after uint64) {
	switch newest := getNewest(s.audience.replica.GetSnapshot()); {
	case s.link.isSlow:
		s.link.sampledAt = time.Now()
	case s.lacksSample() && newest != nil:
		var startedAt time.Time
		if newest.Number == after {
			startedAt = newest.SavedAt
		}
		if transfer, found := s.getTokenTransfer(); found {
			startedAt = timing.GetLater(startedAt, transfer.StartedAt)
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
