package replica

import (
	"math"
	"sync/atomic"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/replica/replicapb"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timing"
)

// subscriber is another server that copies from this replica.
type subscriber struct {
	link         *link
	subscribedAt time.Time
	// newestNumber is the newest segment that the subscriber holds or was sent.
	newestNumber uint64
	parts        partPosition
	// openCopy is that of parts.number, once a part of it has been queued.
	openCopy *segmentCopy
	// minNeededNumber is the newest segment that was sent, and above all once the subscription has ended. The link's writer reads it.
	minNeededNumber atomic.Uint64
	// prefetchedNumbers were fetched at prefetchedAt because of needsPredecessors.
	needsPredecessors bool
	prefetchedNumbers []uint64
	prefetchedAt      time.Time
	// nextBatchSequence is the first proofBatch.sequence without a proof for this subscriber. link.mu guards it.
	nextBatchSequence uint64
}

// segmentCopy is the queued messages of one segment for one subscriber: its parts, if any, and the rest.
type segmentCopy struct {
	target *subscriber
	number uint64
	// expiresAt is nil until the segment is whole.
	expiresAt atomic.Pointer[time.Time]
	hasBegun  atomic.Bool
}

// checkExpiry reports whether the link's writer drops the next message. A subscriber that has left gets the segment from its new
// source. Otherwise the first message decides for all, because the later ones rely on it.
func (c *segmentCopy) checkExpiry() bool {
	minNeededNumber := c.target.minNeededNumber.Load()
	if minNeededNumber == math.MaxUint64 {
		return true
	}
	if expiresAt := c.expiresAt.Load(); !c.hasBegun.Load() && c.number < minNeededNumber && expiresAt != nil && time.Now().After(*expiresAt) {
		return true
	}
	c.hasBegun.Store(true)
	return false
}

// sendNewSegment reports whether the subscriber lacked sent. It omits the parts that the subscriber has.
func (s *subscriber) sendNewSegment(key cluster.ReplicaKey, sent *segment.Segment) bool {
	if sent.Number <= s.newestNumber {
		return false
	}
	s.newestNumber = sent.Number
	queued, omittedCount := s.getCopy(sent.Number), 0
	queued.expiresAt.Store(new(timing.GetLater(sent.SavedAt.Add(maxQueueTime), time.Now().Add(minQueueTime))))
	s.minNeededNumber.Store(sent.Number)
	if s.parts.number == sent.Number {
		omittedCount = s.parts.count
	}
	s.link.sendRemainder(key, sent, omittedCount, queued.checkExpiry)
	return true
}

// getCopy returns the segmentCopy that all messages of the segment number share.
func (s *subscriber) getCopy(number uint64) *segmentCopy {
	if s.openCopy != nil && s.openCopy.number == number {
		return s.openCopy
	}
	return &segmentCopy{target: s, number: number}
}

// sendNewParts sends the parts of open, which may be nil, that the subscriber lacks.
func (s *subscriber) sendNewParts(key cluster.ReplicaKey, open *OpenSegment) {
	number := open.GetNumber()
	if number <= s.newestNumber || number < s.parts.number {
		return
	}
	if number > s.parts.number {
		s.parts = partPosition{number: number}
	}
	s.openCopy = s.getCopy(number)
	for ; s.parts.count < len(open.Parts); s.parts.count++ {
		part := open.Parts[s.parts.count]
		described := s.link.hub.clock.backdateSegment(&segment.Segment{Info: part.Segment, SavedAt: part.SavedAt})
		header := encodeSegment(key, described, s.link.getAnchor())
		header.Part = encodePart(part.PartInfo)
		s.link.sendPayload(header, part.Body, s.openCopy.checkExpiry)
	}
}

// subscriberSet is the servers that copy from one replica. It keeps their share of Hub.GetCopyBps current.
type subscriberSet struct {
	hub  *Hub
	key  cluster.ReplicaKey
	byID map[cluster.NodeID]*subscriber
	// bitrateBps is that of one subscription, and copyBps that of all.
	bitrateBps, copyBps int64
	// All subscribers were last sent a status at statusSentAt, with sentProof.
	statusSentAt time.Time
	sentProof    segment.Proof
}

func (s *subscriberSet) getCount() int { return len(s.byID) }

// addSubscriber continues a running subscription of the server id, whose queued segments are still in transit.
func (s *subscriberSet) addSubscriber(id cluster.NodeID, afterNumber uint64, parts partPosition, now time.Time) *subscriber {
	added := &subscriber{link: s.hub.getLink(id), subscribedAt: now, newestNumber: afterNumber, parts: parts}
	if running := s.byID[id]; running != nil && running.link == added.link {
		running.newestNumber = max(running.newestNumber, afterNumber)
		return running
	}
	s.removeSubscriber(id)
	s.byID[id] = added
	added.link.subscriptionCount.Add(1)
	s.updateCopyBps()
	return added
}

func (s *subscriberSet) removeSubscriber(id cluster.NodeID) {
	if removed := s.byID[id]; removed != nil {
		removed.minNeededNumber.Store(math.MaxUint64)
		removed.link.subscriptionCount.Add(-1)
		delete(s.byID, id)
		s.updateCopyBps()
	}
}

// rejectSubscriber makes the server id choose another source.
func (s *subscriberSet) rejectSubscriber(id cluster.NodeID) {
	s.removeSubscriber(id)
	s.hub.getLink(id).sendControl(&replicapb.Control{Stream: string(s.key), Kind: &replicapb.Control_Reject{}}, true)
}

// rejectWaitingSubscribers applies startWaitTimeout to a replica that has not started.
func (s *subscriberSet) rejectWaitingSubscribers(now time.Time) {
	for id, waiting := range s.byID {
		if now.Sub(waiting.subscribedAt) >= startWaitTimeout {
			s.rejectSubscriber(id)
		}
	}
}

func (s *subscriberSet) forwardParts(open *OpenSegment) {
	for _, target := range s.byID {
		target.sendNewParts(s.key, open)
	}
}

func (s *subscriberSet) setBitrate(bitrateBps int64) {
	s.bitrateBps = bitrateBps
	s.updateCopyBps()
}

func (s *subscriberSet) updateCopyBps() {
	if copyBps := int64(len(s.byID)) * s.bitrateBps; copyBps != s.copyBps {
		s.hub.metrics.copyBps.Add(float64(copyBps - s.copyBps))
		s.hub.copyBps.Add(copyBps - s.copyBps)
		s.copyBps = copyBps
	}
}
