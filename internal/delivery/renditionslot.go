package delivery

import (
	"time"

	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/replica"
	"bitlark.example/bitlark/internal/timeouts"
)

// A slot belongs to the audience of the rendition that its latest request has named. It keeps its identity, its history and its
// server at a change, because all renditions have the same numbers. A rise needs the capacity of a new viewer, so that
// it takes nothing from the reserve for a failure. The server never chooses a lower rendition than the slot has.

// keptReservationDuration is how long a viewer can return to a higher rendition on a full server.
const keptReservationDuration = timeouts.SlotLease

// keptReservation postpones the release of a slot's bitrate.
type keptReservation struct {
	bitrateBps int64
	expiresAt  time.Time
}

func (k keptReservation) isActive(now time.Time) bool { return now.Before(k.expiresAt) }

// canReserve reports whether raised may grow to bitrateBps.
func (t *slotTable) canReserve(raised *slot, bitrateBps int64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	raised.mu.Lock()
	defer raised.mu.Unlock()
	return t.hasRoomToGrow(raised, bitrateBps)
}

// hasRoomToGrow requires t.mu and the lock of raised.
func (t *slotTable) hasRoomToGrow(raised *slot, bitrateBps int64) bool {
	addedBps := bitrateBps - raised.bitrateBps
	return addedBps <= t.budget.GetFreeBps(placement.ViewerNew) && !t.exceedsAddressShare(raised.address, placement.ViewerNew, addedBps)
}

// cancelMoveForRise ends a move whose target has reserved only the slot's present rendition, and reports whether the slot may rise.
// The rise of a request that is being redirected is decided by the target. It requires s.slot.mu.
func (s *Session) cancelMoveForRise(now time.Time, isForced bool) (mayRise bool) {
	if s.moveTarget != "" || s.slot.lease.GetMoveTarget(now) == "" {
		return true
	}
	if s.slot.departure.returnCount >= maxReturnCount {
		return isForced
	}
	s.slot.departure.returnCount++
	s.slot.lease.CancelMove()
	return true
}

// changeRendition moves the slot of session to the audience of source, and reports whether it has. It takes over the reference to source.
func (t *slotTable) changeRendition(session *Session, source *replica.Replica, isForced bool) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	joined := t.ensureAudience(session.Stream, source)
	moved, now := session.slot, time.Now()
	defer t.removeIfEmpty(joined)
	moved.mu.Lock()
	defer moved.mu.Unlock()
	left, reservedBps := moved.audience, joined.computeReservedBitrate()
	fits := t.hasRoomToGrow(moved, reservedBps)
	if _, isLinked := left.slots[moved]; !isLinked || !fits && !isForced {
		return false
	}
	if joined.getDeclaredBitrate() > left.getDeclaredBitrate() && !session.cancelMoveForRise(now, isForced) {
		return false
	}
	session.audience = joined
	if left == joined { // A concurrent request has moved it.
		return true
	}
	direction := "up"
	if leftBps := left.getDeclaredBitrate(); joined.getDeclaredBitrate() < leftBps {
		direction = "down"
		session.hasLoweredRendition = true
		if !moved.kept.isActive(now) || leftBps >= moved.kept.bitrateBps {
			moved.kept = keptReservation{leftBps, now.Add(keptReservationDuration)}
		}
	}
	session.service.metrics.renditionChanges.WithLabelValues(direction).Inc()
	if fits && reservedBps > moved.bitrateBps {
		t.resizeSlot(moved, reservedBps, reservedBps)
	}
	t.endArrival(moved)
	delete(left.slots, moved)
	moved.setWatchingState(false, moved.hasVideo)
	moved.audience = joined
	joined.slots[moved] = struct{}{}
	moved.setWatchingState(true, moved.hasVideo)
	moved.grantedBps = min(joined.getDeclaredBitrate(), moved.bitrateBps)
	moved.streamedUntil, moved.namedParts = bytePosition{}, nil // Both describe bytes of the former rendition.
	t.removeIfEmpty(left)
	return true
}
