package delivery

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/delivery/deliverypb"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/timing"
	"bitlark.example/bitlark/internal/token"
)

const (
	// maxPendingReservations bounds both the queued and the running Reserve requests. A request
	// beyond it is dropped, and its sender retries after moveRetryInterval.
	maxPendingReservations = 256
	maxConcurrentRoutes    = 8
)

// reservation is a Reserve request from another server.
type reservation struct {
	from   cluster.NodeID
	viewer admissionRequest
}

// requestMoves asks other servers to reserve slots for the viewers that should move. Each viewer
// is redirected at its first request after the reply.
func (s *Service) requestMoves(ctx context.Context) {
	moves := s.slots.listMoves(time.Now())
	if len(moves) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, maintenanceInterval)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(maxConcurrentRoutes)
	for _, viewer := range moves {
		group.Go(func() error {
			if target, _ := s.routeViewer(ctx, viewer); target.Role == cluster.RoleServer {
				reserve := &deliverypb.Reserve{Stream: viewer.stream, Urgent: viewer.kind == placement.ViewerDisplaced}
				s.sendMessage(target.ID, &deliverypb.SlotMessage{
					ViewerId: viewer.claims.ViewerID, Kind: &deliverypb.SlotMessage_Reserve{Reserve: reserve},
				})
			}
			return nil
		})
	}
	_ = group.Wait() // The functions return nil.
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
func (s *Service) reserveSlot(ctx context.Context, request reservation) {
	attached, err := s.acquireSlot(ctx, request.viewer)
	if err != nil {
		return
	}
	defer func() { s.slots.detachSession(time.Now(), attached) }()
	source := attached.audience.replica
	if source.IsDraining() && request.viewer.kind == placement.ViewerMoving {
		return
	}
	waitDeadline := time.Now().Add(startupTimeout)
	for time.Since(source.GetCurrentAt()) > maxJoinProofAge {
		if time.Now().After(waitDeadline) || !timing.SleepFor(ctx, pollInterval) {
			return
		}
	}
	s.slots.announceSlot(attached)
	s.metrics.admissions.WithLabelValues("moved").Inc()
	s.sendMessage(request.from, &deliverypb.SlotMessage{
		ViewerId: request.viewer.claims.ViewerID,
		Kind:     &deliverypb.SlotMessage_Reserved{Reserved: &deliverypb.Reserved{Stream: request.viewer.stream}},
	})
}

// relocateViewer drops every slot of the viewer that this server knows of, except that on server.
func (s *Service) relocateViewer(viewerID uint64, server cluster.NodeID) {
	if other := s.slots.relocateSlot(time.Now(), viewerID, server); other != "" {
		s.sendRelocated(other, viewerID, server)
	}
}

func (s *Service) sendRelocated(to cluster.NodeID, viewerID uint64, server cluster.NodeID) {
	s.sendMessage(to, &deliverypb.SlotMessage{
		ViewerId: viewerID,
		Kind:     &deliverypb.SlotMessage_Relocated{Relocated: &deliverypb.Relocated{Server: string(server)}},
	})
}

// sendMessage may lose message: a move is retried, and a surplus slot expires.
func (s *Service) sendMessage(to cluster.NodeID, message *deliverypb.SlotMessage) {
	if !s.messenger.SendMessage(to, message, nil) {
		s.metrics.droppedMessages.Inc()
	}
}

// slotMessageHandler implements peer.Handler.
type slotMessageHandler struct{ service *Service }

func (slotMessageHandler) HandleDisconnect(cluster.NodeID) {}

func (h slotMessageHandler) HandleMessage(from cluster.NodeID, header, _ []byte) {
	service := h.service
	var message deliverypb.SlotMessage
	if err := proto.Unmarshal(header, &message); err != nil {
		service.options.Logger.Warn("slot message is malformed", "peer", from, "error", err)
		return
	}
	switch kind := message.Kind.(type) {
	case *deliverypb.SlotMessage_Reserve:
		service.queueReservation(from, message.ViewerId, kind.Reserve)
	case *deliverypb.SlotMessage_Reserved:
		// If the viewer no longer needs the reservation, that expires as an idle slot.
		service.slots.setMoveTarget(message.ViewerId, kind.Reserved.Stream, from)
	case *deliverypb.SlotMessage_Relocated:
		if server := cluster.NodeID(kind.Relocated.Server); server != service.options.Self.ID {
			service.relocateViewer(message.ViewerId, server)
		}
	}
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
	case s.reservations <- reservation{from: from, viewer: viewer}:
	default:
		s.metrics.droppedMessages.Inc()
	}
}
