package ownership

import (
	"cmp"
	"net/http"
	"slices"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/segment"
)

// A retry of a saved upload gets the original number, as long as that is in the window.

// matchRetry returns the outcome of an upload that is saved and in the window.
func (q *requestQueue) matchRetry(request *queuedRequest) *Outcome {
	s := q.stream
	saved, digest, found := q.findUpload(&request.Request)
	if !found {
		return nil
	}
	if digest != request.Digest {
		return &Outcome{Problem: api.NewProblem(http.StatusConflict, api.ProblemContentConflict,
			"%s of broadcast %q is saved with other bytes", request.describeUpload(), request.BroadcastID)}
	}
	// An acknowledgement would state that the segment is whole.
	if part, _ := saved.FindPart(request.Part.GetIndex()); request.Part != nil && request.Part.IsLast && !part.IsLast {
		return &Outcome{Problem: api.NewProblem(http.StatusConflict, api.ProblemContentConflict,
			"%s of broadcast %q is saved without %s", request.describeUpload(), request.BroadcastID, api.HeaderLastPart)}
	}
	isAssigned := request.assigned == entryKey{saved.Epoch, saved.GetPosition()}
	if !isAssigned { // This may be the first acknowledgement that reaches the broadcaster.
		s.window.retainSegment(saved.GetPosition())
		if stored := s.window.byPosition[saved.GetPosition()]; stored == nil ||
			s.node.now.Sub(stored.savedAt) > Retention-segment.WindowDuration {
			request.retainedAt = cmp.Or(request.retainedAt, s.node.now)
		}
	}
	outcome := &Outcome{Number: saved.Number, Created: isAssigned || request.isOriginOfSection(saved)}
	if whole := s.appender.published[saved.RenditionIndex].newestWhole; outcome.Created &&
		(request.Part == nil || request.Part.IsLast) && whole != nil && whole.Number == saved.Number {
		outcome.Whole = whole
	}
	return outcome
}

// findUpload returns the saved section that has the part of request, or that closes its whole segment.
func (q *requestQueue) findUpload(request *Request) (saved metadata.Section, digest segment.Digest, found bool) {
	w := &q.stream.window
	key := uploadKey{request.BroadcastID, request.Index}
	var candidates []metadata.Section
	if tail, found := q.stream.tail.FindSection(request.Rendition); found {
		candidates = append(candidates, tail)
	}
	var entries segmentEntries
	if request.Rendition == "" {
		entries = w.listEntries(w.byUpload[key])
	} else if number := w.sections.numbers[key]; number >= w.findFirstNumber(w.expiredThrough) {
		// A section may outlast the start of its number.
		entries = w.sections.listSections(number, request.Rendition)
	}
	for _, e := range entries {
		if e.Multiplex == nil {
			candidates = append(candidates, e.Section)
		}
	}
	for _, saved := range slices.Backward(candidates) {
		part, hasPart := saved.FindPart(request.Part.GetIndex())
		switch {
		case saved.BroadcastID != request.BroadcastID || saved.Index != request.Index || saved.GetPosition() <= w.expiredThrough:
		case saved.IsGap || saved.GetRenditionName() != request.Rendition:
		case request.Part == nil && saved.Open == nil:
			return saved, saved.Digest, true
		case request.Part != nil && hasPart:
			return saved, part.Digest, true
		}
	}
	return metadata.Section{}, segment.Digest{}, false
}
