package delivery

import (
	"net/netip"
	"sync/atomic"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/delivery/replica"
)

// Deliveries beyond one of each segment are charged to a slot's credit that grows by one second
// each second. A replayed token thus gains at most one segment in repeatCost.
const (
	maxExtraCredit = 20 * time.Second
	repeatCost     = 10 * time.Second
	switchCost     = 2 * time.Second
)

// audience is the viewers of one stream. It holds one reference to the replica.
type audience struct {
	stream  string
	replica *replica.Replica
	wakeups atomic.Pointer[wakeupQueue]

	// Guarded by slotTable.mu.
	admittedCount  uint64
	slots          map[*slot]struct{}
	referenceCount int // Slots and sessions.
}

func (a *audience) getDeclaredBitrate() int64 { return a.replica.GetSnapshot().Location.BitrateBps }

// slot is the reservation of one viewer. slotTable.mu guards every field except viewerID.
type slot struct {
	viewerID   uint64
	audience   *audience // nil after removal.
	bitrateBps int64
	address    netip.Addr // Zero if the slot counts against no address.
	region     string

	sessionCount int
	idleSince    time.Time
	// isAnnounced is true once a token or another server names this slot. Until then the slot
	// ends with its last session.
	isAnnounced bool
	// previousServer may still hold a slot for this viewer, and has not been told of this one.
	previousServer cluster.NodeID

	// highestNumber is the highest segment of audience.stream whose transfer has been claimed.
	highestNumber uint64
	// extraCreditAt is the time at which the credit for extra deliveries was 0.
	extraCreditAt time.Time
	pace          viewerPace
	link          linkEstimate

	// awaitsViewer is true from a reservation to the viewer's next request here.
	awaitsViewer    bool
	moveRequestedAt time.Time
	// moveTarget has reserved a slot in reply to the request at moveRequestedAt.
	moveTarget cluster.NodeID
}

// spendExtraCredit reports whether the credit covered cost.
func (s *slot) spendExtraCredit(now time.Time, cost time.Duration) bool {
	credit := min(now.Sub(s.extraCreditAt), maxExtraCredit)
	if credit < cost {
		return false
	}
	s.extraCreditAt = now.Add(cost - credit)
	return true
}

// claimSegment reports whether the slot may receive segment number.
func (s *slot) claimSegment(now time.Time, number uint64) bool {
	s.pace.recordClaim(now, s.audience.hasSegmentAbove(number))
	if number > s.highestNumber {
		s.highestNumber = number
		return true
	}
	return s.spendExtraCredit(now, repeatCost)
}

// getAddressKey returns the key under which address counts against MaxSlotsPerAddress, or the
// zero Addr if it is exempt.
func getAddressKey(address netip.Addr) netip.Addr {
	address = address.Unmap()
	switch {
	case address.IsLoopback():
		return netip.Addr{}
	case address.Is6():
		return netip.PrefixFrom(address, 64).Masked().Addr()
	default:
		return address
	}
}
