package replica

import (
	"slices"
	"time"

	"bitlark.example/bitlark/internal/segment"
)

// ApplyTakedown removes the segments of stream up to lastNumber, and refuses them from then on, because
// a source may not know of the takedown. A replica that has no later segment has ended.
func (h *Hub) ApplyTakedown(stream string, lastNumber uint64) {
	h.takedowns.Store(stream, lastNumber)
	h.updateReplica(stream, func(r *Replica) {
		r.segments = slices.DeleteFunc(r.segments, func(retained retainedSegment) bool { return retained.Number <= lastNumber })
		r.pendingProofs = slices.DeleteFunc(r.pendingProofs, func(pending segment.Proof) bool { return pending.NewestNumber <= lastNumber })
		if len(r.segments) == 0 {
			r.proof, r.reportedLiveAt = segment.Proof{Ended: true, ValidAt: h.clock.convertToHubTime(time.Now())}, time.Time{}
		}
		r.publishSnapshot(true)
	})
}

func (r *Replica) isTakenDown(number uint64) bool {
	lastNumber, found := r.hub.takedowns.Load(r.stream)
	return found && number != 0 && number <= lastNumber.(uint64)
}
