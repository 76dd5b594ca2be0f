package simulator

import (
	"slices"
	"time"

	"bitlark.example/bitlark/internal/egress"
	"bitlark.example/bitlark/internal/lab/workload"
	"bitlark.example/bitlark/internal/placement"
)

// slotIdleTimeout is how long a server keeps the slot of a silent viewer.
const slotIdleTimeout = 10 * time.Second

type slotState uint8

const (
	// slotWaiting waits for the replica's first segment.
	slotWaiting slotState = iota
	slotReceivingFirst
	slotEstablished
	// slotIdle belongs to a viewer that has gone silent.
	slotIdle
	// slotReleased must not use its viewer, which may belong to another region by now.
	slotReleased
)

// slot is one admitted viewer of one replica.
type slot struct {
	viewer    *viewer
	replica   *replica
	roundTrip time.Duration
	index     int32 // In replica.slots.
	state     slotState
}

// addSlot requires that the server's budget has reserved the viewer's bitrate.
func (s *server) addSlot(at time.Duration, v *viewer) *slot {
	target := s.acquireReplica(at, v.stream)
	added := &slot{viewer: v, replica: target, roundTrip: getClientRoundTrip(v.region, s.region), index: int32(len(target.slots))}
	target.slots = append(target.slots, added)
	target.admittedCount++
	target.markChanged()
	return added
}

func (s *slot) startDelivery(at time.Duration) {
	s.viewer.join.admittedAt = at
	switch {
	case at < segmentsStartAt:
		s.viewer.join = nil
		s.establishSlot(at)
	case s.replica.newestNumber == noSegment:
		s.replica.waitingSlots = append(s.replica.waitingSlots, s)
	default:
		s.sendFirstSegment(max(at, s.replica.receivedAt))
	}
}

func (s *slot) sendFirstSegment(at time.Duration) {
	at = max(at, s.viewer.join.admittedAt)
	s.state, s.viewer.join.segmentReadyAt = slotReceivingFirst, at
	first := s.replica.newTransfer(s.replica.newestNumber, 1)
	first.slot = s
	s.replica.server.sendToViewers(at, egress.ClassFirst, first)
}

// finishFirstSegment ends the join, and sends the segments that have arrived in the meantime.
func (s *slot) finishFirstSegment(at time.Duration, number int32) {
	target := s.replica
	s.viewer.finishJoin(target.server.region, at)
	s.establishSlot(at)
	if number < target.newestNumber {
		target.server.region.scheduleCall(target.server.region, at+s.roundTrip/2, func(at time.Duration) {
			if s.state == slotEstablished {
				target.server.sendToViewers(at, egress.ClassLive, target.newTransfer(number+1, 1))
			}
		})
	}
}

// establishSlot adds the slot to the replica's batch, and schedules the viewer's next action.
func (s *slot) establishSlot(at time.Duration) {
	s.state = slotEstablished
	s.replica.establishedCount++
	r, v := s.replica.server.region, s.viewer
	if len(v.switches) > 0 {
		r.scheduleCall(r, max(at, v.switches[0].At), s.switchChannel)
	} else if v.leaveAt != workload.Never {
		r.scheduleCall(r, max(at, v.leaveAt), s.leaveStream)
	}
}

func (s *slot) leaveStream(at time.Duration) {
	switch {
	case s.state != slotEstablished:
	case s.viewer.isSilent:
		s.state = slotIdle
		s.replica.establishedCount--
		r := s.replica.server.region
		r.scheduleCall(r, at+slotIdleTimeout, s.releaseSlot)
	default:
		s.releaseSlot(at)
	}
}

func (s *slot) releaseSlot(at time.Duration) {
	if s.state != slotReleased {
		s.replica.server.budget.ReleaseViewer(s.replica.stream.location.BitrateBps)
		s.detachReplica(at)
	}
}

// detachReplica removes the slot from its replica and leaves the budget unchanged.
func (s *slot) detachReplica(at time.Duration) {
	target := s.replica
	if s.state == slotEstablished {
		target.establishedCount--
	}
	s.state = slotReleased
	last := target.slots[len(target.slots)-1]
	target.slots[s.index], last.index = last, s.index
	target.slots = target.slots[:len(target.slots)-1]
	if len(target.slots) == 0 {
		target.admittedCount = 0
	}
	target.markChanged()
	target.removeIfUnused(at)
}

// switchChannel moves the slot to the viewer's next stream on the same server. The switch
// interrupts a long poll, so the viewer opens a new connection.
func (s *slot) switchChannel(at time.Duration) {
	if s.state != slotEstablished {
		return
	}
	v, holder := s.viewer, s.replica.server
	r, previous := holder.region, v.stream
	v.startJoin(r, &join{arrivedAt: v.switches[0].At, isRaid: true})
	v.stream, v.switches = r.simulation.streams[v.switches[0].Stream], v.switches[1:]
	s.state = slotIdle
	s.replica.establishedCount--
	r.scheduleCall(r, at+3*s.roundTrip/2, func(at time.Duration) {
		switch {
		case s.state == slotReleased:
			v.sendLookup(r, at)
		case holder.budget.ChangeBitrate(previous.location.BitrateBps, v.stream.location.BitrateBps):
			s.detachReplica(at)
			holder.addSlot(at, v).startDelivery(at)
		default:
			s.releaseSlot(at)
			v.followDecision(r, at+s.roundTrip/2, holder.routeElsewhere(at, v, v.buildRouteRequest()))
		}
	})
}

// moveViewers moves the established viewers of a draining replica to other servers of the region.
// The target reserves the slot first, so a viewer whose move fails stays.
func (r *replica) moveViewers(at time.Duration) {
	own, location := r.server.region, &r.stream.location
	for _, moved := range slices.Clone(r.slots) {
		d := own.chooseDirectory()
		if moved.state != slotEstablished || d == nil {
			continue
		}
		v := moved.viewer
		decision := d.routeViewer(at, placement.RouteRequest{
			Stream: location.Stream, Region: v.region.name, Kind: placement.ViewerMoving, ViewerID: v.id, ExcludedServer: r.server.member.ID,
		})
		target := own.simulation.serversByID[decision.Target]
		if target == nil || target.region != own || target.state != nodeRunning || !target.budget.AdmitViewer(placement.ViewerMoving, location.BitrateBps) {
			continue
		}
		moved.releaseSlot(at)
		// The viewer has the newest segment, so it joins the target's batch after that has left.
		added := target.addSlot(at, v)
		added.state = slotIdle
		own.scheduleCall(own, at+workload.SegmentDuration/2, func(at time.Duration) {
			if added.state == slotIdle {
				added.establishSlot(at)
			}
		})
		if own.simulation.isMeasured(at) {
			own.measurements.MovedViewerCount++
		}
	}
}
