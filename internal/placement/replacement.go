package placement

import (
	"maps"
	"slices"
	"time"
)

// replacementInterval limits the copies that a server with intermittent reports can cause.
const replacementInterval = 10 * time.Second

// replaceUnresponsiveServers starts the replicas that the viewers of a newly unresponsive server will need.
// They time out 2 s after this node does, which covers slow start from another region.
// journal/replica-sources.md has the measurements.
func (r *planningRound) replaceUnresponsiveServers() {
	for _, server := range r.topology.servers {
		wasAvailable := server.wasAvailable
		server.wasAvailable = server.isUsable(r.now, r.areReportsLate)
		// Without an expiry the server is draining or has closed its connection.
		if !wasAvailable || server.wasAvailable || server.expiresAt.Load() == 0 || r.now < server.nextReplacementAt {
			continue
		}
		server.nextReplacementAt = r.now + replacementInterval
		for _, name := range slices.Sorted(maps.Keys(server.replicas)) {
			if replica := server.replicas[name]; replica.viewerCount > 0 && r.isPlanner(replica.stream) {
				r.replaceReplica(replica.stream)
			}
		}
	}
}

// replaceReplica starts a replica where a lookup of a displaced viewer would, unless a replica has capacity.
func (r *planningRound) replaceReplica(stream *streamState) {
	l := r.newLookup(stream, ViewerDisplaced)
	if l.location == nil || r.policy.degraded.Load() {
		return
	}
	l.preferPromptServers(r.policy.GetSlowServers() != nil, func() bool {
		replicas := stream.listServingReplicas()
		if l.chooseReplica(replicas) != nil {
			return true
		}
		server := l.chooseNewReplicaServer(replicas, nil)
		if server != nil {
			r.commands = append(r.commands, l.holdReplica(server)...)
			r.policy.activateStream(stream)
		}
		return server != nil
	})
}

// newLookup returns a lookup without a viewer or a random source. Its location is nil if the stream has been removed.
func (r *planningRound) newLookup(stream *streamState, kind ViewerKind) lookup {
	l := lookup{
		RouteRequest: RouteRequest{Stream: stream.name, Kind: kind},
		policy:       r.policy, now: r.now, topology: r.topology, stream: stream, location: stream.location.Load(),
	}
	if l.location != nil {
		l.mode = estimateMode{kind: kind, bitrateBps: l.location.BitrateBps}
	}
	return l
}
