package simulator

import (
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/lab/workload"
	"bitlark.example/bitlark/internal/placement"
)

type nodeState uint8

const (
	nodeRunning nodeState = iota
	// nodeKilled resets connections, so its peers notice at once.
	nodeKilled
	// nodePaused is silent, so its peers notice by a timeout.
	nodePaused
	// nodeIsolated is silent to other nodes and reachable by clients.
	nodeIsolated
)

// node is what servers and directory nodes have in common. It changes only at a barrier.
type node struct {
	region *region
	member cluster.Member
	state  nodeState
	// handleRequest answers a request that has reached the node while it is running or isolated.
	handleRequest func(at time.Duration, q *request)
}

func (n *node) getMember() cluster.Member {
	member := n.member
	member.Live = n.state == nodeRunning
	return member
}

type directory struct {
	node
	policy placement.Policy
}

// controlCounts count the control traffic of the measured period.
type controlCounts struct {
	ReportCount        int64 `json:"reports"`
	ReplicaReportCount int64 `json:"replica_reports"`
	CommandCount       int64 `json:"commands"`
	ReplicaStartCount  int64 `json:"replica_starts"`
	StallCount         int64 `json:"source_stalls"`
}

func (d *directory) startPolicy() {
	s, now := d.region.simulation, convertTime(d.region.now)
	d.policy = s.options.Policy.Factory(d.getMember())
	d.policy.SetRoster(now, s.roster)
	for _, stream := range s.streams {
		if stream.owner != nil {
			d.policy.SetStream(now, stream.location)
		}
	}
}

func (d *directory) planReplicas(at time.Duration) {
	if d.state == nodeRunning {
		d.sendCommands(at, d.policy.PlanReplicas(convertTime(d.region.now), d.region.random))
	}
}

func (d *directory) routeViewer(at time.Duration, request placement.RouteRequest) placement.Decision {
	decision := d.policy.RouteViewer(convertTime(d.region.now), d.region.random, request)
	if d.state == nodeRunning {
		d.sendCommands(at, decision.Commands)
	}
	return decision
}

func (d *directory) handleLookup(at time.Duration, q *request) {
	route := q.buildRouteRequest()
	route.MayReturn = true
	decision, hopCount := d.routeViewer(at, route), q.hopCount
	if !decision.HasReplica {
		hopCount = max(hopCount, 1)
	}
	q.sendDecision(&d.node, at, decision, hopCount)
}

func (d *directory) sendCommands(at time.Duration, commands []placement.Command) {
	r := d.region
	for _, command := range commands {
		target := r.simulation.serversByID[command.Server]
		if r.simulation.isMeasured(at) {
			r.controlCounts.CommandCount++
		}
		r.scheduleCall(target.region, at+r.getRoundTrip(target.region)/2, func(at time.Duration) { target.runCommand(at, command) })
	}
}

// chooseDirectory returns a random running directory node of the region, or nil.
func (r *region) chooseDirectory() *directory {
	return r.findRunningDirectory(r.random.IntN(len(r.directories)))
}

// findRunningDirectory searches from index first, and returns nil if no directory node is running.
func (r *region) findRunningDirectory(first int) *directory {
	for offset := range r.directories {
		if d := r.directories[(first+offset)%len(r.directories)]; d.state == nodeRunning {
			return d
		}
	}
	return nil
}

func (r *region) sendSummary(at time.Duration) {
	sender := r.chooseDirectory()
	if sender == nil {
		return
	}
	summary := sender.policy.SummarizeRegion(convertTime(r.now), r.random)
	for _, destination := range r.neighbors {
		r.scheduleCall(destination, at+r.getRoundTrip(destination)/2, func(time.Duration) {
			for _, d := range destination.directories {
				if d.state == nodeRunning {
					d.policy.ApplySummary(convertTime(destination.now), summary)
				}
			}
		})
	}
}

// startLookups sends the lookups of e, whose redirects nobody follows.
func (r *region) startLookups(e workload.Event) {
	request := placement.RouteRequest{Stream: r.simulation.streams[e.Stream].location.Stream, Region: r.name}
	var sendLookup func(at time.Duration)
	sendLookup = func(at time.Duration) {
		if d := r.chooseDirectory(); d != nil {
			d.routeViewer(at, request)
		}
		if next := at + time.Duration(float64(time.Second)/e.Rate); next < e.At+e.Over {
			r.scheduleCall(r, next, sendLookup)
		}
	}
	r.scheduleCall(r, e.At, sendLookup)
}

// updatePolicies calls update for every directory node that can reach the metadata store. It runs
// at a barrier.
func (s *simulation) updatePolicies(update func(now time.Time, policy placement.Policy)) {
	for _, r := range s.regions {
		for _, d := range r.directories {
			if d.state == nodeRunning && d.policy != nil {
				update(convertTime(s.now), d.policy)
			}
		}
	}
}
