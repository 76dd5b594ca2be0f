package validate

import (
	"cmp"
	"net/http"
	"slices"
	"time"

	"bitlark.example/bitlark/test/blackbox/history"
)

// freshnessValidator checks promise 4 on the exchanges of one viewer. A viewer's lag rises between two
// outcomes, so checking it just before each outcome covers every instant.
type freshnessValidator struct {
	*validator
	exchanges []*history.Exchange
	// position is the highest number that a delivery, a valid marker or a first body has covered.
	position uint64
	// served is the last exchange with the headers of a 200 or 204; nil after a redirect or refusal.
	served *history.Exchange
	// redirect is a redirect by the viewer's server that has no outcome yet.
	redirect *history.Exchange
	// isResuming is true from the crash or pause of the viewer's server to its next complete response.
	isResuming bool
	// rejoin is the last 204 of a repeated join at the start of a broadcast. While it equals served, the next body is a first body.
	rejoin *history.Exchange
}

func (v *validator) validateFreshness(exchanges []*history.Exchange) {
	f := freshnessValidator{validator: v, exchanges: exchanges}
	for index, e := range exchanges {
		if f.isOwnServer(e) && f.isInterruptedByFault(e) {
			f.isResuming = true
		}
		isLast := index == len(exchanges)-1
		if e.Status != 0 && (e.Status != http.StatusTemporaryRedirect || f.isOwnServer(e)) || isLast {
			f.validateHeaderTime(e)
			f.validateOutcome(index)
		}
		if isLast && e.Error != "" {
			f.checkLag(e, e.FinishedAt)
		}
	}
}

func (f *freshnessValidator) isOwnServer(e *history.Exchange) bool {
	return f.served != nil && f.served.Node == e.Node
}

// isInterruptedByFault reports whether e failed because its node stopped, or that node stopped during the
// body. Its kernel then sends the rest of the body, and nothing resets it.
func (v *validator) isInterruptedByFault(e *history.Exchange) bool {
	stoppedAt, found := v.findNodeStop(e.Node, e.StartedAt, e.FinishedAt)
	return found && (e.Error != "" || e.Status == http.StatusOK && (stoppedAt > e.HeadersAt || e.HasSlowLink))
}

// validateHeaderTime checks the bounds that replace the 6 s after a redirect or the failure of a server.
func (f *freshnessValidator) validateHeaderTime(e *history.Exchange) {
	instant := cmp.Or(e.HeadersAt, e.FinishedAt)
	if redirect := f.redirect; redirect != nil {
		delay := instant - redirect.FinishedAt
		f.checkExcusable(delay <= freshnessBound, len(f.listFaults(redirect.StartedAt, instant, history.ScopeCluster)) > 0 || f.hasShortage(e.Node, instant),
			"freshness/redirect-unanswered", e, "%s redirected the viewer %v ago", redirect.Node, delay)
		f.redirect = nil
	}
	if f.hasResumeBound(instant) {
		silence := instant - cmp.Or(f.served.LastByteAt, f.served.FinishedAt)
		f.checkExcusable(silence <= resumeBound, f.isLatenessExcused(e.Node, instant),
			"freshness/resume-late", e, "the last byte from %s is %v old", f.served.Node, silence)
		f.served = nil
	}
}

// hasResumeBound reports whether the viewer's server has failed by the instant, with too little time left for the 6 s.
func (f *freshnessValidator) hasResumeBound(instant time.Duration) bool {
	if f.served == nil || !f.served.UsesGoClient {
		return false
	}
	failedAt, hasFailed := f.findNodeStop(f.served.Node, f.served.StartedAt, instant)
	return hasFailed && !f.keepsFreshnessBound(f.exchanges, failedAt)
}

func (f *freshnessValidator) validateOutcome(index int) {
	e := f.exchanges[index]
	switch e.Status {
	case 0:
	case http.StatusOK:
		f.validateBody(index)
	case http.StatusNoContent:
		f.trackRejoin(e)
		if f.checkLag(e, e.FinishedAt); f.position > 0 {
			f.checkResponseAge(e, f.position)
			f.served, f.isResuming = e, false
		}
	case http.StatusTemporaryRedirect:
		f.checkLag(e, e.FinishedAt)
		if f.isOwnServer(e) && !f.leadsBack(index) {
			f.served, f.redirect = nil, e
		}
	default:
		instant := e.FinishedAt
		if f.isResetRefusal(index) {
			instant = f.served.FinishedAt
		}
		f.checkLag(e, instant)
		f.served, f.isResuming = nil, false
	}
}

// trackRejoin handles the 204 of a viewer that joins again after a refusal or redirect, and has had only incomplete bodies.
// If a later broadcast than theirs has begun, the viewer is owed nothing of the earlier ones, like any other join.
func (f *freshnessValidator) trackRejoin(e *history.Exchange) {
	switch {
	case e.After > 0 || f.position == 0:
	case f.served == nil:
		if lastNumber := f.findPreviousBroadcastEnd(e.Stream, e.HeadersAt); lastNumber >= f.position {
			f.rejoin, f.position = e, lastNumber
		}
	case f.served == f.rejoin:
		f.rejoin = e
	}
}

// findPreviousBroadcastEnd returns the last number before the newest broadcast whose uploads had begun at the instant, or 0.
// An upload before that number was available is a refused one, and does not count.
func (v *validator) findPreviousBroadcastEnd(stream string, instant time.Duration) uint64 {
	segments := v.segments[stream]
	for index := len(segments) - 1; index > 0; index-- {
		last, first := segments[index-1], segments[index]
		if startsBroadcast(last, first) && last.availableAt <= instant && slices.ContainsFunc(v.Exchanges, func(e *history.Exchange) bool {
			return e.Kind == history.KindUpload && e.Stream == stream && e.Broadcast == first.upload.Broadcast && e.StartedAt <= instant
		}) {
			return last.number
		}
	}
	return 0
}

func (f *freshnessValidator) validateBody(index int) {
	e := f.exchanges[index]
	f.checkResponseAge(e, e.Number)
	if f.served == nil || f.served == f.rejoin { // A first body has the deadline of its successor.
		f.checkLag(e, e.HeadersAt)
		f.served, f.position, f.isResuming = e, e.Number, f.isInterruptedByFault(e)
	} else if e.Gap != "" && f.isMarkerValid(index) {
		f.checkLag(e, e.HeadersAt)
		f.position = max(f.position, e.Number-1)
	}
	if e.Error == "" || f.isResuming && !f.isOwnServer(e) && !e.UsesGoClient {
		f.checkLag(e, e.FinishedAt)
		f.position, f.isResuming = e.Number, f.isInterruptedByFault(e)
	}
	f.served = e
}

func (f *freshnessValidator) checkResponseAge(e *history.Exchange, number uint64) {
	lag := f.measureLag(e.Stream, number, e.HeadersAt)
	f.checkExcusable(lag <= freshnessBound, f.hasShortage(e.Node, e.HeadersAt),
		"freshness/stale-response", e, "number %d is not current: a newer one is %v old", number, lag)
}

// findNextOutcome returns the first response after exchanges[index] that is neither a 204, another node's
// redirect nor a redirect that leads back, or nil.
func (f *freshnessValidator) findNextOutcome(index int) *history.Exchange {
	for offset, e := range f.exchanges[index+1:] {
		isIgnoredRedirect := e.Status == http.StatusTemporaryRedirect && (e.Node != f.exchanges[index].Node || f.leadsBack(index+1+offset))
		if e.Status != 0 && e.Status != http.StatusNoContent && !isIgnoredRedirect {
			return e
		}
	}
	return nil
}

// leadsBack reports whether the redirects from exchanges[index] on return to its node.
func (f *freshnessValidator) leadsBack(index int) bool {
	for _, e := range f.exchanges[index+1:] {
		if e.Node == f.exchanges[index].Node || e.Status != http.StatusTemporaryRedirect {
			return e.Node == f.exchanges[index].Node
		}
	}
	return false
}

// isMarkerValid reports whether the marker is followed by its segment, a redirect or a refusal, or its server
// fails. checkLag then applies the deadline of that segment.
func (f *freshnessValidator) isMarkerValid(index int) bool {
	e, next := f.exchanges[index], f.findNextOutcome(index)
	return e.Error == "" || f.isNodeDown(e.Node, e.HeadersAt, e.FinishedAt) || next == nil || next.Status != http.StatusOK ||
		next.Error == "" && f.measureLag(e.Stream, e.Number-1, next.FinishedAt) <= freshnessBound
}

// isResetRefusal reports whether exchanges[index] refuses the request that follows a reset on an inadequate link.
func (f *freshnessValidator) isResetRefusal(index int) bool {
	e := f.exchanges[index]
	for _, previous := range slices.Backward(f.exchanges[:index]) {
		if previous.Status != http.StatusTemporaryRedirect {
			return previous == f.served && previous.Error != "" && e.HasSlowLink && e.Status == http.StatusServiceUnavailable && len(e.HeaderDefects) == 0
		}
	}
	return false
}

func (f *freshnessValidator) checkLag(e *history.Exchange, instant time.Duration) {
	if f.served == nil || f.hasResumeBound(instant) {
		return
	}
	lag := f.measureLag(e.Stream, f.position, instant)
	if lag > freshnessBound {
		lag -= measureIdleTime(f.exchanges, instant-lag, instant)
	}
	check := "freshness/late"
	if (f.isResuming || f.isOwnServer(e) && f.isHeldByPause(e, instant)) && !e.UsesGoClient {
		check = "target/stock-resume-late" // Promise 4 covers this resume only for the client package.
	}
	f.checkExcusable(lag <= freshnessBound, f.isLatenessExcused(f.served.Node, instant), check, e,
		"the viewer of %s is at number %d, and a newer one is %v old", f.served.Node, f.position, lag)
}

// measureIdleTime returns the part of [from, to] in which the viewer neither read nor asked. The client
// package's waits after a failure are inside a call of the application, so they are not idle.
func measureIdleTime(exchanges []*history.Exchange, from, to time.Duration) (idleTime time.Duration) {
	for index, e := range exchanges[1:] {
		if previous := exchanges[index]; !e.UsesGoClient || previous.HasStatus(http.StatusOK) && previous.Node == e.Node {
			idleTime += max(0, min(to, e.StartedAt)-max(from, previous.FinishedAt))
		}
	}
	return idleTime
}

// isHeldByPause reports whether the instant is that of a redirect, refusal or marker that a server sent
// as soon as its pause ended. A 204 and the body of a 200 are that running server's own choice.
func (v *validator) isHeldByPause(e *history.Exchange, instant time.Duration) bool {
	isOutcome := e.HasStatus(http.StatusTemporaryRedirect, http.StatusServiceUnavailable) || e.Gap != "" && instant == e.HeadersAt
	return isOutcome && v.isNodeDown(e.Node, max(e.StartedAt, instant-roundTripAllowance), instant) &&
		!v.isNodeDown(e.Node, instant+roundTripAllowance, instant+roundTripAllowance)
}
