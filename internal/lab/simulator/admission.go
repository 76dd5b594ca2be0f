package simulator

import (
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/placement"
)

// handleJoin serves, redirects or refuses a request that has reached s.
func (s *server) handleJoin(at time.Duration, q *request) {
	r, route := s.region, q.buildRouteRequest()
	hasSlot := s.hasSlot(q)
	held, d := s.replicas[q.stream.index], s.getDirectory()
	freeBps := s.budget.GetFreeBps(route.Kind)
	isInReserve := route.Kind == placement.ViewerNew && placement.IsInReserve(freeBps, s.member.CapacityBps)
	if q.hopCount > 0 || d == nil || held != nil && !held.isDraining && !isInReserve || !hasSlot && freeBps == 0 {
		s.admitViewer(at, q)
		return
	}
	if route.EntryServer = s.member.ID; route.ExcludedServer == s.member.ID {
		route.ExcludedServer = ""
	}
	if route.CanMove = !q.viewer.isHLS; hasSlot {
		route.Kind = placement.ViewerMoving
	}
	roundTrip := r.getRoundTrip(r)
	decision := d.routeViewer(at+roundTrip/2, route)
	if target := r.simulation.serversByID[decision.Target]; target != nil && target != s {
		q.sendDecision(&s.node, at+roundTrip, decision, 1)
		return
	}
	r.scheduleCall(r, at+roundTrip, func(at time.Duration) { s.admitViewer(at, q) })
}

func (s *server) hasSlot(q *request) bool {
	return q.previous != nil && q.previous.replica.server == s && q.previous.state != slotReleased
}

func (s *server) admitViewer(at time.Duration, q *request) {
	route, bitrateBps := q.buildRouteRequest(), q.stream.location.BitrateBps
	switch hasSlot := s.hasSlot(q); {
	case s.state != nodeRunning || !q.stream.location.Live:
	case hasSlot && s.budget.ChangeBitrate(q.previous.replica.stream.location.BitrateBps, bitrateBps):
		q.previous.detachReplica(at)
		fallthrough
	case !hasSlot && s.budget.AdmitViewer(route.Kind, bitrateBps):
		s.addSlot(at, q.viewer, q.stream).startDelivery(at, q)
		return
	}
	decision := placement.Decision{RetryAfter: placement.DrawRetryAfter(s.region.random, route.Kind)}
	if d := s.getDirectory(); d != nil && q.hopCount < api.MaxHops {
		route.ExcludedServer = s.member.ID
		decision = d.routeViewer(at, route)
	} else if r := s.region; s.state == nodeIsolated && r.directories[0].state == nodeIsolated && len(r.neighbors) > 0 {
		decision.Target = r.neighbors[0].directories[s.directoryIndex].member.ID // The answer of an isolated region's directory node.
	}
	q.sendDecision(&s.node, at+s.region.getRoundTrip(s.region), decision, q.hopCount+1)
}

// getDirectory returns the directory node that s asks, or nil. Like the agent, it keeps to one.
func (s *server) getDirectory() *directory {
	if s.state != nodeRunning {
		return nil
	}
	return s.region.findRunningDirectory(s.directoryIndex)
}
