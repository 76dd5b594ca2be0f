package simulator

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/delivery/egress"
	"bitlark.example/bitlark/internal/lab/report"
	"bitlark.example/bitlark/internal/placement"
)

const (
	// A region has room while new viewers can reserve more than roomShare of its capacity.
	roomShare    = 0.02
	roomInterval = 100 * time.Millisecond
)

// region is one partition of the simulation. Between barriers only its own goroutine uses it, its
// nodes, and their replicas and slots.
type region struct {
	simulation  *simulation
	index       int
	name        string
	neighbors   []*region // The other regions, nearest first.
	servers     []*server
	directories []*directory
	links       []regionLink // By destination.
	// hasFailed is true while every node is killed or paused. Both change only at a barrier.
	hasRoom, hasFailed bool
	entryLists         []entryList // The oldest first.
	directoryOrders    [][]*node

	calendar calendar
	now      time.Duration // The start of the current step.
	random   *rand.Rand
	// outboxes collects events by destination region. A barrier swaps it with sentEvents, which
	// the destinations then empty.
	outboxes, sentEvents [][]event
	// arrivals are the viewers of this region that have not arrived yet, ascending by time.
	arrivals  []*viewer
	freeItems []*egress.Item[transfer]
	stalls    map[*replica]stallRecord

	measurements      *report.Measurements
	joins             []joinRecord
	pendingJoinCount  int
	lateDeliveryCount int64
	sampledCopyBytes  int64 // measurements.CopyBytes at the last sample.
	controlCounts     controlCounts
}

func newRegion(s *simulation, index int) *region {
	spec := s.scenario.Regions[index]
	r := &region{
		simulation: s, index: index, name: spec.Name, now: s.startAt,
		calendar:     calendar{step: convertToStep(s.startAt), far: make(map[int64][]event)},
		random:       rand.New(rand.NewPCG(s.scenario.Seed, 1<<33+uint64(index))),
		outboxes:     make([][]event, len(s.scenario.Regions)),
		sentEvents:   make([][]event, len(s.scenario.Regions)),
		measurements: report.NewMeasurements(s.scenario),
		stalls:       make(map[*replica]stallRecord),
	}
	for destination, other := range s.scenario.Regions {
		r.links = append(r.links, regionLink{
			capacityBps: s.scenario.GetLinkBps(index, destination), idleAt: s.startAt, isIntercontinental: other.GetContinent() != spec.GetContinent(),
		})
	}
	newNode := func(role cluster.Role, nodeIndex int) node {
		id := cluster.NodeID(fmt.Sprintf("%s-%s-%d", spec.Name, role, nodeIndex))
		return node{region: r, member: cluster.Member{ID: id, Role: role, Region: spec.Name, Coordinates: spec.Coordinates}}
	}
	for serverIndex := range spec.ServerCount {
		server := &server{node: newNode(cluster.RoleServer, serverIndex)}
		server.member.CapacityBps = s.scenario.GetServerCapacityBps(serverIndex)
		server.handleRequest, s.nodesByID[server.member.ID] = server.handleJoin, &server.node
		server.resetState()
		r.servers, s.serversByID[server.member.ID] = append(r.servers, server), server
	}
	for directoryIndex := range s.options.DirectoryCount {
		d := &directory{node: newNode(cluster.RoleDirectory, directoryIndex)}
		d.member.Links = strings.Join(s.scenario.FormatRegionLinks(index, 1), " ")
		d.handleRequest, s.nodesByID[d.member.ID] = d.handleLookup, &d.node
		r.directories = append(r.directories, d)
	}
	return r
}

func (r *region) listMembers() []cluster.Member {
	var members []cluster.Member
	for _, s := range r.servers {
		members = append(members, s.getMember())
	}
	for _, d := range r.directories {
		members = append(members, d.getMember())
	}
	return members
}

func (r *region) startNodes() {
	slices.SortFunc(r.arrivals, func(a, b *viewer) int {
		return cmp.Or(cmp.Compare(a.join.arrivedAt, b.join.arrivedAt), cmp.Compare(a.id, b.id))
	})
	for _, d := range r.directories {
		d.startPolicy()
		r.repeatCall(placement.PlanInterval, d.planReplicas)
	}
	r.directoryOrders = r.listDirectoryOrders()
	if r.simulation.options.Access.EntersAtServers() {
		r.repeatCall(entryListInterval, r.fetchEntryList)
	}
	r.repeatCall(placement.SummaryInterval, r.sendSummary)
	r.repeatCall(maintenanceInterval, r.maintainServers)
	if r.simulation.options.StandbyPreparation == PrepareReplicas {
		r.repeatCall(preparationInterval, r.prepareReplicas)
	}
	for _, s := range r.servers {
		r.repeatCall(reportCheckInterval, s.sendReportIfDue)
	}
}

// repeatCall calls run every interval, with a random phase.
func (r *region) repeatCall(interval time.Duration, run func(at time.Duration)) {
	var tick func(at time.Duration)
	tick = func(at time.Duration) {
		run(at)
		r.scheduleCall(r, at+interval, tick)
	}
	r.scheduleCall(r, r.now+r.drawDuration(interval), tick)
}

func (r *region) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(r.random.Int64N(int64(limit)))
}

// scheduleCall calls run on the goroutine of destination.
func (r *region) scheduleCall(destination *region, at time.Duration, run func(at time.Duration)) {
	r.sendEvent(destination, event{at: at, run: run})
}

func (r *region) sendEvent(destination *region, e event) {
	if destination == r {
		r.calendar.addEvent(e)
	} else {
		r.outboxes[destination.index] = append(r.outboxes[destination.index], e)
	}
}

func (r *region) getRoundTrip(other *region) time.Duration {
	return r.simulation.roundTrips[r.index][other.index]
}

func (r *region) runUntilBarrier() {
	for _, sender := range r.neighbors {
		for _, e := range sender.sentEvents[r.index] {
			r.calendar.addEvent(e)
		}
		sender.sentEvents[r.index] = sender.sentEvents[r.index][:0]
	}
	for range barrierInterval / stepDuration {
		for len(r.arrivals) > 0 && r.arrivals[0].join.arrivedAt < r.now+stepDuration {
			r.arrivals[0].handleArrival()
			r.arrivals = r.arrivals[1:]
		}
		r.calendar.runStep()
		for _, s := range r.servers {
			s.advanceStep()
		}
		r.now += stepDuration
	}
}

func (r *region) updateRoom() {
	var freeBps, capacityBps int64
	r.hasFailed = r.findRunningDirectory(0) == nil
	for _, s := range r.servers {
		capacityBps += s.member.CapacityBps
		r.hasFailed = r.hasFailed && (s.state == nodeKilled || s.state == nodePaused)
		if s.state == nodeRunning {
			freeBps += s.budget.GetFreeBps(placement.ViewerNew)
		}
	}
	r.hasRoom = float64(freeBps) > roomShare*float64(capacityBps)
}

// findRegionWithRoom returns the nearest region with room, or fallback if there is none. It skips r
// unless includesSelf is true.
func (r *region) findRegionWithRoom(includesSelf bool, fallback *region) *region {
	if includesSelf && r.hasRoom {
		return r
	}
	for _, neighbor := range r.neighbors {
		if neighbor.hasRoom || neighbor == fallback {
			return neighbor
		}
	}
	return fallback
}
