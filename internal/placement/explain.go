package placement

import (
	"math/rand/v2"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement/backbone"
)

// Explainer is a Policy that can describe its decisions to an operator. The caller serializes its methods
// with those of the Policy. They change no state.
type Explainer interface {
	// ExplainStream returns nil for a stream that SetStream has not recorded.
	ExplainStream(now time.Time, random *rand.Rand, stream string) *StreamPlan
	// ListInboundLinks returns the links from the other regions to this node's.
	ListInboundLinks() []backbone.LinkLoad
}

// StreamPlan is how one directory node treats a stream in its region.
type StreamPlan struct {
	// ReplicaTarget is the replica count that the audience and its trend justify.
	ReplicaTarget int
	// IsSurging is true while entry servers host the stream instead of redirecting.
	IsSurging bool
	// JoinTarget is where the node would redirect a new viewer of its region, or "" for a refusal.
	// Among several replicas it is a random draw.
	JoinTarget cluster.NodeID
	// JoinStartsReplica is true if JoinTarget is a server of the region that lacks the stream.
	JoinStartsReplica bool
}

func (p *regionPolicy) ExplainStream(now time.Time, random *rand.Rand, name string) *StreamPlan {
	l := p.newLookup(now, random, RouteRequest{Stream: name, Region: p.self.Region})
	if l.location == nil {
		return nil
	}
	l.repeated, l.isPreview = true, true // A repeated lookup charges no budget.
	plan := &StreamPlan{
		ReplicaTarget: int(l.stream.demand.replicaTarget.Load()), IsSurging: l.stream.demand.surge.isSurging(&p.settings, l.topology),
		JoinTarget: l.chooseTarget().Target,
	}
	if server := l.topology.serversByID[plan.JoinTarget]; server != nil {
		plan.JoinStartsReplica = server.replicas[name] == nil
	}
	return plan
}

func (p *regionPolicy) ListInboundLinks() []backbone.LinkLoad {
	return p.imports.planner.ListLinkLoads()
}
