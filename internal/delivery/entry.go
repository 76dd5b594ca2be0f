package delivery

import (
	"context"
	"errors"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/delivery/admission"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/transport/httpserver"
)

// admitViewer starts the replica if necessary, and attaches the session to a new slot.
func (s *Session) admitViewer(ctx context.Context) error {
	service, options := s.service, &s.service.options
	s.deferRise(options.Hub.FindRenditions(s.Stream, s.afterRendition))
	// A viewer that repeats its request on an open connection stands for no waiting handshake.
	hasHandshake := !s.isReservation && httpserver.IsFirstRequest(ctx)
	if s.isResume() && hasHandshake {
		options.Scheduler.RecordResume()
	}
	hasAdmissionHold := s.kind == placement.ViewerNew && options.Router.HasWaitingViewers(s.getRegion())
	if hasAdmissionHold || (!s.hasSlot && !service.slots.checkCapacity(s.kind)) {
		if hasHandshake {
			service.refusedHandshakeCount.Add(1)
		}
		return causeFull
	}
	hasReplica := options.Hub.HasReplica(s.resolveKey())
	if !hasReplica && s.Hops < api.MaxHops && service.isPartitioned() {
		return causeStale
	}
	// A partitioned server chooses its target without a lookup, so that is an entry server too.
	if isEntry := s.Hops == 0 || s.Hops == 1 && s.followsStale(); isEntry &&
		(!hasReplica || s.kind == placement.ViewerNew && (service.isInReserve() || service.isSlow())) {
		if redirect := s.routeEntry(ctx); redirect != nil {
			return redirect
		}
	}
	ctx, cancel := context.WithDeadline(ctx, s.getReplicaDeadline())
	defer cancel()
	source, err := s.acquireReplica(ctx)
	if problem, isProblem := errors.AsType[*api.Problem](err); isProblem && problem.Type == api.ProblemRenditionUnknown {
		return err
	} else if errors.Is(err, cluster.ErrStreamUnknown) {
		return s.newOfflineProblem()
	} else if err != nil {
		return causeStale
	}
	if err = service.slots.insertSlot(s, source); err == nil {
		service.metrics.countAdmission(s)
		s.servedRendition = ""
	}
	return err
}

// isInReserve reports whether the server's last capacity for new viewers is in use, which the directory keeps for small streams.
func (s *Service) isInReserve() (isInReserve bool) {
	s.slots.updateBudget(func(budget *admission.Budget) {
		isInReserve = placement.IsInReserve(budget.GetFreeBps(placement.ViewerNew), s.options.Self.CapacityBps)
	})
	return isInReserve
}

// newOfflineProblem is the answer for a stream that is not live, and has nothing for the viewer in its window.
func (s *Session) newOfflineProblem() *api.Problem {
	if s.Token != "" && s.service.options.Hub.IsTakenDown(s.Stream, s.after) {
		return api.NewEndedProblem(s.Stream, s.after)
	}
	return api.NewOfflineProblem(s.Stream)
}

// routeEntry asks the directory whether this server, which has capacity, should serve
// the viewer. It returns nil unless the viewer should go to another node.
func (s *Session) routeEntry(ctx context.Context) *Redirect {
	request := s.newRouteRequest()
	request.EntryServer, request.CanMove = s.service.options.Self.ID, !s.Policy.KeepsToken
	if s.hasSlot {
		request.Kind = placement.ViewerMoving
	} else if s.isResume() && s.claims.Server != request.EntryServer {
		request.ExcludedServer = s.claims.Server // The viewer may know of its failure before the directory.
	}
	target, _, err := s.service.routeViewer(ctx, request, timeouts.PathAllowance)
	if target.ID != "" {
		return s.newRedirect(target, api.RedirectReasonPlacement)
	}
	// The answer waits in a queue that only this server has, and so would the proof or the copy for a new viewer.
	isBehindQueue := errors.Is(err, context.DeadlineExceeded) && s.service.isSlow() && s.service.hasNetworkQueue()
	if isBehindQueue && s.kind == placement.ViewerNew && s.Hops == 0 {
		if standby := s.selectStandby(false); standby.ID != "" {
			return s.newRedirect(standby, api.RedirectReasonStale)
		}
	}
	return nil
}
