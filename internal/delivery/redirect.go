package delivery

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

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
	// Token, Hops and FollowsStale belong in the request to Target. Token is "" for a new viewer.
	Token        string
	Hops         int
	FollowsStale bool
	// Moved is true if Target already has the viewer's slot.
	Moved bool
	// Reason is the value of api.HeaderRedirectReason.
	Reason string
}

func (r *Redirect) Error() string { return fmt.Sprintf("viewer continues at node %s", r.Target.ID) }

// cause is why this server cannot serve a viewer. It is a redirect's reason and a metric label.
type cause string

const (
	causeFull         cause = api.RedirectReasonFull
	causeAddressLimit cause = api.RedirectReasonAddressLimit
	causeStale        cause = api.RedirectReasonStale
)

func (s *Session) newRefusal(reason cause) *api.Problem {
	s.service.metrics.refusals.WithLabelValues(string(reason)).Inc()
	problemType, detail := api.ProblemNoCapacity, "has no capacity for another viewer of stream "+s.request.Stream
	switch reason {
	case causeAddressLimit:
		detail = "has given its share of the capacity to address " + s.viewer.address.String()
	case causeStale:
		problemType, detail = api.ProblemStaleReplica, "cannot prove that it has the newest segment of stream "+s.request.Stream
	}
	if s.request.FollowsStale && reason != causeStale { // The viewer still has its slot, and needs no capacity once that replica recovers.
		problemType, detail = api.ProblemStaleReplica, detail+", and the viewer's own server has no recent freshness proof"
	}
	return api.NewProblem(http.StatusServiceUnavailable, problemType, "server %s %s", s.service.options.Self.ID, detail)
}

// redirectOrRefuse returns a *Redirect or a refusal. Every replica may be stale, so after causeStale
// the viewer's slot stays until another server has served the viewer.
func (s *Session) redirectOrRefuse(ctx context.Context, reason cause) error {
	service, request := s.service, s.newRouteRequest()
	request.ExcludedServer = service.options.Self.ID
	isSaturated := service.options.IsSaturated()
	// A resume that has waited here has no time for the same wait elsewhere. A shortage makes all
	// replicas stale at once, and their viewers' handshakes would prolong it.
	mayRedirect := s.request.Hops < api.MaxHops && ctx.Err() == nil &&
		(!s.isResume() || time.Since(s.receivedAt) < timeouts.ResumeAllowance/2) && (reason != causeStale || !isSaturated)
	// Before a displaced viewer is refused, the directory node stops the admission of new viewers.
	request.IsRefused = !mayRedirect && reason == causeFull && request.Kind == placement.ViewerDisplaced
	var target cluster.Member
	var retryAfter time.Duration
	if mayRedirect || request.IsRefused {
		target, retryAfter = service.routeViewer(ctx, request)
	}
	if mayRedirect && target.ID != "" {
		if s.hasSlot && reason != causeStale {
			service.slots.updateSlot(request.ViewerID, service.slots.removeSlot)
		}
		return s.newRedirect(target, string(reason))
	}
	if request.Kind != placement.ViewerNew {
		return s.newRefusal(reason).WithRetryAfter(timeouts.ResumeAllowance)
	}
	retryAt := time.Now().Add(cmp.Or(retryAfter, rand.N(maxRetryJitter)))
	if isSaturated { // A held request costs nothing, and slows a client that ignores the hint.
		timing.SleepFor(ctx, time.Until(s.getHoldDeadline()))
	}
	return s.newRefusal(reason).WithRetryAfter(time.Until(retryAt))
}

func (s *Session) newRouteRequest() placement.RouteRequest {
	request := placement.RouteRequest{Stream: s.request.Stream, Region: s.request.Region, Kind: s.viewer.kind}
	if request.Kind != placement.ViewerNew {
		request.ViewerID = s.viewer.claims.ViewerID
	}
	return request
}

// routeViewer returns the zero Member if the Router refuses, fails or names this server.
func (s *Service) routeViewer(ctx context.Context, request placement.RouteRequest) (cluster.Member, time.Duration) {
	request.Region = cmp.Or(request.Region, s.options.Self.Region)
	ctx, cancel := context.WithTimeout(ctx, timeouts.PathAllowance)
	defer cancel()
	target, retryAfter, err := s.options.Router.RouteViewer(ctx, request)
	if err != nil {
		s.options.Logger.Debug("route viewer failed", "stream", request.Stream, "error", err)
	}
	if err != nil || target.ID == s.options.Self.ID {
		target = cluster.Member{}
	}
	return target, retryAfter
}

func (s *Session) newRedirect(target cluster.Member, reason string) *Redirect {
	s.service.metrics.redirects.WithLabelValues(reason).Inc()
	redirect := &Redirect{Target: target, Token: s.request.Token, Hops: s.request.Hops + 1, Reason: reason}
	redirect.FollowsStale = s.request.FollowsStale || reason == api.RedirectReasonStale
	if s.hasSlot { // The token of a slot in use may have expired.
		redirect.Token = s.signTokenFor(s.service.options.Self.ID)
	}
	return redirect
}

// followForward returns a Redirect if the token names this server and the slot has gone to another.
func (s *Session) followForward() *Redirect {
	if s.viewer.claims.Server != s.service.options.Self.ID || s.request.Hops >= api.MaxHops {
		return nil
	}
	return s.redirectToSlot(s.service.slots.renewForward(s.receivedAt, s.viewer.claims.ViewerID), api.RedirectReasonForward)
}

// completeMove returns a Redirect if another server has reserved a slot for a planned move.
func (s *Session) completeMove() *Redirect {
	redirect := s.redirectToSlot(s.moveTarget, api.RedirectReasonMove)
	if redirect != nil {
		s.service.slots.relocateSlot(s.receivedAt, s.slot.viewerID, s.moveTarget)
	}
	return redirect
}

// redirectToSlot returns nil if server is "" or is not live.
func (s *Session) redirectToSlot(server cluster.NodeID, reason string) *Redirect {
	if server == "" {
		return nil
	}
	target, _ := s.service.options.Roster.GetRoster().GetMember(server)
	if !target.Live {
		return nil
	}
	redirect := s.newRedirect(target, reason)
	redirect.Moved, redirect.Token = true, s.request.Token // The target must see a switch too.
	if !s.isSwitch() {
		redirect.Token = s.signTokenFor(target.ID)
	}
	return redirect
}
