package delivery

import (
	"context"
	"math/rand/v2"
	"time"

	"golang.org/x/time/rate"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/replica"
	"bitlark.example/bitlark/internal/timeouts"
)

// Thresholds of Options.GetQueueDelay. journal/packet-queue-recovery.md has the measurements.
const (
	// minQueueDelay is the least delay that shows a queue. At twice that, TCP retransmits needlessly, which sustains the queue.
	minQueueDelay = timeouts.PathAllowance / 8
	// From minCongestionDelay, no lookup or handshake completes within its timeout.
	minCongestionDelay = timeouts.PathAllowance
	// maxBypassRoundTrip limits updateQueueBypass, because retransmissions can inflate the delay of the peers' messages.
	maxBypassRoundTrip = 2 * minQueueDelay
	// bypassLifetime covers a hold, a refusal and its hint.
	bypassLifetime = timeouts.FreshnessBound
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
// It keeps the budget during an early release, whose remaining viewers are due at the rate at which it began.
func (s *Service) updateReleaseBudget(viewerCount int) {
	sourcelessCount := s.countViewersWithoutSources()
	if s.exceedsReleaseBurst.Load() && sourcelessCount > 0 && !s.hasNetworkQueue() && !s.isPartitioned() && !s.options.Router.IsIsolated() {
		return
	}
	s.releaseBudget.SetLimit(rate.Limit(float64(max(viewerCount, minReleaseBurst)) / minEvacuationTime.Seconds()))
	s.releaseBudget.SetBurst(max(viewerCount/releaseBurstDivisor, minReleaseBurst))
	s.exceedsReleaseBurst.Store(sourcelessCount > s.releaseBudget.Burst())
}

// countViewersWithoutSources takes no replica's lock under slotTable.mu, which every resume needs.
func (s *Service) countViewersWithoutSources() (viewerCount int) {
	staleCounts := map[*replica.Replica]int{}
	s.slots.mu.Lock()
	for _, watching := range s.slots.audiences {
		if time.Since(watching.replica.GetCurrentAt()) > timeouts.MaxFirstProofAge/2 {
			staleCounts[watching.replica] += len(watching.slots)
		}
	}
	s.slots.mu.Unlock()
	for stale, count := range staleCounts {
		if s.options.HasLostSources(stale) {
			viewerCount += count
		}
	}
	return viewerCount
}

// needsEarlyRelease reports whether releaseBudget would refuse viewers of the session's replica if all waited until
// timeouts.MaxProofAge, although other servers can probably serve them. A queue or a lack of CPU time also silences sources.
func (s *Session) needsEarlyRelease() bool {
	service := s.service
	return service.exceedsReleaseBurst.Load() && s.hasSlot && !s.Policy.KeepsToken && !service.hasNetworkQueue() &&
		!service.options.IsSaturated() && service.options.HasLostSources(s.audience.replica)
}

// redirectEarly returns a *Redirect for a viewer of needsEarlyRelease, or nil if it stays. Its proof is still valid, and
// the sources may only be stalled, so the lack of a target or of budget is no reason for a refusal.
func (s *Session) redirectEarly(ctx context.Context) error {
	if s.Hops >= api.MaxHops || s.followsStale() {
		return nil
	}
	request := s.newRouteRequest()
	request.ExcludedServer = s.service.options.Self.ID
	if target, _, _ := s.service.routeViewer(ctx, request, s.getLookupTimeout()); target.ID != "" && s.service.releaseBudget.Allow() {
		return s.newRedirect(target, api.RedirectReasonStale)
	}
	return nil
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
	case !s.bypassesQueue && s.service.isNetworkCongested() && !s.Policy.KeepsToken:
		return s.newGeneralRefusal(maxCongestionHint)
	case !s.bypassesQueue && s.service.hasNetworkQueue() && s.canPostponeEvacuation():
		return s.newGeneralRefusal(maxEvacuationHint)
	case s.hasSlot && !s.Policy.KeepsToken && !s.service.options.IsSaturated() && !s.service.releaseBudget.Allow():
		return s.newGeneralRefusal(maxCongestionHint)
	}
	return nil
}

// updateQueueBypass reports whether a recent round trip of the viewer was shorter than the queue's one-way delay. That queue is
// then only on the path from the peers, and a handshake with another server does not prolong it. The result outlasts a
// refusal, whose hint lengthens the next requestGap. It requires exclusive access to attached.
func (s *Session) updateQueueBypass(attached *slot, requestGap time.Duration) bool {
	if requestGap > 0 && s.service.hasNetworkQueue() && requestGap < min(s.service.options.GetQueueDelay(), maxBypassRoundTrip) {
		attached.bypassedQueueAt = s.receivedAt
	}
	return s.receivedAt.Sub(attached.bypassedQueueAt) < bypassLifetime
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

// computeRequestGap returns the time from the previous response, which ended at idleSince, to this request. That is at least
// the viewer's round trip. It returns 0 if the request does not follow a response.
func (s *Session) computeRequestGap(idleSince time.Time) time.Duration {
	if s.Policy.KeepsToken || s.otherRequestCount > 0 || idleSince.IsZero() {
		return 0
	}
	return max(s.receivedAt.Sub(idleSince), 0)
}

// computeHoldReduction returns the part of the viewer's silence timeout that a queue in the network has used, which is
// requestGap. After the whole hold, every viewer without a segment would dial its standbys.
func (s *Session) computeHoldReduction(requestGap time.Duration) time.Duration {
	if !s.service.hasNetworkQueue() || s.service.options.IsSaturated() {
		return 0
	}
	return min(requestGap, timeouts.HoldTime-timeouts.ProofInterval)
}
