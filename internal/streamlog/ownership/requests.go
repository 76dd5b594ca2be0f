package ownership

import (
	"cmp"
	"net/http"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/segment"
)

const (
	// maxQueuedRequests applies for each rendition.
	maxQueuedRequests = 32
	// maxWindowEntries bounds the index of one stream. It allows about 100 entries a second.
	maxWindowEntries = 32_000
)

// Request is a validated and authenticated upload, or the start or end of a broadcast.
type Request struct {
	// ID is the same in all repetitions of one client request by the nodes that forward it. 0 matches no other request.
	ID          uint64
	Stream      string
	BroadcastID string
	// End ends the broadcast. The fields from Index to Digest are then unused.
	End bool
	// Open starts the broadcast without a segment, or is a heartbeat of the current one. The same fields are unused.
	Open bool
	// CancelsStart limits End to a current broadcast without a segment, and leaves its ID usable.
	CancelsStart bool
	Index        uint64
	Duration     time.Duration
	// Renditions are those that the upload declares, and Rendition is the name of its own. Both are zero without renditions.
	Renditions segment.Renditions
	Rendition  string
	// Discontinuity is true if a whole segment does not continue the previous one.
	Discontinuity bool
	// BitrateBps is 0 if the upload declares no bitrate. With renditions, it is that of Rendition.
	BitrateBps  int64
	ContentType string
	Body        []byte
	Digest      segment.Digest
	// Checksum is unused in a part.
	Checksum segment.Checksum
	// Part, unless nil, makes Duration, Body and Digest those of one part of the segment.
	Part *PartUpload
	// UnusedIndexCount is the number of indexes directly below Index that are skipped without a discontinuity.
	UnusedIndexCount uint64
	// Run, unless zero, replaces BroadcastID.
	Run RunFile
	// IsKeyCurrent, unless nil, reports whether the request's key is valid for a record of revision. It must not block.
	IsKeyCurrent func(revision int64) bool
	// Deadline is the time after which the request is answered with an unknown outcome.
	Deadline time.Time
	// Respond is called exactly once. It must not block or call the Node.
	Respond func(Outcome)
}

// isOriginOf reports whether a request with the same ID has created saved.
func (r *Request) isOriginOf(saved metadata.EntryHeader) bool {
	section, hasSection := saved.FindSection(r.Rendition)
	part, found := section.FindPart(r.Part.GetIndex())
	return hasSection && found && r.ID != 0 && r.ID == part.RequestID
}

// Outcome is the answer to a Request.
type Outcome struct {
	// Record is the newest record that the server knows.
	Record metadata.StreamRecord
	// Redirected is true if the request must go to Record.Owner instead.
	Redirected bool
	// NeedsKey is true if Request.IsKeyCurrent has failed. The request has saved nothing, but may have started its broadcast.
	NeedsKey bool
	Problem  *api.Problem
	Number   uint64
	// Created is true if a request with the same ID saved the upload.
	Created bool
	// Whole is set if Created is true, the upload has closed its segment, and this server has all of that in memory.
	Whole *segment.Segment
}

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
	if request.CancelsStart && len(s.requests.queued) > 0 { // A queued upload is saved, or cancels the start after its own refusal.
		request.Respond(Outcome{Record: s.record})
		return
	}
	index := slices.IndexFunc(s.requests.queued, func(queued *queuedRequest) bool {
		return !request.End && !request.Open && request.Run.Name == 0 && queued.BroadcastID == request.BroadcastID &&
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
	if s.hasOpenSegment() && s.appender.canStartEntry() && (q.findRequestedChange() != nil || s.isOpenSegmentStalled()) {
		s.appender.closeShort()
	} else if s.appender.canStartEntry() && s.hasOverdueRendition() && q.findFirstReady() < 0 { // Otherwise the next upload's entry has the gap.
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
	case request.End:
		if !q.takesStreamOffline(&request.Request) {
			return &Outcome{Problem: q.checkRun(&request.Request)}
		}
		return nil
	case request.Open && hasEnded(s.record, request.BroadcastID):
		return &Outcome{Problem: q.describeEnd(request.BroadcastID)}
	case request.Open && request.BroadcastID == s.record.BroadcastID:
		return &Outcome{}
	}
	if outcome := q.matchRetry(request); outcome != nil {
		return outcome
	}
	if s.appender.pending != nil || s.sealReason != reasonNone || s.recoverer.resolveByUpload(&request.Request) || q.awaitBitrateChange(&request.Request) {
		return nil
	}
	if problem := q.checkUpload(&request.Request); problem != nil {
		if problem.Status == http.StatusServiceUnavailable {
			if problem.RetryAfter > 0 && s.node.now.Add(problem.RetryAfter).Before(request.Deadline) {
				return nil // The answer becomes definite before the deadline.
			}
			if request.Open { // The current broadcast may end earlier, and a repetition has no body.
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
	return request.assigned != entryKey{} || request.IsKeyCurrent == nil || request.IsKeyCurrent(cmp.Or(q.stream.roleRevision, q.stream.record.Revision))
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
		header := a.buildWholeEntry(&request.Request)
		q.assignRequest(request, header)
		a.startEntry(header, request.Body)
	}
}

func (q *requestQueue) assignRequest(request *queuedRequest, header metadata.EntryHeader) {
	q.rateLimits[header.RenditionIndex], request.assigned = q.chargeUpload(&request.Request), entryKey{header.Epoch, header.GetPosition()}
}

// findUpload returns the saved entry or section that has the part of request, or that closes its whole segment.
func (q *requestQueue) findUpload(request *Request) (saved metadata.EntryHeader, digest segment.Digest, found bool) {
	w := &q.stream.window
	key := uploadKey{request.BroadcastID, request.Index}
	var candidates []metadata.EntryHeader
	if tail, found := q.stream.tail.FindSection(request.Rendition); found {
		candidates = append(candidates, tail)
	}
	var entries segmentEntries
	if request.Rendition == "" {
		entries = w.listEntries(w.byUpload[key])
	} else if number := w.sections.numbers[key]; number >= w.findFirstNumber(w.expiredThrough) { // A section may outlast the start of its number.
		entries = w.sections.listSections(number, request.Rendition)
	}
	for _, e := range entries {
		candidates = append(candidates, e.EntryHeader)
	}
	for _, saved := range slices.Backward(candidates) {
		part, hasPart := saved.FindPart(request.Part.GetIndex())
		switch {
		case saved.BroadcastID != request.BroadcastID || saved.Index != request.Index || saved.GetPosition() <= w.expiredThrough:
		case saved.IsGap || saved.Multiplex != nil || saved.GetRenditionName() != request.Rendition:
		case request.Part == nil && saved.Open == nil:
			return saved, saved.Digest, true
		case request.Part != nil && hasPart:
			return saved, part.Digest, true
		}
	}
	return metadata.EntryHeader{}, segment.Digest{}, false
}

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
		if stored := s.window.byPosition[saved.GetPosition()]; stored == nil || s.node.now.Sub(stored.savedAt) > Retention-segment.WindowDuration {
			request.retainedAt = cmp.Or(request.retainedAt, s.node.now)
		}
	}
	outcome := &Outcome{Number: saved.Number, Created: isAssigned || request.isOriginOf(saved)}
	if whole := s.appender.published[saved.RenditionIndex].newestWhole; outcome.Created && (request.Part == nil || request.Part.IsLast) && whole != nil && whole.Number == saved.Number {
		outcome.Whole = whole
	}
	return outcome
}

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
		saved = saved.SelectRenditionTail(request.Rendition)
		return saved.BroadcastID != request.BroadcastID || getLastUploadID(saved).precedes(request.getUploadID())
	}
	for _, e := range s.window.byPosition {
		if isAboveMissing(e.EntryHeader) {
			return false
		}
	}
	return !isAboveMissing(s.tail)
}

// findBroadcastChange is findRequestedChange once the open segment is closed, which only its own broadcast can do,
// and the record shows that broadcast as started, so that the start has its event.
func (q *requestQueue) findBroadcastChange() *Request {
	if q.stream.hasOpenSegment() || q.stream.hasUnrecordedStart() {
		return nil
	}
	return q.findRequestedChange()
}

// findRequestedChange returns the request that starts or ends a broadcast, or nil. The timeout of
// a broadcast appears as a request to end it.
func (q *requestQueue) findRequestedChange() *Request {
	s := q.stream
	if (s.role != roleOwner && !s.isUnassigned()) || s.appender.pending != nil {
		return nil
	}
	if s.role == roleOwner && s.record.BroadcastID != "" && hasEnded(s.record, s.record.BroadcastID) { // A restore has added the end.
		return &Request{End: true}
	}
	index := q.findFirstReady()
	if index < 0 {
		if s.record.Live && !s.node.now.Before(s.activity.getTimeoutAt()) {
			return &Request{End: true}
		}
		return nil
	}
	request := &q.queued[index].Request
	isCurrent := request.BroadcastID == s.record.BroadcastID
	if (request.End && q.takesStreamOffline(request)) || (!request.End && !isCurrent && q.checkUpload(request) == nil) {
		return request
	}
	return nil
}

// takesStreamOffline reports whether end, a request with End, has an effect.
func (q *requestQueue) takesStreamOffline(end *Request) bool {
	if end.CancelsStart {
		return end.BroadcastID == q.stream.record.BroadcastID && end.BroadcastID != q.stream.tail.BroadcastID
	}
	return q.keepsStreamLive(end.BroadcastID) && q.checkRun(end) == nil
}

// keepsStreamLive reports whether broadcastID is the current broadcast, or a forced failover has interrupted it and none has followed.
func (q *requestQueue) keepsStreamLive(broadcastID string) bool {
	s := q.stream
	return broadcastID == s.record.BroadcastID || (s.record.Live && isLastBroadcast(s.record, broadcastID))
}

// describeEnd tells a broadcaster whether another broadcast has followed its ended one.
func (q *requestQueue) describeEnd(broadcastID string) *api.Problem {
	s := q.stream
	if broadcastID == s.record.BroadcastID || isLastBroadcast(s.record, broadcastID) {
		return newEndedProblem(broadcastID)
	}
	return api.NewProblem(http.StatusConflict, api.ProblemBroadcastReplaced, "another broadcast of stream %q has replaced broadcast %q", s.name, broadcastID)
}

func newEndedProblem(broadcastID string) *api.Problem {
	return api.NewProblem(http.StatusConflict, api.ProblemBroadcastEnded, "broadcast %q has ended", broadcastID)
}

func newUnavailable(format string, arguments ...any) *api.Problem {
	return api.NewProblem(http.StatusServiceUnavailable, api.ProblemUnavailable, format, arguments...)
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
