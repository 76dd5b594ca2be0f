package placement

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

const (
	// A refusal's hint is uniform from minRetryAfter to minRetryAfter plus retryJitter.
	minRetryAfter = time.Second
	retryJitter   = 3 * time.Second
	// staleWeightDivisor makes a stale replica a rare choice while another is current. If all are
	// stale the cause is upstream, and they stay as good as any other server.
	staleWeightDivisor = 64
	// recentViewerCount is the size of the direct-mapped table that recognizes replayed tokens.
	recentViewerCount = 4093
)

// lookup is the context of one RouteViewer call.
type lookup struct {
	RouteRequest
	policy   *regionPolicy
	now      instant
	random   *rand.Rand
	topology *topology
	stream   *streamState
	location *cluster.StreamLocation
	mode     estimateMode
	// repeated is true if this node has recently routed the same token.
	repeated bool
	// isPreview is true if no viewer follows, so the lookup starts no replica.
	isPreview bool
}

// newLookup returns a lookup whose location is nil if SetStream has not recorded the stream.
func (p *regionPolicy) newLookup(now time.Time, random *rand.Rand, request RouteRequest) lookup {
	l := lookup{RouteRequest: request, policy: p, now: p.convertTime(now), random: random, topology: p.topology.Load()}
	if l.stream = p.findStream(request.Stream); l.stream != nil {
		l.location = l.stream.location.Load()
	}
	if l.location != nil {
		l.mode = estimateMode{kind: request.Kind, bitrateBps: l.location.BitrateBps}
	}
	return l
}

func (p *regionPolicy) RouteViewer(now time.Time, random *rand.Rand, request RouteRequest) Decision {
	var decision Decision
	if l := p.newLookup(now, random, request); l.location != nil {
		decision = l.chooseTarget()
	}
	if decision.Target == "" {
		decision.RetryAfter = DrawRetryAfter(random, request.Kind)
	}
	return decision
}

// DrawRetryAfter returns the hint of a refusal. A displaced viewer retries before a new one.
func DrawRetryAfter(random *rand.Rand, kind ViewerKind) time.Duration {
	if kind == ViewerNew {
		return minRetryAfter + time.Duration(random.Int64N(int64(retryJitter)))
	}
	return minRetryAfter
}

func (l *lookup) chooseTarget() Decision {
	if l.QueriedBps > 0 {
		return Decision{Target: l.findRoom()}
	}
	if l.IsRefused {
		lacksCapacity := l.Kind == ViewerDisplaced && l.hasCurrentReports() && l.isMostlyFull()
		return Decision{LacksCapacity: lacksCapacity, HasRoomInRegion: lacksCapacity && l.hasRoomInViewerRegion()}
	}
	if l.EntryServer != "" {
		if decision := l.routeEntry(); decision.Target != "" {
			return decision
		}
	}
	switch l.Kind {
	case ViewerMoving:
		if l.IsReturning && l.isServedNearby() {
			return Decision{}
		}
		if l.IsReturning {
			return Decision{Target: l.routeReturningViewer()}
		}
		var replica *replicaState
		l.preferPromptServers(l.policy.GetSlowServers() != nil, func() bool {
			replica = l.chooseReplica(l.stream.listServingReplicas())
			return replica != nil
		})
		if replica != nil {
			return Decision{Target: l.recordRedirect(replica.server)}
		}
		return Decision{}
	case ViewerDisplaced:
		recent := &l.policy.recentViewers[l.ViewerID%recentViewerCount]
		l.repeated = recent.Swap(l.ViewerID) == l.ViewerID
		isOverflow := l.isOverflowOfStandby()
		if isOverflow && !l.policy.degraded.Load() {
			l.mode.reserveShare = overflowReserveShare
			if decision := l.routeInRegion(); decision.Target != "" {
				return decision
			}
		}
		if isOverflow || l.policy.degraded.Load() {
			if target := l.routeEvacuatedViewer(); target != "" {
				return Decision{Target: target}
			}
		}
		if target := l.chooseEarlyReturn(); target != "" {
			return Decision{Target: target}
		}
	}
	decision, hasSummary := l.routeToNearestRegion(false)
	if decision.Target != "" {
		return decision
	}
	if l.isEntryInReserve() { // No other server is better.
		if decision = l.hostAtEntryServer(); decision.Target != "" {
			return decision
		}
	}
	mayAskElsewhere := !hasSummary && !l.Forwarded && !l.IsLastAttempt
	if mayAskElsewhere && (l.policy.degraded.Load() || !l.hasUsableServer()) {
		if target := l.chooseOtherDirectory(); target != "" {
			return Decision{Target: target}
		}
	}
	if decision, _ = l.routeToNearestRegion(true); decision.Target == "" && mayAskElsewhere && l.mayBePartitioned() {
		decision.Target = l.drawNode(l.listFallbackDirectories())
	}
	if decision.Target == "" && l.Kind == ViewerDisplaced {
		decision = l.routeDisplacedWithoutCapacity(hasSummary)
	}
	decision.LacksReports = decision.Target == "" && !hasSummary && !l.hasUsableServer()
	return decision
}

// hasRoomInViewerRegion reports whether the viewer's region is another one that offers a server with ample
// capacity. The client chooses its region, so a full region's refusal says nothing about that one.
func (l *lookup) hasRoomInViewerRegion() bool {
	region := l.listRegions()[0]
	offer := region.getOffer(l.now)
	return region.name != l.policy.self.Region && offer != nil && slices.ContainsFunc(offer.servers, func(server *serverState) bool {
		return float64(server.newViewerFreeBps.Load()) > ampleCapacityShare*float64(server.capacityBps.Load())
	})
}

// routeToNearestRegion tries the regions in order of their distance from the viewer. The last
// resort before a refusal uses reserves, doubts pending redirects, and accepts a degraded region:
// if no other region is better, the cause is probably at the streams' owners.
func (l *lookup) routeToNearestRegion(lastResort bool) (decision Decision, hasSummary bool) {
	ownRegion, regions := l.policy.self.Region, l.listRegions()
	skippedCount := l.countSkippedRegions(regions)
	for index, region := range regions {
		if index < skippedCount && !lastResort {
			continue
		}
		l.mode = l.selectMode(region.name == ownRegion, index == 0, lastResort)
		if region.name != ownRegion {
			if offer := region.getOffer(l.now); offer != nil {
				if hasSummary = true; lastResort || index == 0 || l.Kind != ViewerNew || offer.allowsSpill() {
					decision.Target = l.routeToOffer(offer, index == 0)
				}
			}
		} else if lastResort || !l.policy.degraded.Load() {
			if index == 0 {
				decision.Target = l.routeToNearbyRegion(regions[1:])
			}
			if decision.Target == "" {
				decision = l.routeInRegion()
			}
		}
		if decision.Target != "" {
			break
		}
	}
	return decision, hasSummary
}

// listRegions returns all regions in order of their distance from the viewer, or from its entry
// server: a viewer that enters in another region has found its own silent.
func (l *lookup) listRegions() []*regionState {
	region := l.Region
	if entry, found := l.topology.roster.GetMember(l.EntryServer); found {
		region = entry.Region
	}
	if regions := l.topology.regionsByDistance[region]; regions != nil {
		return regions
	}
	return l.topology.regionsByDistance[l.policy.self.Region]
}

// selectMode returns how the lookup estimates the free capacity of one region's servers.
func (l *lookup) selectMode(isOwnRegion, isViewerRegion, lastResort bool) estimateMode {
	mode := estimateMode{kind: l.Kind, bitrateBps: l.location.BitrateBps, lenient: lastResort || l.repeated}
	// A displaced viewer has no time for a server that may have failed, while another has capacity.
	mode.acceptsLateReport = isOwnRegion && (lastResort || l.Kind == ViewerNew) && l.policy.areReportsLate(l.now)
	switch {
	case lastResort:
	case !isViewerRegion:
		// The displaced viewers of a whole region come through many directory nodes at once.
		// Their larger budget absorbs what these nodes overspend.
		mode.kind = ViewerNew
	case l.Kind == ViewerNew && isOwnRegion:
		mode.lenient = true // Anybody can send lookups, whereas a token proves a viewer.
		mode.reserveShare = l.getReserveShare()
	}
	if l.policy.settings.SlotCredits { // This node owns one of every len(directories) slots.
		mode.lenient, mode.bitrateBps = false, mode.bitrateBps*int64(len(l.topology.directories))
	}
	return mode
}

// routeInRegion chooses a replica in this region, or a server that becomes one.
func (l *lookup) routeInRegion() Decision {
	replicas := l.stream.listServingReplicas()
	var replica *replicaState
	var server *serverState
	l.preferPromptServers(l.policy.GetSlowServers() != nil, func() bool {
		replica = l.chooseReplica(replicas)
		server = l.chooseNewReplicaServer(replicas, replica)
		return replica != nil || server != nil
	})
	if server != nil {
		commands := l.startReplica(server)
		return Decision{Target: l.recordRedirect(server), HasReplica: len(commands) > 0, Commands: commands}
	}
	if replica == nil {
		if l.isEntryInReserve() {
			return Decision{}
		}
		return l.hostAtEntryServer() // Its lookup is newer than its report.
	}
	return Decision{Target: l.recordRedirect(replica.server), HasReplica: true}
}

func (l *lookup) estimateFreeBps(server *serverState) int64 {
	if server.id == l.ExcludedServer || l.isHeldForDisplacedViewers() {
		return 0
	}
	return server.estimateFreeBps(l.now, l.mode)
}

// chooseReplica returns a replica with free capacity, or nil.
func (l *lookup) chooseReplica(replicas []*replicaState) *replicaState {
	index := l.chooseIndex(len(replicas), func(index int) (*serverState, bool) {
		return replicas[index].server, replicas[index].isStale(l.now)
	})
	if index < 0 {
		return nil
	}
	return replicas[index]
}

// chooseIndex returns the index of one of count servers that has free capacity, or -1. The draw
// is weighted by free capacity and backlog. For a displaced viewer it is a rendezvous hash of the
// viewer's ID instead, weighted by capacity, so that every replay of one token reaches the same server and takes one slot.
func (l *lookup) chooseIndex(count int, getServer func(index int) (server *serverState, stale bool)) int {
	if l.Kind != ViewerDisplaced {
		return drawWeighted(l.random, count, func(index int) int64 {
			server, stale := getServer(index)
			weight := server.backlog.discountWeight(l.now, l.estimateFreeBps(server))
			if stale {
				return (weight + staleWeightDivisor - 1) / staleWeightDivisor
			}
			return weight
		})
	}
	bestIndex, bestScore := -1, uint64(0)
	for index := range count {
		server, stale := getServer(index)
		// The bits of a positive float64 have its order, and a clear sign bit.
		score := math.Float64bits(computeWeightedScore(l.ViewerID, server.hash, float64(server.capacityBps.Load())))
		if !stale {
			score |= 1 << 63
		}
		if score >= bestScore && l.estimateFreeBps(server) > 0 {
			bestIndex, bestScore = index, score
		}
	}
	return bestIndex
}

// recordRedirect charges server for the viewers that one redirect of this node stands for.
func (l *lookup) recordRedirect(server *serverState) cluster.NodeID {
	if l.repeated {
		return server.id
	}
	weight := int64(l.stream.demand.weight.Load())
	// Viewers that a contended server refuses have followed, but lower the weight.
	if l.Kind != ViewerNew || l.policy.settings.SlotCredits || server.isContended(l.now) {
		weight = int64(len(l.topology.directories)) * shareScale
	}
	redirectedBps := l.location.BitrateBps * weight / shareScale
	server.pendingBps.Add(redirectedBps)
	server.backlog.addLinkTime(l.now, server.computeLinkTime(redirectedBps))
	l.stream.demand.redirectCount.Add(1)
	l.policy.activateStream(l.stream)
	return server.id
}
