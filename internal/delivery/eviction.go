package delivery

import (
	"time"

	"bitlark.example/bitlark/internal/access/token"
	"bitlark.example/bitlark/internal/delivery/admission"
)

// evictViewers removes the slots whose bandwidth a late repair needs: saved data outranks viewers. The
// next request of such a viewer is that of a displaced one, so it is refused only if no server has room.
// Slots that another server has reserved already go first. It requires s.slots.mu.
func (s *Service) evictViewers(now time.Time) {
	table := s.slots
	for _, needsTarget := range []bool{true, false} {
		for _, watching := range table.audiences {
			for candidate := range watching.slots {
				if table.budget.GetEvictionBps() == 0 {
					return
				}
				candidate.applyUpdate(func(evicted *slot) {
					if !needsTarget || evicted.lease.GetState(now) == admission.LeaseMoveReady {
						if evicted.formerServer != "" { // The source of its planned move still has a slot.
							table.forwards[evicted.viewerID] = forward{target: evicted.formerServer, expiresAt: now.Add(token.Lifetime)}
						}
						table.removeSlot(evicted)
						s.metrics.evictedSlots.Inc()
					}
				})
			}
		}
	}
}

func (s *Service) sampleRepair() admission.RepairSample {
	sample := admission.RepairSample{RequiredBps: s.options.GetRequiredRepairBps()}
	sample.SentBytes, sample.IsWaiting = s.options.Scheduler.GetRepairProgress()
	return sample
}
