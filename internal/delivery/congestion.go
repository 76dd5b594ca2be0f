package delivery

import (
	"math/rand/v2"
	"time"

	"golang.org/x/time/rate"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/timeouts"
)

// Thresholds of Options.GetQueueDelay. journal/packet-queue-recovery.md has the measurements.
const (
	// minQueueDelay is the least delay that shows a queue. At twice that, TCP retransmits needlessly, which sustains the queue.
	minQueueDelay = timeouts.PathAllowance / 8
	// From minCongestionDelay, no lookup or handshake completes within its timeout.
	minCongestionDelay = timeouts.PathAllowance
)

// Upper limits of the random hint of a general refusal.
const (
	// With maxCongestionHint, refused viewers ask as often as served ones.
	maxCongestionHint = 3 * time.Second
	// maxEvacuationHint spreads the remaining viewers of a partitioned server.
	maxEvacuationHint = timeouts.FreshnessBound
)

// The budget for the redirects of admitted viewers whose replicas are stale.
const (
	// minEvacuationTime is the least time in which all viewers of a server leave. getReleaseAge spreads them over as much.
	minEvacuationTime = timeouts.MaxProofAge - timeouts.MinEvacuationAge
	// One in releaseBurstDivisor viewers, and at least minReleaseBurst, may leave at one instant.
	releaseBurstDivisor = 8
	minReleaseBurst     = 100
)

// updateReleaseBudget scales the budget to the server's viewerCount.
func (s *Service) updateReleaseBudget(viewerCount int) {
	s.releaseBudget.SetLimit(rate.Limit(float64(max(viewerCount, minReleaseBurst)) / minEvacuationTime.Seconds()))
	s.releaseBudget.SetBurst(max(viewerCount/releaseBurstDivisor, minReleaseBurst))
}

// hasNetworkQueue reports whether the messages of most peers wait in a queue.
func (s *Service) hasNetworkQueue() bool { return s.options.GetQueueDelay() >= minQueueDelay }

// isNetworkCongested reports whether that queue alone exceeds timeouts.PathAllowance.
func (s *Service) isNetworkCongested() bool { return s.options.GetQueueDelay() >= minCongestionDelay }

// refuseUnderCongestion returns a refusal for the viewer of a stale replica, or nil if that may be redirected. Behind a
// queue, proofs are late for a reason that other servers probably share, and the handshake of a redirect would prolong it.
// A queue shows too late if all viewers are due at once, as when a partition is detected late, or a popular stream has no proof.
func (s *Session) refuseUnderCongestion() error {
	switch {
	case s.service.isNetworkCongested():
		return s.newGeneralRefusal(maxCongestionHint)
	case s.service.hasNetworkQueue() && s.canPostponeEvacuation():
		return s.newGeneralRefusal(maxEvacuationHint)
	case s.hasSlot && !s.Policy.KeepsToken && !s.service.options.IsSaturated() && !s.service.releaseBudget.Allow():
		return s.newGeneralRefusal(maxCongestionHint)
	}
	return nil
}

// canPostponeEvacuation reports whether getReleaseAge has released the viewer early, and the viewer obeys hints. It
// returns after timeouts.MaxProofAge at the latest, so the evacuation ends despite a lasting queue.
func (s *Session) canPostponeEvacuation() bool {
	return s.hasSlot && s.audience != nil && !s.Policy.KeepsToken && (s.service.isPartitioned() || s.service.options.Router.IsIsolated()) &&
		time.Since(s.audience.replica.GetCurrentAt()) < timeouts.MaxProofAge
}

// newGeneralRefusal asks the viewer of a stale replica to repeat its request on the same connection, within maxHint.
func (s *Session) newGeneralRefusal(maxHint time.Duration) *api.Problem {
	refusal := s.newRefusal(causeStale)
	refusal.IsGeneral = true
	return refusal.WithRetryAfter(1 + rand.N(maxHint))
}

// computeHoldReduction returns the part of the viewer's silence timeout that a queue in the network has used: the time since
// the previous response, which ended at idleSince. After the whole hold, every viewer without a segment would dial its standbys.
func (s *Session) computeHoldReduction(idleSince time.Time) time.Duration {
	followsResponse := !s.Policy.KeepsToken && s.otherRequestCount == 0 && !idleSince.IsZero()
	if !followsResponse || !s.service.hasNetworkQueue() || s.service.options.IsSaturated() {
		return 0
	}
	return min(max(s.receivedAt.Sub(idleSince), 0), timeouts.HoldTime-timeouts.ProofInterval)
}
