package simulator

import (
	"slices"
	"time"

	"bitlark.example/bitlark/internal/delivery/admission"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/timeouts"
)

// moveViewers moves the established viewers of a draining replica to other servers of the region.
func (r *replica) moveViewers(at time.Duration) {
	for _, moved := range slices.Clone(r.slots) {
		moved.requestMove(at, placement.RouteRequest{Kind: placement.ViewerMoving})
	}
}

// scheduleReturn keeps asking for a server of a spilled viewer's own region.
func (s *slot) scheduleReturn(at time.Duration) {
	r := s.replica.server.region
	r.scheduleCall(r, at+timeouts.SlotLease+r.drawDuration(timeouts.SlotLease), func(at time.Duration) {
		if s.state == slotEstablished {
			s.requestMove(at, placement.RouteRequest{Kind: placement.ViewerMoving, IsReturning: true})
			s.scheduleReturn(at)
		}
	})
}

// requestMove lets the target reserve a slot first, so a viewer whose move fails stays. It completes route.
func (s *slot) requestMove(at time.Duration, route placement.RouteRequest) {
	source, watched := s.replica.server, s.replica.stream
	d := source.getDirectory()
	if d == nil || s.state != slotEstablished || !s.lease.CanMove(convertTime(at)) {
		return
	}
	s.lease.RequestMove(convertTime(at))
	route.Stream, route.Region, route.ViewerID, route.ExcludedServer = watched.location.Stream, s.viewer.region.name, s.viewer.id, source.member.ID
	target := source.region.simulation.serversByID[d.routeViewer(at, route).Target]
	if target == nil {
		return
	}
	oneWayTime := source.region.getRoundTrip(target.region) / 2
	source.region.scheduleCall(target.region, at+oneWayTime, func(at time.Duration) {
		if target.state != nodeRunning || !watched.location.Live || !target.budget.AdmitViewer(route.Kind, watched.location.BitrateBps) {
			return
		}
		reserved := target.addSlot(at, s.viewer, watched)
		reserved.lease.BeginReservation()
		reserved.lease.CommitState(admission.LeaseReserved)
		reserved.startLeaseTimer(at)
		// The viewer has the newest segment, and is redirected at its next request.
		target.region.scheduleCall(s.viewer.region, at+oneWayTime+timeouts.SegmentDuration/2, func(at time.Duration) {
			s.viewer.followMove(at, s, reserved)
		})
	})
}

// followMove lets reserved expire if the viewer no longer uses previous.
func (v *viewer) followMove(at time.Duration, previous, reserved *slot) {
	if !v.isServedBy(previous) {
		return
	}
	if v.region.simulation.isMeasured(at) {
		v.region.measurements.MovedViewerCount++
	}
	v.region.countConnection(at)
	v.sendToSlot(at, previous.releaseSlot)
	v.adoptSlot(at, reserved)
	v.sendToSlot(at, func(at time.Duration) {
		if reserved.state == slotReleased {
			reserved.displaceViewer(at, nodeKilled, reserved.listUngroupedStandbys())
			return
		}
		reserved.lease.BeginRequest(convertTime(at))
		reserved.establishSlot(at)
	})
}
