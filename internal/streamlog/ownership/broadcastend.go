package ownership

import (
	"time"

	"bitlark.example/bitlark/internal/timing"
)

// The end of a broadcast becomes final returnDelay after its last segment, and restartDelay after the end itself.
// Players stop permanently at EXT-X-ENDLIST, and a broadcaster that restarts ends its broadcast first.
const (
	returnDelay  = 15 * time.Second
	restartDelay = 5 * time.Second
)

// updateReturnDeadline sets s.returnDeadline while this server holds an end that is not final. A restart of the
// process starts the delay again, because no broadcaster could return meanwhile.
func (s *stream) updateReturnDeadline() {
	if s.role == roleNone || s.record.Live || s.tail.Number <= s.record.Playlist.FinalNumber {
		s.returnDeadline = time.Time{}
	} else if s.returnDeadline.IsZero() {
		savedAt := s.node.now
		if last := s.window.byNumber[s.tail.Number]; last != nil && !last.restored {
			savedAt = last.savedAt
		}
		s.returnDeadline = timing.GetLater(savedAt.Add(returnDelay), s.node.now.Add(restartDelay))
	}
}

// isFinalEndDue reports whether the owner must make the end final. That takes a new epoch, whose seal orders every
// proof of the owner without the final end before those with it. A queued request may start a broadcast instead.
func (s *stream) isFinalEndDue() bool {
	return s.role == roleOwner && len(s.requests) == 0 && !s.returnDeadline.IsZero() && !s.node.now.Before(s.returnDeadline)
}
