package delivery

import (
	"context"

	"google.golang.org/protobuf/proto"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/delivery/deliverypb"
)

const slotProtocol = "slots"

// sendMessage may lose message: a move and a notice are repeated, and a surplus slot expires.
func (s *Service) sendMessage(to cluster.NodeID, message *deliverypb.SlotMessage) {
	if !s.messenger.SendMessage(to, message, nil) {
		s.metrics.droppedMessages.Inc()
	}
}

// HandleDisconnect implements peer.Handler.
func (*Service) HandleDisconnect(cluster.NodeID) {}

// NeedsSession implements peer.RetentionHandler.
func (*Service) NeedsSession(cluster.NodeID) bool { return false }

// HandleMessage implements peer.Handler.
func (s *Service) HandleMessage(from cluster.NodeID, header, _ []byte) {
	var message deliverypb.SlotMessage
	if err := proto.Unmarshal(header, &message); err != nil {
		s.options.Logger.Warn("slot message is malformed", "peer", from, "error", err)
		return
	}
	switch kind := message.Kind.(type) {
	case *deliverypb.SlotMessage_Reserve:
		s.queueMoveStep(func(ctx context.Context) { s.reserveSlot(ctx, from, message.ViewerId, kind.Reserve) })
	case *deliverypb.SlotMessage_Reserved:
		// If the viewer no longer needs the reservation, that expires as an idle slot.
		s.slots.updateSlot(message.ViewerId, func(moving *slot) {
			if string(moving.audience.key) == kind.Reserved.Stream {
				moving.lease.ConfirmMove(from)
				moving.departure.takeAbandonedTarget(from)
			}
		})
	case *deliverypb.SlotMessage_FirstServer:
		s.slots.updateSlot(message.ViewerId, func(arrived *slot) { arrived.firstServer = cluster.NodeID(kind.FirstServer.Server) })
	case *deliverypb.SlotMessage_LostBodies:
		s.recordLostBodies(from, kind.LostBodies.ViewerIds)
	case *deliverypb.SlotMessage_Registrations:
		s.recordRegistrations(from, kind.Registrations.Slots)
	case *deliverypb.SlotMessage_Competitor:
		s.contestSlot(message.ViewerId, cluster.NodeID(kind.Competitor.Server))
	case *deliverypb.SlotMessage_Contest:
		s.handleContest(message.ViewerId, rankedSlot{from, kind.Contest.Rank})
	case *deliverypb.SlotMessage_Relocated:
		s.handleRelocated(message.ViewerId, from, cluster.NodeID(kind.Relocated.Server))
	}
}
