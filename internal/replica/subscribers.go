package replica

import (
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/replica/replicapb"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/transport/peer"
)

// All subscriptions of a server can arrive at once, as after its pause. Their answers depend on the unsent bytes of its link.
const (
	// maxCatchUpBacklogBytes limits an answer to the newest segment. The subscriber fetches an older one if a viewer needs it.
	maxCatchUpBacklogBytes = 16 << 20
	// maxAnswerBacklogBytes leaves the subscriber to wait for the next segment, and so the link's queue room for that.
	maxAnswerBacklogBytes = peer.MaxMessageBytes / 2
)

// canServe is false if this replica is leaving, too deep, or a descendant of the server id.
func (r *Replica) canServe(id cluster.NodeID) bool {
	ancestors := r.upstream.ancestors
	return r.isOrigin || !r.IsDraining() && len(ancestors) < maxDepth && !slices.Contains(ancestors, id)
}

// hasCapacityFor is false if copies alone would exceed this server's link, which would make all of them and its saves
// late. A stream's first subscriber is exempt, because it may have no other source.
func (r *Replica) hasCapacityFor(id cluster.NodeID) bool {
	self, _ := r.hub.options.Roster.GetRoster().GetMember(r.hub.options.Self)
	return r.subscribers.getCount() == 0 || r.subscribers.byID[id] != nil || self.CapacityBps == 0 ||
		r.hub.GetCopyBps()+r.location.BitrateBps <= self.CapacityBps
}

func (r *Replica) handleSubscribe(from cluster.NodeID, afterNumber uint64, parts partPosition, now time.Time) {
	if !r.canServe(from) || !r.hasCapacityFor(from) {
		r.subscribers.rejectSubscriber(from)
		return
	}
	if !r.isStarted() {
		r.adoptSupersedingLocation(now)
	}
	added := r.subscribers.addSubscriber(from, afterNumber, parts, now)
	if !r.isStarted() {
		return
	}
	r.sendStatusTo(added, true, true)
	missing, backlogBytes := r.cache.segments, r.hub.segmentMessenger.CountUnsentBytes(from)
	if backlogBytes > maxAnswerBacklogBytes {
		return
	} else if afterNumber == 0 || backlogBytes > maxCatchUpBacklogBytes {
		missing = missing[max(len(missing)-1, 0):]
	}
	for _, retained := range missing {
		r.sendNewSegment(added, retained.Segment)
	}
	added.sendNewParts(r.key, r.cache.open)
	// A duplicate passes slow start while the subscriber waits for the next segment.
	if !r.cache.isEmpty() && !added.link.isWarm.Load() && backlogBytes <= maxCatchUpBacklogBytes {
		added.link.sendSegment(r.key, r.cache.segments[len(r.cache.segments)-1].Segment)
	}
}

func (r *Replica) rejectUnservedSubscribers() {
	for id := range r.subscribers.byID {
		if !r.canServe(id) {
			r.subscribers.rejectSubscriber(id)
		}
	}
}

func (r *Replica) forwardSegment(forwarded *segment.Segment) {
	for _, target := range r.subscribers.byID {
		r.sendNewSegment(target, forwarded)
	}
}

func (r *Replica) sendNewSegment(target *subscriber, sent *segment.Segment) {
	if target.sendNewSegment(r.key, sent) {
		r.sendPredecessors(target)
	}
}

// sendStatus sends the proof, and the route if withRoute is true, to every subscriber.
func (r *Replica) sendStatus(now time.Time, withRoute, urgent bool) {
	r.subscribers.statusSentAt, r.subscribers.sentProof = now, r.cache.proof
	for _, target := range r.subscribers.byID {
		r.sendStatusTo(target, withRoute, urgent)
	}
}

func (r *Replica) sendStatusTo(target *subscriber, withRoute, urgent bool) {
	control := &replicapb.Control{Stream: string(r.key), Kind: &replicapb.Control_Status{Status: r.encodeStatus(target.link, withRoute)}}
	target.link.sendControl(control, urgent)
}

// sendHeartbeat tells the subscribers that this replica is running although it has no new proof.
func (r *Replica) sendHeartbeat(now time.Time) {
	if now.Sub(r.subscribers.statusSentAt) >= heartbeatInterval {
		r.sendStatus(now, true, false)
	}
}
