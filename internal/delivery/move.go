package delivery

import (
	"context"
	"net/netip"
	"time"

	"bitlark.example/bitlark/internal/access/token"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/delivery/admission"
	"bitlark.example/bitlark/internal/delivery/deliverypb"
	"bitlark.example/bitlark/internal/notify"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
)

const (
	// maxMovesPerRound limits planned moves to 512 a second.
	maxMovesPerRound = 256
	// returnRoundCount is the number of rounds between two attempts to move a viewer into its own
	// region. It is odd, so that the odd viewer IDs spread over all rounds.
	returnRoundCount = 31
)

// moveCandidates collects the slots that one round of maintenance may move from a server of region.
type moveCandidates struct {
	round  uint64
	region string
	// isDraining is true if the server waits for the departure of every viewer.
	isDraining bool
	// allowsReturns is false while the handshakes of viewers that return to their region would wait in a queue of the network.
	allowsReturns bool
	// due are on a draining replica, or belong to another region. others move only from an overfull server.
	due, others []*slot
	// movingBps is the rate of the slots whose move has started.
	movingBps int64
	backlog   backlogDemand
}

// addSlot requires added.mu.
func (m *moveCandidates) addSlot(now time.Time, added *slot) {
	m.backlog.addSlot(now, added)
	list := &m.others
	if added.audience.replica.IsDraining() || m.allowsReturns && added.region != m.region && (added.viewerID+m.round)%returnRoundCount == 0 {
		list = &m.due
	}
	if len(*list) < maxMovesPerRound && added.formerServer == "" && m.canMove(now, added) {
		*list = append(*list, added)
	}
}

// canMove requires moved.mu. A viewer that asks rarely needs a move that lasts until its next request, which
// only a drain justifies.
func (m *moveCandidates) canMove(now time.Time, moved *slot) bool {
	return moved.lease.CanMove(now) || m.isDraining && moved.lease.GetState(now) == admission.LeaseActive
}

// startMoves moves the due candidates, and at least excessBps. It requires s.slots.mu.
func (s *Service) startMoves(now time.Time, candidates *moveCandidates, excessBps int64) {
	startMove := func(moved *slot) {
		if !candidates.canMove(now, moved) { // A reservation may have begun since addSlot.
			return
		}
		move := placement.RouteRequest{
			Stream: string(moved.audience.key), Region: moved.region, Kind: placement.ViewerMoving, ViewerID: moved.viewerID,
			ExcludedServer: s.options.Self.ID, IsReturning: excessBps <= 0 && !moved.audience.replica.IsDraining(),
		}
		if excessBps > 0 {
			move.Kind = placement.ViewerDisplaced
		}
		excessBps -= moved.bitrateBps
		moved.departure.beginMove(candidates.isDraining)
		moved.lease.RequestMove(now)
		s.requestMove(move, moved)
	}
	for _, moved := range candidates.due {
		moved.applyUpdate(startMove)
	}
	for index := 0; excessBps > 0 && index < min(len(candidates.others), maxMovesPerRound-len(candidates.due)); index++ {
		candidates.others[index].applyUpdate(startMove)
	}
}

// moveLatePlayers moves the players of a backlog that exceed the link. They ask as new viewers, because a server without that much
// room, or with a backlog of its own, would be as late. It requires s.slots.mu.
func (s *Service) moveLatePlayers(now time.Time, backlog *backlogDemand) {
	excessBps := s.slots.budget.GetCatchUpExcessBps() - backlog.movingBps
	for _, candidate := range backlog.candidates {
		if excessBps <= 0 {
			return
		}
		excessBps -= candidate.requiredBps
		candidate.slot.applyUpdate(func(moved *slot) {
			if moved.lease.CanMove(now) { // startMoves may have chosen it.
				moved.lease.RequestMove(now)
				s.requestMove(placement.RouteRequest{
					Stream: string(moved.audience.key), Region: moved.region, Kind: placement.ViewerNew, ViewerID: moved.viewerID,
					ExcludedServer: s.options.Self.ID, IsPlayer: true,
				}, moved)
			}
		})
	}
}

// queueMoveStep makes Run call step. If the queue is full, the move is retried after timeouts.SilenceTimeout.
func (s *Service) queueMoveStep(step func(context.Context)) {
	select {
	case s.moveSteps <- step:
	default:
		s.metrics.droppedMessages.Inc()
	}
}

// requestMove asks the server that the directory names to reserve a slot for the viewer of moved.
func (s *Service) requestMove(move placement.RouteRequest, moved *slot) {
	s.queueMoveStep(func(ctx context.Context) {
		if target, _, _ := s.routeViewer(ctx, move, timeouts.PathAllowance); target.Role == cluster.RoleServer {
			reserve := &deliverypb.Reserve{Stream: move.Stream, Urgent: move.Kind == placement.ViewerDisplaced, Address: moved.address.AsSlice()}
			if !moved.enteredAt.IsZero() {
				reserve.WatchedNanoseconds = int64(time.Since(moved.enteredAt))
			}
			s.sendMessage(target.ID, &deliverypb.SlotMessage{ViewerId: move.ViewerID, Kind: &deliverypb.SlotMessage_Reserve{Reserve: reserve}})
		}
	})
}

// reserveSlot admits a viewer that is still on server from, and replies once the replica is current and the viewer can connect.
func (s *Service) reserveSlot(ctx context.Context, from cluster.NodeID, viewerID uint64, reserve *deliverypb.Reserve) {
	stream, selector := cluster.SplitReplicaKey(cluster.ReplicaKey(reserve.Stream))
	session := Session{
		SessionRequest: SessionRequest{Stream: stream, Rendition: selector, Hops: 1}, service: s, receivedAt: time.Now(),
		claims: token.Claims{ViewerID: viewerID, Stream: stream}, kind: placement.ViewerMoving, isReservation: true,
	}
	session.address, _ = netip.AddrFromSlice(reserve.Address)
	if reserve.Urgent {
		session.kind = placement.ViewerDisplaced
	}
	if reserve.WatchedNanoseconds > 0 {
		session.enteredAt = session.receivedAt.Add(-time.Duration(reserve.WatchedNanoseconds))
	}
	if !session.attachSlot(s.slots.getSlot(viewerID)) && session.admitViewer(ctx) != nil {
		return
	}
	defer session.Close()
	// The slot may be from an earlier reservation, for another rendition.
	if session.followRendition(ctx) != nil || session.servedRendition != "" {
		return
	}
	if _, err := session.waitForProof(ctx, true); err != nil || !reserve.Urgent && session.audience.replica.IsDraining() {
		return
	}
	if serving := s.options.Serving; serving != nil {
		if timing.WaitForChange(ctx, serving, timeouts.HoldTime) != nil || !notify.IsClosed(serving) {
			return
		}
	}
	session.slot.applyUpdate(func(reserved *slot) {
		reserved.lease.CommitState(admission.LeaseReserved)
		reserved.formerServer, reserved.departure.redirectedTo = from, ""
	})
	reserved := &deliverypb.Reserved{Stream: reserve.Stream}
	s.sendMessage(from, &deliverypb.SlotMessage{ViewerId: viewerID, Kind: &deliverypb.SlotMessage_Reserved{Reserved: reserved}})
}
