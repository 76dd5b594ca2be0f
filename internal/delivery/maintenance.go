package delivery

import (
	"context"
	"maps"
	"time"

	"bitlark.example/bitlark/internal/delivery/admission"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/timeouts"
)

const (
	maintenanceInterval = timeouts.ProofInterval
	// maxMovesPerRound limits planned moves to 512 a second.
	maxMovesPerRound = 256
	// returnRoundCount is the number of rounds between two attempts to move a viewer into its own
	// region. It is odd, so that the odd viewer IDs spread over all rounds.
	returnRoundCount = 31
)

// maintainSlots removes what has expired at now, makes reservations follow the measured bitrates, starts
// planned moves and repeats the notices of lost bodies.
func (s *Service) maintainSlots(now time.Time, round uint64) {
	load, table, lost := s.GetLoad(), s.slots, lostBodies{}
	defer s.announceLostBodies(lost)
	hasAdmissionHold, repairBps := s.options.Router.HasWaitingViewers(s.options.Self.Region), s.options.GetRepairBps()
	table.mu.Lock()
	defer table.mu.Unlock()
	table.budget.UpdateDisplacedDemand(now)
	maps.DeleteFunc(table.forwards, func(_ uint64, entry forward) bool { return now.After(entry.expiresAt) })
	liveBps, movingBps := s.options.GetCopyBps(), int64(0)
	for _, watching := range table.audiences {
		declaredBps, reservedBps := watching.getDeclaredBitrate(), watching.computeReservedBitrate()
		for visited := range watching.slots {
			visited.mu.Lock()
			if table.removeIfExpired(now, visited) {
				s.metrics.expiredSlots.Inc()
			} else if visited.lease.IsMoving(now) {
				movingBps += visited.bitrateBps
			} else if visited.bitrateBps != reservedBps && visited.isValid() {
				table.budget.ForceBitrate(visited.bitrateBps, reservedBps)
				table.addresses.AddUsage(visited.address, 0, reservedBps-visited.bitrateBps)
				visited.bitrateBps = reservedBps
			}
			lost.addSlot(visited)
			visited.mu.Unlock()
		}
		liveBps += int64(len(watching.slots)) * declaredBps
	}
	s.options.Scheduler.SetReservedRates(liveBps, repairBps)
	excessBps := table.budget.GetExcessBps() - movingBps
	if load.Draining {
		excessBps = load.ViewerBps + 1
	} else if hasAdmissionHold { // Viewers without a slot need the capacity more.
		excessBps = 0
	}
	// A move costs a handshake, so a server that lacks CPU time starts only those of its own drain.
	if load.Draining || !s.options.IsSaturated() {
		s.startMoves(now, round, excessBps)
	}
}

// removeIfExpired requires t.mu and the lock of candidate.
func (t *slotTable) removeIfExpired(now time.Time, candidate *slot) bool {
	isExpired := candidate.lease.GetState(now) == admission.LeaseExpired
	if isExpired {
		t.removeSlot(candidate)
	}
	return isExpired
}

// startMoves moves viewers with excessBps, those of draining replicas, and some of other regions. It requires s.slots.mu.
func (s *Service) startMoves(now time.Time, round uint64, excessBps int64) {
	self, moveCount := &s.options.Self, 0
	startMove := func(visited *slot) {
		move := placement.RouteRequest{
			Stream: visited.audience.stream, Region: visited.region, Kind: placement.ViewerMoving, ViewerID: visited.viewerID,
			ExcludedServer: self.ID, IsReturning: excessBps <= 0 && !visited.audience.replica.IsDraining(),
		}
		isReturnDue := visited.region != self.Region && (visited.viewerID+round)%returnRoundCount == 0
		if move.IsReturning && !isReturnDue || moveCount == maxMovesPerRound || !visited.lease.CanMove(now) {
			return
		}
		if excessBps > 0 {
			move.Kind = placement.ViewerDisplaced
		}
		moveCount++
		excessBps -= visited.bitrateBps
		visited.lease.RequestMove(now)
		s.requestMove(move, visited.address)
	}
	for _, watching := range s.slots.audiences {
		for visited := range watching.slots {
			visited.applyUpdate(startMove)
		}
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
