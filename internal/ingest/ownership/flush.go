package ownership

import (
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/timing"
)

const (
	// minFlushedBacklog is the backlog above which a fault starts a flush. A shorter one drains in
	// the seconds after the fault, and leaves a publisher over half of maxBacklog.
	minFlushedBacklog = api.FreshnessBound
	// flushTimeout ends a flush. Viewers may skip only within 10 s of a fault, which must also cover
	// the takeover before the flush and one transfer after it.
	flushTimeout = 4 * time.Second
	// restartFlushTimeout counts from the start of the process, because a restart of the whole cluster
	// may need most of those 10 s.
	restartFlushTimeout = 7 * time.Second
)

// backlogFlush decides when saves do not wait for viewers. A full server drains a backlog so slowly
// that a publisher which a fault has left near its limit would later drop segments for all viewers
// and the window. After a flush, only viewers without spare bandwidth skip them.
type backlogFlush struct {
	// liveAt is an upper bound of when the broadcaster had the tail, or zero before this process has
	// saved a segment. It assumes that the broadcaster produces media in real time.
	liveAt time.Time
	// isBacklogUnknown is true if liveAt was zero at the last fault.
	isBacklogUnknown bool
	endsAt           time.Time
}

// predictLiveAt returns liveAt for the segment at index, which follows tail in its broadcast.
func (f *backlogFlush) predictLiveAt(tail metadata.SegmentRecord, index uint64, duration time.Duration) time.Time {
	return f.liveAt.Add(time.Duration(min(index-tail.Index, maxWindowEntries)) * duration)
}

// recordSave notes that saved follows tail.
func (f *backlogFlush) recordSave(now time.Time, tail, saved metadata.SegmentRecord) {
	switch {
	case saved.BroadcastID != tail.BroadcastID:
		*f = backlogFlush{liveAt: now}
	case f.liveAt.IsZero():
		f.liveAt = now
	default:
		f.liveAt = timing.GetEarlier(f.predictLiveAt(tail, saved.Index, saved.Duration), now)
	}
}

// recordRecovery notes that the stream can save again after a fault of one of its holders.
func (s *stream) recordRecovery() {
	now, flush := s.node.now, &s.flush
	flush.isBacklogUnknown = flush.liveAt.IsZero()
	backlog := min(now.Sub(flush.liveAt)-s.tail.Duration, api.MaxPacedBacklog) // The maximum if it is unknown.
	if backlog <= minFlushedBacklog {
		return
	}
	if flush.endsAt = now.Add(flushTimeout); flush.isBacklogUnknown {
		flush.endsAt = timing.GetEarlier(flush.endsAt, s.node.startedAt.Add(restartFlushTimeout))
	}
	s.pacing.queriedNumber = 0 // A query from before the flush waits for viewers.
	// The backlog may include waits whose credit a former owner has lost.
	s.pacing.rateCredit = max(s.pacing.rateCredit, backlog)
	s.paidUntil = timing.GetEarlier(s.paidUntil, now.Add(-backlog))
}

// isFlushed reports whether request is part of a flush. The newest segment of a backlog is not, so
// that viewers do not need it right after the one to which they skip.
func (s *stream) isFlushed(request *Request) bool {
	now, flush := s.node.now, &s.flush
	return now.Before(flush.endsAt) && request.BroadcastID == s.tail.BroadcastID &&
		(flush.isBacklogUnknown || now.Sub(flush.predictLiveAt(s.tail, request.Index, request.Duration)) > request.Duration)
}
