package ownership

import (
	"cmp"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/segment"
)

// maxBitrateChangeDelay is how long uploads wait for the record with their bitrate, so that the viewers' reservations
// precede the larger segments. Afterwards they are saved without it, so an outage of the metadata store stops no broadcast.
const maxBitrateChangeDelay = time.Second

// bitrateChange is a declared bitrate of the current broadcast that the record lacks. The zero value is none.
type bitrateChange struct {
	declaration
	requestedAt time.Time
}

// declaration has the bitrates of a broadcast. With renditions, bitrateBps is that of the default one.
type declaration struct {
	bitrateBps int64
	renditions segment.Renditions
}

func getRecordedDeclaration(record metadata.StreamRecord) declaration {
	return declaration{record.BitrateBps, record.Renditions}
}

// getDeclaration returns that of the record, or its pending change.
func (q *requestQueue) getDeclaration() declaration {
	return cmp.Or(q.bitrateChange.declaration, getRecordedDeclaration(q.stream.record))
}

// declareStart returns the declaration with which request starts its broadcast.
func (q *requestQueue) declareStart(request *Request) declaration {
	renditions := q.getRenditions(request)
	return declaration{cmp.Or(renditions.GetRendition(0).BitrateBps, q.getBitrate(request)), renditions}
}

func (q *requestQueue) raisesBitrate(upload *Request) bool {
	return upload.BitrateBps > q.getBitrate(upload)
}

// getBitrate returns the declared bitrate of the broadcast or rendition of request, or the one with which request starts it.
func (q *requestQueue) getBitrate(request *Request) int64 {
	s := q.stream
	// An open request keeps the stream's bitrate, because a higher one would admit the waiting viewers again.
	if current := q.getDeclaration(); request.Kind == KindOpen || request.BroadcastID == s.record.BroadcastID {
		if request.Rendition == "" {
			return cmp.Or(current.bitrateBps, s.node.maxBitrateBps)
		} else if renditionIndex, found := current.renditions.FindIndex(request.Rendition); found {
			return current.renditions.GetRendition(renditionIndex).BitrateBps
		}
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
	current := q.getDeclaration()
	declared := declaration{max(upload.BitrateBps, current.bitrateBps), q.getRenditions(upload)}
	if !declared.renditions.IsZero() {
		declared.bitrateBps = declared.renditions.GetRendition(0).BitrateBps
	} else if s.record.HasHeartbeats && s.tail.BroadcastID != upload.BroadcastID {
		declared.bitrateBps = cmp.Or(upload.BitrateBps, s.node.maxBitrateBps)
	}
	// A change counts as a broadcast start, and leaves half of the burst to real starts.
	if s.record.AwaitsSegment || (declared != current && q.startArrivalAt.Sub(now) < maxStartBurst/2*startInterval) {
		*change = bitrateChange{declared, cmp.Or(change.requestedAt, now)}
	}
	return change.bitrateBps != 0 && now.Sub(change.requestedAt) < maxBitrateChangeDelay
}

// recordDeclaration stores the declaration within the epoch. A new epoch would need a seal, which stops the broadcast
// if the metadata store fails before the swap.
func (q *requestQueue) recordDeclaration() {
	s := q.stream
	if (q.bitrateChange.bitrateBps == 0 && !s.hasUnrecordedStart()) || s.role != roleOwner || !s.isOpen() ||
		s.coordinator.transition != nil || !s.access.canSwap() {
		return
	}
	next, declared := s.record, q.getDeclaration()
	next.BitrateBps = declared.bitrateBps
	next.Renditions = declared.renditions
	next.AwaitsSegment = false
	s.access.updateRecord(next)
}

// adoptDeclaration follows a change from previous to the current record within their epoch.
func (q *requestQueue) adoptDeclaration(previous metadata.StreamRecord) {
	s := q.stream
	recorded := getRecordedDeclaration(s.record)
	if recorded == q.bitrateChange.declaration && !s.record.AwaitsSegment {
		q.bitrateChange = bitrateChange{}
	}
	isChanged := recorded != getRecordedDeclaration(previous)
	if isChanged {
		q.chargeBroadcastStart()
	}
	if s.role == roleOwner && (isChanged || s.record.AwaitsSegment != previous.AwaitsSegment) {
		s.coordinator.sendRecordToBackup()
	}
}

// hasUnrecordedStart reports whether an opened broadcast has saved an entry while its record still awaits the first one.
func (s *stream) hasUnrecordedStart() bool {
	return s.record.AwaitsSegment && s.hasSavedEntry()
}

// hasSavedEntry reports whether the tail belongs to the current broadcast.
func (s *stream) hasSavedEntry() bool {
	return s.record.BroadcastID != "" && s.tail.BroadcastID == s.record.BroadcastID
}

// getLocation returns the location of the record, with what only the saved entries of its broadcast may show: the start and the renditions.
func (s *stream) getLocation() cluster.StreamLocation {
	location := s.record.GetLocation()
	if s.record.Live && s.hasSavedEntry() {
		location.Live, location.Renditions = true, s.tail.Renditions.RaiseBitrates(s.record.Renditions)
		location.BitrateBps = cmp.Or(location.Renditions.GetRendition(0).BitrateBps, location.BitrateBps)
	}
	return location
}
