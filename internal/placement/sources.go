package placement

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

// sourceCount is the length of a source list inside a region: one source and one fallback.
const sourceCount = 2

func (p *regionPolicy) ChooseSources(wallTime time.Time, _ *rand.Rand, name string, id cluster.NodeID) []cluster.NodeID {
	stream := p.findStream(name)
	if stream == nil {
		return nil
	}
	location := stream.location.Load()
	if location == nil {
		return nil
	}
	now, topology := p.convertTime(wallTime), p.topology.Load()
	server := topology.serversByID[id]
	if server == nil { // A server of another region whose own directory nodes are down.
		member, _ := topology.roster.GetMember(id)
		return topology.listOrigins(member.Region, location)
	}
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	replica := stream.findReplica(server)
	if replica == nil {
		replica = stream.addReplica(now, server)
		p.activateStream(stream)
	}
	return p.assignSources(now, topology, location, replica)
}

// assignSources returns the sources of replica, best first, and records the first. It requires
// the stream's mutex.
func (p *regionPolicy) assignSources(now instant, topology *topology, location *cluster.StreamLocation, replica *replicaState) []cluster.NodeID {
	if replica.isOrigin(location) {
		return nil
	}
	candidates := p.rankSources(now, newSourceTree(topology, location, replica.stream), replica)
	if len(candidates) == 0 {
		origins := topology.listOrigins(p.self.Region, location)
		if nearest := topology.serversByID[origins[0]]; nearest != nil && !nearest.isAvailable(now) {
			slices.Reverse(origins) // Trying a silent origin would cost the replica a timeout.
		}
		if gateway := p.addGatewayReplica(now, topology, origins[0], replica); gateway != nil {
			return append(replica.attachSources([]*replicaState{gateway}), origins...)
		}
		replica.source, replica.depth = origins[0], 1
		return origins
	}
	source := candidates[0].server
	source.backlog.addLinkTime(now, source.computeLinkTime(location.BitrateBps))
	return replica.attachSources(candidates)
}

// attachSources records candidates[0] as the source of r and returns the source list.
func (r *replicaState) attachSources(candidates []*replicaState) []cluster.NodeID {
	r.source, r.depth = candidates[0].server.id, candidates[0].depth+1
	sources := make([]cluster.NodeID, min(len(candidates), sourceCount))
	for index := range sources {
		sources[index] = candidates[index].server.id
	}
	return sources
}

// sourceTree is a snapshot of which replicas of one stream pull from which in this region.
type sourceTree struct {
	location    *cluster.StreamLocation
	parents     map[*replicaState]*replicaState // A root has no entry.
	childCounts map[*replicaState]int
}

func newSourceTree(topology *topology, location *cluster.StreamLocation, stream *streamState) sourceTree {
	tree := sourceTree{location, make(map[*replicaState]*replicaState), make(map[*replicaState]int)}
	byServer := make(map[*serverState]*replicaState, len(stream.replicas))
	for _, replica := range stream.replicas {
		byServer[replica.server] = replica
	}
	for _, replica := range stream.replicas {
		if parent := byServer[topology.serversByID[replica.source]]; parent != nil && !replica.isOrigin(location) {
			tree.parents[replica] = parent
			tree.childCounts[parent]++
		}
	}
	return tree
}

// findRoot returns the replica through which replica receives segments from outside the tree.
// It returns nil if that path includes excluded or has a cycle.
func (t sourceTree) findRoot(replica, excluded *replicaState) *replicaState {
	for range len(t.parents) + 1 {
		if replica == excluded {
			return nil
		}
		parent := t.parents[replica]
		if parent == nil {
			return replica
		}
		replica = parent
	}
	return nil
}

// isOrderedBefore is a total order of a stream's replicas on which all directory nodes agree. Edges that
// follow it cannot form a cycle, even if different nodes choose them at the same time.
func (r *replicaState) isOrderedBefore(other *replicaState) bool {
	return mixHashes(r.stream.hash, r.server.hash) > mixHashes(r.stream.hash, other.server.hash)
}

// rankSources returns the replicas from which replica can pull, best first: those within the
// fan-out and depth limits, then those without a backlog, then the shallowest, then the least
// loaded. A replica that is still starting qualifies if it is a root or precedes replica.
// One on a slow server qualifies only if it is an origin, and then counts as beyond the fan-out limit.
func (p *regionPolicy) rankSources(now instant, tree sourceTree, replica *replicaState) []*replicaState {
	type rankedSource struct {
		replica          *replicaState
		limitCount       int // The number of limits that one more subscriber exceeds.
		backlogStepCount int // The backlog in units of sourceBacklogStep.
		subscriberCount  int
	}
	var ranked []rankedSource
	for _, candidate := range replica.stream.replicas {
		root := tree.findRoot(candidate, replica)
		if root == nil || candidate.draining || candidate.isStale(now) || !candidate.server.isUsable(now, p.areReportsLate(now)) ||
			!candidate.current && candidate != root && !candidate.isOrderedBefore(replica) ||
			candidate.server.isSlow.Load() && !candidate.isOrigin(tree.location) {
			continue
		}
		source := rankedSource{replica: candidate, subscriberCount: tree.childCounts[candidate]}
		source.backlogStepCount = int(candidate.server.backlog.getLinkTime(now) / sourceBacklogStep)
		if source.subscriberCount >= p.settings.MaxFanOut {
			source.limitCount++
		}
		if candidate.server.isSlow.Load() {
			source.limitCount++
		}
		if candidate.depth >= p.settings.MaxDepth {
			source.limitCount += 2
		}
		ranked = append(ranked, source)
	}
	slices.SortStableFunc(ranked, func(a, b rankedSource) int {
		depthOrder := cmp.Compare(a.replica.depth, b.replica.depth)
		if a.limitCount > 0 {
			depthOrder = 0 // Spread the excess fan-out.
		}
		return cmp.Or(cmp.Compare(a.limitCount, b.limitCount), cmp.Compare(a.backlogStepCount, b.backlogStepCount),
			depthOrder, cmp.Compare(a.subscriberCount, b.subscriberCount),
			cmp.Compare(b.replica.server.displacedFreeBps.Load(), a.replica.server.displacedFreeBps.Load()))
	})
	candidates := make([]*replicaState, len(ranked))
	for index, source := range ranked {
		candidates[index] = source.replica
	}
	return candidates
}

// planSourceChange returns at most one command that removes a duplicate pull from another region
// or shortens a path beyond MaxDepth. Both arise when replicas fail over by themselves. pending is
// true if such a replica exists. It requires the stream's mutex.
func (p *regionPolicy) planSourceChange(now instant, topology *topology, location *cluster.StreamLocation, stream *streamState) (commands []Command, pending bool) {
	var firstRoot *replicaState
	var misplaced []*replicaState
	for _, replica := range stream.replicas {
		switch {
		case !replica.current || replica.draining || !replica.server.isAvailable(now) || replica.server.isSlow.Load() && !replica.isOrigin(location):
		case replica.isOrigin(location) || topology.serversByID[replica.source] == nil:
			if firstRoot == nil || replica.isOrigin(location) || !firstRoot.isOrigin(location) && replica.isOrderedBefore(firstRoot) {
				firstRoot, replica = replica, firstRoot
			}
			if replica != nil && !replica.isOrigin(location) {
				misplaced = append(misplaced, replica)
			}
		case replica.depth > p.settings.MaxDepth:
			misplaced = append(misplaced, replica)
		}
	}
	if len(misplaced) == 0 || firstRoot == nil {
		return nil, false
	}
	replica := slices.MinFunc(misplaced, func(a, b *replicaState) int { return cmp.Compare(a.depth, b.depth) })
	if now-replica.changedAt < startTimeout {
		return nil, true
	}
	tree := newSourceTree(topology, location, stream)
	candidates := slices.DeleteFunc(p.rankSources(now, tree, replica), func(candidate *replicaState) bool {
		return !candidate.current || candidate.depth >= p.settings.MaxDepth || tree.findRoot(candidate, replica) != firstRoot
	})
	if len(candidates) == 0 {
		return nil, false
	}
	replica.changedAt = now
	return []Command{{Kind: CommandSetSources, Server: replica.server.id, Stream: stream.name, Sources: replica.attachSources(candidates)}}, true
}
