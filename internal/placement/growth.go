package placement

import (
	"slices"

	"github.com/zeebo/xxh3"
)

const (
	// A replica is overloaded if its free share of capacity is below overloadedShare times the
	// region's mean. Its stream then gets a replica elsewhere.
	overloadedShare = 0.25
	// A server is preferred for a new replica if it is not degraded and its free share of capacity
	// is above preferredShare times the region's mean.
	preferredShare = 0.6
	// minFollowedWeight is the redirect weight below which a redirect starts no replica.
	minFollowedWeight = shareScale / 8
	// A replica that starts before its first viewer costs one prefetch credit. Each plan interval
	// earns one, and the first viewer of any replica earns firstViewerCredits.
	minPrefetchCredits = 32
	firstViewerCredits = 2
)

// scaleMeanFreeBps returns factor times the free capacity that server would have at the region's
// mean utilization.
func (p *regionPolicy) scaleMeanFreeBps(server *serverState, factor float64) int64 {
	return int64(factor * float64(p.meanFreeShare.Load()) / shareScale * float64(server.capacityBps.Load()))
}

// chooseNewReplicaServer returns the server on which the stream gets one more replica, or nil if replica
// should take the viewer. replica is nil if none of replicas has free capacity.
func (l *lookup) chooseNewReplicaServer(replicas []*replicaState, replica *replicaState) *serverState {
	if len(replicas) >= len(l.topology.servers) {
		return nil
	}
	if replica != nil && (len(replicas) >= int(l.policy.availableServerCount.Load()) || !l.needsReplica(len(replicas), replica)) {
		return nil
	}
	hasReplica := make(map[*serverState]bool, len(replicas))
	hasUsableReplica := false
	for _, replica := range replicas {
		hasReplica[replica.server] = true
		hasUsableReplica = hasUsableReplica || replica.server.isEligible(l.now, l.mode)
	}
	if !hasUsableReplica {
		return l.chooseGateway(l.policy.self.Region, l.topology.servers)
	}
	server, preferred := l.rankServers(l.stream.hash, l.topology.servers, hasReplica)
	if replica != nil && !preferred && !l.isBelowTarget(len(replicas), replica) {
		return nil
	}
	return server
}

// chooseGateway returns the one of servers that takes the stream's first replica in region, or
// nil. All streams of one origin enter a region through one server, so the connection between the
// two is warm and their freshness proofs share messages.
func (l *lookup) chooseGateway(region string, servers []*serverState) *serverState {
	origin := l.topology.listOrigins(region, l.location)[0]
	if index := slices.IndexFunc(servers, func(server *serverState) bool { return server.id == origin }); index >= 0 &&
		l.estimateFreeBps(servers[index]) > 0 {
		return servers[index]
	}
	server, _ := l.rankServers(xxh3.HashString(string(origin)), servers, nil)
	return server
}

func (l *lookup) isBelowTarget(replicaCount int, replica *replicaState) bool {
	demand := &l.stream.demand
	return replicaCount < int(demand.replicaTarget.Load()) ||
		l.Kind == ViewerNew && replicaCount < demand.computeSpeculativeTarget(&l.policy.settings, l.computeRedirectsPerReplica(replica.server))
}

func (l *lookup) needsReplica(replicaCount int, replica *replicaState) bool {
	return l.isBelowTarget(replicaCount, replica) ||
		l.Kind == ViewerNew && l.estimateFreeBps(replica.server) < l.policy.scaleMeanFreeBps(replica.server, overloadedShare)
}

// rankServers returns the first server with free capacity in the rendezvous order of key, weighted
// by capacity, so that all directory nodes agree. Preferred servers precede the others.
func (l *lookup) rankServers(key uint64, servers []*serverState, hasReplica map[*serverState]bool) (best *serverState, bestPreferred bool) {
	bestScore := 0.0
	for _, server := range servers {
		if bestPreferred && !mayExceedScore(key, server.hash, float64(server.capacityBps.Load()), bestScore) {
			continue
		}
		freeBps := l.estimateFreeBps(server)
		if freeBps == 0 || hasReplica[server] {
			continue
		}
		preferred := !server.degraded.Load() && freeBps >= l.policy.scaleMeanFreeBps(server, preferredShare)
		if bestPreferred && !preferred {
			continue
		}
		score := computeWeightedScore(key, server.hash, float64(server.capacityBps.Load()))
		if score > bestScore || preferred != bestPreferred {
			best, bestScore, bestPreferred = server, score, preferred
		}
	}
	return best, bestPreferred
}

// computeUniformScore returns the rendezvous score of a server for key, strictly between 0 and 1.
func computeUniformScore(key, serverHash uint64) float64 {
	return (float64(mixHashes(key, serverHash)>>12) + 0.5) / (1 << 52)
}

// mayExceedScore is true whenever computeWeightedScore exceeds score, because -log(u) is at least 1-u. It spares
// a search among n servers all but about log(n) of its logarithms.
func mayExceedScore(key, serverHash uint64, weight, score float64) bool {
	return weight >= score*(1-computeUniformScore(key, serverHash))
}

// addPrefetchCredits keeps the credits below a limit that lets two raids reach every server at once.
func (p *regionPolicy) addPrefetchCredits(count int) {
	limit := int32(minPrefetchCredits + 2*len(p.topology.Load().servers))
	if excess := p.prefetchCredits.Add(int32(count)) - limit; excess > 0 {
		p.prefetchCredits.Add(-excess)
	}
}

// startReplica is holdReplica, except while redirects are not followed, for this stream or across
// streams: a viewer that does arrive starts the replica itself.
func (l *lookup) startReplica(server *serverState) []Command {
	stream := l.stream
	if l.isPreview || stream.demand.weight.Load() < minFollowedWeight && stream.demand.replicaTarget.Load() == 0 ||
		l.policy.prefetchCredits.Load() <= 0 && stream.demand.replicaTarget.Load() <= 1 {
		return nil
	}
	return l.holdReplica(server)
}

// holdReplica records a replica on server and returns the command that starts it.
func (l *lookup) holdReplica(server *serverState) []Command {
	stream := l.stream
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	replica := stream.findReplica(server)
	if replica != nil && !replica.draining {
		return nil // A concurrent lookup has started it.
	}
	command := Command{Kind: CommandHold, Server: server.id, Stream: stream.name, HoldDuration: holdDuration, Reason: l.getReplicaReason(server)}
	if replica != nil {
		stream.setDraining(l.now, replica, false)
		// The drain may have ended since the last report, so the command needs sources too.
		command.Sources = l.policy.assignSources(l.now, l.topology, l.location, replica)
		return []Command{command}
	}
	command.Sources = l.policy.assignSources(l.now, l.topology, l.location, stream.addReplica(l.now, server))
	if l.policy.prefetchCredits.Add(-1) < 0 {
		l.policy.prefetchCredits.Add(1)
	}
	if !l.policy.settings.Prefetch {
		return nil
	}
	return []Command{command}
}
