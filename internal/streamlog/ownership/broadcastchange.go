package ownership

// The start and the end of a broadcast each need a new epoch, for which the coordinator asks the request queue.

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
		return &Request{Kind: KindEnd}
	}
	index := q.findFirstReady()
	if index < 0 {
		if s.record.Live && !s.node.now.Before(s.activity.getTimeoutAt()) {
			return &Request{Kind: KindEnd}
		}
		return nil
	}
	request := &q.queued[index].Request
	isCurrent := request.BroadcastID == s.record.BroadcastID
	if (request.endsBroadcast() && q.takesStreamOffline(request)) ||
		(!request.endsBroadcast() && !isCurrent && q.checkUpload(request) == nil) {
		return request
	}
	return nil
}

// takesStreamOffline reports whether end, a KindEnd or a KindCancelStart, has an effect.
func (q *requestQueue) takesStreamOffline(end *Request) bool {
	if end.Kind == KindCancelStart {
		return end.BroadcastID == q.stream.record.BroadcastID && end.BroadcastID != q.stream.tail.BroadcastID
	}
	return q.keepsStreamLive(end.BroadcastID) && q.checkRun(end) == nil
}

// keepsStreamLive reports whether broadcastID is the current broadcast, or a forced failover has interrupted it and none has followed.
func (q *requestQueue) keepsStreamLive(broadcastID string) bool {
	s := q.stream
	return broadcastID == s.record.BroadcastID || (s.record.Live && isLastBroadcast(s.record, broadcastID))
}
