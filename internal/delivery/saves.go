package delivery

import (
	"context"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/delivery/admission"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/timeouts"
)

// maxSaveLookupCount bounds the lookups of one call of HasRoomForSaves.
const maxSaveLookupCount = 32

// HasRoomForSaves reports whether the link can carry saveBps more without dropping a viewer: beside the viewers, or because
// other servers have room for those that would have to move.
func (s *Service) HasRoomForSaves(ctx context.Context, saveBps int64) bool {
	if s.slots.countAudiences() == 0 {
		return true
	}
	s.GetLoad() // It updates the rate of copies.
	var excessBps int64
	s.slots.updateBudget(func(budget *admission.Budget) { excessBps = budget.ComputeSaveExcessBps(saveBps) })
	ctx, cancel := context.WithTimeout(ctx, timeouts.HoldTime)
	defer cancel()
	for _, key := range s.slots.selectMovedViewers(excessBps) {
		// ViewerMoving would find only the region's existing replicas, and ViewerDisplaced would count on the reserve for failures.
		request := placement.RouteRequest{
			Stream: string(key), Region: s.options.Self.Region, Kind: placement.ViewerNew, ExcludedServer: s.options.Self.ID,
		}
		if target, _, _ := s.routeViewer(ctx, request, timeouts.PathAllowance); target.Role != cluster.RoleServer {
			return false
		}
	}
	return true
}

func (t *slotTable) countAudiences() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.audiences)
}

// selectMovedViewers returns the replica keys of viewers that together reserve excessBps, at most maxSaveLookupCount.
func (t *slotTable) selectMovedViewers(excessBps int64) (keys []cluster.ReplicaKey) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for key, watching := range t.audiences {
		for selected := range watching.slots {
			if excessBps <= 0 || len(keys) == maxSaveLookupCount {
				return keys
			}
			selected.applyUpdate(func(selected *slot) { excessBps -= selected.bitrateBps })
			keys = append(keys, key)
		}
	}
	return keys
}
