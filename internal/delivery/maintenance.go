package delivery

import (
	"maps"
	"time"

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

// visitSlots calls visit for each slot, with its lock held. The caller holds slotTable.mu.
func (a *audience) visitSlots(visit func(*slot)) {
	for visited := range a.slots {
		visited.mu.Lock()
		visit(visited)
		visited.mu.Unlock()
	}
}

// refreshSlots removes what has expired at now, and makes reservations follow the measured bitrates.
// It returns the number of removed slots, and the sum of the declared bitrates of the others.
func (t *slotTable) refreshSlots(now time.Time) (expiredCount int, declaredBps int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.budget.UpdateDisplacedDemand(now)
	maps.DeleteFunc(t.forwards, func(_ uint64, entry forward) bool { return now.After(entry.expiresAt) })
	for _, watching := range t.audiences {
		streamBps, reservedBps := watching.getDeclaredBitrate(), watching.computeReservedBitrate()
		watching.visitSlots(func(visited *slot) {
			if t.removeIfExpired(now, visited) {
				expiredCount++
			} else if visited.bitrateBps != reservedBps && visited.bitrateBps >= streamBps { // See followBitrate.
				t.setBitrate(visited, reservedBps)
			}
		})
		declaredBps += int64(len(watching.slots)) * streamBps
	}
	return expiredCount, declaredBps
}

// startMoves returns the lookups for the viewers that should move in this round: all of a draining
// server, enough to end an excess of reservations, those of draining replicas, and some of other
// regions. A move costs a handshake, so a server that lacks CPU time starts only those of its own drain.
func (t *slotTable) startMoves(now time.Time, round uint64) (moves []placement.RouteRequest) {
	self := t.options.Self
	hasAdmissionHold := t.options.Router.HasWaitingViewers(self.Region)
	t.mu.Lock()
	defer t.mu.Unlock()
	isServerDraining, excessBps := t.budget.GetLoad().Draining, t.budget.GetExcessBps()
	if !isServerDraining && t.options.IsSaturated() {
		return nil
	}
	if hasAdmissionHold { // Viewers without a slot need the capacity more.
		excessBps = 0
	} else if excessBps > 0 {
		excessBps -= t.sumMovingBps(now)
	}
	for _, watching := range t.audiences {
		watching.visitSlots(func(visited *slot) {
			isUrgent := isServerDraining || excessBps > 0
			isReturning := !isUrgent && !watching.replica.IsDraining()
			if isReturning && (visited.region == "" || visited.region == self.Region || (visited.viewerID+round)%returnRoundCount != 0) {
				return
			}
			if len(moves) == maxMovesPerRound || !visited.lease.CanMove(now) {
				return
			}
			move := placement.RouteRequest{
				Stream: watching.stream, Region: visited.region, Kind: placement.ViewerMoving, ViewerID: visited.viewerID,
				ExcludedServer: self.ID, IsReturning: isReturning,
			}
			if isUrgent {
				move.Kind = placement.ViewerDisplaced
			}
			excessBps -= visited.bitrateBps
			visited.lease.RequestMove(now)
			moves = append(moves, move)
		})
	}
	return moves
}

func (t *slotTable) sumMovingBps(now time.Time) (movingBps int64) {
	for _, watching := range t.audiences {
		watching.visitSlots(func(visited *slot) {
			if visited.lease.IsMoving(now) {
				movingBps += visited.bitrateBps
			}
		})
	}
	return movingBps
}
