package delivery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement"
)

// admitViewer attaches the session to a new or switched slot, or sends the viewer elsewhere.
func (s *Session) admitViewer(ctx context.Context) error {
	service, options := s.service, &s.service.options
	hasAdmissionHold := s.viewer.kind == placement.ViewerNew && options.Router.HasWaitingViewers(cmp.Or(s.viewer.region, options.Self.Region))
	if hasAdmissionHold || (!s.hasSlot && !service.slots.checkCapacity(s.viewer.kind)) {
		return s.redirectOrRefuse(ctx, causeFull)
	}
	if s.request.Hops == 0 && !options.Hub.HasReplica(s.request.Stream) {
		if redirect := s.routeEntry(ctx); redirect != nil {
			return redirect
		}
	}
	var err error
	switch s.attachment, err = service.acquireSlot(ctx, &s.viewer, s.getHoldDeadline()); {
	case err == nil:
		service.metrics.countAdmission(s.viewer.kind, s.hasSlot)
		return nil
	case errors.Is(err, cluster.ErrStreamUnknown):
		return api.NewOfflineProblem(s.request.Stream)
	case errors.Is(err, errAddressLimit):
		return s.redirectOrRefuse(ctx, causeAddressLimit)
	case errors.Is(err, errServerFull):
		return s.redirectOrRefuse(ctx, causeFull)
	default:
		return s.redirectOrRefuse(ctx, causeStale)
	}
}

// routeEntry asks the directory whether this server, which has capacity, should start a replica for
// the viewer. It returns nil unless the answer is another node.
func (s *Session) routeEntry(ctx context.Context) *Redirect {
	request := s.newRouteRequest()
	request.EntryServer, request.CanMove = s.service.options.Self.ID, !s.request.IsPlayer
	if s.hasSlot {
		request.Kind = placement.ViewerMoving
	} else if s.isResume() && s.viewer.claims.Server != request.EntryServer {
		request.ExcludedServer = s.viewer.claims.Server // The viewer may know of its failure before the directory.
	}
	if target, _ := s.service.routeViewer(ctx, request); target.ID != "" {
		return s.newRedirect(target, api.RedirectReasonPlacement)
	}
	return nil
}

// acquireSlot starts the replica if necessary, and attaches to a slot for it.
func (s *Service) acquireSlot(ctx context.Context, viewer *admissionRequest, deadline time.Time) (attachment, error) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	source, err := s.options.Hub.AcquireReplica(ctx, viewer.stream)
	if err != nil {
		return attachment{}, fmt.Errorf("acquire replica of stream %s: %w", viewer.stream, err)
	}
	return s.slots.admitViewer(time.Now(), viewer, source)
}

// followBitrate admits the viewer again if a new broadcast has declared more than its slot reserves.
func (s *Session) followBitrate(ctx context.Context, declaredBps int64) error {
	if declaredBps <= s.bitrateBps {
		return nil
	}
	slots, isAdmitted := s.service.slots, true
	slots.updateSlot(s.slot.viewerID, func(raised *slot) {
		if raised.audience == s.audience {
			if isAdmitted = slots.canRaise(raised, declaredBps); isAdmitted {
				slots.setBitrate(raised, declaredBps)
			}
		}
	})
	if !isAdmitted {
		return s.redirectOrRefuse(ctx, causeFull)
	}
	s.bitrateBps = declaredBps
	return nil
}
