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
)

const (
	routeTimeout = 400 * time.Millisecond
	// maxResumeWait is the longest wait after which a displaced viewer is still redirected.
	maxResumeWait = 500 * time.Millisecond
	// maxRetryJitter spreads the retries of new viewers when the Router gives no hint.
	maxRetryJitter = 3 * time.Second
	// minEvacuationAge is the proof age from which a server of an isolated region gives up viewers.
	// Its directory nodes detect the isolation at about that age.
	minEvacuationAge = 2750 * time.Millisecond
)

// Redirect is the error that sends a viewer to another node.
type Redirect struct {
	// Target is a server, or a directory node of another region.
	Target cluster.Member
	// Token and Hops belong in the request to Target. Token is "" for a new viewer.
	Token string
	Hops  int
	// Moved is true if Target already has the viewer's slot.
	Moved bool

	// remeasures sets SessionRequest.isRemeasuring in the request to Target.
	remeasures bool
}

func (r *Redirect) Error() string { return fmt.Sprintf("viewer continues at node %s", r.Target.ID) }

// cause is why this server cannot serve a viewer. It is also a metric label.
type cause string

const (
	causeFull  cause = "full"
	causeStale cause = "stale"
)

func (c cause) newProblem(server cluster.NodeID, stream string) *api.Problem {
	if c == causeFull {
		return api.NewProblem(http.StatusServiceUnavailable, api.ProblemNoCapacity,
			"server %s has no capacity for another viewer of stream %s", server, stream)
	}
	return api.NewProblem(http.StatusServiceUnavailable, api.ProblemStaleReplica,
		"server %s cannot prove that it has the newest segment of stream %s", server, stream)
}

// redirectOrRefuse returns a *Redirect or a refusal. Only a redirect for causeFull drops the viewer's
// slot: every replica may be stale, so the slot stays until another server has served the viewer.
func (s *Session) redirectOrRefuse(ctx context.Context, reason cause) error {
	service := s.service
	var target cluster.Member
	var retryAfter time.Duration
	ctx, cancel := context.WithDeadline(ctx, s.limitWait(maxResponseTime))
	defer cancel()
	if s.request.Hops < api.MaxHops && !s.hasSpentResumeTime() {
		target, retryAfter = service.routeViewer(ctx, s.viewer)
	} else if reason == causeFull && s.viewer.kind == placement.ViewerDisplaced {
		s.viewer.isRefused = true
		service.routeViewer(ctx, s.viewer) // The directory node stops the admission of new viewers first.
	}
	if target.ID == "" {
		if s.viewer.kind != placement.ViewerNew {
			retryAfter = time.Second // An admitted viewer has a deadline to meet.
		}
		service.metrics.refusals.WithLabelValues(string(reason)).Inc()
		return reason.newProblem(service.options.Self.ID, s.request.Stream).WithRetryAfter(cmp.Or(retryAfter, rand.N(maxRetryJitter)))
	}
	redirect := &Redirect{Target: target, Token: s.request.Token, Hops: s.request.Hops + 1}
	if s.hasSlot {
		redirect.Token = s.signTokenFor(service.options.Self.ID)
		if reason == causeFull {
			service.slots.dropSlot(s.viewer.claims.ViewerID)
		}
	}
	service.metrics.redirects.WithLabelValues(string(reason)).Inc()
	return redirect
}

// getReleaseAge returns the proof age at which the viewer is given up, as far as is known at
// proofAge. An isolated region spreads its viewers evenly from minEvacuationAge to maxProofAge,
// so that their reconnections do not overload the other regions.
func (s *Session) getReleaseAge(proofAge time.Duration) time.Duration {
	evacuationAge := minEvacuationAge + time.Duration(s.viewer.claims.ViewerID%uint64(maxProofAge-minEvacuationAge))
	if proofAge < evacuationAge || s.service.options.Router.IsIsolated() {
		return evacuationAge
	}
	return maxProofAge
}

// hasSpentResumeTime reports whether a viewer that came from another server has waited here for
// maxResumeWait. It is owed a segment or a refusal within 6 s of losing that server, which leaves
// no time for the same wait at a further one.
func (s *Session) hasSpentResumeTime() bool {
	isResuming := s.viewer.kind == placement.ViewerDisplaced && s.viewer.claims.Server != s.service.options.Self.ID
	return isResuming && time.Since(s.receivedAt) >= maxResumeWait
}

// routeViewer returns a target with an empty ID if the Router refuses or fails.
func (s *Service) routeViewer(ctx context.Context, viewer admissionRequest) (cluster.Member, time.Duration) {
	request := placement.RouteRequest{
		Stream:         viewer.stream,
		Region:         cmp.Or(viewer.region, s.options.Self.Region),
		Kind:           viewer.kind,
		ExcludedServer: s.options.Self.ID,
		IsRefused:      viewer.isRefused,
	}
	if viewer.kind != placement.ViewerNew {
		request.ViewerID = viewer.claims.ViewerID
	}
	ctx, cancel := context.WithTimeout(ctx, routeTimeout)
	defer cancel()
	target, retryAfter, err := s.options.Router.RouteViewer(ctx, request)
	if err != nil {
		s.options.Logger.Debug("route viewer failed", "stream", viewer.stream, "error", err)
		return cluster.Member{}, 0
	}
	if target.ID == s.options.Self.ID {
		return cluster.Member{}, retryAfter
	}
	return target, retryAfter
}

// followForward returns a Redirect if the token names this server and the slot has gone to another.
func (s *Session) followForward() *Redirect {
	if s.viewer.claims.Server != s.service.options.Self.ID || s.request.Hops >= api.MaxHops {
		return nil
	}
	return s.redirectToSlot(s.service.slots.renewForward(s.receivedAt, s.viewer.claims.ViewerID), "forward")
}

// completeMove returns a Redirect if another server has reserved a slot for a planned move.
func (s *Session) completeMove() *Redirect {
	redirect := s.redirectToSlot(s.moveTarget, "move")
	if redirect != nil {
		s.service.slots.relocateSlot(s.receivedAt, s.slot.viewerID, s.moveTarget)
	}
	return redirect
}

// redirectToSlot returns nil if server is "" or is not live.
func (s *Session) redirectToSlot(server cluster.NodeID, label string) *Redirect {
	if server == "" {
		return nil
	}
	target, found := s.service.options.Roster.GetRoster().GetMember(server)
	if !found || !target.Live {
		return nil
	}
	return s.newSlotRedirect(target, label)
}

func (s *Session) newSlotRedirect(target cluster.Member, label string) *Redirect {
	s.service.metrics.redirects.WithLabelValues(label).Inc()
	redirect := &Redirect{Target: target, Token: s.signTokenFor(target.ID), Hops: s.request.Hops + 1, Moved: true}
	if s.isSwitch() {
		redirect.Token = s.request.Token // The target must see the switch too.
	}
	return redirect
}
