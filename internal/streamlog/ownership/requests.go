package ownership

import (
	"cmp"
	"net/http"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/segment"
)

// maxQueuedRequests applies for each rendition.
const maxQueuedRequests = 32

type queuedRequest struct {
	Request
	// assigned is the entry that this request created, if any.
	assigned  entryKey
	arrivedAt time.Time
	// deferredEpoch is the epoch whose confirmation the request has last waited for.
	deferredEpoch uint64
	// retainedAt, unless zero, is when the backup was first told to extend a retention that would end within the window.
	retainedAt time.Time
}

// requestQueue admits the uploads, starts and ends of broadcasts, and answers each request once.
type requestQueue struct {
	stream *stream

	queued []*queuedRequest
	// deferred requests wait for a confirmation of the epoch.
	deferred []*queuedRequest
	// rateLimits is by the index of the rendition.
	rateLimits [segment.MaxRenditionCount]rateLimit
	// startArrivalAt is the theoretical arrival time of the next broadcast start.
	startArrivalAt time.Time
	bitrateChange  bitrateChange
}

func (q *requestQueue) enterEpoch(previous metadata.StreamRecord) {
	q.bitrateChange = bitrateChange{}
	if record := q.stream.record; record.BroadcastID != "" &&
		(record.BroadcastID != previous.BroadcastID || record.BitrateBps != previous.BitrateBps || record.Renditions != previous.Renditions) {
		q.chargeBroadcastStart()
	}
}

// SubmitRequest queues request. Concurrent uploads of one broadcast are saved in the order of their uploadID.
func (n *Node) SubmitRequest(now time.Time, request Request) {
	n.beginEvent(now)
	s := n.openStream(request.Stream)
	if count := len(s.requests.queued) + len(s.requests.deferred); count >= maxQueuedRequests && !s.requests.hasRoomFor(request.Rendition) {
		request.Respond(Outcome{Record: s.record, Problem: newUnavailable("stream %q has %d queued requests", s.name, count)})
		return
	}
	if request.Kind == KindCancelStart && len(s.requests.queued) > 0 { // A queued upload is saved, or cancels the start after its own refusal.
		request.Respond(Outcome{Record: s.record})
		return
	}
	index := slices.IndexFunc(s.requests.queued, func(queued *queuedRequest) bool {
		return request.Kind == KindUpload && request.Run.Name == 0 && queued.BroadcastID == request.BroadcastID &&
			request.getUploadID().precedes(queued.getUploadID()) && queued.assigned == entryKey{}
	})
	if index < 0 {
		index = len(s.requests.queued)
	}
	s.requests.queued = slices.Insert(s.requests.queued, index, &queuedRequest{Request: request, arrivedAt: now})
	n.endEvent(s)
}

// hasRoomFor reports whether a request of rendition, or one without a rendition for "", may be queued.
func (q *requestQueue) hasRoomFor(rendition string) bool {
	waiting := slices.Concat(q.queued, q.deferred)
	return len(waiting) < maxQueuedRequests*(segment.MaxRenditionCount+1) &&
		len(slices.DeleteFunc(waiting, func(other *queuedRequest) bool { return other.Rendition != rendition })) < maxQueuedRequests
}

func (q *requestQueue) isExpired(request *queuedRequest) bool {
	return q.stream.node.now.After(request.Deadline) || q.isPartitioned()
}

func (q *requestQueue) advanceRequests() {
	s := q.stream
	q.resumeRequests()
	q.queued = slices.DeleteFunc(q.queued, func(request *queuedRequest) bool {
		q.assignRunBroadcast(request)
		s.activity.observeUpload(&request.Request)
		if q.needsRepetition(request) {
			request.Respond(Outcome{Record: s.record, Redirected: true})
			return true
		}
		expired := q.isExpired(request)
		if expired {
			problem := cmp.Or(q.explainMissingPredecessor(request), s.node.ExplainBlockedRecovery(s.name), s.node.ExplainDiskFaults(s.name),
				newUnavailable("stream %q has no working pair of servers yet", s.name))
			request.Respond(Outcome{Record: s.record, Problem: problem})
		}
		return expired
	})
	for index := q.findFirstReady(); index >= 0; index = q.findFirstReady() {
		request := q.queued[index]
		outcome := q.processRequest(request)
		if outcome == nil {
			break
		}
		q.queued = slices.Delete(q.queued, index, index+1)
		if !outcome.NeedsKey && q.needsConfirmation(request, outcome) {
			q.deferRequest(request)
			continue
		}
		outcome.Record = s.record
		request.Respond(*outcome)
	}
	if len(q.queued) > 0 && s.isUnassigned() { // Another server may have got the predecessor of a part.
		s.access.ensureRecentRecord()
	}
	if s.isJumpDeferred() { // Nothing is closed early.
		return
	}
	isJumpBlocked := s.appender.isRenewalJumpUrgent() && s.haveOpenRenditionsTimedOut()
	if s.hasOpenSegment() && s.appender.canStartEntry() && (q.findRequestedChange() != nil || s.isOpenSegmentStalled() || isJumpBlocked) {
		s.appender.closeShort()
	} else if s.appender.canStartEntry() && s.hasOverdueRendition() && q.findFirstReady() < 0 {
		// Otherwise the next upload's entry has the gap.
		q.startMultiplexedEntry(nil, false)
	}
}

// isPartitioned reports whether an owner hears neither its backup nor the metadata store. The backup
// has then probably taken over, so the broadcaster should try another server at once.
func (q *requestQueue) isPartitioned() bool {
	s := q.stream
	return s.role == roleOwner && s.coordinator.transition != nil && s.detector.hasPartnerFailed() && s.coordinator.isMetadataSilent()
}

// processRequest returns the outcome of the first ready request, or nil if it must wait.
func (q *requestQueue) processRequest(request *queuedRequest) *Outcome {
	s := q.stream
	switch {
	case s.role == roleNone && !s.access.ensureRecentRecord():
		return nil
	case s.role == roleNone && s.record.Owner.ID == s.node.self.ID && !s.isUnassigned():
		return nil // This server has restarted, and the next epoch is on its way.
	case s.role != roleOwner && !s.isUnassigned():
		return &Outcome{Redirected: true}
	case !q.hasCurrentKey(request):
		if s.access.swap != nil { // It may start the broadcast of request, which the record must show before a cancellation.
			return nil
		}
		return &Outcome{NeedsKey: true}
	case s.role == roleOwner && (!s.detector.isTrusted() || (s.appender.commitMarkerWriteCount > 0 && !q.isNextPart(&request.Request))):
		return nil
	case request.endsBroadcast():
		if !q.takesStreamOffline(&request.Request) {
			return &Outcome{Problem: q.checkRun(&request.Request)}
		}
		return nil
	case request.Kind == KindOpen && hasEnded(s.record, request.BroadcastID):
		return &Outcome{Problem: q.describeEnd(request.BroadcastID)}
	case request.Kind == KindOpen && request.BroadcastID == s.record.BroadcastID:
		return &Outcome{}
	}
	if outcome := q.matchRetry(request); outcome != nil {
		return outcome
	}
	if s.appender.pending != nil || s.sealReason != reasonNone || s.recoverer.resolveByUpload(&request.Request) ||
		q.awaitBitrateChange(&request.Request) {
		return nil
	}
	if problem := q.checkUpload(&request.Request); problem != nil {
		if problem.Status == http.StatusServiceUnavailable {
			if problem.RetryAfter > 0 && s.node.now.Add(problem.RetryAfter).Before(request.Deadline) {
				return nil // The answer becomes definite before the deadline.
			}
			if request.Kind == KindOpen { // The current broadcast may end earlier, and a repetition has no body.
				problem.RetryAfter = 0
			}
			s.repair.prioritizeRepair(&request.Request)
		}
		return &Outcome{Problem: problem}
	}
	if request.BroadcastID == s.record.BroadcastID && s.appender.canStartEntry() {
		q.startSave(request)
	}
	return nil
}

func (q *requestQueue) hasCurrentKey(request *queuedRequest) bool {
	return request.assigned != entryKey{} || request.IsKeyCurrent == nil ||
		request.IsKeyCurrent(cmp.Or(q.stream.roleRevision, q.stream.record.Revision))
}

// startSave starts the next entry for request, which checkUpload accepts.
func (q *requestQueue) startSave(request *queuedRequest) {
	switch a := &q.stream.appender; {
	case request.Rendition != "":
		q.startMultiplexedEntry(request, false)
	case q.stream.hasOpenSegment() && !q.isNextPart(&request.Request):
		a.closeShort()
	case request.Part != nil:
		q.startParts(request)
	default:
		section := a.buildWholeEntry(&request.Request)
		q.assignRequest(request, section)
		a.startEntry(metadata.EntryHeader{Section: section}, request.Body)
	}
}

func (q *requestQueue) assignRequest(request *queuedRequest, section metadata.Section) {
	q.rateLimits[section.RenditionIndex], request.assigned = q.chargeUpload(&request.Request), entryKey{section.Epoch, section.GetPosition()}
}
