package delivery

import (
	"time"

	"google.golang.org/protobuf/proto"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/delivery/admission"
	"bitlark.example/bitlark/internal/delivery/deliverypb"
)

const slotProtocol = "slots"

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
		service.slots.updateSlot(message.ViewerId, func(moving *slot) {
			if moving.audience.stream == kind.Reserved.Stream {
				moving.lease.ConfirmMove(from)
			}
		})
	case *deliverypb.SlotMessage_BodyReset:
		hasResumed := false
		service.slots.updateSlot(message.ViewerId, func(held *slot) {
			state := held.lease.GetState(time.Now())
			hasResumed = state != admission.LeaseReserved && state != admission.LeaseExpired
		})
		if !hasResumed {
			service.recordReset(message.ViewerId, kind.BodyReset.JoinKey)
		}
	case *deliverypb.SlotMessage_Relocated:
		if server := cluster.NodeID(kind.Relocated.Server); server != service.options.Self.ID {
			service.relocateViewer(message.ViewerId, server)
		}
	}
}
