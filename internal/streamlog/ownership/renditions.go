package ownership

import (
	"cmp"
	"net/http"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timing"
)

// This file decides which uploads a broadcast with renditions accepts, and when a rendition gets a gap.
// metadata.Multiplex has the model.

const (
	// A rendition gets a gap once the others have saved for silentRenditionTimeout after one of them closed the number,
	// and it has saved nothing in that time, or longer with long segments. One that still saves gets laggingRenditionTimeout.
	silentRenditionTimeout  = publisherFailoverTime
	laggingRenditionTimeout = maxBurst + 5*time.Second
	// maxPendingCount bounds the size of an entry's header. A further number begins after the oldest is closed.
	maxPendingCount = 32
	// maxSkippedCount bounds the numbers that one upload begins for other renditions. Each costs an entry.
	maxSkippedCount = uint64(laggingRenditionTimeout / DefaultDuration)
	// saveJitter is the delay of a save, after the duration of its media, that counts as a stall of the whole broadcast.
	saveJitter = 1500 * time.Millisecond
)

// saveTimes times the lag of renditions. It advances only with saves, so a stall of the broadcaster, of this process or of
// the backup gives no rendition a gap. Each epoch resets it.
type saveTimes struct {
	// latestAt is the time of the latest save of an upload. The saves since resumedAt have had no stall between them.
	latestAt, resumedAt time.Time
}

func (t *saveTimes) observeSave(now time.Time, saved metadata.EntryHeader) {
	if saved.Multiplex == nil || saved.GetBodySize() == 0 {
		return
	}
	if now.Sub(t.latestAt) > saved.GetBodyDuration()+saveJitter {
		t.resumedAt = now
	}
	t.latestAt = now
}

// getMultiplex returns the state of the tail, which must have renditions. Only an epoch that continues at the next position knows
// all that viewers may have received, so any other abandons the pending numbers.
func (s *stream) getMultiplex() metadata.Multiplex {
	multiplex := *s.tail.Multiplex
	if s.getNextPosition() != s.tail.GetPosition()+1 || s.tail.BroadcastID != s.record.BroadcastID {
		multiplex.Pending = nil
	}
	return multiplex
}

// getNextRenditionUploadID is getNextUploadID for the rendition with renditionIndex of the tail.
func (s *stream) getNextRenditionUploadID(renditionIndex int) uploadID {
	multiplex := s.getMultiplex()
	switch next := multiplex.FindNextPending(renditionIndex); {
	case next == nil:
		return uploadID{s.tail.Index + 1, 0}
	case multiplex.HasOpenSegment(renditionIndex):
		return uploadID{next.Index, multiplex.Tails[renditionIndex].PartCount}
	default:
		return uploadID{next.Index, 0}
	}
}

// isRenditionOverdue reports whether the rendition with renditionIndex must close its next pending number without an upload.
func (s *stream) isRenditionOverdue(multiplex metadata.Multiplex, renditionIndex int) bool {
	if s.isJumpDeferred() {
		return false
	}
	next := multiplex.FindNextPending(renditionIndex)
	if next == nil || next.ClosePosition == 0 || next.ClosePosition > s.tail.GetPosition() { // The last is the entry that is being built.
		return false
	}
	times := s.appender.saveTimes
	measureTimeSince := func(position uint64) time.Duration {
		since := times.resumedAt
		if saved := s.window.byPosition[position]; saved != nil {
			since = timing.GetLater(since, saved.savedAt)
		}
		return times.latestAt.Sub(since)
	}
	tail, lag := multiplex.Tails[renditionIndex], measureTimeSince(next.ClosePosition)
	saveTimeout := silentRenditionTimeout
	if !multiplex.HasOpenSegment(renditionIndex) {
		// The next save may be a whole segment. A longer one may be as late as one of DefaultDuration.
		saveTimeout += max(next.Duration-DefaultDuration, 0)
	}
	isUnresponsive := tail.GetBodySize() == 0 || measureTimeSince(tail.GetPosition()) >= saveTimeout
	return lag >= laggingRenditionTimeout || (lag >= silentRenditionTimeout && isUnresponsive)
}

// hasOverdueRendition reports whether any rendition isRenditionOverdue.
func (s *stream) hasOverdueRendition() bool {
	if s.tail.Multiplex == nil {
		return false
	}
	multiplex := s.getMultiplex()
	for renditionIndex := range multiplex.Tails {
		if s.isRenditionOverdue(multiplex, renditionIndex) {
			return true
		}
	}
	return false
}

// getRenditions returns the renditions that the broadcast of request has, or gets by request, with the highest declared bitrates.
func (q *requestQueue) getRenditions(request *Request) segment.Renditions {
	s := q.stream
	recorded := q.getDeclaration().renditions
	_, isRecorded := recorded.FindIndex(request.Rendition)
	switch {
	case request.Kind == KindOpen:
		return recorded
	case request.BroadcastID == s.tail.BroadcastID:
		return s.tail.Renditions.RaiseBitrates(recorded).RaiseBitrates(request.Renditions)
	case request.BroadcastID == s.record.BroadcastID && !s.record.HasHeartbeats && isRecorded:
		return recorded.RaiseBitrates(request.Renditions)
	case request.Rendition != "" && request.Run.Name != 0 && request.Run.RunID == s.record.Run.RunID:
		return mergeRenditions(recorded, request.Renditions)
	}
	return request.Renditions
}

// mergeRenditions returns the union by name, or known if that would have too many elements.
func mergeRenditions(known, added segment.Renditions) segment.Renditions {
	others := slices.DeleteFunc(added.ListRenditions(), func(rendition segment.Rendition) bool {
		_, isKnown := known.FindIndex(rendition.Name)
		return isKnown
	})
	merged, _ := segment.NewRenditions(append(known.RaiseBitrates(added).ListRenditions(), others...))
	return cmp.Or(merged, known)
}

// checkRendition returns the reason why the broadcast of request cannot have its rendition, or nil.
func (q *requestQueue) checkRendition(request *Request) *api.Problem {
	if request.Kind != KindUpload {
		return nil
	}
	renditions := q.getRenditions(request)
	if _, found := renditions.FindIndex(request.Rendition); !found && (request.Rendition != "" || !renditions.IsZero()) {
		return api.NewUnknownRenditionProblem(http.StatusBadRequest, request.Rendition, renditions)
	}
	return nil
}
