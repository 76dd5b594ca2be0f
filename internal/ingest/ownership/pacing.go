package ownership

import (
	"time"

	"bitlark.example/bitlark/internal/timing"
)

// maxSaveLead is how far saves may run ahead of the declared bitrate without a confirmation. It
// absorbs upload jitter and the round trip of a confirmation, and adds to every server's queue.
const maxSaveLead = 500 * time.Millisecond

// savePacing spaces the saves of an owner. Each save starts a deadline for every viewer, but
// servers reserve only the declared bitrate, and a viewer's link need not carry more.
// journal/save-backpressure.md explains the rules in this file.
type savePacing struct {
	// deliveredAt is when a viewer that receives the declared bitrate has every saved segment.
	deliveredAt time.Time
	// queriedNumber is the newest segment for which ConfirmDelivery has been called.
	queriedNumber uint64
}

// reserveDelivery reports whether the save of request may start. If it may not, it asks for a
// confirmation that viewers have the tail, which ends the wait early.
func (s *stream) reserveDelivery(request *Request) bool {
	now, pacing := s.node.now, &s.pacing
	if pacing.deliveredAt.Sub(now) <= maxSaveLead {
		pacing.deliveredAt = timing.GetLater(pacing.deliveredAt, now).Add(timing.ComputeTransferTime(len(request.Body), s.record.BitrateBps))
		return true
	}
	if pacing.queriedNumber != s.tail.Number {
		pacing.queriedNumber = s.tail.Number
		s.node.effects.ConfirmDelivery(s.record.GetLocation(), s.tail.Number)
	}
	return false
}

// HandleDelivery records that no viewer on an adequate link still waits for segment number.
func (n *Node) HandleDelivery(now time.Time, stream string, number uint64) {
	n.beginEvent(now)
	s := n.streamsByName[stream]
	if s != nil && s.pending == nil && s.tail.Number == number {
		s.pacing.deliveredAt = now
	}
	n.endEvent(s)
}
