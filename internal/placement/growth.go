package placement

import (
	"math"

	"github.com/zeebo/xxh3"
)

const (
	// A holder is overloaded if its free share of capacity is below overloadedShare times the
	// region's mean. Its stream then gets a replica elsewhere.
	overloadedShare = 0.25
	// A server is preferred for a new replica if its free share of capacity is above
	// preferredShare times the region's mean.
	preferredShare = 0.6
	// minFollowedWeight is the redirect weight below which a redirect starts no replica.
	minFollowedWeight = shareScale / 8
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
	if holder != nil && !l.needsReplica(len(holders), holder) {
		return nil
	}
	isHolder := make(map[*serverState]bool, len(holders))
	hasUsableHolder := false
	for _, replica := range holders {
		isHolder[replica.server] = true
		hasUsableHolder = hasUsableHolder || replica.server.isAvailable(l.now)
	}
	key := l.stream.hash
	if !hasUsableHolder {
		// All streams of one origin enter the region through one server, so the connection
		// between the two is warm and their freshness proofs share messages.
		origin := l.topology.listOrigins(l.policy.self.Region, l.location)[0]
		if server := l.topology.serversByID[origin]; server != nil && l.estimateFreeBps(server) > 0 {
			return server
		}
		key = xxh3.HashString(string(origin))
	}
	server, preferred := l.rankServers(key, isHolder)
	if holder != nil && !preferred && !l.isBelowTarget(len(holders)) {
		return nil
	}
	return server
}

func (l *lookup) isBelowTarget(holderCount int) bool {
	demand := &l.stream.demand
	return holderCount < int(demand.replicaTarget.Load()) ||
		l.Kind == ViewerNew && holderCount < demand.computeSpeculativeTarget(&l.policy.settings)
}

func (l *lookup) needsReplica(holderCount int, holder *replicaState) bool {
	return l.isBelowTarget(holderCount) ||
		l.Kind == ViewerNew && l.estimateFreeBps(holder.server) < l.policy.scaleMeanFreeBps(holder.server, overloadedShare)
}

// rankServers returns the first server with free capacity in the rendezvous order of key, weighted
// by capacity, so that all directory nodes agree. Preferred servers precede the others.
func (l *lookup) rankServers(key uint64, isHolder map[*serverState]bool) (best *serverState, bestPreferred bool) {
	bestScore := 0.0
	for _, server := range l.topology.servers {
		freeBps := l.estimateFreeBps(server)
		if freeBps == 0 || isHolder[server] {
			continue
		}
		preferred := freeBps >= l.policy.scaleMeanFreeBps(server, preferredShare)
		if bestPreferred && !preferred {
			continue
		}
		uniform := (float64(mixHashes(key, server.hash)>>11) + 0.5) / (1 << 53)
		score := float64(server.capacityBps.Load()) / -math.Log(uniform)
		if score > bestScore || preferred != bestPreferred {
			best, bestScore, bestPreferred = server, score, preferred
		}
	}
	return best, bestPreferred
}

// startReplica records a replica on server and returns the command that starts it. It does
// neither for a stream whose redirects nobody follows: a viewer that does arrive starts it.
func (l *lookup) startReplica(server *serverState) []Command {
	stream := l.stream
	if stream.demand.weight.Load() < minFollowedWeight && stream.demand.replicaTarget.Load() == 0 {
		return nil
	}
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
	if !l.policy.settings.Prefetch {
		return nil
	}
	return []Command{command}
}
