package simulator

import (
	"time"

	"bitlark.example/bitlark/internal/delivery/admission"
	"bitlark.example/bitlark/internal/delivery/egress"
	"bitlark.example/bitlark/internal/delivery/retry"
	"bitlark.example/bitlark/internal/delivery/selection"
	"bitlark.example/bitlark/internal/timeouts"
)

// hlsPlaylistCount is the number of playlists that a stock player loads before its first segment.
const hlsPlaylistCount = 2

// slotState says how a slot receives segments.
type slotState uint8

const (
	// slotIdle has no open request.
	slotIdle slotState = iota
	// slotWaiting waits for the replica's first segment.
	slotWaiting
	slotReceivingFirst
	// slotEstablished receives each segment in the replica's batch.
	slotEstablished
	slotReleased
)

// stageTimes are the times at which a join has reached each stage on its server.
type stageTimes struct{ admittedAt, segmentReadyAt, grantedAt time.Duration }

// slot is one admitted viewer of one replica. Other regions read only replica.
type slot struct {
	viewer    *viewer
	replica   *replica
	roundTrip time.Duration
	lease     admission.Lease
	// first is nil unless the slot is waiting for or receiving its first segment.
	first *firstDelivery
	index int32 // In replica.slots.
	state slotState
}

type firstDelivery struct {
	*request
	stageTimes
}

// addSlot requires that the server's budget has reserved the stream's bitrate.
func (s *server) addSlot(at time.Duration, v *viewer, watched *stream) *slot {
	target := s.acquireReplica(at, watched)
	added := &slot{viewer: v, replica: target, roundTrip: getClientRoundTrip(v.region, s.region), index: int32(len(target.slots))}
	target.slots = append(target.slots, added)
	target.markChanged()
	return added
}

func (s *slot) startDelivery(at time.Duration, q *request) {
	s.state, s.first = slotWaiting, &firstDelivery{q, stageTimes{admittedAt: at}}
	s.lease.BeginRequest(convertTime(at))
	s.replica.admittedCount++
	switch {
	case at < segmentsStartAt:
		s.finishFirstSegment(at+s.roundTrip/2, s.replica.newestNumber)
	case s.replica.newestNumber == noSegment:
		s.replica.waitingSlots = append(s.replica.waitingSlots, s)
	default:
		s.sendFirstSegment(max(at, s.replica.receivedAt))
	}
}

func (s *slot) sendFirstSegment(at time.Duration) {
	send := func(at time.Duration) {
		if s.state == slotWaiting {
			s.state, s.first.segmentReadyAt = slotReceivingFirst, at
			first := s.replica.newTransfer(s.replica.getNewestWholeNumber(), s.replica.partCount, 1)
			first.slot = s
			s.replica.server.sendToViewers(at, egress.ClassFirst, first)
		}
	}
	switch r := s.replica.server.region; {
	case s.viewer.isHLS:
		playlistTime := hlsPlaylistCount * s.roundTrip
		at = max(at, s.first.admittedAt)
		s.first.admittedAt += playlistTime // It counts as routing.
		s.sendHeaders(at)
		r.scheduleCall(r, at+playlistTime, send)
	case r.simulation.options.Access.ExactJoins:
		r.scheduleCall(r, max(at, s.first.admittedAt+s.replica.sendQuery(at)), send)
	default:
		send(max(at, s.first.admittedAt))
	}
}

func (s *slot) sendHeaders(at time.Duration) {
	q := s.first.request
	q.reportEvent(s.replica.server.region, at+s.roundTrip/2, func(time.Duration) {
		// The bytes of a body are not modeled, so it counts as progressing until its deadline.
		q.join.policy.RecordHeaders(at+timeouts.BodyDeadline, q.attempt, retry.Never)
	})
}

// finishFirstSegment ends the join when segment number arrives at time at, unless the viewer has
// canceled the request.
func (s *slot) finishFirstSegment(at time.Duration, number int32) {
	r, first, v := s.replica.server.region, s.first, s.viewer
	s.first = nil
	s.lease.CommitState(admission.LeaseActive)
	s.establishSlot(at)
	r.scheduleCall(v.region, at, func(at time.Duration) {
		if !first.isInFlight() {
			v.region.scheduleCall(r, at, s.releaseSlot)
			return
		}
		if v.slot != nil {
			v.sendToSlot(at, v.slot.releaseSlot)
		}
		v.finishJoin(at, r, first.stageTimes)
		v.adoptSlot(at, s)
	})
	if newestNumber := s.replica.newestNumber; number < newestNumber {
		r.scheduleCall(r, at+s.roundTrip/2, func(at time.Duration) { s.sendMissedSegments(at, number, newestNumber) })
	}
}

// sendMissedSegments sends or skips the segments after number that arrived during the first transfer, and then the open one's parts.
func (s *slot) sendMissedSegments(at time.Duration, number, newestNumber int32) {
	if s.state != slotEstablished {
		return
	}
	held := s.replica
	openCount := held.countOpenParts(newestNumber)
	for wholeNumber := newestNumber - openCount; number < wholeNumber; number += held.partCount {
		if number+held.partCount == wholeNumber || held.chooseSegment(at, number, wholeNumber).Action == selection.SendSuccessor {
			held.server.sendToViewers(at, egress.ClassLive, held.newTransfer(number+held.partCount, held.partCount, 1))
		} else if r := held.server.region; r.simulation.isMeasured(at) {
			r.measurements.SkippedSegmentCount++
		}
	}
	if openCount > 0 && !s.viewer.isHLS {
		held.server.sendToViewers(at, egress.ClassLive, held.newTransfer(newestNumber, openCount, 1))
	}
}

// getBatchCount returns the size of the batch in which the slot is while it is established.
func (s *slot) getBatchCount() *int32 {
	if s.viewer.isHLS && s.replica.partCount > 1 {
		return &s.replica.segmentViewerCount
	}
	return &s.replica.partViewerCount
}

// establishSlot adds the slot to the replica's batch. Its polls count as one open request.
func (s *slot) establishSlot(at time.Duration) {
	s.state = slotEstablished
	*s.getBatchCount()++
	if s.viewer.region != s.replica.server.region {
		s.scheduleReturn(at)
	}
}

// endRequest ends the polls of a viewer that has gone silent or is switching.
func (s *slot) endRequest(at time.Duration) {
	if s.state == slotEstablished {
		s.state = slotIdle
		*s.getBatchCount()--
		s.startLeaseTimer(at)
	}
}

func (s *slot) startLeaseTimer(at time.Duration) {
	s.lease.EndRequest(convertTime(at))
	r := s.replica.server.region
	r.scheduleCall(r, at+timeouts.SlotLease, func(at time.Duration) {
		if s.lease.GetState(convertTime(at)) == admission.LeaseExpired && s.state != slotReleased {
			budget, bitrateBps := s.replica.server.budget, s.replica.stream.location.BitrateBps
			budget.AddAbsentBps(bitrateBps)
			r.scheduleCall(r, at+admission.AbsenceDuration, func(time.Duration) { budget.AddAbsentBps(-bitrateBps) })
			s.releaseSlot(at)
		}
	})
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
		*s.getBatchCount()--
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
