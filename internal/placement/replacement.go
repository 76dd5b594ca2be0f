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
	location := stream.location.Load()
	if location == nil || r.policy.degraded.Load() {
		return
	}
	l := lookup{
		RouteRequest: RouteRequest{Stream: stream.name, Kind: ViewerDisplaced},
		policy:       r.policy, now: r.now, topology: r.topology, stream: stream, location: location,
		mode: estimateMode{kind: ViewerDisplaced, bitrateBps: location.BitrateBps},
	}
	if replicas := stream.listServingReplicas(); l.chooseReplica(replicas) == nil {
		if server := l.chooseNewReplicaServer(replicas, nil); server != nil {
			r.commands = append(r.commands, l.holdReplica(server)...)
			r.policy.activateStream(stream)
		}
	}
}
