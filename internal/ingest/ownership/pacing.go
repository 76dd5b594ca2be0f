package ownership

import (
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/notify"
	"bitlark.example/bitlark/internal/timing"
)

// maxSaveLead is how far saves may run ahead of the reserved bitrate without a confirmation. It
// absorbs upload jitter and the round trip of a confirmation, and adds to every server's queue.
const maxSaveLead = 500 * time.Millisecond

// savePacing spaces the saves of an owner. Each save starts a deadline for every viewer, but
// servers reserve only the stream's bitrate, and a viewer's link need not carry more.
// journal/save-backpressure.md explains the rules in this file.
type savePacing struct {
	// deliveredAt is when a viewer that receives the reserved bitrate has every saved segment.
	deliveredAt time.Time
	// isAhead is true from a confirmation until the backlog ends. A confirmation leaves viewers no
	// time for maxSaveLead.
	isAhead bool
	// hasBacklog is true if the save that waited last arrived more than maxSaveLead early.
	hasBacklog bool
	// handoverNumber is the tail at the last call of continuePacing. It gets no confirmation.
	handoverNumber uint64
	// queriedNumber is the newest segment for which a save has waited.
	queriedNumber uint64
	// queriedAt is when that wait began.
	queriedAt time.Time
	// pacedTime is how long the save of pacedNumber waited.
	pacedNumber uint64
	pacedTime   time.Duration
	// startedAt is when the newest save began.
	startedAt time.Time
	// rateCredit is the time between paced saves for which the rate limit has admitted no bytes yet.
	rateCredit time.Duration
}

func (p *savePacing) getPacedTime(number uint64) time.Duration {
	if number != p.pacedNumber {
		return 0
	}
	return p.pacedTime
}

// reserveDelivery reports whether the save of request may start. If it may not, it asks for a
// confirmation that viewers have the tail, which ends the wait early.
func (s *stream) reserveDelivery(request *Request) bool {
	now, pacing := s.node.now, &s.pacing
	lead := pacing.deliveredAt.Sub(now)
	if lead <= 0 || (lead <= maxSaveLead && !pacing.isAhead) {
		hasWaited := pacing.queriedNumber == s.tail.Number && !pacing.queriedAt.IsZero()
		if pacing.isAhead = pacing.isAhead && hasWaited && pacing.hasBacklog; hasWaited {
			waitEndedAt := timing.GetEarlier(now, pacing.deliveredAt)
			pacing.pacedNumber, pacing.pacedTime = s.getNextNumber(), waitEndedAt.Sub(pacing.queriedAt)
			pacing.rateCredit = min(pacing.rateCredit+max(waitEndedAt.Sub(pacing.startedAt), 0), api.MaxPacedBacklog)
		}
		pacing.startedAt = now
		pacing.deliveredAt = timing.GetLater(pacing.deliveredAt, now).Add(s.computeDeliveryTime(len(request.Body), request.Duration))
		return true
	}
	if pacing.queriedNumber != s.tail.Number {
		pacing.queriedNumber, pacing.queriedAt, pacing.hasBacklog = s.tail.Number, now, lead > maxSaveLead
		if isFlush := s.isFlushed(request); isFlush || s.tail.Number != pacing.handoverNumber {
			s.node.effects.ConfirmDelivery(s.record.GetLocation(), s.tail.Number, isFlush)
		}
	}
	return false
}

// dropCanceled returns nil while the broadcaster still waits for request. Saving what it has given up
// would delay its later uploads past their own limits.
func (s *stream) dropCanceled(request *Request) *Outcome {
	if !notify.IsClosed(request.Canceled) {
		return nil
	}
	return &Outcome{Problem: newUnavailable("upload %d of stream %q was canceled while it waited for viewers", request.Index, s.name)}
}

// continuePacing makes the first save after a planned change of holders wait for the tail at the
// reserved bitrate. Viewers may be far behind, and replicas that pull from a former holder would be
// missing from a confirmation.
func (s *stream) continuePacing() {
	pacing, savedAt := &s.pacing, s.node.now
	if tail := s.window.byNumber[s.tail.Number]; tail != nil {
		savedAt = tail.savedAt
	}
	pacing.deliveredAt = timing.GetLater(pacing.deliveredAt, savedAt.Add(s.computeDeliveryTime(s.tail.Size, s.tail.Duration)))
	pacing.isAhead, pacing.startedAt, pacing.handoverNumber = true, savedAt, s.tail.Number
}

// computeDeliveryTime returns how long a segment takes at the rate that servers reserve. That follows
// a stream above its declared bitrate, so such a stream passes in real time unless a server has no room.
func (s *stream) computeDeliveryTime(size int, duration time.Duration) time.Duration {
	declaredTime := timing.ComputeTransferTime(size, s.record.BitrateBps)
	if declaredTime <= duration || s.node.effects.IsOverloaded(s.name) {
		return declaredTime
	}
	return max(duration, time.Duration(float64(declaredTime)/rateTolerance))
}

// HandleDelivery records that no viewer on an adequate link still waits for segment number.
func (n *Node) HandleDelivery(now time.Time, stream string, number uint64) {
	n.beginEvent(now)
	s := n.streamsByName[stream]
	if s != nil && s.pending == nil && s.tail.Number == number {
		s.pacing.deliveredAt, s.pacing.isAhead = timing.GetEarlier(s.pacing.deliveredAt, now), true
	}
	n.endEvent(s)
}
