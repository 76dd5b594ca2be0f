package simulator

import (
	"time"

	"bitlark.example/bitlark/internal/delivery/egress"
	"bitlark.example/bitlark/internal/lab/history"
	"bitlark.example/bitlark/internal/lab/linksim"
)

// Viewers share one random delay in groups that together use at most 1/delayGroupDivisor of the link.
const delayGroupDivisor = 16

// advanceQueueTime returns at on the clock of s.queue, which never runs backwards.
func (s *server) advanceQueueTime(at time.Duration) time.Duration {
	s.queueNow = max(s.queueNow, at-s.region.simulation.startAt)
	return s.queueNow
}

// sendToViewers starts t when the scheduler grants it, or at once if the scheduler is off.
func (s *server) sendToViewers(at time.Duration, class egress.Class, t transfer) {
	if s.queue == nil {
		s.startUnscheduled(at, class, t)
		return
	}
	r := s.region
	var item *egress.Item[transfer]
	if count := len(r.freeItems); count > 0 {
		item, r.freeItems = r.freeItems[count-1], r.freeItems[:count-1]
	} else {
		item = new(egress.Item[transfer])
	}
	now := s.advanceQueueTime(at)
	previousNumber := t.number - t.partCount
	if class == egress.ClassFirst {
		previousNumber = noSegment
	}
	deadline := t.chooseSegment(at, previousNumber, t.number).QueueDeadline.Sub(convertTime(r.simulation.startAt))
	*item = egress.Item[transfer]{Class: class, Bytes: int(t.countBytes()), Count: int(t.count), Deadline: max(deadline, now+1), Value: t}
	s.queue.Push(now, item)
	s.startGrants(at)
}

// startUnscheduled starts t at once or, if it continues a stream, after the policy's random delay.
func (s *server) startUnscheduled(at time.Duration, class egress.Class, t transfer) {
	r := s.region
	maxDelay := r.simulation.options.Policy.DeliveryDelay
	if maxDelay == 0 || class == egress.ClassFirst {
		s.startDelivery(at, t)
		return
	}
	groupSize := int32(max(s.member.CapacityBps/linksim.ReferenceRateBps/delayGroupDivisor, 1))
	for remainingCount := t.count; remainingCount > 0; remainingCount -= groupSize {
		group := t
		group.count = min(remainingCount, groupSize)
		r.scheduleCall(r, at+r.drawDuration(maxDelay), func(at time.Duration) { s.startDelivery(at, group) })
	}
}

func (s *server) startGrants(at time.Duration) {
	now := s.advanceQueueTime(at)
	for grant, found := s.queue.Pop(now); found; grant, found = s.queue.Pop(now) {
		granted := grant.Item.Value
		granted.count = int32(grant.Count)
		if grant.Item.Count == 0 {
			s.region.freeItems = append(s.region.freeItems, grant.Item)
		}
		s.startDelivery(at, granted)
	}
	s.hasQueued = s.queue.CountItems(egress.ClassLive)+s.queue.CountItems(egress.ClassFirst) > 0
}

// startDelivery puts t on the link. A first segment is on a new connection, so it starts after the
// time that slow start would leave the connection idle at the link's current fair share.
func (s *server) startDelivery(at time.Duration, t transfer) {
	byteCount := t.countBytes()
	if t.slot == nil || t.slot.state != slotReceivingFirst {
		s.link.startFlow(&s.link.viewers, at, byteCount, t)
		return
	}
	t.slot.first.grantedAt = at
	t.slot.sendHeaders(at)
	delay, _ := computeSlowStartDelay(t.slot.roundTrip, s.link.viewers.byteRate, byteCount, s.region.simulation.getInitialWindowBytes())
	s.region.scheduleCall(s.region, at+delay, func(at time.Duration) { s.link.startFlow(&s.link.viewers, at, byteCount, t) })
}

// startCopy sends t to other servers. Copies never wait for the scheduler.
func (s *server) startCopy(at time.Duration, t transfer) {
	byteCount := t.countBytes()
	s.link.startFlow(&s.link.copies, at, byteCount, t)
	if s.queue != nil {
		s.queue.ChargeBytes(s.advanceQueueTime(at), int(byteCount)*int(t.count))
	}
	if s.region.simulation.isMeasured(at) {
		s.region.measurements.CopyBytes += byteCount * int64(t.count)
	}
}

func (s *server) advanceStep() {
	if s.hasQueued {
		s.startGrants(s.region.now)
	}
	s.link.advanceStep(s.finishDelivery, s.finishCopy)
}

func (s *server) finishDelivery(at time.Duration, t transfer) {
	r := s.region
	segmentCount := int64(0)
	if t.countOpenParts(t.number) == 0 {
		segmentCount = int64(t.count)
	}
	r.measurements.RecordDeliveries(at, segmentCount, int64(t.count)*t.countBytes())
	if t.slot != nil && t.slot.state == slotReceivingFirst {
		t.slot.finishFirstSegment(at+t.slot.roundTrip/2, t.number)
		return
	}
	if r.simulation.isMeasured(at) {
		lag := at + getClientRoundTrip(r, r)/2 - t.getSaveTime(t.number)
		r.measurements.SavedToDelivered.RecordDuration(lag, int64(t.count))
		if lag > history.FreshnessBound {
			r.lateDeliveryCount += int64(t.count)
		}
	}
}

func (s *server) finishCopy(at time.Duration, t transfer) {
	r := s.region
	// A copy joins the link at the start of its step, which may precede its true start.
	at = max(at, t.replica.receivedAt)
	sendSegment := func(subscriber *replica, destination *region) {
		sentAt := r.crossLink(destination, at, t.countBytes())
		r.sendEvent(destination, event{at: sentAt + r.getRoundTrip(destination)/2, replica: subscriber, number: t.number})
	}
	if t.subscriber != nil {
		sendSegment(t.subscriber, t.subscriber.server.region)
		return
	}
	if t.replica.isOwner {
		r.sendSave(t.replica.stream.backup.region, at, t.countBytes())
	}
	for _, subscriber := range t.replica.subscribers {
		sendSegment(subscriber.replica, subscriber.region)
	}
}
