package delivery

import (
	"time"

	"bitlark.example/bitlark/internal/delivery/admission"
	"bitlark.example/bitlark/internal/delivery/egress"
	"bitlark.example/bitlark/internal/replica"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
)

// computeRefusalTime returns until when the poll may wait for a processor, which leaves time for a redirect
// or a refusal. snapshot must have a segment above after.
func (p *poll) computeRefusalTime(snapshot *replica.Snapshot, after uint64) time.Time {
	if p.isFirst || !p.hasSlot { // This server owes the viewer no segment yet.
		return p.getHoldDeadline().Add(egress.MaxTimeoutDelay)
	}
	return timing.GetLater(findOldestAbove(snapshot, after).SavedAt.Add(timeouts.BodyDeadline), p.receivedAt.Add(timeouts.PathAllowance))
}

// shedViewer removes the slot of a viewer for whose segment the server has no CPU time, and returns the cause
// of its redirect or refusal. With the slot it would ask again at once, and make the next viewer late.
func (s *Session) shedViewer() error {
	table := s.service.slots
	table.updateSlot(s.slot.viewerID, func(current *slot) {
		if current == s.slot {
			table.removeSlot(current)
			s.service.metrics.shedSlots.Inc()
		}
	})
	return causeFull
}

// scheduleRetry returns the hint for the refusal of a displaced viewer.
func (t *slotTable) scheduleRetry() (retryAfter time.Duration) {
	t.updateBudget(func(budget *admission.Budget) { retryAfter = budget.ScheduleRetry(time.Now()) })
	return retryAfter
}
