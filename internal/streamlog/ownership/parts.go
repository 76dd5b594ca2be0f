package ownership

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timing"
)

// PartUpload describes the upload of one part.
type PartUpload struct {
	// Index counts the parts of the segment from 0.
	Index         int
	IsIndependent bool
	// IsLast closes the segment.
	IsLast bool
	// Discontinuity is true if part 0 has no predecessor.
	Discontinuity bool
}

// GetIndex returns 0 for nil, because a whole segment is its own first part.
func (p *PartUpload) GetIndex() int {
	if p == nil {
		return 0
	}
	return p.Index
}

// GetDiscontinuity returns false for nil.
func (p *PartUpload) GetDiscontinuity() bool { return p != nil && p.Index == 0 && p.Discontinuity }

func (r *Request) hasDiscontinuity() bool {
	return r.Discontinuity || r.Run.Discontinuity || r.Part.GetDiscontinuity()
}

// uploadID orders the uploads of one rendition of a broadcast.
type uploadID struct {
	index     uint64
	partIndex int
}

func (id uploadID) precedes(other uploadID) bool {
	return id.index < other.index || (id.index == other.index && id.partIndex < other.partIndex)
}

func (r *Request) getUploadID() uploadID { return uploadID{r.Index, r.Part.GetIndex()} }

func (r *Request) describeUpload() string {
	description := fmt.Sprintf("index %d", r.Index)
	if r.Part != nil {
		description = fmt.Sprintf("part %d of %s", r.Part.Index, description)
	}
	if r.Rendition != "" {
		description += " in rendition " + r.Rendition
	}
	return description
}

func getLastUploadID(saved metadata.Section) uploadID {
	return uploadID{saved.Index, max(saved.PartCount-1, 0)}
}

// getNextUploadID returns the upload in the broadcast and rendition of request whose predecessor is the newest saved one, or the first
// of a broadcast.
func (s *stream) getNextUploadID(request *Request) uploadID {
	switch {
	case s.tail.BroadcastID != request.BroadcastID:
		return uploadID{}
	case s.tail.Multiplex != nil:
		index, _ := s.tail.Renditions.FindIndex(request.Rendition)
		return s.getNextRenditionUploadID(index)
	case s.hasOpenSegment():
		return uploadID{s.tail.Index, s.tail.PartCount}
	}
	return uploadID{s.tail.Index + 1, 0}
}

// isOpenSegmentStalled reports whether the broadcast has saved no part for its timeout. Heartbeats can keep it live for longer.
func (s *stream) isOpenSegmentStalled() bool {
	tail, savedAt := s.window.byPosition[s.tail.GetPosition()], s.appender.saveTimes.latestAt
	if tail != nil && tail.Multiplex == nil {
		savedAt = tail.savedAt
	}
	return tail != nil && s.node.now.Sub(timing.GetLater(savedAt, s.appender.enteredAt)) > broadcastTimeout && s.requests.findFirstReady() < 0
}

func (q *requestQueue) isNextPart(request *Request) bool {
	s := q.stream
	return request.Part != nil && request.BroadcastID == s.record.BroadcastID && request.getUploadID() == s.getNextUploadID(request)
}

// isPassed reports whether the broadcast of the tail has saved request, or can no longer save it.
func (q *requestQueue) isPassed(request *Request) bool {
	return request.getUploadID().precedes(q.stream.getNextUploadID(request))
}

// awaitsPredecessor reports whether request is a part that this server could save if an earlier upload were saved.
func (q *requestQueue) awaitsPredecessor(request *Request) bool {
	s := q.stream
	return request.Part != nil && !request.Part.GetDiscontinuity() && (s.role == roleOwner || s.isUnassigned()) &&
		s.getNextUploadID(request).precedes(request.getUploadID()) && !hasEnded(s.record, request.BroadcastID) && q.checkRendition(request) == nil
}

// findFirstReady returns the index of the first queued request that others must wait for, or -1. A saved part
// waits for its commit marker without delaying the next entry, so both writes can share a sync.
func (q *requestQueue) findFirstReady() int {
	s := q.stream
	return slices.IndexFunc(q.queued, func(request *queuedRequest) bool {
		isSaved := request.assigned.epoch == s.tail.Epoch && request.assigned != entryKey{} && request.assigned.position <= s.tail.GetPosition()
		awaitsCommitMarker := request.Part != nil && isSaved && s.role == roleOwner && s.appender.commitMarkerWriteCount > 0
		return !awaitsCommitMarker && !q.awaitsPredecessor(&request.Request) && !q.awaitsJump(&request.Request)
	})
}

// explainMissingPredecessor returns the answer to an expired request if nothing but its predecessor has delayed it, or nil.
func (q *requestQueue) explainMissingPredecessor(request *queuedRequest) *api.Problem {
	s := q.stream
	isCurrent := s.detector.mayDenyFinally() || (s.isUnassigned() && s.node.now.Sub(s.access.answeredAt) <= confirmationLifetime)
	isSaving := s.appender.pending.hasSection(request.Rendition)
	if !q.awaitsPredecessor(&request.Request) || !isCurrent || isSaving || s.coordinator.transition != nil {
		return nil
	}
	next := s.getNextUploadID(&request.Request)
	return api.NewProblem(http.StatusConflict, api.ProblemPredecessorMissing,
		"%s of broadcast %q is early, expected part %d of index %d, or a part 0 with %s: true",
		request.describeUpload(), request.BroadcastID, next.partIndex, next.index, api.HeaderDiscontinuity)
}

// checkSegmentLimits returns the reason why part must not extend the segment open, or nil.
func (q *requestQueue) checkSegmentLimits(open segment.Info, part *Request) *api.Problem {
	if size, limit := open.Size+len(part.Body), q.stream.node.maxSegmentBytes; size > limit {
		return api.NewProblem(http.StatusRequestEntityTooLarge, api.ProblemTooLarge,
			"the segment has %d bytes with %s, expected at most %d", size, part.describeUpload(), limit)
	}
	if duration := open.Duration + part.Duration; duration > segment.MaxDuration {
		return api.NewInvalidRequest("the segment lasts %v with %s, expected at most %v", duration, part.describeUpload(), segment.MaxDuration)
	}
	return nil
}

// startParts starts one entry with first and all its queued successors in the segment. One part for each round trip
// could not keep up with a distant backup.
func (q *requestQueue) startParts(first *queuedRequest) {
	a := &q.stream.appender
	section := a.continueSegment()
	if first.Part.Index == 0 {
		section = a.beginSegment(q.stream.tail, &first.Request)
	}
	bodies := q.addParts(&section, first, q.stream.node.maxSegmentBytes)
	a.startEntry(metadata.EntryHeader{Section: section}, joinBodies(bodies))
}

// addParts extends section by first, and by its queued successors up to maxBytes in all. It returns their bodies.
func (q *requestQueue) addParts(section *metadata.Section, first *queuedRequest, maxBytes int) (bodies [][]byte) {
	for next := first; next != nil && (next == first || len(next.Body) <= maxBytes); next = q.findNextPart(*section) {
		q.stream.appender.addPart(section, &next.Request)
		q.assignRequest(next, *section)
		bodies, maxBytes = append(bodies, next.Body), maxBytes-len(next.Body)
	}
	return bodies
}

// findNextPart returns the queued request that can extend section, or nil. One that needs a decision begins the next entry.
func (q *requestQueue) findNextPart(section metadata.Section) *queuedRequest {
	index := slices.IndexFunc(q.queued, func(request *queuedRequest) bool {
		return request.BroadcastID == section.BroadcastID && request.Rendition == section.GetRenditionName() && request.Part != nil &&
			request.getUploadID() == uploadID{section.Index, section.PartCount}
	})
	if index < 0 || section.Open == nil {
		return nil
	}
	next := q.queued[index]
	if !q.hasCurrentKey(next) || q.raisesBitrate(&next.Request) ||
		cmp.Or(q.checkSegmentLimits(section.Info, &next.Request), q.checkRates(&next.Request)) != nil {
		return nil
	}
	return next
}
