package simulator

import (
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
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

// peerConnection is the sending half of the connection to one other server.
type peerConnection struct {
	readyAt     time.Duration
	windowBytes int64
}

// setSources subscribes to the first of ids. The owner and the backup are the last fallbacks.
func (r *replica) setSources(at time.Duration, ids []cluster.NodeID) {
	r.fallbacks = nil
	for _, id := range ids {
		if source := r.server.region.simulation.serversByID[id]; source != nil && source != r.server {
			r.fallbacks = append(r.fallbacks, source)
		}
	}
	if len(r.fallbacks) == 0 || r.fallbacks[0] != r.source {
		r.subscribeToNextSource(at)
	}
}

func (r *replica) subscribeToNextSource(at time.Duration) {
	r.leaveSource(at)
	own := r.server.region
	if len(r.fallbacks) == 0 {
		r.fallbacks = []*server{r.stream.owner, r.stream.backup}
		if own.getRoundTrip(r.stream.backup.region) < own.getRoundTrip(r.stream.owner.region) {
			slices.Reverse(r.fallbacks)
		}
	}
	source := r.fallbacks[0]
	r.source, r.fallbacks = source, r.fallbacks[1:]
	r.markChanged()
	own.scheduleCall(source.region, at+own.getRoundTrip(source.region)/2, func(at time.Duration) { source.acceptSubscriber(at, r) })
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

// acceptSubscriber runs in the region of s. It sends the newest segment once the connection is up.
func (s *server) acceptSubscriber(at time.Duration, child *replica) {
	own, destination := s.region, child.server.region
	roundTrip, parent := own.getRoundTrip(destination), s.replicas[child.stream.index]
	if parent == nil {
		s.rejectSubscriber(at, child)
		return
	}
	parent.subscribers = append(parent.subscribers, subscriber{child, destination})
	s.addCopyBps(child.stream.location.BitrateBps)
	parent.markChanged()
	depth := parent.depth + 1
	own.scheduleCall(destination, at+roundTrip/2, func(time.Duration) {
		if child.source == s {
			child.depth = depth
		}
	})
	connection := s.connections[child.server]
	if connection == nil {
		connection = &peerConnection{readyAt: at + roundTrip, windowBytes: own.simulation.getInitialWindowBytes()}
		s.connections[child.server] = connection
	}
	var delay time.Duration
	delay, connection.windowBytes = computeSlowStartDelay(roundTrip, s.link.byteRate, child.stream.segmentBytes, connection.windowBytes)
	if number := parent.newestNumber; number != noSegment {
		own.scheduleCall(own, max(at, connection.readyAt)+delay, func(at time.Duration) {
			if !parent.isRemoved {
				first := parent.newTransfer(number, 1)
				first.subscriber = child
				s.startCopy(at, first)
			}
		})
	}
}

// rejectSubscriber makes child change its source, after sourceTimeout if s is silent.
func (s *server) rejectSubscriber(at time.Duration, child *replica) {
	destination := child.server.region
	delay := s.region.getRoundTrip(destination) / 2
	if s.state == nodePaused || s.state == nodeIsolated {
		delay = sourceTimeout
	} else if s == child.stream.owner || s == child.stream.backup {
		delay = sourceRetryDelay
	}
	s.region.scheduleCall(destination, at+delay, func(at time.Duration) {
		if !child.isRemoved && child.source == s && child.stream.location.Live {
			child.isCurrent = false
			child.subscribeToNextSource(at)
		}
	})
}
