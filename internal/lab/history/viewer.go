package history

import (
	"cmp"
	"net/http"
	"strings"
	"sync/atomic"
	"time"
	"unique"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/timing"
)

// Viewer follows one viewer across redirects, reconnects and channel switches. Its methods are
// safe for concurrent use; exchanges must be recorded in the order in which they end.
type Viewer struct {
	recorder *Recorder
	info     ViewerInfo
	// openExchange holds the headers of the 200 response whose body is in flight.
	openExchange atomic.Pointer[Exchange]

	// Recorder.mu guards the fields below.
	isClosed        bool
	hasBeenAdmitted bool // On any stream, so a channel switch is not a new join.
	// answeredAt is the arrival of the headers of the last complete 200 or 204.
	answeredAt time.Time
	session    session
	trace      trace
	held       heldBytes
}

// session is the state of a viewer on one stream.
type session struct {
	stream string
	// position is the number of the last delivery, or 0.
	position uint64
	// openNumber is the highest number of which the viewer has had parts without the whole.
	openNumber uint64
	// receivedNumber is position, or the number before a first body that did not complete.
	receivedNumber uint64
	// coveredNumber is the highest number that a delivery, a gap marker or a first body has covered.
	coveredNumber uint64
	// isAdmitted holds from a delivery until the stream ends.
	isAdmitted bool
	// isServed holds from the headers of a 200 or 204 until a refusal or the end of the stream.
	isServed bool
	// server is the host of those headers, and servedAt the start of their request.
	server   string
	servedAt time.Time
	// lastByteAt is the last byte from server. silence is the time from it to the next outcome.
	lastByteAt time.Time
	silence    time.Duration
	// releasedAt is the last refusal, or redirect from server. It satisfies the freshness promise
	// for the segments that were available by then.
	releasedAt time.Time
	interruption

	// deliveredBy and deliveredAt describe the last delivery.
	deliveredBy string
	deliveredAt time.Time
	// idleTime is from deliveredAt to the next request. hasAsked is true once that is known.
	idleTime time.Duration
	hasAsked bool
	// replayedUntil is the end of the last delivery in the replay. A refusal clears it.
	replayedUntil time.Time
}

// interruption is the state of a viewer since its last complete 200 or 204.
type interruption struct {
	// hasLeftServer is true after a redirect, refusal or failure of the viewer's server.
	hasLeftServer bool
	isRedirected  bool
	hasFailed     bool
	isDropCounted bool
	// peer is the host of the last failure or refusal.
	peer string
	// failedAt is the end of the last exchange if that one failed. The failure counts as a drop
	// only if the viewer retries, because a viewer that leaves cancels its own request.
	failedAt time.Time
	// isServerFailure is true if that exchange went to the viewer's server, or had a part of its body.
	isServerFailure bool
	// concurrentRefusal is another node's refusal while the request to the server was open.
	concurrentRefusal *Exchange
	// unfinishedWait is the wait that another server answered with an incomplete body. That body
	// counts as a first body only if the former server has failed, which is known only at the merge.
	unfinishedWait *waitKey
	// resetAt is the end of an incomplete body, until the next outcome.
	resetAt time.Time
	// markerFailedAt is the end of an incomplete body that had a gap marker.
	markerFailedAt time.Time
	refusedSince   time.Time // The start of a run of refusals for capacity.
	// recordedStreak is the key of that run in RefusalStreaks, once it has lasted FreshnessBound.
	recordedStreak refusalStreak
}

func (s *session) getScope() scope { return scope{Stream: s.stream, Server: s.server, Peer: s.peer} }

// NewViewer starts the history of a viewer. The caller must call Close.
func (r *Recorder) NewViewer(info ViewerInfo) *Viewer {
	return &Viewer{recorder: r, info: info}
}

// Close ends the history of a viewer that has left or is still watching at the end of the run.
// Silence up to now counts against freshness. Later exchanges are ignored.
func (v *Viewer) Close() { v.closeAt(v.recorder.readClock()) }

func (v *Viewer) closeAt(at time.Time) {
	v.recorder.mu.Lock()
	defer v.recorder.mu.Unlock()
	if open := v.openExchange.Swap(nil); open != nil {
		incomplete := *open
		incomplete.Status, incomplete.LastByteAt, incomplete.FinishedAt = 0, at, at
		v.applyExchange(incomplete)
	}
	v.recorder.log.writeEntry(logEntry{Viewer: &v.info, ClosedAt: at})
	v.applyConcurrentRefusal()
	v.session.measureSilence(at)
	v.observeWaiting(at)
	v.isClosed, v.session = true, session{}
}

// measureSilence ends the silence at until, or at a concurrent refusal that followed the last byte.
func (s *session) measureSilence(until time.Time) {
	if refusal := s.concurrentRefusal; refusal != nil && refusal.HeadersAt.After(s.lastByteAt) && refusal.HeadersAt.Before(until) {
		until = refusal.HeadersAt
	}
	s.silence = until.Sub(timing.GetLater(s.lastByteAt, s.deliveredAt.Add(s.idleTime)))
}

// discountIdleTime returns the instant at which a wait until at would have ended without the idle time. A viewer
// that has asked for over FreshnessBound since then gains nothing: it is late for each segment from before that request too.
func (s *session) discountIdleTime(at time.Time) time.Time {
	if at.Sub(s.deliveredAt.Add(s.idleTime)) > FreshnessBound {
		return at
	}
	return at.Add(-s.idleTime)
}

// RecordExchange checks the next exchange of the viewer.
func (v *Viewer) RecordExchange(exchange Exchange) {
	v.recorder.mu.Lock()
	defer v.recorder.mu.Unlock()
	v.applyExchange(exchange)
}

func (v *Viewer) applyExchange(exchange Exchange) {
	if v.recorder.log != nil {
		v.recorder.log.writeEntry(logEntry{Viewer: &v.info, Exchange: new(exchange)})
	}
	if v.isClosed {
		return
	}
	v.trace.addExchange(&exchange)
	session := &v.session
	if exchange.Host == session.server {
		exchange.Host = session.server
	} else {
		exchange.Host = unique.Make(exchange.Host).Value() // The field is a slice of a request URL.
	}
	if exchange.Status == http.StatusServiceUnavailable && !exchange.HasRetryHint {
		v.recorder.state.reportViolation(v.newViolation(ClauseMissingRetryHint, 0, exchange.FinishedAt), "503 for a viewer has no Retry-After")
	}
	v.recordOfflineAnswer(&exchange)
	session.followRendition(&exchange)
	if exchange.Kind == KindLive && exchange.Stream == session.stream {
		v.recordParts(&exchange)
	}
	if exchange.Status != http.StatusOK && exchange.SentAt.Before(v.answeredAt) {
		return // A concurrent attempt has been answered.
	}
	if exchange.Kind == KindLeave || exchange.Stream != session.stream {
		session.measureSilence(exchange.SentAt)
		v.observeWaiting(exchange.SentAt)
		v.resetSession(exchange.Stream)
	}
	if !session.failedAt.IsZero() {
		// An attempt that ended while this exchange was open did not interrupt the viewer.
		if session.isServerFailure || !exchange.SentAt.Before(session.failedAt) {
			v.reportDrop(&Exchange{Timing: Timing{FinishedAt: session.failedAt}})
		}
		session.failedAt = time.Time{}
	}
	switch exchange.Kind {
	case KindLeave:
	case KindLive:
		v.recordLiveExchange(&exchange)
	default:
		v.recordPlayerExchange(&exchange)
	}
}

func (v *Viewer) resetSession(stream string) {
	v.session = session{stream: strings.Clone(stream)} // The argument is a slice of a request URL.
}

func (v *Viewer) newViolation(clause Clause, number uint64, at time.Time) Violation {
	return Violation{
		Clause: clause, At: at.UTC(), Stream: v.session.stream, Number: number, ViewerID: v.info.ID, Exchanges: v.trace.listExchanges(),
	}
}

func (v *Viewer) recordLiveExchange(exchange *Exchange) {
	session := &v.session
	isOwnServer := exchange.Host == session.server
	hasOutcome := exchange.Status != http.StatusTemporaryRedirect && !exchange.HeadersAt.IsZero()
	switch {
	case isOwnServer && session.isRedirected && session.peer == "": // Redirects that only lead back count for nothing.
		session.releasedAt, session.isRedirected = time.Time{}, false
	case isOwnServer && session.isAdmitted && !session.hasAsked:
		session.idleTime = exchange.SentAt.Sub(session.deliveredAt)
	case !isOwnServer && session.isServed && !session.hasLeftServer && !exchange.SentAt.Before(v.answeredAt):
		// The request to the server is still open.
		if exchange.Status == http.StatusServiceUnavailable && session.concurrentRefusal == nil {
			session.concurrentRefusal = new(*exchange)
		}
		if !hasOutcome || exchange.Status == http.StatusServiceUnavailable {
			return
		}
		session.hasLeftServer, session.hasFailed = true, true
		v.reportDrop(&Exchange{Timing: Timing{FinishedAt: exchange.SentAt}})
		v.applyConcurrentRefusal()
	}
	session.hasAsked = true
	if hasOutcome || isOwnServer {
		session.measureSilence(cmp.Or(exchange.HeadersAt, exchange.FinishedAt))
	}
	switch exchange.Status {
	case http.StatusOK:
		v.recordDelivery(exchange)
	case http.StatusNoContent:
		v.observeWaiting(exchange.FinishedAt)
		v.markServed(exchange)
	case http.StatusTemporaryRedirect:
		// Neither another node's redirect after a failure nor a repeated redirect restarts the 6 s.
		if isOwnServer && session.isServed && !session.isRedirected {
			v.observeWaiting(exchange.FinishedAt)
			session.releasedAt, session.lastByteAt = exchange.FinishedAt, exchange.FinishedAt
			session.hasLeftServer, session.isRedirected, session.peer = true, true, ""
		}
	case http.StatusServiceUnavailable:
		if v.info.SlowLink && exchange.HasRetryHint {
			v.observeWaiting(cmp.Or(session.resetAt, exchange.FinishedAt))
		} else {
			v.observeWaiting(exchange.FinishedAt)
		}
		v.recordRefusal(exchange)
	case http.StatusNotFound, http.StatusGone:
		v.observeWaiting(exchange.FinishedAt)
		v.recordEnd(exchange)
	case 0:
		v.recordFailure(exchange)
		v.applyConcurrentRefusal()
	default:
		session.hasLeftServer, session.peer = true, exchange.Host
		v.reportDrop(exchange)
	}
}

// applyConcurrentRefusal is called once the request to the server can no longer succeed. Only then is
// the time of that server's last byte known.
func (v *Viewer) applyConcurrentRefusal() {
	if refusal := v.session.concurrentRefusal; refusal != nil {
		v.session.concurrentRefusal, v.session.hasLeftServer, v.session.hasFailed = nil, true, true
		v.session.resetAt = time.Time{}
		v.recordLiveExchange(refusal)
	}
}

// recordBody observes the wait for the body of a 200, whether or not it completed.
func (v *Viewer) recordBody(exchange *Exchange) {
	session := &v.session
	// A marker whose segment is lost keeps that segment's deadline, which no later marker extends.
	hasMarker := exchange.Gap.First == session.position+1 &&
		(session.markerFailedAt.IsZero() || exchange.HeadersAt.Before(session.markerFailedAt))
	switch {
	case !session.isServed || session.isRedirected: // A first body has the deadline of its successor.
		v.observeWaiting(exchange.HeadersAt)
		session.coveredNumber, session.receivedNumber = max(session.position, exchange.Number), exchange.Number-1
		session.isServed, session.isRedirected, session.releasedAt, session.silence = true, false, time.Time{}, 0
		session.server, session.servedAt, session.idleTime, session.unfinishedWait = exchange.Host, exchange.SentAt, 0, nil
		return
	case hasMarker && (exchange.Gap.Last > session.coveredNumber || session.unfinishedWait != nil):
		v.observeWaiting(exchange.HeadersAt)
		session.coveredNumber, session.silence, session.unfinishedWait = max(session.coveredNumber, exchange.Gap.Last), 0, nil
	}
	if exchange.Status == http.StatusOK || exchange.Host != session.server {
		v.observeWaiting(exchange.FinishedAt)
		if exchange.Status != http.StatusOK && session.unfinishedWait == nil {
			session.unfinishedWait = new(v.buildWaitKey())
			session.unfinishedWait.NextServer, session.unfinishedWait.ExceedsResumeBound = exchange.Host, false
		}
		session.coveredNumber = max(session.coveredNumber, exchange.Number)
	}
}

func (v *Viewer) recordFailure(exchange *Exchange) {
	session := &v.session
	session.resetAt, session.isServerFailure = time.Time{}, exchange.Host == session.server || exchange.LastByteAt.After(exchange.HeadersAt)
	if exchange.Number != 0 {
		if refusedAt := session.releasedAt; !session.isServed && refusedAt.After(exchange.HeadersAt) { // During this first body.
			session.concurrentRefusal = &Exchange{
				Timing: Timing{HeadersAt: refusedAt, FinishedAt: refusedAt}, Host: session.peer, Status: http.StatusServiceUnavailable,
			}
		}
		v.recordBody(exchange)
		session.server, session.servedAt = exchange.Host, exchange.SentAt
		session.lastByteAt, session.resetAt, session.markerFailedAt = exchange.LastByteAt, exchange.FinishedAt, time.Time{}
		if exchange.Gap != (Gap{}) {
			session.markerFailedAt = exchange.FinishedAt
		}
	}
	session.hasLeftServer, session.hasFailed = true, true
	session.failedAt, session.peer = exchange.FinishedAt, exchange.Host
}

// markServed notes a complete 200 or 204, with which a server claims to be current.
func (v *Viewer) markServed(exchange *Exchange) {
	session := &v.session
	session.isServed, session.interruption, v.answeredAt = true, interruption{}, exchange.HeadersAt
	session.server, session.servedAt = exchange.Host, exchange.SentAt
	session.lastByteAt, session.silence, session.releasedAt = exchange.FinishedAt, 0, time.Time{}
	v.observeResponse(exchange.HeadersAt)
	v.observeNewest(v.buildWaitKey(), exchange.FinishedAt)
}

func (v *Viewer) markAdmitted(exchange *Exchange) {
	if !v.hasBeenAdmitted {
		v.recorder.state.JoinCounts[regionSecond{v.info.Region, exchange.HeadersAt.Unix()}]++
	}
	v.hasBeenAdmitted, v.session.isAdmitted = true, true
}

func (v *Viewer) recordDelivery(exchange *Exchange) {
	state, session := v.recorder.state, &v.session
	state.Totals.DeliveryCount++
	added := segmentRecord{flags: flagHasContent, content: exchange.Content, availableAt: newInstant(exchange.FinishedAt)}
	if exchange.IsJoin {
		added.joinedAt = newInstant(exchange.SentAt.Add(-exchange.MaxStale))
	}
	if exchange.HasWrongDigest {
		state.reportViolation(v.newViolation(ClauseWrongDigest, exchange.Number, exchange.FinishedAt),
			"Repr-Digest from server %s is not the digest of the body", exchange.Server)
	}
	// A viewer that joins again after the end of the stream is owed no marker.
	isContinuation := session.isAdmitted || (session.position != 0 && exchange.HasAfter)
	if exchange.Number <= session.position && (isContinuation || exchange.Number == 0) {
		state.reportViolation(v.newViolation(ClauseNotIncreasing, exchange.Number, exchange.FinishedAt),
			"server %s delivered number %d after number %d", exchange.Server, exchange.Number, session.position)
	} else if isContinuation {
		v.validateMarkers(exchange)
		if exchange.Number == session.position+1 && !exchange.Discontinuity {
			added.flags |= flagUnmarked
		}
	}
	record := state.mergeSegment(session.stream, exchange.Number, added)
	session.replayDelivery(exchange, record.availableAt.toTime())

	v.recordBody(exchange)
	v.markAdmitted(exchange)
	session.position = max(session.position, exchange.Number)
	session.receivedNumber, session.coveredNumber = session.position, session.position
	session.deliveredBy, session.deliveredAt = exchange.Host, exchange.FinishedAt
	session.idleTime, session.hasAsked = 0, false
	v.markServed(exchange)
}

// validateMarkers checks a delivery above the viewer's position.
func (v *Viewer) validateMarkers(exchange *Exchange) {
	state, position := v.recorder.state, v.session.position
	reportViolation := func(clause Clause, format string, arguments ...any) {
		state.reportViolation(v.newViolation(clause, exchange.Number, exchange.FinishedAt), format, arguments...)
	}
	var expectedGap Gap
	if skippedCount := exchange.Number - position - 1; skippedCount > 0 {
		expectedGap = Gap{First: position + 1, Last: exchange.Number - 1}
		state.Totals.SkippedSegmentCount += CountSkippedSegments(skippedCount)
		if !exchange.Discontinuity {
			reportViolation(ClauseMissingDiscontinuity, "server %s skipped %v without a discontinuity", exchange.Server, expectedGap)
		}
		v.observeSkip(exchange, expectedGap)
	}
	if exchange.Gap != expectedGap {
		reportViolation(ClauseWrongGap, "server %s sent gap %v after number %d, expected %v",
			exchange.Server, exchange.Gap, position, expectedGap)
	}
}

func (v *Viewer) recordRefusal(exchange *Exchange) {
	session := &v.session
	session.hasLeftServer, session.peer = true, exchange.Host
	v.reportDrop(exchange)
	session.isServed, session.isRedirected, session.releasedAt = false, false, exchange.FinishedAt
	session.resetAt, session.markerFailedAt, session.replayedUntil = time.Time{}, time.Time{}, time.Time{}
	switch {
	case !session.isAdmitted || exchange.Problem != api.ProblemNoCapacity || v.info.SlowLink:
		session.refusedSince = time.Time{}
	case session.refusedSince.IsZero():
		session.refusedSince, session.recordedStreak = exchange.FinishedAt, refusalStreak{}
	case exchange.SentAt.Sub(session.refusedSince) >= FreshnessBound:
		streak := refusalStreak{v.info.Region, session.refusedSince.Unix(), exchange.SentAt.Unix()}
		v.recorder.state.replaceStreak(session.recordedStreak, streak)
		session.recordedStreak = streak
	}
}

func (v *Viewer) recordEnd(exchange *Exchange) {
	session := &v.session
	if session.isAdmitted {
		record := segmentRecord{flags: flagEnded}
		if exchange.Status == http.StatusNotFound {
			record = segmentRecord{offlineAt: newInstant(exchange.FinishedAt)}
		}
		v.recorder.state.mergeSegment(session.stream, session.position, record)
	}
	session.isAdmitted, session.isServed, session.replayedUntil = false, false, time.Time{}
}

// reportDrop counts one interruption of an admitted viewer until it is served again.
func (v *Viewer) reportDrop(cause *Exchange) {
	session := &v.session
	if !session.isAdmitted || session.isDropCounted || v.info.SlowLink {
		return
	}
	session.isDropCounted = true
	v.recorder.state.reportFinding(findingKey{Scope: session.getScope(), IsStaleRefusal: cause.Problem == api.ProblemStaleReplica},
		v.newViolation(ClauseDropped, session.position, cause.FinishedAt),
		"admitted viewer of %s received status %d (0 is a closed or silent connection)", session.server, cause.Status)
}
