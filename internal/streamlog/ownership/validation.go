package ownership

import (
	"cmp"
	"net/http"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/metadata"
)

// The checks of this file decide whether an upload may be saved. They change no state.

// maxWindowEntries bounds the index of one stream. It allows about 100 entries a second.
const maxWindowEntries = 32_000

// checkUpload returns the reason why a new upload must not be saved, or nil.
func (q *requestQueue) checkUpload(request *Request) *api.Problem {
	s := q.stream
	if problem := cmp.Or(q.checkInterruption(request), q.checkRun(request), q.checkRendition(request)); problem != nil {
		return problem
	}
	switch {
	case hasEnded(s.record, request.BroadcastID):
		return newEndedProblem(request.BroadcastID)
	case request.BroadcastID != s.record.BroadcastID:
		if problem := q.checkReplacement(); problem != nil && !q.supersedesRun(request) {
			return problem
		}
	case q.isPassed(request):
		if q.mayBeMissing(request) {
			return newUnavailable("the window of stream %q is being repaired", s.name)
		}
		return api.NewProblem(http.StatusConflict, api.ProblemIndexPassed,
			"%s of broadcast %q was passed over or has expired; the last index is %d", request.describeUpload(), request.BroadcastID, s.tail.Index)
	}
	if request.Part.GetIndex() > 0 && q.isNextPart(request) {
		if problem := q.checkSegmentLimits(s.tail.SelectRenditionTail(request.Rendition).Info, request); problem != nil {
			return problem
		}
	}
	if problem := q.checkRates(request); problem != nil {
		return problem
	}
	if len(s.window.entries) >= maxWindowEntries {
		return api.NewProblem(http.StatusTooManyRequests, api.ProblemRateExceeded,
			"the window of stream %q has reached its limit of %d entries", s.name, maxWindowEntries).WithRetryAfter(time.Second)
	}
	return nil
}

// checkInterruption returns 503 if the broadcast of request has ended, and its index may be saved on servers
// that have not answered yet. An observer's assignment may be outdated, so it never shows that an upload is unsaved.
func (q *requestQueue) checkInterruption(request *Request) *api.Problem {
	_, isUnresolved := q.stream.recoverer.findInterruptedRange(request.BroadcastID)
	if isUnresolved || (hasEnded(q.stream.record, request.BroadcastID) && q.mayBeMissing(request)) {
		return api.NewProblem(http.StatusServiceUnavailable, api.ProblemBroadcastInterrupted,
			"broadcast %q has ended, and index %d may be saved on servers that have not answered yet; continue with a new broadcast ID",
			request.BroadcastID, request.Index)
	}
	return nil
}

// checkReplacement returns the reason why the current broadcast must not be replaced yet, or nil.
// Only an upload that has arrived justifies 409. One that may be waiting for this server gives 503.
func (q *requestQueue) checkReplacement() *api.Problem {
	s := q.stream
	now, busyTime := s.node.now, s.activity.getBusyTime()
	if s.record.HasHeartbeats {
		busyTime = api.HeartbeatTimeout
	}
	wait := s.activity.idleSince.Add(busyTime).Sub(now)
	switch {
	case s.record.BroadcastID == "" || wait <= 0:
		return nil
	case now.Sub(s.activity.lastUploadAt) < busyTime:
		return api.NewProblem(http.StatusConflict, api.ProblemStreamBusy,
			"another broadcast has been active on stream %q within %v", s.name, busyTime).WithRetryAfter(wait)
	}
	return newUnavailable("another broadcast of stream %q may resume within %v", s.name, wait).WithRetryAfter(wait)
}

// mayBeMissing reports whether request may be saved at a position that this server still lacks.
// That position would be above those of all earlier uploads of its broadcast, and of all earlier broadcasts.
func (q *requestQueue) mayBeMissing(request *Request) bool {
	s := q.stream
	missing := s.repair.listMissing()
	if len(missing) == 0 {
		return false
	}
	isAboveMissing := func(saved metadata.EntryHeader) bool {
		if saved.GetPosition() < missing[len(missing)-1].position {
			return false
		}
		if saved.BroadcastID != request.BroadcastID {
			return hasEndedBefore(s.record, saved.BroadcastID, request.BroadcastID)
		}
		section := saved.SelectRenditionTail(request.Rendition)
		return section.BroadcastID != request.BroadcastID || getLastUploadID(section).precedes(request.getUploadID())
	}
	for _, e := range s.window.byPosition {
		if isAboveMissing(e.EntryHeader) {
			return false
		}
	}
	return !isAboveMissing(s.tail)
}

// describeEnd tells a broadcaster whether another broadcast has followed its ended one.
func (q *requestQueue) describeEnd(broadcastID string) *api.Problem {
	s := q.stream
	if broadcastID == s.record.BroadcastID || isLastBroadcast(s.record, broadcastID) {
		return newEndedProblem(broadcastID)
	}
	return api.NewProblem(http.StatusConflict, api.ProblemBroadcastReplaced,
		"another broadcast of stream %q has replaced broadcast %q", s.name, broadcastID)
}

func newEndedProblem(broadcastID string) *api.Problem {
	return api.NewProblem(http.StatusConflict, api.ProblemBroadcastEnded, "broadcast %q has ended", broadcastID)
}

func newUnavailable(format string, arguments ...any) *api.Problem {
	return api.NewProblem(http.StatusServiceUnavailable, api.ProblemUnavailable, format, arguments...)
}
