package delivery

import (
	"context"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/delivery/admission"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/timeouts"
)

// HasRoomForSaves reports whether the link can carry saveBps more without dropping a viewer: beside the viewers, or because
// other servers have room for those that would have to move.
func (s *Service) HasRoomForSaves(ctx context.Context, saveBps int64) bool {
	if s.slots.countAudiences() == 0 {
		return true
	}
	s.GetLoad() // It updates the rate of copies.
	var excessBps int64
	s.slots.updateBudget(func(budget *admission.Budget) { excessBps = budget.ComputeSaveExcessBps(saveBps) })
	key, movedBps := s.slots.selectMovedViewers(excessBps)
	if movedBps == 0 {
		return true
	}
	// ViewerDisplaced would count on the reserve for failures.
	target, _, _ := s.routeViewer(ctx, placement.RouteRequest{
		Stream: string(key), Region: s.options.Self.Region, Kind: placement.ViewerNew, ExcludedServer: s.options.Self.ID, QueriedBps: movedBps,
	}, timeouts.HoldTime)
	return target.Role == cluster.RoleServer
}

func (t *slotTable) countAudiences() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.audiences)
}

// selectMovedViewers returns the rate of viewers that together reserve excessBps, and the replica key of the one with the highest bitrate.
func (t *slotTable) selectMovedViewers(excessBps int64) (largestKey cluster.ReplicaKey, movedBps int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	var largestBps int64
	for key, watching := range t.audiences {
		for selected := range watching.slots {
			if movedBps >= excessBps {
				return largestKey, movedBps
			}
			selected.applyUpdate(func(selected *slot) {
				if movedBps += selected.bitrateBps; selected.bitrateBps > largestBps {
					largestKey, largestBps = key, selected.bitrateBps
				}
			})
		}
	}
	return largestKey, movedBps
}
