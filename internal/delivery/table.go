package delivery

import (
	"math"
	"net/netip"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/delivery/admission"
	"bitlark.example/bitlark/internal/delivery/replica"
	"bitlark.example/bitlark/internal/placement"
)

// slotTable is the admission state of a server. Its methods do not block.
type slotTable struct {
	options *Options
	// slots maps a viewer ID to its *slot. A request of an admitted viewer reads it without mu.
	slots sync.Map

	mu        sync.Mutex // Guards the fields below, and changes to slots.
	budget    *admission.Budget
	addresses admission.AddressTable
	audiences map[string]*audience
	forwards  map[uint64]forward // By viewer ID.
}

// getSlot returns nil if the viewer has no slot.
func (t *slotTable) getSlot(viewerID uint64) *slot {
	value, _ := t.slots.Load(viewerID)
	found, _ := value.(*slot)
	return found
}

// updateSlot calls update with t.mu and the lock of the viewer's slot held, if it has a slot.
func (t *slotTable) updateSlot(viewerID uint64, update func(*slot)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if updated := t.getSlot(viewerID); updated != nil {
		updated.applyUpdate(update)
	}
}

// updateBudget calls update with t.mu held, on a Budget that has the current CPU state.
func (t *slotTable) updateBudget(update func(*admission.Budget)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.budget.SetSaturated(t.options.IsSaturated())
	update(t.budget)
}

// checkCapacity reports whether a viewer of kind may fit, and counts a refusal if it cannot.
func (t *slotTable) checkCapacity(kind placement.ViewerKind) (hasCapacity bool) {
	t.updateBudget(func(budget *admission.Budget) {
		hasCapacity = budget.GetFreeBps(kind) > 0 || budget.AdmitViewer(kind, math.MaxInt64)
	})
	return hasCapacity
}

// insertSlot attaches session to a new slot, which replaces any that its viewer has, or returns a cause.
// It takes over the reference to source, also when it fails.
func (t *slotTable) insertSlot(session *Session, source *replica.Replica) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	joined := t.audiences[session.Stream]
	if joined == nil {
		joined = &audience{stream: session.Stream, replica: source, slots: make(map[*slot]struct{})}
		t.audiences[session.Stream] = joined
		defer t.removeIfEmpty(joined)
	} else {
		source.ReleaseReference()
	}
	previous := t.getSlot(session.claims.ViewerID)
	if session.attachSlot(previous) { // A concurrent request has inserted it.
		return nil
	}
	inserted := &slot{viewerID: session.claims.ViewerID, audience: joined, address: session.address, bitrateBps: joined.computeReservedBitrate()}
	if previous != nil {
		if err := t.replaceSlot(previous, inserted, session); err != nil {
			return err
		}
	} else if t.exceedsAddressShare(inserted.address, session.kind, inserted.bitrateBps) {
		return causeAddressLimit
	} else if !t.budget.AdmitViewer(session.kind, inserted.bitrateBps) {
		return causeFull
	}
	if session.claims.Stream != session.Stream {
		inserted.enteredAt = time.Now()
	}
	if !session.isReservation {
		joined.admittedCount++
	}
	session.beginRequest(inserted)
	joined.slots[inserted] = struct{}{}
	t.addresses.AddUsage(inserted.address, 1, inserted.bitrateBps)
	t.slots.Store(inserted.viewerID, inserted)
	delete(t.forwards, inserted.viewerID)
	if previous != nil {
		previous.applyUpdate(t.unlinkSlot)
	}
	return nil
}

// The remaining methods of this file require t.mu.

// replaceSlot passes the reservation and the progress of previous to inserted, or returns a cause.
func (t *slotTable) replaceSlot(previous, inserted *slot, session *Session) error {
	previous.mu.Lock()
	defer previous.mu.Unlock()
	if t.exceedsAddressShare(previous.address, placement.ViewerDisplaced, inserted.bitrateBps-previous.bitrateBps) {
		return causeAddressLimit
	}
	// A late request for a reservation must not switch a viewer's stream.
	if session.isReservation || !t.budget.ChangeBitrate(previous.bitrateBps, inserted.bitrateBps) {
		return causeFull
	}
	inserted.address, inserted.viewerProgress = previous.address, previous.viewerProgress
	inserted.lease.CommitState(admission.LeaseActive)
	var newestNumber uint64
	if newest := inserted.audience.replica.GetSnapshot().GetNewest(); newest != nil {
		newestNumber = newest.Number
	}
	inserted.history.SwitchStream(time.Now(), newestNumber)
	return nil
}

// exceedsAddressShare reports whether addedBps fits the server, but not the share of address.
func (t *slotTable) exceedsAddressShare(address netip.Addr, kind placement.ViewerKind, addedBps int64) bool {
	freeBps := t.budget.GetFreeBps(kind)
	return addedBps > 0 && addedBps <= freeBps && !t.addresses.GetUsage(address).CanGrow(kind, freeBps, t.options.MaxSlotsPerAddress)
}

// removeSlot and unlinkSlot also require the slot's lock. Only the former releases its reservation.
func (t *slotTable) removeSlot(removed *slot) {
	t.unlinkSlot(removed)
	t.budget.ReleaseViewer(removed.bitrateBps)
	t.slots.Delete(removed.viewerID)
}

func (t *slotTable) unlinkSlot(removed *slot) {
	removed.isRemoved = true
	t.addresses.AddUsage(removed.address, -1, -removed.bitrateBps)
	delete(removed.audience.slots, removed)
	t.removeIfEmpty(removed.audience)
}

func (t *slotTable) removeIfEmpty(candidate *audience) {
	if len(candidate.slots) == 0 {
		delete(t.audiences, candidate.stream)
		candidate.replica.ReleaseReference()
	}
}
