package delivery

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/delivery/admission"
	"bitlark.example/bitlark/internal/delivery/deliverypb"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
	"bitlark.example/bitlark/internal/token"
)

// maxPendingReservations bounds both the queued and the running Reserve requests. A request
// beyond it is dropped, and its sender retries after timeouts.MoveTimeout.
const maxPendingReservations = maxMovesPerRound

// moveRequest is a Reserve request from another server.
type moveRequest struct {
	from   cluster.NodeID
	viewer admissionRequest
}

// requestMoves asks other servers to reserve slots. Each viewer is redirected at its first request
// after the reply.
func (s *Service) requestMoves(ctx context.Context, moves []placement.RouteRequest) {
	var lookups sync.WaitGroup
	for _, move := range moves {
		lookups.Go(func() {
			if target, _ := s.routeViewer(ctx, move); target.Role == cluster.RoleServer {
				reserve := &deliverypb.Reserve{Stream: move.Stream, Urgent: move.Kind == placement.ViewerDisplaced}
				s.sendMessage(target.ID, &deliverypb.SlotMessage{ViewerId: move.ViewerID, Kind: &deliverypb.SlotMessage_Reserve{Reserve: reserve}})
			}
		})
	}
	lookups.Wait()
}

func (s *Service) queueReservation(from cluster.NodeID, viewerID uint64, reserve *deliverypb.Reserve) {
	viewer := admissionRequest{
		claims: token.Claims{ViewerID: viewerID}, kind: placement.ViewerMoving,
		stream: reserve.Stream, isReservation: true,
	}
	if reserve.Urgent {
		viewer.kind = placement.ViewerDisplaced
	}
	select {
	case s.reservations <- moveRequest{from: from, viewer: viewer}:
	default:
		s.metrics.droppedMessages.Inc()
	}
}

// serveReservations returns after ctx ends and every reservation has finished.
func (s *Service) serveReservations(ctx context.Context) error {
	var group errgroup.Group
	group.SetLimit(maxPendingReservations)
	for {
		select {
		case request := <-s.reservations:
			group.Go(func() error { s.reserveSlot(ctx, request); return nil })
		case <-ctx.Done():
			return group.Wait()
		}
	}
}

// reserveSlot admits a viewer that is still on another server, and replies once the replica is current.
func (s *Service) reserveSlot(ctx context.Context, request moveRequest) {
	deadline := time.Now().Add(timeouts.HoldTime)
	attached, err := s.acquireSlot(ctx, &request.viewer, deadline)
	if err != nil {
		return
	}
	defer func() { s.slots.detachRequest(time.Now(), attached.slot) }()
	source := attached.audience.replica
	if source.IsDraining() && request.viewer.kind == placement.ViewerMoving {
		return
	}
	for changed := source.GetSnapshot().Changed; time.Since(source.GetCurrentAt()) > timeouts.MaxFirstProofAge; changed = source.GetSnapshot().Changed {
		if !time.Now().Before(deadline) || timing.WaitForChange(ctx, changed, time.Until(deadline)) != nil {
			return
		}
	}
	attached.slot.commitLease(admission.LeaseReserved)
	s.metrics.admissions.WithLabelValues("moved").Inc()
	s.sendMessage(request.from, &deliverypb.SlotMessage{
		ViewerId: request.viewer.claims.ViewerID,
		Kind:     &deliverypb.SlotMessage_Reserved{Reserved: &deliverypb.Reserved{Stream: request.viewer.stream}},
	})
}
