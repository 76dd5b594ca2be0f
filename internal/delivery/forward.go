package delivery

import (
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/token"
)

// forward leads a viewer's old tokens to the server that has its slot, and not to a second slot.
type forward struct {
	target    cluster.NodeID
	expiresAt time.Time
}

// renewForward returns the server that has the viewer's slot, or "". Each use extends the
// forward, because some HLS players return to their first server for every request.
func (t *slotTable) renewForward(now time.Time, viewerID uint64) cluster.NodeID {
	t.mu.Lock()
	defer t.mu.Unlock()
	target := t.forwards[viewerID].target
	if target != "" {
		t.forwards[viewerID] = forward{target, now.Add(token.Lifetime)}
	}
	return target
}

// relocateSlot records that the viewer's only slot is on server, or that the viewer has left if
// server is "". It returns another server that may still hold a slot for the viewer, or "".
func (t *slotTable) relocateSlot(now time.Time, viewerID uint64, server cluster.NodeID) cluster.NodeID {
	t.mu.Lock()
	defer t.mu.Unlock()
	other := t.forwards[viewerID].target
	if relocated := t.lockSlot(viewerID); relocated != nil {
		defer relocated.mu.Unlock()
		other = relocated.lease.GetMoveTarget(now)
		t.removeSlot(relocated)
	}
	if delete(t.forwards, viewerID); server != "" {
		t.forwards[viewerID] = forward{server, now.Add(token.Lifetime)}
	}
	return other
}

// relocateViewer drops every slot of the viewer that this server knows of, except that on server.
func (s *Service) relocateViewer(viewerID uint64, server cluster.NodeID) {
	if other := s.slots.relocateSlot(time.Now(), viewerID, server); other != "" && other != server {
		s.sendRelocated(other, viewerID, server)
	}
}
