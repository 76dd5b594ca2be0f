package delivery

import (
	"errors"
	"math"
	"net/netip"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/delivery/admission"
	"bitlark.example/bitlark/internal/delivery/replica"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/token"
)

var (
	errServerFull   = errors.New("server has no capacity for the viewer")
	errAddressLimit = errors.New("client address has its share of the server")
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

// admissionRequest is a viewer that asks for a slot, or for another stream in its slot.
type admissionRequest struct {
	// claims has only ViewerID if the viewer has no authentic token.
	claims  token.Claims
	kind    placement.ViewerKind
	stream  string
	region  string
	address netip.Addr
	// isReservation is true if another server asks, ahead of a planned move.
	isReservation bool
}

func newSlotTable(options *Options) *slotTable {
	return &slotTable{
		options:   options,
		budget:    admission.NewBudget(options.Self.CapacityBps),
		addresses: make(admission.AddressTable),
		audiences: make(map[string]*audience),
		forwards:  make(map[uint64]forward),
	}
}

// lockSlot returns the viewer's slot with its lock held, or nil if the viewer has none.
func (t *slotTable) lockSlot(viewerID uint64) *slot {
	value, found := t.slots.Load(viewerID)
	if !found {
		return nil
	}
	locked := value.(*slot)
	if locked.mu.Lock(); locked.audience == nil {
		locked.mu.Unlock()
		return nil
	}
	return locked
}

// resumeSlot attaches a request to the viewer's slot if that watches viewer.stream. It also
// reports whether the viewer has a slot for any stream.
func (t *slotTable) resumeSlot(now time.Time, viewer *admissionRequest) (attached attachment, hasSlot bool) {
	existing := t.lockSlot(viewer.claims.ViewerID)
	if existing == nil {
		return attachment{}, false
	}
	defer existing.mu.Unlock()
	if existing.audience.stream != viewer.stream {
		return attachment{}, true
	}
	return existing.attachRequest(now, viewer), true
}

// detachRequest ends the request of an attachment. It takes t.mu only to remove a tentative slot.
func (t *slotTable) detachRequest(now time.Time, detached *slot) {
	detached.mu.Lock()
	detached.lease.EndRequest(now)
	isExpired := detached.lease.GetState(now) == admission.LeaseExpired
	detached.mu.Unlock()
	if isExpired {
		t.updateSlot(detached.viewerID, func(current *slot) { t.removeIfExpired(now, current) })
	}
}

// updateSlot calls update with t.mu and the lock of the viewer's slot held, if it has a slot.
func (t *slotTable) updateSlot(viewerID uint64, update func(*slot)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if updated := t.lockSlot(viewerID); updated != nil {
		defer updated.mu.Unlock()
		update(updated)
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

// admitViewer attaches a request to the viewer's slot, after creating it or switching its stream.
// It takes over the reference to source, also when it fails.
func (t *slotTable) admitViewer(now time.Time, viewer *admissionRequest, source *replica.Replica) (attachment, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	joined := t.audiences[viewer.stream]
	if joined == nil {
		joined = &audience{stream: viewer.stream, replica: source, slots: make(map[*slot]struct{})}
		t.audiences[viewer.stream] = joined
		defer t.removeIfEmpty(joined)
	} else {
		source.ReleaseReference()
	}
	admitted, admit := t.lockSlot(viewer.claims.ViewerID), t.switchSlot
	if admitted == nil {
		admitted, admit = &slot{viewerID: viewer.claims.ViewerID}, t.insertSlot
		admitted.mu.Lock()
	}
	defer admitted.mu.Unlock()
	if admitted.audience != joined {
		if err := admit(now, admitted, viewer, joined); err != nil {
			return attachment{}, err
		}
		admitted.audience, joined.slots[admitted] = joined, struct{}{}
		if !viewer.isReservation {
			joined.admittedCount++
		}
		if !viewer.isReservation && viewer.claims.Stream != viewer.stream {
			admitted.enteredAt = now
		}
	}
	return admitted.attachRequest(now, viewer), nil
}

// The remaining methods of this file require t.mu, and the lock of the slot that they are given.

func (t *slotTable) insertSlot(_ time.Time, inserted *slot, viewer *admissionRequest, joined *audience) error {
	inserted.bitrateBps, inserted.address = joined.computeReservedBitrate(), viewer.address
	if t.exceedsAddressShare(viewer.address, viewer.kind, inserted.bitrateBps) {
		return errAddressLimit
	}
	if !t.budget.AdmitViewer(viewer.kind, inserted.bitrateBps) {
		return errServerFull
	}
	if viewer.claims.Server != t.options.Self.ID {
		inserted.previousServer = viewer.claims.Server
	}
	t.addresses.AddUsage(inserted.address, 1, inserted.bitrateBps)
	t.slots.Store(inserted.viewerID, inserted)
	delete(t.forwards, inserted.viewerID)
	return nil
}

// exceedsAddressShare reports whether addedBps fits the server, but not the share of address.
func (t *slotTable) exceedsAddressShare(address netip.Addr, kind placement.ViewerKind, addedBps int64) bool {
	freeBps := t.budget.GetFreeBps(kind)
	return addedBps > 0 && addedBps <= freeBps && !t.addresses.GetUsage(address).CanGrow(kind, freeBps, t.options.MaxSlotsPerAddress)
}

func (t *slotTable) switchSlot(now time.Time, switching *slot, viewer *admissionRequest, joined *audience) error {
	bitrateBps := joined.computeReservedBitrate()
	if t.exceedsAddressShare(switching.address, placement.ViewerDisplaced, bitrateBps-switching.bitrateBps) {
		return errAddressLimit
	}
	// A late request for a reservation must not switch a viewer's stream.
	if viewer.isReservation || !t.canRaise(switching, bitrateBps) {
		return errServerFull
	}
	t.setBitrate(switching, bitrateBps)
	t.leaveAudience(switching)
	var newestNumber uint64
	if newest := joined.replica.GetSnapshot().GetNewest(); newest != nil {
		newestNumber = newest.Number
	}
	switching.progress.history.SwitchStream(now, newestNumber)
	switching.progress.pendingNumber = 0
	switching.lease.CancelMove()
	return nil
}

func (t *slotTable) canRaise(raised *slot, bitrateBps int64) bool {
	return bitrateBps-raised.bitrateBps <= t.budget.GetFreeBps(placement.ViewerDisplaced)
}

func (t *slotTable) setBitrate(changed *slot, bitrateBps int64) {
	t.budget.ForceBitrate(changed.bitrateBps, bitrateBps)
	t.addresses.AddUsage(changed.address, 0, bitrateBps-changed.bitrateBps)
	changed.bitrateBps = bitrateBps
}

func (t *slotTable) removeIfExpired(now time.Time, candidate *slot) bool {
	isExpired := candidate.lease.GetState(now) == admission.LeaseExpired
	if isExpired {
		t.removeSlot(candidate)
	}
	return isExpired
}

func (t *slotTable) removeSlot(removed *slot) {
	t.leaveAudience(removed)
	t.budget.ReleaseViewer(removed.bitrateBps)
	t.addresses.AddUsage(removed.address, -1, -removed.bitrateBps)
	t.slots.Delete(removed.viewerID)
}

func (t *slotTable) leaveAudience(leaving *slot) {
	delete(leaving.audience.slots, leaving)
	t.removeIfEmpty(leaving.audience)
	leaving.audience = nil
}

func (t *slotTable) removeIfEmpty(candidate *audience) {
	if len(candidate.slots) == 0 {
		delete(t.audiences, candidate.stream)
		candidate.replica.ReleaseReference()
	}
}
