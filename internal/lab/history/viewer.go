package history

import (
	"net/http"
	"strings"
	"time"

	"bitlark.example/bitlark/internal/api"
)

// Viewer follows one viewer across redirects, reconnects and channel switches. Its methods are
// safe for concurrent use; exchanges must be recorded in order.
type Viewer struct {
	recorder *Recorder
	info     ViewerInfo

	// Recorder.mu guards the fields below.
	isClosed        bool
	hasBeenAdmitted bool // On any stream, so a channel switch is not a new join.
	session         session
	trace           trace
}

// session is the state of a viewer on one stream.
type session struct {
	stream string
	// position is the number of the last delivery, or 0.
	position uint64
	// coveredNumber is the highest number that a delivery or a gap marker has covered.
	coveredNumber uint64
	// isAdmitted holds from a delivery until the stream ends.
	isAdmitted bool
	// isServed holds from a 200 or 204 until a refusal or the end of the stream.
	isServed bool
	// isAtServer is true if the last response was a 200 or 204.
	isAtServer bool
	// isInterrupted holds from a counted drop until the next 200 or 204.
	isInterrupted bool
	// releasedAt is the last refusal, or redirect from the viewer's own server. It satisfies the
	// freshness promise for the segments that were available by then.
	releasedAt instant
	// failedAt is the end of the last exchange if that one failed. The failure counts as a drop
	// only if the viewer retries, because a viewer that leaves cancels its own request.
	failedAt     time.Time
	refusedSince time.Time // The start of a run of refusals for capacity.
	// recordedStreak is the key of that run in RefusalStreaks, once it has lasted FreshnessBound.
	recordedStreak refusalStreak
}

// NewViewer starts the history of a viewer. The caller must call Close.
func (r *Recorder) NewViewer(info ViewerInfo) *Viewer {
	return &Viewer{recorder: r, info: info}
}

// Close ends the history of a viewer that has left or is still watching at the end of the run.
// Silence up to now counts against freshness. Later exchanges are ignored.
func (v *Viewer) Close() { v.closeAt(v.recorder.readClock()) }

func (v *Viewer) closeAt(at time.Time) {
	v.recorder.log.writeEntry(logEntry{Viewer: &v.info, ClosedAt: at})
	v.recorder.mu.Lock()
	defer v.recorder.mu.Unlock()
	v.observeWaiting(at)
	v.isClosed, v.session = true, session{}
}

// RecordExchange checks the next exchange of the viewer.
func (v *Viewer) RecordExchange(exchange Exchange) {
	if v.recorder.log != nil {
		v.recorder.log.writeEntry(logEntry{Viewer: &v.info, Exchange: new(exchange)})
	}
	v.recorder.mu.Lock()
	defer v.recorder.mu.Unlock()
	if v.isClosed {
		return
	}
	v.trace.addExchange(&exchange)
	session := &v.session
	if exchange.IsMarker {
		v.recordMarker(exchange)
		return
	}
	if exchange.IsLeave || exchange.Stream != session.stream {
		v.observeWaiting(exchange.SentAt)
		v.resetSession(exchange.Stream)
		if exchange.IsLeave {
			return
		}
	}
	if !session.failedAt.IsZero() {
		v.reportDrop(session.failedAt, 0)
		session.failedAt = time.Time{}
	}
	if exchange.Status == http.StatusOK {
		v.recordDelivery(exchange)
		return
	}
	v.observeWaiting(exchange.FinishedAt)
	wasAtServer := session.isAtServer
	session.isAtServer = false
	switch exchange.Status {
	case http.StatusNoContent:
		v.markServed(exchange.FinishedAt)
	case http.StatusTemporaryRedirect:
		// A directory's redirect after a failure does not restart the 6 s.
		if wasAtServer {
			session.releasedAt = newInstant(exchange.FinishedAt)
		}
	case http.StatusServiceUnavailable:
		v.recordRefusal(exchange)
	case http.StatusNotFound, http.StatusGone:
		v.recordEnd(exchange)
	case 0:
		session.failedAt = exchange.FinishedAt
	default:
		v.reportDrop(exchange.FinishedAt, exchange.Status)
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

// observeWaiting notes that the viewer knew of nothing above coveredNumber until at.
func (v *Viewer) observeWaiting(at time.Time) {
	session := &v.session
	isReleased := session.releasedAt != 0 && newInstant(at).measureSince(session.releasedAt) <= FreshnessBound
	if session.isServed && !isReleased {
		v.observeNewest(at)
	}
}

func (v *Viewer) observeNewest(at time.Time) {
	if v.session.coveredNumber == 0 {
		return
	}
	until := newInstant(at)
	record := v.recorder.state.mergeSegment(v.session.stream, v.session.coveredNumber, segmentRecord{newestUntil: until, witnessID: v.info.ID})
	if record.witnessID == v.info.ID && until.measureSince(record.availableAt) > FreshnessBound {
		record.witnessExchanges = v.trace.listExchanges()
	}
}

// markServed notes a 200 or 204, with which a server claims to be current.
func (v *Viewer) markServed(at time.Time) {
	session := &v.session
	session.isServed, session.isAtServer, session.isInterrupted = true, true, false
	session.refusedSince = time.Time{}
	v.observeNewest(at)
}

// recordMarker credits a gap that continues the viewer's deliveries, even if its body never
// completes. The viewer is still owed the segment after the gap.
func (v *Viewer) recordMarker(marker Exchange) {
	if session := &v.session; marker.Stream == session.stream && marker.Gap.First == session.position+1 {
		v.observeWaiting(marker.FinishedAt)
		session.coveredNumber = max(session.coveredNumber, marker.Gap.Last)
	}
}

func (v *Viewer) recordDelivery(exchange Exchange) {
	state, session := v.recorder.state, &v.session
	state.Totals.DeliveryCount++
	record := segmentRecord{flags: flagHasContent, content: exchange.Content, availableAt: newInstant(exchange.FinishedAt)}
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
			record.flags |= flagUnmarked
		}
	}
	state.mergeSegment(session.stream, exchange.Number, record)

	v.observeWaiting(exchange.FinishedAt)
	if !v.hasBeenAdmitted {
		state.JoinCounts[regionSecond{v.info.Region, exchange.SentAt.Unix()}]++
	}
	v.hasBeenAdmitted, session.isAdmitted = true, true
	session.position = max(session.position, exchange.Number)
	session.coveredNumber = session.position
	v.markServed(exchange.FinishedAt)
}

// validateMarkers checks a delivery above the viewer's position.
func (v *Viewer) validateMarkers(exchange Exchange) {
	state, position := v.recorder.state, v.session.position
	reportViolation := func(clause Clause, format string, arguments ...any) {
		state.reportViolation(v.newViolation(clause, exchange.Number, exchange.FinishedAt), format, arguments...)
	}
	var expectedGap Gap
	if skippedCount := exchange.Number - position - 1; skippedCount > 0 {
		expectedGap = Gap{First: position + 1, Last: exchange.Number - 1}
		state.Totals.SkippedSegmentCount += int64(skippedCount)
		if !exchange.Discontinuity {
			reportViolation(ClauseMissingDiscontinuity, "server %s skipped %v without a discontinuity", exchange.Server, expectedGap)
		}
		if !v.info.SlowLink && v.session.isAdmitted {
			reportViolation(ClauseSkipped, "server %s skipped %v on an adequate link", exchange.Server, expectedGap)
		}
	}
	if exchange.Gap != expectedGap {
		reportViolation(ClauseWrongGap, "server %s sent gap %v after number %d, expected %v",
			exchange.Server, exchange.Gap, position, expectedGap)
	}
}

func (v *Viewer) recordRefusal(exchange Exchange) {
	state, session := v.recorder.state, &v.session
	if !exchange.HasRetryHint {
		state.reportViolation(v.newViolation(ClauseMissingRetryHint, 0, exchange.FinishedAt), "503 for a viewer has no Retry-After")
	}
	v.reportDrop(exchange.FinishedAt, exchange.Status)
	session.isServed, session.releasedAt = false, 0
	if !session.isAdmitted {
		return
	}
	session.releasedAt = newInstant(exchange.FinishedAt)
	switch {
	case exchange.Problem != api.ProblemNoCapacity || v.info.SlowLink:
		session.refusedSince = time.Time{}
	case session.refusedSince.IsZero():
		session.refusedSince, session.recordedStreak = exchange.FinishedAt, refusalStreak{}
	case exchange.SentAt.Sub(session.refusedSince) >= FreshnessBound:
		streak := refusalStreak{v.info.Region, session.refusedSince.Unix(), exchange.SentAt.Unix()}
		state.replaceStreak(session.recordedStreak, streak)
		session.recordedStreak = streak
	}
}

func (v *Viewer) recordEnd(exchange Exchange) {
	session := &v.session
	if session.isAdmitted {
		record := segmentRecord{flags: flagEnded}
		if exchange.Status == http.StatusNotFound {
			record = segmentRecord{offlineAt: newInstant(exchange.FinishedAt)}
		}
		v.recorder.state.mergeSegment(session.stream, session.position, record)
	}
	session.isAdmitted, session.isServed = false, false
}

// reportDrop counts one interruption of an admitted viewer until it is served again.
func (v *Viewer) reportDrop(at time.Time, status int) {
	session := &v.session
	if !session.isAdmitted || session.isInterrupted || v.info.SlowLink {
		return
	}
	session.isInterrupted = true
	v.recorder.state.reportViolation(v.newViolation(ClauseDropped, session.position, at),
		"admitted viewer received status %d (0 is a closed or silent connection)", status)
}
