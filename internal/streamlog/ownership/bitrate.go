package ownership

import (
	"cmp"
	"time"
)

// maxBitrateChangeDelay is how long uploads wait for the record with their bitrate, so that the viewers' reservations
// precede the larger segments. Afterwards they are saved without it, so an outage of the metadata store stops no broadcast.
const maxBitrateChangeDelay = time.Second

// bitrateChange is a declared bitrate of the current broadcast that the owner stores with the next epoch. The zero value is none.
type bitrateChange struct {
	bitrateBps  int64
	requestedAt time.Time
}

// getBitrate returns the declared bitrate of the broadcast of request, or the one with which request starts it.
func (q *requestQueue) getBitrate(request *Request) int64 {
	s := q.stream
	// An open request keeps the stream's bitrate, because a higher one would admit the waiting viewers again.
	if request.Open || request.BroadcastID == s.record.BroadcastID {
		return cmp.Or(q.bitrateChange.bitrateBps, s.record.BitrateBps, s.node.maxBitrateBps)
	}
	return cmp.Or(request.BitrateBps, s.node.maxBitrateBps)
}

// awaitBitrateChange requests the change that upload declares, if any, and reports whether upload must wait for it.
// The first segment of a broadcast sets the bitrate, and a later one can only raise it.
func (q *requestQueue) awaitBitrateChange(upload *Request) bool {
	s := q.stream
	if upload.BroadcastID != s.record.BroadcastID {
		return false
	}
	now, change := s.node.now, &q.bitrateChange
	currentBps := cmp.Or(change.bitrateBps, s.record.BitrateBps)
	declaredBps := max(upload.BitrateBps, currentBps)
	if s.record.HasHeartbeats && s.tail.BroadcastID != upload.BroadcastID {
		declaredBps = cmp.Or(upload.BitrateBps, s.node.maxBitrateBps)
	}
	// A change counts as a broadcast start, and leaves half of the burst to real starts.
	if s.record.AwaitsSegment || (declaredBps != currentBps && q.startsPaidUntil.Sub(now) < maxStartBurst/2*startInterval) {
		*change = bitrateChange{declaredBps, cmp.Or(change.requestedAt, now)}
	}
	return s.record.AwaitsSegment || (change.bitrateBps != 0 && now.Sub(change.requestedAt) < maxBitrateChangeDelay)
}
