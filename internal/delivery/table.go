package delivery

import (
	"errors"
	"net/netip"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/delivery/admission"
	"bitlark.example/bitlark/internal/delivery/replica"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/token"
)

// slotIdleTimeout is how long a slot outlives its last request.
const slotIdleTimeout = 10 * time.Second

var (
	errServerFull   = errors.New("server has no capacity for the viewer")
	errAddressLimit = errors.New("client address has its maximum number of viewers")
)

// slotTable is the admission state of a server. Its methods do not block.
type slotTable struct {
	self               cluster.NodeID
	maxSlotsPerAddress int

	mu            sync.Mutex // Guards the fields below, and every slot and audience.
	budget        *admission.Budget
	slots         map[uint64]*slot
	audiences     map[string]*audience
	addressCounts map[netip.Addr]int
	records       map[uint64]*viewerRecord // By viewer ID.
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
	// isRefused is true once the viewer is certain to be refused for capacity.
	isRefused bool
}

func newSlotTable(self cluster.Member, maxSlotsPerAddress int) *slotTable {
	return &slotTable{
		self:               self.ID,
		maxSlotsPerAddress: maxSlotsPerAddress,
		budget:             admission.NewBudget(self.CapacityBps),
		slots:              make(map[uint64]*slot),
		audiences:          make(map[string]*audience),
		addressCounts:      make(map[netip.Addr]int),
		records:            make(map[uint64]*viewerRecord),
	}
}

// resumeSlot attaches a session to the viewer's slot if that watches viewer.stream. It also
// reports whether the viewer has a slot for any stream.
func (t *slotTable) resumeSlot(now time.Time, viewer admissionRequest) (attached attachment, hasSlot bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	existing := t.slots[viewer.claims.ViewerID]
	if existing == nil || existing.audience.stream != viewer.stream {
		return attachment{}, existing != nil
	}
	// A slot that was reserved for a move learns these from the viewer's first request.
	existing.region = viewer.region
	if existing.link.transferTime == 0 && existing.highestNumber == 0 {
		existing.link = newLinkEstimate(now, viewer.claims.TransferTime, viewer.claims.TransferBytes)
	}
	return existing.attachSession(now, viewer.isReservation), true
}

// admitViewer attaches a session to the viewer's slot, after creating it or switching its
// stream. It takes over the reference to source, also when it fails.
func (t *slotTable) admitViewer(now time.Time, viewer admissionRequest, source *replica.Replica) (attachment, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	joined := t.audiences[viewer.stream]
	if joined == nil {
		joined = &audience{stream: viewer.stream, replica: source, slots: make(map[*slot]struct{})}
		t.audiences[viewer.stream] = joined
	} else {
		source.ReleaseReference()
	}
	joined.referenceCount++
	defer t.releaseAudience(joined)

	snapshot := joined.replica.GetSnapshot()
	admitted := t.slots[viewer.claims.ViewerID]
	var err error
	switch {
	case admitted == nil:
		admitted, err = t.createSlot(now, viewer, computeReservedBitrate(snapshot))
	case viewer.isReservation && admitted.audience != joined:
		err = errServerFull // A late request must not switch a viewer's stream.
	case admitted.audience == joined:
		return admitted.attachSession(now, viewer.isReservation), nil
	default:
		err = t.vacateForSwitch(now, admitted, snapshot)
	}
	if err != nil {
		return attachment{}, err
	}
	admitted.audience = joined
	joined.referenceCount++
	joined.slots[admitted] = struct{}{}
	if !viewer.isReservation {
		joined.admittedCount++
	}
	return admitted.attachSession(now, viewer.isReservation), nil
}

func (t *slotTable) createSlot(now time.Time, viewer admissionRequest, bitrateBps int64) (*slot, error) {
	created := &slot{
		viewerID:   viewer.claims.ViewerID,
		bitrateBps: bitrateBps,
		region:     viewer.region,
	}
	record := t.records[created.viewerID]
	if record != nil && record.expiredLink != nil && viewer.claims.Server == t.self {
		created.link = *record.expiredLink
	} else if viewer.kind == placement.ViewerDisplaced {
		created.link = newLinkEstimate(now, viewer.claims.TransferTime, viewer.claims.TransferBytes)
	}
	if viewer.claims.Server != t.self {
		created.previousServer = viewer.claims.Server
	}
	if t.maxSlotsPerAddress > 0 {
		created.address = getAddressKey(viewer.address)
		if viewer.kind == placement.ViewerNew && t.addressCounts[created.address] >= t.maxSlotsPerAddress {
			return nil, errAddressLimit
		}
	}
	if !t.budget.AdmitViewer(viewer.kind, bitrateBps) {
		return nil, errServerFull
	}
	if created.address.IsValid() {
		t.addressCounts[created.address]++
	}
	t.slots[created.viewerID] = created
	if record != nil {
		record.forwardTarget, record.expiredLink = "", nil
	}
	return created, nil
}

// vacateForSwitch takes switching out of its audience, and prepares it for the stream of snapshot.
func (t *slotTable) vacateForSwitch(now time.Time, switching *slot, snapshot *replica.Snapshot) error {
	if !t.changeBitrate(switching, computeReservedBitrate(snapshot)) {
		return errServerFull
	}
	t.leaveAudience(switching)
	switching.highestNumber, switching.moveTarget, switching.moveRequestedAt = 0, "", time.Time{}
	switching.link.discardTransfer()
	if newest := getNewest(snapshot); !switching.spendExtraCredit(now, switchCost) && newest != nil {
		switching.highestNumber = newest.Number // The viewer starts with the next segment.
	}
	return nil
}

func (t *slotTable) changeBitrate(changed *slot, bitrateBps int64) bool {
	if !t.budget.ChangeBitrate(changed.bitrateBps, bitrateBps) {
		return false
	}
	changed.bitrateBps = bitrateBps
	return true
}

// removeSlot does nothing if removed has already been removed. The caller holds t.mu.
func (t *slotTable) removeSlot(removed *slot) {
	if removed.audience == nil {
		return
	}
	t.leaveAudience(removed)
	t.budget.ReleaseViewer(removed.bitrateBps)
	delete(t.slots, removed.viewerID)
	if t.addressCounts[removed.address] > 1 {
		t.addressCounts[removed.address]--
	} else {
		delete(t.addressCounts, removed.address)
	}
}

func (t *slotTable) leaveAudience(leaving *slot) {
	delete(leaving.audience.slots, leaving)
	t.releaseAudience(leaving.audience)
	leaving.audience = nil
}

func (t *slotTable) releaseAudience(released *audience) {
	if released.referenceCount--; released.referenceCount == 0 {
		delete(t.audiences, released.stream)
		released.replica.ReleaseReference()
	}
}

// expireIdle removes idle slots, old records, and an old reservation for displaced viewers. It
// returns the number of removed slots.
func (t *slotTable) expireIdle(now time.Time) int {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.budget.UpdateDisplacedDemand(now)
	slotCount := len(t.slots)
	for _, candidate := range t.slots {
		if candidate.sessionCount == 0 && now.Sub(candidate.idleSince) >= slotIdleTimeout {
			if link := candidate.link; link.pending.Size > 0 {
				t.renewRecord(link.pending.StartedAt, candidate.viewerID).expiredLink = &link
			}
			t.removeSlot(candidate)
		}
	}
	t.expireRecords(now)
	return slotCount - len(t.slots)
}

func (t *slotTable) setOtherTraffic(copyBps, backgroundBps int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.budget.SetCopyBps(copyBps)
	t.budget.SetBackgroundBps(backgroundBps)
}

// sumDeclaredBps returns the rate of all viewers without the excess of any broadcaster, which gets
// only the link time that other traffic leaves.
func (t *slotTable) sumDeclaredBps() (declaredBps int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, watching := range t.audiences {
		declaredBps += int64(len(watching.slots)) * watching.getDeclaredBitrate()
	}
	return declaredBps
}

func (t *slotTable) updateCPULimit(now time.Time, isSaturated bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.budget.UpdateCPULimit(now, isSaturated)
}

func (t *slotTable) startDraining() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.budget.SetDraining(true)
}

func (t *slotTable) getLoad() placement.ServerLoad {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.budget.GetLoad()
}

func (t *slotTable) listStreamLoads() map[string]placement.StreamLoad {
	t.mu.Lock()
	defer t.mu.Unlock()
	loads := make(map[string]placement.StreamLoad, len(t.audiences))
	for stream, watching := range t.audiences {
		loads[stream] = placement.StreamLoad{ViewerCount: len(watching.slots), AdmittedCount: watching.admittedCount}
	}
	return loads
}
