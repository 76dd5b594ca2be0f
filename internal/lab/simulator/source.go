package simulator

import (
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/timeouts"
)

const (
	// sourceTimeout is the silence after which a replica changes its source.
	sourceTimeout = 1250 * time.Millisecond
	// sourceRetryDelay follows a failure of every source.
	sourceRetryDelay = 300 * time.Millisecond
)

type subscriber struct {
	replica *replica
	region  *region
}

// sourceCandidate is a possible source. With a relayedOrigin, server is a gateway that starts a replica if necessary.
type sourceCandidate struct {
	server, relayedOrigin *server
}

// setSources subscribes to the first of ids. The owner and the backup are the last fallbacks.
func (r *replica) setSources(at time.Duration, ids []cluster.NodeID) {
	r.fallbacks = nil
	for _, id := range ids {
		if source := r.server.region.simulation.serversByID[id]; source != nil && source != r.server {
			r.fallbacks = append(r.fallbacks, sourceCandidate{server: source})
		}
	}
	if listed := r.fallbacks; len(listed) > 1 && listed[0].server.isGatewayOf(listed[1].server) && listed[0].server.region == r.server.region {
		listed[0].relayedOrigin = listed[1].server
	}
	if len(r.fallbacks) == 0 || r.fallbacks[0].server != r.source {
		r.subscribeToNextSource(at, nil)
	}
}

// listOriginCandidates returns the owner and the backup, the nearer first. After the failure of the source
// failed, the gateways of each precede it.
func (r *replica) listOriginCandidates(failed *server) []sourceCandidate {
	own := r.server.region
	origins := []*server{r.stream.owner, r.stream.backup}
	if own.getRoundTrip(r.stream.backup.region) < own.getRoundTrip(r.stream.owner.region) {
		slices.Reverse(origins)
	}
	usesRelays := failed != nil && !r.isRelay && (r.newestNumber == noSegment || len(r.subscribers) > 0 || failed.region == own)
	var candidates []sourceCandidate
	for _, origin := range origins {
		if usesRelays && origin != failed && !r.server.isGatewayOf(origin) {
			for _, gateway := range origin.gateways[own.index] {
				candidates = append(candidates, sourceCandidate{gateway, origin})
			}
		}
		candidates = append(candidates, sourceCandidate{server: origin})
	}
	return candidates
}

// replaceSource leaves failed. After its silence, the probes rule out the candidates that cannot help.
func (r *replica) replaceSource(at time.Duration, failed *server, isSilent bool) {
	own := r.server.region
	r.fallbacks = slices.DeleteFunc(r.fallbacks, func(listed sourceCandidate) bool { return listed.server.region != own })
	r.fallbacks = slices.DeleteFunc(append(r.fallbacks, r.listOriginCandidates(failed)...), func(next sourceCandidate) bool {
		if next.server == failed || (isSilent || next.relayedOrigin != nil) && next.server.state != nodeRunning {
			return true
		}
		if !isSilent || next.relayedOrigin != nil || next.server.region != own {
			return false
		}
		held := next.server.replicas[r.stream.index]
		return held == nil || held.dependsOn(failed) && (r.newestNumber != noSegment || held.newestNumber == noSegment)
	})
	r.isCurrent = false
	r.subscribeToNextSource(at, failed)
}

// dependsOn reports whether ancestor is in the chain of sources of r, up to the first one in another region.
func (r *replica) dependsOn(ancestor *server) bool {
	own := r.server.region
	for range own.servers {
		if r == nil || r.source == nil {
			return false
		}
		if r.source == ancestor || r.source.region != own {
			return r.source == ancestor
		}
		r = r.source.replicas[r.stream.index]
	}
	// The chain is a cycle: a source of r has just left ancestor for r. In the product, its subscription
	// reaches r before its new route does.
	return true
}

func (r *replica) subscribeToNextSource(at time.Duration, failed *server) {
	r.leaveSource(at)
	if len(r.fallbacks) == 0 {
		r.fallbacks = r.listOriginCandidates(nil)
	}
	own, next := r.server.region, r.fallbacks[0]
	r.source, r.fallbacks = next.server, r.fallbacks[1:]
	r.subscribedAt, r.isLate = at, false
	r.markChanged()
	heldNumber := r.newestNumber
	own.scheduleCall(next.server.region, at+own.getRoundTrip(next.server.region)/2, func(at time.Duration) {
		if next.relayedOrigin != nil {
			next.server.startRelay(at, r.stream, next.relayedOrigin, failed)
		}
		next.server.acceptSubscriber(at, r, heldNumber)
	})
}

// startRelay makes the gateway s copy from origin, unless it has a source that does not depend on failed.
func (s *server) startRelay(at time.Duration, stream *stream, origin, failed *server) {
	if s.state != nodeRunning || !stream.location.Live {
		return
	}
	relay := s.replicas[stream.index]
	if relay == nil {
		relay = s.addReplica(at, stream)
	}
	if !relay.isOrigin && (relay.source == nil || relay.dependsOn(failed)) {
		relay.isRelay = true
		relay.setSources(at, []cluster.NodeID{origin.member.ID})
	}
}

func (r *replica) leaveSource(at time.Duration) {
	source, own := r.source, r.server.region
	if r.source = nil; source == nil {
		return
	}
	own.scheduleCall(source.region, at+own.getRoundTrip(source.region)/2, func(at time.Duration) {
		parent := source.replicas[r.stream.index]
		if parent == nil {
			return
		}
		if index := slices.Index(parent.subscribers, subscriber{r, own}); index >= 0 {
			parent.subscribers = slices.Delete(parent.subscribers, index, index+1)
			source.addCopyBps(-r.stream.location.BitrateBps)
			parent.markChanged()
			parent.removeIfUnused(at)
		}
	})
}

// acceptSubscriber runs in the region of s. It sends the newest segment once the connection is up, unless that is
// heldNumber and the connection has carried one.
func (s *server) acceptSubscriber(at time.Duration, child *replica, heldNumber int32) {
	own, destination := s.region, child.server.region
	roundTrip, parent := own.getRoundTrip(destination), s.replicas[child.stream.index]
	if parent == nil {
		s.rejectSubscriber(at, child, heldNumber == noSegment)
		return
	}
	parent.subscribers = append(parent.subscribers, subscriber{child, destination})
	s.addCopyBps(child.stream.location.BitrateBps)
	parent.markChanged()
	depth, originRoundTrip := parent.depth+1, parent.originRoundTrip+roundTrip
	own.scheduleCall(destination, at+roundTrip/2, func(time.Duration) {
		if child.source == s {
			child.depth, child.originRoundTrip = depth, originRoundTrip
		}
	})
	isWarm := s.connections[child.server] != nil
	sendAt := s.computeFirstCopyStart(at, child)
	if number := parent.newestNumber; number != noSegment && (number > heldNumber || !isWarm) {
		own.scheduleCall(own, sendAt, func(at time.Duration) {
			if !parent.isRemoved {
				first := parent.newTransfer(number, parent.partCount+parent.countOpenParts(number), 1)
				first.subscriber = child
				s.startCopy(at, first)
			}
		})
	}
}

// rejectSubscriber makes child change its source, after a timeout if s is silent.
func (s *server) rejectSubscriber(at time.Duration, child *replica, isStarting bool) {
	destination := child.server.region
	roundTrip := s.region.getRoundTrip(destination)
	delay, isSilent := roundTrip/2, s.state == nodePaused || s.state == nodeIsolated
	switch {
	case isSilent && isStarting:
		// The subscription has already travelled for half a round trip.
		delay = timeouts.ComputeSourceAnswerTimeout(roundTrip, child.server.isGatewayOf(s)) + timeouts.ProbeReplyWindow - roundTrip/2
	case isSilent:
		delay = sourceTimeout
	case s == child.stream.owner || s == child.stream.backup:
		delay = sourceRetryDelay
	}
	s.region.scheduleCall(destination, at+delay, func(at time.Duration) {
		if !child.isRemoved && child.source == s && child.stream.location.Live {
			child.replaceSource(at, s, isSilent)
		}
	})
}
