package replica

import (
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/replica/replicapb"
	"bitlark.example/bitlark/internal/segment"
)

const (
	// startWaitTimeout is how long a subscription waits for the command that starts its source.
	startWaitTimeout = 150 * time.Millisecond
	// heartbeatInterval is above the interval of proofs, so heartbeats flow only without them.
	heartbeatInterval = 600 * time.Millisecond
)

// subscriber is another server that copies from this replica.
type subscriber struct {
	link         *link
	subscribedAt time.Time
	// newestNumber is the newest segment that the subscriber holds or was sent.
	newestNumber uint64
	parts        partPosition
	// prefetchedNumbers were fetched at prefetchedAt because of needsPredecessors.
	needsPredecessors bool
	prefetchedNumbers []uint64
	prefetchedAt      time.Time
}

// canServe is false if this replica is leaving, too deep, or a descendant of the server id.
func (r *Replica) canServe(id cluster.NodeID) bool {
	ancestors := r.upstream.ancestors
	return r.isOrigin || !r.IsDraining() && len(ancestors) < maxDepth && !slices.Contains(ancestors, id)
}

// hasCapacityFor is false if copies alone would exceed this server's link, which would make all of them and its saves
// late. A stream's first subscriber is exempt, because it may have no other source.
func (r *Replica) hasCapacityFor(id cluster.NodeID) bool {
	self, _ := r.hub.options.Roster.GetRoster().GetMember(r.hub.options.Self)
	return len(r.subscribers) == 0 || r.subscribers[id] != nil || self.CapacityBps == 0 || r.hub.GetCopyBps()+r.location.BitrateBps <= self.CapacityBps
}

func (r *Replica) handleSubscribe(from cluster.NodeID, afterNumber uint64, parts partPosition, now time.Time) {
	if !r.canServe(from) || !r.hasCapacityFor(from) {
		r.rejectSubscriber(from)
		return
	}
	added := &subscriber{link: r.hub.getLink(from), subscribedAt: now, newestNumber: afterNumber, parts: parts}
	r.subscribers[from] = added
	r.updateCopyBps()
	if !r.isStarted() {
		return
	}
	r.sendStatusTo(added, true, true)
	missing := r.segments
	if afterNumber == 0 {
		missing = missing[max(len(missing)-1, 0):]
	}
	for _, retained := range missing {
		r.sendNewSegment(added, retained.Segment)
	}
	r.sendNewParts(added)
	// A duplicate passes slow start while the subscriber waits for the next segment.
	if len(r.segments) > 0 && !added.link.isWarm.Load() {
		added.link.sendSegment(r.key, r.segments[len(r.segments)-1].Segment)
	}
}

func (r *Replica) removeSubscriber(id cluster.NodeID) {
	delete(r.subscribers, id)
	r.updateCopyBps()
}

func (r *Replica) rejectSubscriber(id cluster.NodeID) {
	r.removeSubscriber(id)
	r.hub.getLink(id).sendControl(&replicapb.Control{Stream: string(r.key), Kind: &replicapb.Control_Reject{}}, true)
}

func (r *Replica) rejectWaitingSubscribers(now time.Time) {
	for id, waiting := range r.subscribers {
		if now.Sub(waiting.subscribedAt) >= startWaitTimeout {
			r.rejectSubscriber(id)
		}
	}
}

func (r *Replica) rejectUnservedSubscribers() {
	for id := range r.subscribers {
		if !r.canServe(id) {
			r.rejectSubscriber(id)
		}
	}
}

func (r *Replica) updateCopyBps() {
	if copyBps := int64(len(r.subscribers)) * r.location.BitrateBps; copyBps != r.copyBps {
		r.hub.metrics.copyBps.Add(float64(copyBps - r.copyBps))
		r.hub.copyBps.Add(copyBps - r.copyBps)
		r.copyBps = copyBps
	}
}

func (r *Replica) forwardSegment(forwarded *segment.Segment) {
	for _, target := range r.subscribers {
		r.sendNewSegment(target, forwarded)
	}
}

func (r *Replica) sendNewSegment(target *subscriber, sent *segment.Segment) {
	if sent.Number > target.newestNumber {
		target.newestNumber = sent.Number
		if target.parts.number == sent.Number {
			target.link.sendRemainder(r.key, sent, target.parts.count)
		} else {
			target.link.sendSegment(r.key, sent)
		}
		r.sendPredecessors(target)
	}
}

// sendStatus sends the proof, and the route if withRoute is true, to every subscriber.
func (r *Replica) sendStatus(now time.Time, withRoute, urgent bool) {
	r.statusSentAt = now
	for _, target := range r.subscribers {
		r.sendStatusTo(target, withRoute, urgent)
	}
}

func (r *Replica) sendStatusTo(target *subscriber, withRoute, urgent bool) {
	control := &replicapb.Control{Stream: string(r.key), Kind: &replicapb.Control_Status{Status: r.encodeStatus(target.link, withRoute)}}
	target.link.sendControl(control, urgent)
}

// sendHeartbeat tells the subscribers that this replica is running although it has no new proof.
func (r *Replica) sendHeartbeat(now time.Time) {
	if now.Sub(r.statusSentAt) >= heartbeatInterval {
		r.sendStatus(now, true, false)
	}
}
