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

// updateReturnDeadline sets s.activity.returnDeadline while this server holds an end that is not final. A restart of the
// process starts the delay again, because no broadcaster could return meanwhile.
func (b *broadcastActivity) updateReturnDeadline() {
	s := b.stream
	if s.role == roleNone || s.record.Live || s.tail.Number <= s.record.Playlist.FinalNumber {
		b.returnDeadline = time.Time{}
	} else if b.returnDeadline.IsZero() {
		savedAt := s.node.now
		if last := s.window.byPosition[s.tail.GetPosition()]; last != nil && !last.restored {
			savedAt = last.savedAt
		}
		b.returnDeadline = timing.GetLater(savedAt.Add(returnDelay), s.node.now.Add(restartDelay))
	}
}

// isFinalEndDue reports whether the owner must make the end final. That takes a new epoch, whose seal orders every
// proof of the owner without the final end before those with it. A queued request may start a broadcast instead.
func (b *broadcastActivity) isFinalEndDue() bool {
	s := b.stream
	return s.role == roleOwner && len(s.requests.queued) == 0 && !b.returnDeadline.IsZero() && !s.node.now.Before(b.returnDeadline)
}
