package delivery

import (
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/token"
)

const (
	// maxMovesPerRound limits planned moves to 512 a second.
	maxMovesPerRound = 256
	// moveRetryInterval exceeds the time that a target takes to answer a Reserve message.
	moveRetryInterval = 3 * time.Second
	// reservationLifetime is how long a reserved slot is trusted. It is below slotIdleTimeout.
	reservationLifetime = 8 * time.Second
)

// listMoves marks and returns the viewers that should move: all on a draining server, those of
// draining replicas, and enough others to end an excess of reservations.
// The excess outranks new viewers elsewhere, because it occupies the reservation for repair.
func (t *slotTable) listMoves(now time.Time) []admissionRequest {
	t.mu.Lock()
	defer t.mu.Unlock()
	isServerDraining, excessBps := t.budget.GetLoad().Draining, t.budget.GetExcessBps()
	drainingAudiences := make(map[*audience]bool)
	for _, watching := range t.audiences {
		if watching.replica.IsDraining() {
			drainingAudiences[watching] = true
		}
	}
	if !isServerDraining && excessBps == 0 && len(drainingAudiences) == 0 {
		return nil
	}
	for _, candidate := range t.slots {
		if candidate.isMoving(now) {
			excessBps -= candidate.bitrateBps
		}
	}
	var moves []admissionRequest
	for _, candidate := range t.slots {
		if len(moves) == maxMovesPerRound {
			break
		}
		if candidate.isMoving(now) || !candidate.isActive(now) {
			continue
		}
		kind := placement.ViewerMoving
		if isServerDraining || excessBps > 0 {
			kind = placement.ViewerDisplaced
		} else if !drainingAudiences[candidate.audience] {
			continue
		}
		excessBps -= candidate.bitrateBps
		candidate.moveRequestedAt, candidate.moveTarget = now, ""
		moves = append(moves, admissionRequest{
			claims: token.Claims{ViewerID: candidate.viewerID}, kind: kind,
			stream: candidate.audience.stream, region: candidate.region,
		})
	}
	return moves
}

func (s *slot) isMoving(now time.Time) bool {
	if s.moveTarget != "" {
		return now.Sub(s.moveRequestedAt) < reservationLifetime
	}
	return now.Sub(s.moveRequestedAt) < moveRetryInterval
}

// isActive reports whether the viewer is likely to send another request. A reservation for a
// viewer that has gone silent would only waste the target's capacity, and one that has not arrived
// could be sent back to the slot that it is about to give up.
func (s *slot) isActive(now time.Time) bool {
	return s.isAnnounced && !s.awaitsViewer && (s.sessionCount > 0 || now.Sub(s.idleSince) < moveRetryInterval)
}

// setMoveTarget records a reservation on target, if the viewer still waits for one for stream.
func (t *slotTable) setMoveTarget(viewerID uint64, stream string, target cluster.NodeID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	moving := t.slots[viewerID]
	if moving != nil && moving.audience.stream == stream && moving.moveTarget == "" {
		moving.moveTarget = target
	}
}

// relocateSlot records that the viewer's only slot is on server, or that the viewer has left if
// server is "". It returns another server that may still hold a slot for the viewer, or "".
func (t *slotTable) relocateSlot(now time.Time, viewerID uint64, server cluster.NodeID) cluster.NodeID {
	t.mu.Lock()
	defer t.mu.Unlock()
	record := t.renewRecord(now, viewerID)
	other := record.forwardTarget
	record.forwardTarget, record.expiredLink = server, nil
	if relocated := t.slots[viewerID]; relocated != nil {
		other = relocated.moveTarget
		t.removeSlot(relocated)
	}
	if server == "" {
		delete(t.records, viewerID)
	}
	if other == server {
		return ""
	}
	return other
}
