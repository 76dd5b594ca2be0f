package delivery

import (
	"context"
	"net/netip"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/delivery/admission"
	"bitlark.example/bitlark/internal/delivery/deliverypb"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/token"
)

// requestMove asks the server that the directory names to reserve a slot for the viewer at address.
func (s *Service) requestMove(move placement.RouteRequest, address netip.Addr) {
	s.queueMoveStep(func(ctx context.Context) {
		if target, _ := s.routeViewer(ctx, move); target.Role == cluster.RoleServer {
			reserve := &deliverypb.Reserve{Stream: move.Stream, Urgent: move.Kind == placement.ViewerDisplaced, Address: address.AsSlice()}
			s.sendMessage(target.ID, &deliverypb.SlotMessage{ViewerId: move.ViewerID, Kind: &deliverypb.SlotMessage_Reserve{Reserve: reserve}})
		}
	})
}

// reserveSlot admits a viewer that is still on server from, and replies once the replica is current.
func (s *Service) reserveSlot(ctx context.Context, from cluster.NodeID, viewerID uint64, reserve *deliverypb.Reserve) {
	session := Session{
		SessionRequest: SessionRequest{Stream: reserve.Stream, Hops: 1}, service: s, receivedAt: time.Now(),
		claims: token.Claims{ViewerID: viewerID, Stream: reserve.Stream}, kind: placement.ViewerMoving, isReservation: true,
	}
	if session.address, _ = netip.AddrFromSlice(reserve.Address); reserve.Urgent {
		session.kind = placement.ViewerDisplaced
	}
	if !session.attachSlot(s.slots.getSlot(viewerID)) && session.admitViewer(ctx) != nil {
		return
	}
	defer session.Close()
	if _, err := session.waitForProof(ctx, true); err != nil || !reserve.Urgent && session.slot.audience.replica.IsDraining() {
		return
	}
	session.slot.applyUpdate(func(reserved *slot) { reserved.lease.CommitState(admission.LeaseReserved) })
	reserved := &deliverypb.Reserved{Stream: reserve.Stream}
	s.sendMessage(from, &deliverypb.SlotMessage{ViewerId: viewerID, Kind: &deliverypb.SlotMessage_Reserved{Reserved: reserved}})
}

// completeMove returns a *Redirect if another server has reserved a slot for the viewer.
func (s *Session) completeMove() error {
	redirect := s.redirectToSlot(s.moveTarget, api.RedirectReasonMove)
	if redirect != nil {
		s.service.relocateViewer(s.slot.viewerID, s.moveTarget)
	}
	return redirect
}
