package delivery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"bitlark.example/bitlark/internal/access/token"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
)

// maxRetryJitter spreads the retries of new viewers when the Router gives no hint.
const maxRetryJitter = 3 * time.Second

// Redirect is the error that sends a viewer to another node.
type Redirect struct {
	// Target is a server, or a directory node of another region.
	Target cluster.Member
	// Token, Hops and StaleOrigin belong in the request to Target. Token is "" for a new viewer.
	Token       string
	Hops        int
	StaleOrigin StaleOrigin
	// Moved is true if Target already has the viewer's slot, and an HLS player is to stay there. It then caches
	// the redirect, which adds nothing to its hop count.
	Moved bool
	// Reason is the value of api.HeaderRedirectReason.
	Reason string
}

func (r *Redirect) Error() string { return fmt.Sprintf("viewer continues at node %s", r.Target.ID) }

// cause is the error for a viewer that this server cannot serve. It is a redirect's reason and a metric label.
type cause string

func (c cause) Error() string { return string(c) }

const (
	causeFull         cause = api.RedirectReasonFull
	causeAddressLimit cause = api.RedirectReasonAddressLimit
	causeStale        cause = api.RedirectReasonStale
)

func (s *Session) newRefusal(reason cause) *api.Problem {
	s.service.metrics.refusals.WithLabelValues(string(reason)).Inc()
	s.renewSlot()
	problemType, detail := api.ProblemNoCapacity, "has no capacity for another viewer of stream "+s.Stream
	switch reason {
	case causeAddressLimit:
		detail = "has given its share of the capacity to address " + s.address.String()
	case causeStale:
		problemType, detail = api.ProblemStaleReplica, "cannot prove that it has the newest segment of stream "+s.Stream
	}
	if s.followsStale() && reason != causeStale { // The viewer still has its slot, and needs no capacity once that replica recovers.
		problemType, detail = api.ProblemStaleReplica, detail+", and the viewer's own server has no recent freshness proof"
	}
	return api.NewProblem(http.StatusServiceUnavailable, problemType, "server %s %s", s.service.options.Self.ID, detail)
}

// redirectOrRefuse turns a cause into a *Redirect or a refusal, and returns any other err unchanged. The
// target may refuse too, so the viewer's slot stays until another server has served the viewer.
func (s *Session) redirectOrRefuse(ctx context.Context, err error) error {
	reason, isCause := errors.AsType[cause](err)
	if !isCause {
		return err
	}
	if redirect := s.returnMovedViewer(); redirect != nil {
		return redirect
	}
	if reason == causeStale {
		s.bypassesQueue = s.bypassesQueue || s.service.isSlow() // The other servers have no such queue.
		if redirect := s.reverseCompletedMove(); redirect != nil {
			return redirect
		}
		if refusal := s.refuseUnderCongestion(); refusal != nil {
			return refusal
		}
	}
	if redirect := s.leavePartition(reason); redirect != nil {
		return redirect
	}
	service, request := s.service, s.newRouteRequest()
	request.ExcludedServer = service.options.Self.ID
	isSaturated := service.options.IsSaturated()
	// A resume that has waited here has no time for the same wait elsewhere.
	hasTime := ctx.Err() == nil && !s.hasSpentLookupTime && (!s.isResume() || time.Since(s.receivedAt) < timeouts.ResumeAllowance/2)
	// A second stale replica indicates a cause that all servers share. So does CPU saturation, which handshakes would prolong.
	mayRedirect := s.Hops < api.MaxHops && hasTime && (reason != causeStale || !s.followsStale() && !isSaturated)
	// Before a displaced viewer is refused, the directory node stops the admission of new viewers.
	// It also knows whether a stream without a replica here is offline.
	isHeld := reason == causeFull && request.Kind == placement.ViewerDisplaced
	request.IsRefused = !mayRedirect && (isHeld || reason == causeFull && !service.options.Hub.HasReplica(s.resolveKey()))
	request.AcceptsEnded = s.Policy.NamesContent && !s.NeedsLiveBroadcast || s.after > 0
	var target cluster.Member
	var retryAfter time.Duration
	if mayRedirect || request.IsRefused {
		target, retryAfter, err = service.routeViewer(ctx, request, s.getLookupTimeout())
		if reason != causeStale && s.confirmOffline(ctx, request, err) {
			return s.newOfflineProblem()
		}
	}
	if leadsBack := s.followsStale() && target.ID == s.claims.Server; mayRedirect && target.ID != "" && !leadsBack {
		return s.newRedirect(target, string(reason))
	}
	if mayRedirect && reason == causeStale { // A partition may have become evident during the lookup.
		if redirect := s.leavePartition(reason); redirect != nil {
			return redirect
		}
		if s.bypassesQueue && err != nil { // The answer to the lookup waits in the queue, and a standby needs none.
			if standby := s.selectStandby(false); standby.ID != "" {
				return s.newRedirect(standby, string(reason))
			}
		}
	}
	if reason == causeStale && !isSaturated && service.hasNetworkQueue() && !s.bypassesQueue {
		return s.newGeneralRefusal(maxCongestionHint)
	}
	refusal := s.newRefusal(reason)
	refusal.IsGeneral = reason == causeStale && isSaturated
	// After no-capacity a viewer stays here, so only a directory node's answer justifies it. A saturated server may
	// have missed that answer, and the viewer's handshake elsewhere would prolong a common CPU saturation.
	if mayRedirect && err != nil && !isSaturated && refusal.Type == api.ProblemNoCapacity && !errors.Is(err, placement.ErrStreamUnconfirmed) {
		refusal = api.NewProblem(refusal.Status, api.ProblemUnavailable, "%s, and no directory node has answered its lookup", refusal.Detail)
	}
	if request.Kind != placement.ViewerNew {
		return refusal.WithRetryAfter(service.slots.scheduleRetry())
	}
	if reason == causeStale && !isSaturated { // A takeover may end at any moment, and then has capacity for all of its joins.
		return refusal.WithRetryAfter(timeouts.ResumeAllowance)
	}
	retryAt := time.Now().Add(cmp.Or(retryAfter, rand.N(maxRetryJitter)))
	if isSaturated { // A held request costs nothing, and slows a client that ignores the hint.
		timing.SleepFor(ctx, time.Until(s.getHoldDeadline()))
	}
	return refusal.WithRetryAfter(time.Until(retryAt))
}

// getLookupTimeout leaves time for the response even after the whole wait for a replica.
func (s *Session) getLookupTimeout() time.Duration {
	return timeouts.PathAllowance/2 + min(max(time.Until(s.getReplicaDeadline()), 0), timeouts.PathAllowance/2)
}

// confirmOffline reports whether the stream has nothing for the viewer of request, whose lookup has returned routeErr.
func (s *Session) confirmOffline(ctx context.Context, request placement.RouteRequest, routeErr error) bool {
	if !errors.Is(routeErr, placement.ErrStreamUnconfirmed) {
		return errors.Is(routeErr, placement.ErrStreamOffline)
	}
	ctx, cancel := context.WithDeadline(ctx, s.getReplicaDeadline())
	defer cancel()
	return s.service.options.Router.ConfirmOffline(ctx, request)
}

func (s *Session) newRouteRequest() placement.RouteRequest {
	request := placement.RouteRequest{
		Stream: string(s.resolveKey()), Region: s.getRegion(), Kind: s.kind, IsPlayer: s.Policy.NeedsPredecessors,
	}
	if request.Kind != placement.ViewerNew {
		request.ViewerID = s.claims.ViewerID
	}
	return request
}

// routeViewer returns the zero Member if the Router refuses, fails or names this server.
func (s *Service) routeViewer(
	ctx context.Context, request placement.RouteRequest, timeout time.Duration,
) (target cluster.Member, retryAfter time.Duration, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	target, retryAfter, err = s.options.Router.RouteViewer(ctx, request)
	if err != nil {
		s.options.Logger.Debug("route viewer failed", "stream", request.Stream, "error", err)
	}
	if err != nil || target.ID == s.options.Self.ID {
		target = cluster.Member{}
	}
	return target, retryAfter, err
}

func (s *Session) newRedirect(target cluster.Member, reason string) *Redirect {
	s.service.metrics.redirects.WithLabelValues(reason).Inc()
	redirect := &Redirect{Target: target, Token: s.Token, Hops: s.Hops + 1, Reason: reason}
	if s.followsStale() || reason == api.RedirectReasonStale {
		redirect.StaleOrigin = StaleAtOwnServer
		if s.isResume() && !s.isReleasedByOwnServer() {
			redirect.StaleOrigin = StaleAtStandby
		}
	}
	if s.slot != nil && reason == api.RedirectReasonStale {
		s.slot.mayBeAhead.Store(true)
	}
	if s.hasSlot { // The token of a slot in use may have expired. It keeps its stream, so that the target sees a switch too.
		claims := s.claims
		claims.Server = s.service.options.Self.ID
		claims.RenewExpiry(time.Now())
		redirect.Token = s.service.options.Signer.SignToken(claims)
		s.renewSlot()
	}
	return redirect
}

// renewSlot keeps the slot of a viewer that repeats a switch which this server redirects or refuses.
func (s *Session) renewSlot() {
	if kept := s.service.slots.getSlot(s.claims.ViewerID); kept != nil {
		kept.applyUpdate(func(kept *slot) {
			if kept.isValid() {
				kept.lease.RenewExpiry(time.Now())
			}
		})
	}
}

// redirectToSlot returns a *Redirect, or nil if server is "" or is not live.
func (s *Session) redirectToSlot(server cluster.NodeID, reason string) error {
	target, _ := s.service.options.Roster.GetRoster().GetMember(server)
	if !target.Live {
		return nil
	}
	redirect := s.newRedirect(target, reason)
	// The token keeps its stream, so that the target sees a switch too. It names the target, so that this
	// server does not forward a viewer again that the target sends back.
	redirect.Token = s.signTokenFor(cmp.Or(s.claims.Stream, s.Stream), target.ID)
	// The return from a move and a forward that follows another redirect can close a cycle, so they are counted and not cached.
	redirect.Moved = server == s.moveTarget || reason == api.RedirectReasonForward && !s.hasNewToken()
	return redirect
}

// hasNewToken reports whether the token may be that of a redirect which this request follows. The token of a steering pathway
// expires much later. Clock offsets cancel out in a cycle, so one of its servers sees a new token if they are below token.Lifetime.
func (s *Session) hasNewToken() bool {
	age := s.receivedAt.Sub(s.claims.ExpiresAt.Add(-token.Lifetime))
	return age > -token.Lifetime && age < time.Second+timeouts.ResumeAllowance // ExpiresAt is truncated to seconds.
}
