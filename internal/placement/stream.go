package placement

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"bitlark.example/bitlark/internal/cluster"
)

// streamState is one stream as seen from this region.
type streamState struct {
	name string
	hash uint64

	// Lookups use these without a lock.
	location atomic.Pointer[cluster.StreamLocation] // Nil while only reports name the stream.
	serving  atomic.Pointer[[]*replicaState]        // The replicas that are not draining.
	demand   demand
	nearby   nearbyUsage
	active   atomic.Bool // True while the stream is in activeStreams.

	// mutex guards the fields below and the plain fields of each replica. A lookup takes it only
	// to add a replica.
	mutex    sync.Mutex
	replicas []*replicaState
	surplus  *surplus // Nil unless the stream has more replicas than it needs.
}

// replicaState is one stream on one server of this region.
type replicaState struct {
	stream  *streamState
	server  *serverState
	staleAt atomic.Int64 // The instant from which the replica counts as stale.

	reported        bool // False while only this node's own decision implies the replica.
	current         bool
	countedStale    bool // Included in server.staleCount.
	draining        bool
	changedAt       instant // When this node last added, drained or re-parented the replica.
	source          cluster.NodeID
	depth           int
	subscriberCount int
	viewerCount     int
	admittedCount   uint64
	moveCharge      int64 // The move credits that the server has paid for the replica.

	// Only the serialized methods use these.
	imported     *importState
	nextReliefAt instant // The earliest next call of relieveReplica.
}

const never = instant(math.MaxInt64)

func (r *replicaState) isStale(now instant) bool { return now >= instant(r.staleAt.Load()) }

func (r *replicaState) isOrigin(location *cluster.StreamLocation) bool {
	return r.server.id == location.Owner || r.server.id == location.Backup
}

func (p *regionPolicy) SetStream(_ time.Time, location cluster.StreamLocation) {
	location.BitrateBps = max(location.BitrateBps, 1)
	p.imports.planner.ReplaceSaves(p.ensureStream(location.Stream).location.Swap(&location), &location)
}

func (p *regionPolicy) RemoveStream(_ time.Time, name string) {
	if stream := p.findStream(name); stream != nil {
		p.imports.planner.ReplaceSaves(stream.location.Swap(nil), nil)
		p.activateStream(stream) // PlanReplicas deletes it once its replicas are gone.
	}
}

func (p *regionPolicy) findStream(name string) *streamState {
	value, _ := p.streams.Load(name)
	stream, _ := value.(*streamState)
	return stream
}

func (p *regionPolicy) ensureStream(name string) *streamState {
	stream := p.findStream(name)
	if stream == nil {
		stream = &streamState{name: name, hash: xxh3.HashString(name)}
		stream.demand.weight.Store(shareScale)
		p.streams.Store(name, stream)
	}
	return stream
}

// activateStream queues stream for the next PlanReplicas.
func (p *regionPolicy) activateStream(stream *streamState) {
	if stream.active.Load() || !stream.active.CompareAndSwap(false, true) {
		return
	}
	p.activeMutex.Lock()
	defer p.activeMutex.Unlock()
	p.activeStreams = append(p.activeStreams, stream)
}

func (s *streamState) listServingReplicas() []*replicaState {
	if replicas := s.serving.Load(); replicas != nil {
		return *replicas
	}
	return nil
}

// The methods below require s.mutex.

func (s *streamState) publishServingReplicas() {
	isDraining := func(replica *replicaState) bool { return replica.draining }
	s.serving.Store(new(slices.DeleteFunc(slices.Clone(s.replicas), isDraining)))
}

func (s *streamState) findReplica(server *serverState) *replicaState {
	for _, replica := range s.replicas {
		if replica.server == server {
			return replica
		}
	}
	return nil
}

func (s *streamState) addReplica(now instant, server *serverState) *replicaState {
	replica := &replicaState{stream: s, server: server, changedAt: now}
	replica.staleAt.Store(int64(now + startTimeout))
	s.replicas = append(s.replicas, replica)
	s.publishServingReplicas()
	return replica
}

func (s *streamState) removeReplicas(isRemoved func(*replicaState) bool) {
	previousCount := len(s.replicas)
	if s.replicas = slices.DeleteFunc(s.replicas, isRemoved); len(s.replicas) != previousCount {
		s.publishServingReplicas()
	}
}

func (s *streamState) setDraining(now instant, replica *replicaState, draining bool) {
	if replica.draining != draining {
		replica.draining, replica.changedAt = draining, now
		s.publishServingReplicas()
	}
}

func (s *streamState) drainReplica(now instant, replica *replicaState) Command {
	s.setDraining(now, replica, true)
	return Command{Kind: CommandDrain, Server: replica.server.id, Stream: s.name}
}
