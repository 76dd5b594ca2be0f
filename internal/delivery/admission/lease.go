package admission

import (
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
)

// LeaseState is the stage in the life of a slot.
type LeaseState uint8

// Lease states.
const (
	// LeaseTentative is a slot that no token names yet. It ends with its last open request.
	LeaseTentative LeaseState = iota
	// LeaseReserved waits for a viewer that another server is moving here.
	LeaseReserved
	// LeaseActive serves a viewer.
	LeaseActive
	// LeaseMoveRequested is active, and has asked another server for a slot.
	LeaseMoveRequested
	// LeaseMoveReady redirects the viewer's next request to the slot that another server has reserved.
	LeaseMoveReady
	// LeaseExpired no longer reserves capacity.
	LeaseExpired
)

// Lease is the admission state of one viewer. The zero value is LeaseTentative once a request has begun.
type Lease struct {
	state           LeaseState
	requestCount    int
	idleSince       time.Time
	extendedUntil   time.Time
	moveRequestedAt time.Time
	moveTarget      cluster.NodeID
	// rejectedSince is the end of the first of the latest consecutive rejected requests, or zero if the latest was not rejected.
	rejectedSince time.Time
}

// GetState returns the state at now, after any timeout.
func (l *Lease) GetState(now time.Time) LeaseState {
	switch {
	case l.requestCount == 0 && (l.state == LeaseTentative || (now.Sub(l.idleSince) >= timeouts.SlotLease && !now.Before(l.extendedUntil))),
		l.requestCount == 0 && !l.rejectedSince.IsZero() && l.idleSince.Sub(l.rejectedSince) >= timeouts.SlotLease:
		return LeaseExpired
	case l.state == LeaseMoveRequested && now.Sub(l.moveRequestedAt) >= timeouts.SilenceTimeout,
		l.state == LeaseMoveReady && now.Sub(l.moveRequestedAt) >= timeouts.MoveLease:
		return LeaseActive
	}
	return l.state
}

// HasRequests reports whether a request or a reservation is in progress.
func (l *Lease) HasRequests() bool { return l.requestCount > 0 }

// GetRequestCount returns the number of requests and reservations in progress.
func (l *Lease) GetRequestCount() int { return l.requestCount }

// GetIdleSince returns the end of the viewer's latest request, or the zero Time.
func (l *Lease) GetIdleSince() time.Time { return l.idleSince }

// BeginRequest records a request of the viewer. It returns the server to redirect it to, or "".
func (l *Lease) BeginRequest(now time.Time) (moveTarget cluster.NodeID) {
	l.requestCount++
	if l.state == LeaseReserved {
		l.state = LeaseActive
	}
	return l.GetMoveTarget(now)
}

// GetMoveTarget returns the server that has reserved a slot for the viewer, or "".
func (l *Lease) GetMoveTarget(now time.Time) cluster.NodeID {
	if l.GetState(now) != LeaseMoveReady {
		return ""
	}
	return l.moveTarget
}

// BeginReservation records another server's request for this slot. It cancels a move, whose target
// may be the server that the viewer is about to leave.
func (l *Lease) BeginReservation() {
	l.requestCount++
	if l.state != LeaseTentative {
		l.state = LeaseReserved
	}
}

// CommitState makes a tentative lease outlive its requests, in state LeaseActive or LeaseReserved.
func (l *Lease) CommitState(state LeaseState) (wasTentative bool) {
	wasTentative = l.state == LeaseTentative
	if wasTentative {
		l.state = state
	}
	return wasTentative
}

// EndRequest ends a BeginRequest or a BeginReservation.
func (l *Lease) EndRequest(now time.Time) {
	l.requestCount--
	l.RenewExpiry(now)
}

// RejectRequest ends a BeginRequest whose content does not exist. Once consecutive rejections span timeouts.SlotLease,
// the lease expires despite ExtendExpiry.
func (l *Lease) RejectRequest(now time.Time) {
	l.requestCount--
	l.idleSince = now
	if l.rejectedSince.IsZero() {
		l.rejectedSince = now
	}
}

// RenewExpiry records a request of the viewer that does not use the slot.
func (l *Lease) RenewExpiry(now time.Time) { l.idleSince, l.rejectedSince = now, time.Time{} }

// ExtendExpiry keeps a committed lease until expiresAt at least, even without a request.
func (l *Lease) ExtendExpiry(expiresAt time.Time) {
	l.extendedUntil = timing.GetLater(l.extendedUntil, expiresAt)
}

// CanMove reports whether a move may start. A slot for a viewer that has gone silent would only waste
// the target's capacity.
func (l *Lease) CanMove(now time.Time) bool {
	return l.GetState(now) == LeaseActive && (l.requestCount > 0 || now.Sub(l.idleSince) < timeouts.SilenceTimeout)
}

// IsMoving reports whether a move has started and has not timed out.
func (l *Lease) IsMoving(now time.Time) bool {
	state := l.GetState(now)
	return state == LeaseMoveRequested || state == LeaseMoveReady
}

// RequestMove starts a move. It requires CanMove.
func (l *Lease) RequestMove(now time.Time) { l.state, l.moveRequestedAt = LeaseMoveRequested, now }

// ConfirmMove records that target has reserved a slot, unless the move has been cancelled.
func (l *Lease) ConfirmMove(target cluster.NodeID) {
	if l.state == LeaseMoveRequested {
		l.state, l.moveTarget = LeaseMoveReady, target
	}
}

// CancelMove ends a move, if there is one.
func (l *Lease) CancelMove() {
	if l.state == LeaseMoveRequested || l.state == LeaseMoveReady {
		l.state = LeaseActive
	}
}
