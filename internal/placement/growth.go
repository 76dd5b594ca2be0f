package placement

import (
	"math"
	"slices"

	"github.com/zeebo/xxh3"
)

const (
	// A holder is overloaded if its free share of capacity is below overloadedShare times the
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

// chooseNewHolder returns the server on which the stream gets one more replica, or nil if holder
// should take the viewer. holder is nil if none of holders has free capacity.
func (l *lookup) chooseNewHolder(holders []*replicaState, holder *replicaState) *serverState {
	if len(holders) >= len(l.topology.servers) {
		return nil
	}
	if holder != nil && (len(holders) >= int(l.policy.availableServerCount.Load()) || !l.needsReplica(len(holders), holder)) {
		return nil
	}
	isHolder := make(map[*serverState]bool, len(holders))
	hasUsableHolder := false
	for _, replica := range holders {
		isHolder[replica.server] = true
		hasUsableHolder = hasUsableHolder || replica.server.isAvailable(l.now)
	}
	if !hasUsableHolder {
		return l.chooseEntryServer(l.policy.self.Region, l.topology.servers)
	}
	server, preferred := l.rankServers(l.stream.hash, l.topology.servers, isHolder)
	if holder != nil && !preferred && !l.isBelowTarget(len(holders), holder) {
		return nil
	}
	return server
}

// chooseEntryServer returns the one of servers that takes the stream's first replica in region, or
// nil. All streams of one origin enter a region through one server, so the connection between the
// two is warm and their freshness proofs share messages.
func (l *lookup) chooseEntryServer(region string, servers []*serverState) *serverState {
	origin := l.topology.listOrigins(region, l.location)[0]
	if index := slices.IndexFunc(servers, func(server *serverState) bool { return server.id == origin }); index >= 0 &&
		l.estimateFreeBps(servers[index]) > 0 {
		return servers[index]
	}
	server, _ := l.rankServers(xxh3.HashString(string(origin)), servers, nil)
	return server
}

func (l *lookup) isBelowTarget(holderCount int, holder *replicaState) bool {
	demand := &l.stream.demand
	return holderCount < int(demand.replicaTarget.Load()) ||
		l.Kind == ViewerNew && holderCount < demand.computeSpeculativeTarget(&l.policy.settings, l.computeRedirectsPerReplica(holder.server))
}

func (l *lookup) needsReplica(holderCount int, holder *replicaState) bool {
	return l.isBelowTarget(holderCount, holder) ||
		l.Kind == ViewerNew && l.estimateFreeBps(holder.server) < l.policy.scaleMeanFreeBps(holder.server, overloadedShare)
}

// rankServers returns the first server with free capacity in the rendezvous order of key, weighted
// by capacity, so that all directory nodes agree. Preferred servers precede the others.
func (l *lookup) rankServers(key uint64, servers []*serverState, isHolder map[*serverState]bool) (best *serverState, bestPreferred bool) {
	bestScore := 0.0
	for _, server := range servers {
		freeBps := l.estimateFreeBps(server)
		if freeBps == 0 || isHolder[server] {
			continue
		}
		preferred := !server.degraded.Load() && freeBps >= l.policy.scaleMeanFreeBps(server, preferredShare)
		if bestPreferred && !preferred {
			continue
		}
		score := float64(server.capacityBps.Load()) / -math.Log(server.computeUniformScore(key))
		if score > bestScore || preferred != bestPreferred {
			best, bestScore, bestPreferred = server, score, preferred
		}
	}
	return best, bestPreferred
}

// computeUniformScore returns the rendezvous score of s for key, strictly between 0 and 1.
func (s *serverState) computeUniformScore(key uint64) float64 {
	return (float64(mixHashes(key, s.hash)>>12) + 0.5) / (1 << 52)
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
	if stream.demand.weight.Load() < minFollowedWeight && stream.demand.replicaTarget.Load() == 0 ||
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
	command := Command{Kind: CommandHold, Server: server.id, Stream: stream.name, HoldDuration: holdDuration}
	if replica != nil {
		stream.setDraining(l.now, replica, false)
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
