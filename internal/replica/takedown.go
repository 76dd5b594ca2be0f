package replica

import (
	"time"

	"bitlark.example/bitlark/internal/replica/replicapb"
	"bitlark.example/bitlark/internal/segment"
)

// ApplyTakedown removes the segments of stream up to lastNumber, and refuses them from then on, because
// a source may not know of the takedown. A replica without a later segment has ended, unless its location
// is unknown or after epoch: a server applies all earlier takedowns at its start. Each status passes the
// takedown on, because a subscriber may be partitioned from etcd. One that is not after the known one is ignored.
func (h *Hub) ApplyTakedown(stream string, epoch, lastNumber uint64) {
	for {
		known := h.getTakedown(stream)
		if epoch <= known.GetEpoch() {
			return
		}
		added := &replicapb.Takedown{Epoch: epoch, LastNumber: lastNumber}
		if _, isKnown := h.takedowns.LoadOrStore(stream, added); !isKnown || h.takedowns.CompareAndSwap(stream, known, added) {
			break
		}
	}
	h.updateStreamReplicas(stream, func(r *Replica) {
		r.cache.removeThrough(lastNumber)
		if r.cache.isEmpty() && r.isStarted() && r.location.Epoch <= epoch {
			r.cache.proof = segment.Proof{Ended: true, ValidAt: h.clock.convertToHubTime(time.Now())}
			r.reportedLiveAt = time.Time{}
		}
		r.publishSnapshot(true)
		r.sendStatus(time.Now(), false, true)
	})
}

// getTakedown returns the latest takedown of stream, which is read-only, or nil.
func (h *Hub) getTakedown(stream string) *replicapb.Takedown {
	value, _ := h.takedowns.Load(stream)
	takedown, _ := value.(*replicapb.Takedown)
	return takedown
}

// IsTakenDown reports whether a takedown covers segment number of stream.
func (h *Hub) IsTakenDown(stream string, number uint64) bool {
	return number != 0 && number <= h.getTakedown(stream).GetLastNumber()
}

// IsEndedByTakedown reports whether the stream has been taken down, and the replica has no later segment. It takes no lock.
func (r *Replica) IsEndedByTakedown() bool {
	_, found := r.hub.takedowns.Load(r.stream)
	newest := r.GetSnapshot().GetNewest()
	return found && (newest == nil || r.isTakenDown(newest.Number))
}

func (r *Replica) isTakenDown(number uint64) bool { return r.hub.IsTakenDown(r.stream, number) }
