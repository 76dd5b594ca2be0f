package delivery

import (
	"net/netip"
	"time"

	"bitlark.example/bitlark/internal/access/token"
	"bitlark.example/bitlark/internal/delivery/selection"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
)

// releasedSlot is what remains of a slot whose viewer has left or changed servers. Without it, a client that
// leaves and returns in a loop would get any number of bodies for one reservation.
type releasedSlot struct {
	// history has the credit with which the viewer returns before expiresAt.
	history   selection.History
	expiresAt time.Time
	// chargedBps counts against the share of address until paidAt, when the slot's rate has covered its bodies.
	address    netip.Addr
	chargedBps int64
	paidAt     time.Time
}

// The methods of this file require t.mu.

// releaseSlot is removeSlot for a slot that may have been in use until now. It requires the slot's lock.
func (t *slotTable) releaseSlot(now time.Time, removed *slot) {
	t.removeSlot(removed)
	t.dischargeAddress(removed.viewerID)
	released := releasedSlot{
		history: removed.history, expiresAt: now.Add(token.Lifetime), address: removed.address, chargedBps: removed.bitrateBps,
		paidAt: timing.GetLater(removed.createdAt.Add(timeouts.SegmentDuration), removed.history.GetFullCreditTime()),
	}
	t.addresses.AddUsage(released.address, 0, released.chargedBps)
	t.releasedSlots[removed.viewerID] = released
	if !now.Before(released.paidAt) {
		t.dischargeAddress(removed.viewerID)
	}
}

// restoreCredit charges the return of a viewer to this server as a switch.
func (t *slotTable) restoreCredit(admitted *slot) {
	if released, isFound := t.releasedSlots[admitted.viewerID]; isFound {
		admitted.history = released.history
		admitted.restartHistory()
	}
}

// dischargeAddress ends the charge of the viewer's released slot, if there is one.
func (t *slotTable) dischargeAddress(viewerID uint64) {
	if released := t.releasedSlots[viewerID]; released.chargedBps != 0 {
		t.addresses.AddUsage(released.address, 0, -released.chargedBps)
		released.chargedBps = 0
		t.releasedSlots[viewerID] = released
	}
}

func (t *slotTable) expireReleasedSlots(now time.Time) {
	for viewerID, released := range t.releasedSlots {
		if !now.Before(released.paidAt) { // That precedes expiresAt.
			t.dischargeAddress(viewerID)
		}
		if now.After(released.expiresAt) {
			delete(t.releasedSlots, viewerID)
		}
	}
}
