package delivery

import (
	"math"
	"net/netip"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/delivery/admission"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/replica"
)

// slotTable is the admission state of a server. Its methods do not block.
type slotTable struct {
	options *Options
	// A request of an admitted viewer reads slotIndex without mu.
	slotIndex

	mu            sync.Mutex // Guards the fields below, and changes to slotIndex.
	sampledAt     time.Time  // Of the last maintenance.
	budget        *admission.Budget
	addresses     admission.AddressTable
	audiences     map[cluster.ReplicaKey]*audience
	forwards      map[uint64]forward      // By viewer ID.
	releasedSlots map[uint64]releasedSlot // By viewer ID.
	absences      map[uint64]absence      // By viewer ID.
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

// insertSlot attaches session to a new slot, or returns a cause. If the viewer has another slot, that is a
// pending switch. It takes over the reference to source, also when it fails.
func (t *slotTable) insertSlot(session *Session, source *replica.Replica) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	joined := t.ensureAudience(session.Stream, source)
	defer t.removeIfEmpty(joined)
	current := t.getSlot(session.claims.ViewerID)
	if session.attachSlot(current) { // A concurrent request has inserted it.
		return nil
	}
	inserted := &slot{
		viewerID: session.claims.ViewerID, stream: joined.stream, audience: joined, address: session.address,
		bitrateBps: joined.computeReservedBitrate(), createdAt: time.Now(), enteredAt: session.enteredAt,
	}
	inserted.grantedBps = min(joined.getDeclaredBitrate(), inserted.bitrateBps)
	// After a 204, the token of a switch names the new stream.
	if session.claims.Stream != session.Stream || session.after == 0 && !session.Policy.KeepsToken && !session.isReservation {
		inserted.enteredAt = inserted.createdAt
	}
	var err error
	switch {
	case current == nil:
		err = t.admitSlot(inserted, session)
	case session.isReservation: // A late request for a reservation must not switch a viewer's stream.
		return causeFull
	case session.attachSlot(current.pendingSwitch.replacement):
		return nil
	default:
		current.applyUpdate(func(current *slot) { err = t.beginSwitch(current, inserted) })
	}
	if err == nil {
		inserted.applyUpdate(session.beginRequest)
	}
	return err
}

// commitSlot makes committed outlive its requests, and completes the switch to it. It returns the servers
// that this one knows to have another slot of the viewer. Any of them may be "".
func (t *slotTable) commitSlot(committed *slot) (otherServers [2]cluster.NodeID, isCommitted bool) {
	t.updateSlot(committed.viewerID, func(current *slot) {
		if current.pendingSwitch.replacement == committed {
			committed.mu.Lock()
			defer committed.mu.Unlock()
			t.completeSwitch(current)
		} else if current != committed {
			return
		}
		committed.lease.CommitState(admission.LeaseActive)
		t.endArrival(committed)
		t.endAbsence(committed.viewerID)
		if committed.isResuming {
			committed.isResuming = false
			t.budget.RecordCompletedResume(committed.bitrateBps)
		}
		if committed.rank == 0 {
			committed.rank = newRank()
		}
		otherServers, isCommitted = [...]cluster.NodeID{committed.formerServer, t.forwards[committed.viewerID].target}, true
		committed.formerServer = ""
		delete(t.forwards, committed.viewerID)
	})
	return otherServers, isCommitted
}

// The remaining methods of this file require t.mu.

// ensureAudience takes over the reference to source. The caller ends with removeIfEmpty.
func (t *slotTable) ensureAudience(stream string, source *replica.Replica) *audience {
	key := source.GetKey()
	if t.audiences[key] == nil {
		t.audiences[key] = &audience{key: key, stream: stream, replica: source, slots: make(map[*slot]struct{})}
	} else {
		source.ReleaseReference()
	}
	return t.audiences[key]
}

// admitSlot reserves capacity for the slot of a viewer that has none, or returns a cause.
func (t *slotTable) admitSlot(admitted *slot, session *Session) error {
	if t.exceedsAddressShare(admitted.address, session.kind, admitted.bitrateBps) {
		return causeAddressLimit
	}
	if !t.budget.AdmitViewer(session.kind, admitted.bitrateBps) {
		return causeFull
	}
	admitted.isArriving = session.isReservation
	if admitted.isArriving {
		admitted.audience.arrivingCount++
	} else {
		admitted.audience.admittedCount++
	}
	admitted.isResuming = session.isResume()
	t.restoreCredit(admitted)
	t.linkSlot(admitted)
	return nil
}

func (t *slotTable) endArrival(arrived *slot) {
	if arrived.isArriving {
		arrived.isArriving = false
		arrived.audience.arrivingCount--
	}
}

func (t *slotTable) linkSlot(linked *slot) {
	linked.audience.slots[linked] = struct{}{}
	linked.setWatchingState(true, linked.hasVideo)
	t.addresses.AddUsage(linked.address, 1, linked.bitrateBps)
	t.storeSlot(linked)
}

// exceedsAddressShare reports whether addedBps fits the server, but not the share of address.
func (t *slotTable) exceedsAddressShare(address netip.Addr, kind placement.ViewerKind, addedBps int64) bool {
	freeBps := t.budget.GetFreeBps(kind)
	return addedBps > 0 && addedBps <= freeBps && !t.addresses.GetUsage(address).CanGrow(kind, freeBps, t.options.MaxSlotsPerAddress)
}

// removeSlot and unlinkSlot also require the slot's lock. Only the former releases its reservation.
func (t *slotTable) removeSlot(removed *slot) {
	t.cancelSwitch(removed)
	t.unlinkSlot(removed)
	t.budget.ReleaseViewer(removed.bitrateBps)
	t.deleteSlot(removed.viewerID)
}

func (t *slotTable) unlinkSlot(removed *slot) {
	removed.markRemoved()
	watched := t.newWatchTimeSum(time.Now(), removed.stream)
	t.countWatchTime(&watched, removed)
	watched.flushSum()
	t.endArrival(removed)
	t.addresses.AddUsage(removed.address, -1, -removed.bitrateBps)
	delete(removed.audience.slots, removed)
	removed.setWatchingState(false, removed.hasVideo)
	t.removeIfEmpty(removed.audience)
}

func (t *slotTable) removeIfEmpty(candidate *audience) {
	if len(candidate.slots) == 0 && candidate.pendingSwitchCount == 0 && t.audiences[candidate.key] == candidate {
		delete(t.audiences, candidate.key)
		candidate.replica.ReleaseReference()
	}
}
