package delivery

import (
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/egress"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timing"
)

// attachment links one session to a slot. It keeps the audience's replica alive, even if the
// slot is removed or switches stream meanwhile. The zero value is attached to nothing.
type attachment struct {
	slot     *slot
	audience *audience
	// The other fields are copies of the slot's state when the session began.
	link          linkEstimate
	bitrateBps    int64
	moveTarget    cluster.NodeID
	pace          viewerPace
	highestNumber uint64
}

// attachSession is called with slotTable.mu held. A reservation is no request of the viewer, so it
// says nothing about its link or progress.
func (s *slot) attachSession(now time.Time, isReservation bool) attachment {
	s.sessionCount++
	s.audience.referenceCount++
	s.awaitsViewer = isReservation
	if isReservation {
		s.moveTarget = "" // That server may be the one that the viewer is about to leave.
	} else {
		s.link.observeRequest(now, s.audience.getDeclaredBitrate())
	}
	if now.Sub(s.moveRequestedAt) > reservationLifetime {
		s.moveTarget = ""
	}
	return attachment{slot: s, audience: s.audience, link: s.link, bitrateBps: s.bitrateBps, moveTarget: s.moveTarget, pace: s.pace, highestNumber: s.highestNumber}
}

func (t *slotTable) detachSession(now time.Time, attached attachment) {
	t.mu.Lock()
	defer t.mu.Unlock()
	attached.slot.idleSince = now
	if attached.slot.sessionCount--; attached.slot.sessionCount == 0 && !attached.slot.isAnnounced {
		t.removeSlot(attached.slot)
	}
	t.releaseAudience(attached.audience)
}

// announceSlot makes the slot outlive its sessions. The first call returns the server, if any,
// that must be told to drop its slot for the same viewer.
func (t *slotTable) announceSlot(attached attachment) (previousServer cluster.NodeID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	previousServer = attached.slot.previousServer
	attached.slot.isAnnounced, attached.slot.previousServer = true, ""
	return previousServer
}

// claimSegment reports whether the session may send segment number. If it may not, the slot
// accepts the numbers above highestNumber.
func (t *slotTable) claimSegment(now time.Time, attached attachment, number uint64) (isClaimed bool, highestNumber uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if attached.slot.audience != attached.audience {
		// The slot was removed or has switched stream since this request arrived.
		return attached.slot.spendExtraCredit(now, switchCost), number
	}
	return attached.slot.claimSegment(now, number), attached.slot.highestNumber
}

// claimNamedSegment is claimSegment for a player that names its segments. Such a player may ask
// for old segments, each of which costs its duration, so it cannot replay the window as live
// traffic. It also reports whether requested is the first segment of the slot.
func (t *slotTable) claimNamedSegment(now time.Time, attached attachment, requested *segment.Segment) (isClaimed, isFirst bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	claiming := attached.slot
	isOld := now.Sub(requested.SavedAt) > deliveryBudget
	if claiming.audience != attached.audience || (isOld && !claiming.spendExtraCredit(now, requested.Duration)) {
		return false, false
	}
	isFirst = claiming.highestNumber == 0
	if isOld {
		claiming.highestNumber = max(claiming.highestNumber, requested.Number)
		return true, isFirst
	}
	return claiming.claimSegment(now, requested.Number), isFirst
}

// recordTransfer notes that sent has been written according to timeline.
func (t *slotTable) recordTransfer(attached attachment, timeline egress.Timeline, sent *segment.Segment) {
	t.mu.Lock()
	defer t.mu.Unlock()
	attached.slot.pace.chargeReservation(min(timing.ComputeTransferTime(len(sent.Body), attached.bitrateBps), sent.Duration))
	// With a second session, the time of the next request says nothing about this transfer.
	if attached.slot.sessionCount == 1 {
		attached.slot.link.pending = timeline
	}
}

func (t *slotTable) updateLink(updated *slot, update func(*linkEstimate)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	update(&updated.link)
}

// updateBitrate changes the reservation to bitrateBps, and reports whether it fits. Only a rise of
// declaredBps needs admission. A measured rise stops other admissions and may start planned moves.
func (t *slotTable) updateBitrate(attached attachment, bitrateBps, declaredBps int64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	updated := attached.slot
	if updated.audience != attached.audience {
		return true
	}
	if declaredBps > updated.bitrateBps {
		return t.changeBitrate(updated, bitrateBps)
	}
	t.budget.ForceBitrate(updated.bitrateBps, bitrateBps)
	updated.bitrateBps = bitrateBps
	return true
}

// dropSlot removes the slot of a viewer that was redirected without a reservation.
func (t *slotTable) dropSlot(viewerID uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if dropped := t.slots[viewerID]; dropped != nil {
		t.removeSlot(dropped)
	}
}
