package placement

import (
	"math/rand/v2"
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

const (
	// A refusal's hint is uniform from minRetryAfter to minRetryAfter plus retryJitter.
	minRetryAfter = time.Second
	retryJitter   = 3 * time.Second
	// staleWeightDivisor makes a stale holder a rare choice while another is current. If all are
	// stale the cause is upstream, and they stay as good as any other server.
	staleWeightDivisor = 64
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
}

func (p *regionPolicy) RouteViewer(now time.Time, random *rand.Rand, request RouteRequest) Decision {
	l := lookup{RouteRequest: request, policy: p, now: p.convertTime(now), random: random, topology: p.topology.Load()}
	if l.stream = p.findStream(request.Stream); l.stream != nil {
		l.location = l.stream.location.Load()
	}
	var decision Decision
	switch {
	case l.location == nil:
	case request.Kind == ViewerMoving:
		if holder := l.chooseHolder(l.stream.listHolders()); holder != nil {
			decision.Target = l.recordRedirect(holder.server)
		}
	default:
		decision = l.routeToNearestRegion()
	}
	if decision.Target == "" {
		decision.RetryAfter = minRetryAfter
		if request.Kind == ViewerNew { // A displaced viewer retries first.
			decision.RetryAfter += time.Duration(random.Int64N(int64(retryJitter)))
		}
	}
	return decision
}

// routeToNearestRegion tries the regions in order of their distance from the viewer.
func (l *lookup) routeToNearestRegion() Decision {
	ownRegion := l.policy.self.Region
	regions := l.topology.regionsByDistance[l.Region]
	if regions == nil {
		regions = l.topology.regionsByDistance[ownRegion]
	}
	degraded := l.policy.degraded.Load()
	hasSummary := false
	for index, region := range regions {
		if region.name == ownRegion {
			if degraded {
				continue
			}
			if decision := l.routeInRegion(); decision.Target != "" {
				return decision
			}
		} else if offer := region.getOffer(l.now); offer != nil {
			hasSummary = true
			if target := l.routeToOffer(offer, index == 0); target != "" {
				return Decision{Target: target}
			}
		}
	}
	if !hasSummary && !l.Forwarded && (degraded || !l.hasReportingServer()) {
		if target := l.chooseOtherDirectory(); target != "" {
			return Decision{Target: target}
		}
	}
	if degraded { // No region is better, so the cause is probably at the streams' owners.
		return l.routeInRegion()
	}
	return Decision{}
}

// routeInRegion chooses a holder in this region, or a server that becomes one.
func (l *lookup) routeInRegion() Decision {
	holders := l.stream.listHolders()
	holder := l.chooseHolder(holders)
	if server := l.chooseNewHolder(holders, holder); server != nil {
		commands := l.startReplica(server)
		return Decision{Target: l.recordRedirect(server), Commands: commands}
	}
	if holder == nil {
		return Decision{}
	}
	return Decision{Target: l.recordRedirect(holder.server)}
}

func (l *lookup) estimateFreeBps(server *serverState) int64 {
	if server.id == l.ExcludedServer {
		return 0
	}
	return server.estimateFreeBps(l.now, l.Kind, l.location.BitrateBps)
}

// chooseHolder returns a holder with free capacity, or nil.
func (l *lookup) chooseHolder(holders []*replicaState) *replicaState {
	index := l.chooseIndex(len(holders), func(index int) (*serverState, bool) {
		return holders[index].server, holders[index].isStale(l.now)
	})
	if index < 0 {
		return nil
	}
	return holders[index]
}

// chooseIndex returns the index of one of count servers that has free capacity, or -1. The draw
// is weighted by free capacity. For a displaced viewer it is a rendezvous hash of the viewer's ID
// instead, so that every replay of one token reaches the same server and takes one slot.
func (l *lookup) chooseIndex(count int, getServer func(index int) (server *serverState, stale bool)) int {
	if l.Kind != ViewerDisplaced {
		return drawWeighted(l.random, count, func(index int) int64 {
			server, stale := getServer(index)
			freeBps := l.estimateFreeBps(server)
			if stale {
				return (freeBps + staleWeightDivisor - 1) / staleWeightDivisor
			}
			return freeBps
		})
	}
	bestIndex, bestScore := -1, uint64(0)
	for index := range count {
		server, stale := getServer(index)
		score := mixHashes(l.ViewerID, server.hash) >> 1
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
	weight := int64(l.stream.demand.weight.Load())
	if server.isContended(l.now) { // Refused viewers have followed, but lower the weight.
		weight = int64(len(l.topology.directories)) * shareScale
	}
	server.pendingBps.Add(l.location.BitrateBps * weight / shareScale)
	l.stream.demand.redirectCount.Add(1)
	l.policy.activateStream(l.stream)
	return server.id
}
