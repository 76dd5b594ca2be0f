package placement

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

const (
	// shrinkMargin is the hysteresis between the audience that adds a replica and the audience
	// that removes it.
	shrinkMargin = 1.25
	// shrinkInterval separates the rounds of one shrink, so that moves finish in between.
	shrinkInterval = 3 * time.Second
	// drainTimeout cancels a drain whose viewers cannot move.
	drainTimeout = 20 * time.Second
	// moveHeadroom is the free capacity that the remaining replicas need, per moved bit/s.
	moveHeadroom = 2
	// The region is degraded once more than degradedShare of its replicas have been stale for
	// degradedTickLimit plan intervals.
	degradedShare     = 0.75
	degradedTickLimit = 3
	// For restartGrace, a new node that hears other regions blames stale replicas on a restart of the
	// whole cluster, unless it has seen all of them current with viewers. No region is better then, and
	// an evacuation would only unbalance them.
	restartGrace = 10 * time.Second
	// minDegradedReplicas keeps a few starting replicas from making their server count as degraded.
	minDegradedReplicas = 8
)

// surplus tracks a stream that has more replicas than its audience needs.
type surplus struct {
	shrinkAt    instant
	viewerCount int // The audience when shrinkAt was set.
}

// planningRound is the context of one PlanReplicas call.
type planningRound struct {
	policy          *regionPolicy
	now             instant
	topology        *topology
	meanCapacityBps int64
	areReportsLate  bool
	commands        []Command
}

// PlanReplicas examines only the streams that have changed or have unfinished work. It sets the
// replica targets, and lookups add the replicas: one is useful only once a viewer is sent to it.
func (p *regionPolicy) PlanReplicas(now time.Time, _ *rand.Rand) []Command {
	round := planningRound{policy: p, now: p.convertTime(now), topology: p.topology.Load()}
	round.measureLateness()
	round.areReportsLate = p.areReportsLate(round.now)
	round.updateSlowServers()
	round.measureRegion()
	round.withholdCapacity()
	round.planStandbyShares()
	round.replaceUnresponsiveServers()
	round.relieveSlowServers()
	round.planImports()
	p.activeMutex.Lock()
	streams := p.activeStreams
	p.activeStreams = make([]*streamState, 0, len(streams))
	p.activeMutex.Unlock()
	for _, stream := range streams {
		stream.active.Store(false)
		if round.planStream(stream) {
			p.activateStream(stream)
		}
	}
	return round.commands
}

func isMostlyStale(staleCount, replicaCount int) bool {
	return float64(staleCount) > degradedShare*float64(replicaCount)
}

func (r *planningRound) measureRegion() {
	var serverCount, capacityBps, freeBps int64
	var replicaCount, staleCount, viewerCount int
	for _, server := range r.topology.servers {
		if server.isUsable(r.now, r.areReportsLate) {
			serverCount++
			capacityBps += server.capacityBps.Load()
			freeBps += max(server.newViewerFreeBps.Load(), 0)
			replicaCount += len(server.replicas)
			staleCount += server.staleCount
			viewerCount += server.load.ViewerCount
			server.degraded.Store(!r.areReportsLate && server.staleCount >= minDegradedReplicas && isMostlyStale(server.staleCount, len(server.replicas)))
		}
	}
	p := r.policy
	p.availableServerCount.Store(int32(serverCount))
	p.addPrefetchCredits(1)
	freeShare := float64(freeBps) / float64(max(capacityBps, 1))
	r.addMoveCredits(p.settings.computeMoveReplicaLimit(replicaCount, viewerCount, freeShare) / float64(max(serverCount, 1)))
	r.meanCapacityBps = capacityBps / max(serverCount, 1)
	p.meanFreeShare.Store(int64(freeShare * shareScale))
	p.hasRecovered = p.hasRecovered || (viewerCount > 0 && staleCount == 0)
	isRestarting := !p.hasRecovered && r.now < restartGrace && r.now < instant(p.offersExpireAt.Load())
	if p.degradedTickCount++; isRestarting || r.areReportsLate && !p.degraded.Load() || !isMostlyStale(staleCount, replicaCount) {
		p.degradedTickCount = 0
	}
	p.degraded.Store(p.degradedTickCount >= degradedTickLimit)
}

// planStream returns true if stream needs another round even without a change.
func (r *planningRound) planStream(stream *streamState) bool {
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	unfinished := false
	stream.removeReplicas(func(replica *replicaState) bool {
		unfinished = unfinished || !replica.reported || replica.draining
		return !replica.reported && r.now-replica.changedAt > startTimeout
	})
	location := stream.location.Load()
	if location == nil {
		if len(stream.replicas) == 0 {
			r.policy.streams.CompareAndDelete(stream.name, stream)
		}
		return unfinished
	}
	forecast := stream.demand.updateForecast(&r.policy.settings, len(r.topology.directories))
	stream.demand.replicaTarget.Store(int32(r.computeReplicaCount(float64(forecast), location)))
	unfinished = !stream.demand.resetIfIdle() || unfinished
	unfinished = !stream.demand.surge.closeInterval(r.policy.settings.HostingRule) || unfinished
	r.refundMoveCredits(stream)
	if len(stream.replicas) < 2 && !unfinished || !r.isPlanner(stream) {
		stream.surplus = nil
		return unfinished
	}
	if r.areReportsLate {
		return unfinished || stream.surplus != nil
	}
	commands, pending := r.policy.planSourceChange(r.now, r.topology, location, stream)
	r.commands = append(r.commands, commands...)
	r.cancelExpiredDrains(stream)
	r.planShrink(stream, location, forecast)
	return unfinished || pending || stream.surplus != nil
}

func (r *planningRound) computeReplicaCount(viewerCount float64, location *cluster.StreamLocation) int {
	return computeReplicaCount(&r.policy.settings, viewerCount, location.BitrateBps, r.meanCapacityBps)
}

func (r *planningRound) isPlanner(stream *streamState) bool {
	return r.policy.self.ID == slices.MaxFunc(r.topology.directories, func(a, b cluster.NodeID) int {
		return cmp.Compare(cluster.ComputeRendezvousScore(stream.name, a), cluster.ComputeRendezvousScore(stream.name, b))
	})
}

func (r *planningRound) cancelExpiredDrains(stream *streamState) {
	for _, replica := range stream.replicas {
		if replica.draining && r.now-replica.changedAt > drainTimeout {
			stream.setDraining(r.now, replica, false)
			r.commands = append(r.commands, Command{Kind: CommandHold, Server: replica.server.id, Stream: stream.name})
		}
	}
}

// planShrink drains surplus replicas once the surplus has lasted ShrinkDelay without growth of
// the audience.
func (r *planningRound) planShrink(stream *streamState, location *cluster.StreamLocation, forecast int) {
	surplusCount := len(stream.listServingReplicas()) - max(r.computeReplicaCount(shrinkMargin*float64(forecast), location), 1)
	viewerCount := stream.demand.viewerCount
	switch {
	case surplusCount <= 0 || r.policy.degraded.Load() || stream.demand.surge.isSurging(&r.policy.settings, r.topology):
		stream.surplus = nil
	case stream.surplus == nil:
		stream.surplus = &surplus{r.now + r.policy.settings.ShrinkDelay, viewerCount}
	case r.now < stream.surplus.shrinkAt:
		stream.surplus.viewerCount = min(stream.surplus.viewerCount, viewerCount)
	case viewerCount > stream.surplus.viewerCount+stream.surplus.viewerCount/20+1:
		*stream.surplus = surplus{r.now + r.policy.settings.ShrinkDelay, viewerCount}
	default:
		*stream.surplus = surplus{r.now + shrinkInterval, viewerCount}
		r.drainReplicas(stream, location, surplusCount)
	}
}

// drainReplicas drains up to limit leaves of the source tree, those with the fewest viewers
// first, while the remaining replicas have ample capacity for their viewers.
func (r *planningRound) drainReplicas(stream *streamState, location *cluster.StreamLocation, limit int) {
	// Capacity counts only above the level at which a lookup would add a replica again.
	getSpareBps := func(replica *replicaState) int64 {
		server := replica.server
		if !replica.current || !server.isAvailable(r.now) || server.isSlow.Load() {
			return 0
		}
		return max(server.newViewerFreeBps.Load()-r.policy.scaleMeanFreeBps(server, overloadedShare), 0)
	}
	tree := newSourceTree(r.topology, location, stream)
	var leaves []*replicaState
	var spareBps int64
	for _, replica := range stream.listServingReplicas() {
		spareBps += getSpareBps(replica)
		if replica.reported && replica.viewerCount > 0 && !replica.isOrigin(location) &&
			replica.subscriberCount == 0 && tree.childCounts[replica] == 0 {
			leaves = append(leaves, replica)
		}
	}
	slices.SortStableFunc(leaves, func(a, b *replicaState) int { return cmp.Compare(a.viewerCount, b.viewerCount) })
	for _, leaf := range leaves[:min(limit, len(leaves))] {
		spareBps -= getSpareBps(leaf) + moveHeadroom*int64(leaf.viewerCount)*location.BitrateBps
		if spareBps <= 0 {
			return
		}
		r.commands = append(r.commands, stream.drainReplica(r.now, leaf))
	}
}
