package replica

import (
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/replica/replicapb"
)

// predecessorCount is the number of segments before the newest at which an HLS player starts.
const predecessorCount = 2

// PrefetchPredecessors makes a replica that waits for its first segment receive the two before it in the
// same round trip. It does nothing on any other replica. It takes the lock itself.
func (r *Replica) PrefetchPredecessors() {
	if len(r.GetSnapshot().Segments) == 0 {
		r.applyUpdate((*Replica).requestPredecessors)
	}
}

// PrefetchPredecessors is Replica.PrefetchPredecessors for the replica with key, if there is one.
func (h *Hub) PrefetchPredecessors(key cluster.ReplicaKey) {
	h.updateReplica(key, (*Replica).requestPredecessors)
}

func (r *Replica) requestPredecessors() {
	if !r.upstream.needsPredecessors {
		r.upstream.needsPredecessors = true
		r.sendPrefetch()
	}
}

func (r *Replica) sendPrefetch() {
	if u := &r.upstream; u.needsPredecessors && u.source != "" && r.cache.isEmpty() {
		r.hub.getLink(u.source).sendControl(&replicapb.Control{Stream: string(r.key), Kind: &replicapb.Control_Prefetch{}}, true)
	}
}

func (r *Replica) handlePrefetch(from cluster.NodeID) {
	if target := r.subscribers.byID[from]; target != nil && !target.needsPredecessors {
		target.needsPredecessors = true
		r.requestPredecessors()
		r.sendPredecessors(target)
	}
}

// sendPredecessors fetches for target as soon as it has been sent a first segment.
func (r *Replica) sendPredecessors(target *subscriber) {
	if !target.needsPredecessors || !target.prefetchedAt.IsZero() {
		return
	}
	index, found := r.cache.findSegment(target.newestNumber)
	if !found {
		return
	}
	if first := r.cache.segments[index]; first.PreviousNumber == first.Number-1 {
		for number := first.Number - min(predecessorCount, first.Number-1); number < first.Number; number++ {
			r.handleFetch(target.link.peer, number)
			target.prefetchedNumbers = append(target.prefetchedNumbers, number)
		}
	}
	target.prefetchedAt = time.Now()
}
