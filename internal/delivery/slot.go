package delivery

import (
	"net/netip"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/delivery/admission"
	"bitlark.example/bitlark/internal/delivery/raid"
	"bitlark.example/bitlark/internal/delivery/selection"
)

// slot is the state of one admitted viewer.
type slot struct {
	viewerID uint64 // Immutable after construction.

	mu sync.Mutex // Guards the fields below. Lock order: slotTable.mu, then mu.
	reservation
	lease    admission.Lease
	progress viewerProgress
	// region is the viewer's, or "" for that of this server.
	region string
	// previousServer may still hold a slot for this viewer, and has not been told of this one.
	previousServer cluster.NodeID
	// standbys is nil until the viewer has been sent api.HeaderStandby.
	standbys []cluster.NodeID
}

// reservation is what a slot takes from the server. A writer also holds slotTable.mu.
type reservation struct {
	audience   *audience // nil after the slot's removal.
	bitrateBps int64
	address    netip.Addr // Zero until the viewer's first request.
	// enteredAt is when the viewer joined the stream or switched to it, or zero if that was on another server.
	enteredAt time.Time
}

// viewerProgress is what the choice of a segment knows of a viewer's earlier responses.
type viewerProgress struct {
	estimate  selection.Estimate
	allowance selection.Allowance
	history   selection.History
	// pendingNumber is the segment that was sent since the viewer's latest request, or 0.
	pendingNumber uint64
	// isRefused is true from a refusal for a slow link until the next body.
	isRefused bool
	// dueRaid is the latest raid that a response has announced after its countdown.
	dueRaid raid.Notice
}

// attachment links one request to a slot. It has copies of the slot's state, which a concurrent
// request may change. The zero value is attached to nothing.
type attachment struct {
	slot *slot
	reservation
	moveTarget    cluster.NodeID
	isOnlyRequest bool
}

// attachRequest requires s.mu.
func (s *slot) attachRequest(now time.Time, viewer *admissionRequest) attachment {
	attached := attachment{slot: s, reservation: s.reservation, isOnlyRequest: !s.lease.HasRequests()}
	if viewer.isReservation {
		s.lease.BeginReservation()
	} else {
		s.region, attached.moveTarget = viewer.region, s.lease.BeginRequest(now)
	}
	return attached
}

// commitLease makes the slot outlive its requests. The first call returns the server, if any, that
// must be told to drop its slot for the same viewer.
func (s *slot) commitLease(state admission.LeaseState) (previousServer cluster.NodeID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lease.CommitState(state)
	previousServer, s.previousServer = s.previousServer, ""
	return previousServer
}

// updateProgress calls update with s.mu held, and returns a copy of the result.
func (s *slot) updateProgress(update func(*viewerProgress)) viewerProgress {
	s.mu.Lock()
	defer s.mu.Unlock()
	update(&s.progress)
	return s.progress
}
