package ownership

import (
	"time"

	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timing"
)

// updateBroadcastEnd keeps s.end equal to the end that the record shows. It affects only listings.
func (s *stream) updateBroadcastEnd() {
	if s.role == roleNone {
		return
	}
	if s.record.Live || s.tail.Number == 0 {
		s.end = segment.BroadcastEnd{}
		return
	}
	now := s.node.now
	savedAt := now
	if stored := s.window.byNumber[s.tail.Number]; stored != nil {
		savedAt = segment.EstimateSaveTime(stored.savedAt, now)
	}
	deadline := segment.ComputeReturnDeadline(savedAt, now)
	if s.end.LastNumber != s.tail.Number {
		s.end = segment.BroadcastEnd{LastNumber: s.tail.Number, ReturnDeadline: deadline}
	}
	s.lowerReturnDeadline(s.tail.Number, deadline)
}

// lowerReturnDeadline keeps the earlier deadline of one end, because each is an upper bound.
func (s *stream) lowerReturnDeadline(lastNumber uint64, deadline time.Time) {
	if lastNumber == s.end.LastNumber {
		s.end.ReturnDeadline = timing.GetEarlier(s.end.ReturnDeadline, deadline)
	}
}
