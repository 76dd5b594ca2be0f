package placement

import (
	"cmp"
	"slices"

	"bitlark.example/bitlark/internal/cluster"
)

// journal/slow-servers.md explains the rules in this file.

func (p *regionPolicy) GetSlowServers() *cluster.SlowServers { return p.slowServers.Load() }

// updateSlowServers marks the servers that report slowness, unless they are too many.
func (r *planningRound) updateSlowServers() {
	var slowIDs []cluster.NodeID
	connectedCount := 0
	for _, server := range r.topology.servers {
		if server.isConnected() {
			if connectedCount++; server.load.Slowness != cluster.SlownessNone {
				slowIDs = append(slowIDs, server.id)
			}
		}
	}
	if !cluster.AreSlowServersFew(len(slowIDs), connectedCount) {
		slowIDs = nil
	}
	slowServers := r.policy.slowServers.Load().ReplaceIDs(slowIDs)
	r.policy.slowServers.Store(slowServers)
	for _, server := range r.topology.servers {
		server.isSlow.Store(slowServers.ContainsServer(server.id))
	}
}

// preferPromptServers calls choose with the slow servers counted as full, if hasSlowServer. Unless that call reports a
// choice, it calls choose with all servers. So slowness causes no refusal and no spill.
func (l *lookup) preferPromptServers(hasSlowServer bool, choose func() (isChosen bool)) {
	if hasSlowServer {
		l.mode.excludesSlowServers = true
		isChosen := choose()
		if l.mode.excludesSlowServers = false; isChosen {
			return
		}
	}
	choose()
}

// relieveSlowServers drains one replica of each server whose slowness lasts, the most watched first.
func (r *planningRound) relieveSlowServers() {
	if r.areReportsLate || r.policy.degraded.Load() {
		return
	}
	for _, id := range r.policy.slowServers.Load().ListIDs() {
		server := r.topology.serversByID[id]
		if server.load.Slowness != cluster.SlownessLasting || !server.isAvailable(r.now) {
			continue
		}
		var replicas []*replicaState
		for _, replica := range server.replicas {
			if r.now >= replica.nextReliefAt && replica.isMovable() && r.isPlanner(replica.stream) {
				replicas = append(replicas, replica)
			}
		}
		if len(replicas) > 0 {
			r.relieveReplica(slices.MinFunc(replicas, func(a, b *replicaState) int {
				return cmp.Or(cmp.Compare(b.viewerCount, a.viewerCount), cmp.Compare(a.stream.name, b.stream.name))
			}))
		}
	}
}

// isMovable reports whether a drain of r would move a viewer or a subscriber. An origin keeps its subscribers.
func (r *replicaState) isMovable() bool {
	r.stream.mutex.Lock()
	defer r.stream.mutex.Unlock()
	location := r.stream.location.Load()
	return location != nil && location.Live && !r.draining && (r.viewerCount > 0 || r.subscriberCount > 0 && !r.isOrigin(location))
}

// relieveReplica drains replica if the prompt servers that have its stream can take its viewers, and keep returnReserveShare
// free. Otherwise it adds one replica for them, if a server has room.
func (r *planningRound) relieveReplica(replica *replicaState) {
	stream := replica.stream
	l := r.newLookup(stream, ViewerMoving)
	if l.location == nil {
		return
	}
	l.mode.excludesSlowServers, l.mode.reserveShare = true, returnReserveShare
	replicas, missingBps := stream.listServingReplicas(), int64(replica.viewerCount)*l.location.BitrateBps
	for _, other := range replicas {
		if !other.isStale(r.now) {
			missingBps -= l.estimateFreeBps(other.server)
		}
	}
	if missingBps > 0 {
		server := l.chooseNewReplicaServer(replicas, nil)
		if server == nil {
			replica.nextReliefAt = r.now + replacementInterval
			return
		}
		r.commands = append(r.commands, l.holdReplica(server)...)
		missingBps -= l.estimateFreeBps(server)
	}
	if missingBps <= 0 {
		stream.mutex.Lock()
		r.commands = append(r.commands, stream.drainReplica(r.now, replica))
		stream.mutex.Unlock()
		replica.nextReliefAt = r.now + replacementInterval // A lookup that finds no other room cancels the drain.
	}
	r.policy.activateStream(stream)
}
