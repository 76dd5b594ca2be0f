package validate

import (
	"cmp"
	"net/http"
	"slices"
	"time"

	"bitlark.example/bitlark/test/blackbox/history"
)

// maxOffAirTime is how long a publisher may get no segment saved while other servers are running.
const maxOffAirTime = 30 * time.Second

// validatePublishCalls checks the outcomes of one encoder's segments.
func (v *validator) validatePublishCalls(calls []*history.Exchange) {
	// firstSuccess is the call that started the current run's broadcast.
	var firstSuccess, lastSuccess, firstPending *history.Exchange
	for _, call := range calls {
		if firstSuccess != nil && call.Index <= lastSuccess.Index {
			firstSuccess = nil
		}
		if firstPending == nil {
			firstPending = call
		}
		if call.Number > 0 || call.Canceled {
			from := v.findStallEnd(firstPending)
			if lastSuccess != nil {
				from = max(from, lastSuccess.FinishedAt)
			}
			v.validateOffAirTime(from, call, calls)
			firstPending = nil
		}
		if call.Number > 0 {
			saved := v.findSegment(call.Stream, call.Number)
			v.checkCondition(saved != nil && saved.digest == call.Digest, "client/wrong-number", call, "number %d has other bytes", call.Number)
			firstSuccess, lastSuccess = cmp.Or(firstSuccess, call), call
		}
		// Only a new broadcast depends on etcd.
		isRunning := firstSuccess != nil && firstSuccess.FinishedAt < call.StartedAt
		if !call.Canceled {
			from := v.findEtcdWaitStart(call.StartedAt, call.FinishedAt)
			isExcused := v.hasUpstreamFault(call.Stream, "", from, call.FinishedAt) || !isRunning && v.hasFault(call.StartedAt, call.FinishedAt)
			v.checkExcusable(call.Error == "", isExcused, "isolation/upload-dropped", call, "index %d, and no holder is failing", call.Index)
		}
	}
}

// findStallEnd returns the end of the time in which the load itself withheld the segment of a stock publisher's
// call, and no node was failing. Without such a stall it returns the start of the call.
func (v *validator) findStallEnd(call *history.Exchange) time.Duration {
	firstAttempt := v.uploads[streamDigest{call.Stream, call.Digest}]
	if call.UsesGoClient || firstAttempt == nil {
		return call.StartedAt
	}
	stallEnd := firstAttempt.StartedAt
	for _, fault := range v.Faults {
		if fault.EndTime.Sub(v.StartTime)+recoveryTime >= call.StartedAt {
			stallEnd = min(stallEnd, fault.StartTime.Sub(v.StartTime))
		}
	}
	return max(call.StartedAt, stallEnd)
}

// validateLossMarkers checks that uploads have consecutive indexes only if the encoder's segments do.
func (v *validator) validateLossMarkers(calls []*history.Exchange) {
	callsByDigest := map[string]*history.Exchange{}
	for _, call := range calls {
		callsByDigest[call.Digest] = call
	}
	segments := v.segments[calls[0].Stream]
	for index := 1; index < len(segments); index++ {
		lower, higher := segments[index-1], segments[index]
		previous, call := callsByDigest[lower.digest], callsByDigest[higher.digest]
		if previous != nil && call != nil && previous.Index+1 != call.Index {
			continues, _ := v.continuesContent(call.Stream, lower.number, higher.number)
			v.checkCondition(!continues, "client/unmarked-loss", call, "the encoder's segments %d and %d have consecutive upload indexes", previous.Index, call.Index)
		}
	}
}

func (v *validator) hasInterruption(stream string, from, to time.Duration) bool {
	return slices.ContainsFunc(v.Exchanges, func(e *history.Exchange) bool {
		return e.Stream == stream && e.Problem == "broadcast-interrupted" && from <= e.FinishedAt && e.FinishedAt <= to
	})
}

// validateOffAirTime checks the time for which an encoder had a segment and the stream saved none.
// It counts from the end of each fault that stops etcd or all servers, because no broadcast can start in one.
// A stock publisher only repeats broadcast-interrupted, so it also waits for both holders.
func (v *validator) validateOffAirTime(from time.Duration, last *history.Exchange, calls []*history.Exchange) {
	for _, fault := range v.listFaults(from, last.FinishedAt, history.ScopeCluster, history.ScopeHolders, history.ScopeTransparent) {
		if fault.Scope != history.ScopeHolders || len(fault.Nodes) > 2 || !last.UsesGoClient && v.hasInterruption(last.Stream, from, last.FinishedAt) {
			from = max(from, fault.EndTime.Sub(v.StartTime))
		}
	}
	// An upload can be saved after its publisher has given it up.
	var offAirTime time.Duration
	for _, saved := range v.segments[last.Stream] {
		if from < saved.availableAt && saved.availableAt < last.FinishedAt {
			offAirTime, from = max(offAirTime, measureEncodingTime(calls, from, saved.availableAt)), saved.availableAt
		}
	}
	offAirTime = max(offAirTime, measureEncodingTime(calls, from, last.FinishedAt))
	v.checkCondition(offAirTime <= maxOffAirTime, "api/publisher-stuck", last, "nothing was saved for %v", offAirTime)
}

// measureEncodingTime returns the part of [from, to] in which the encoder of the calls was not stopped.
func measureEncodingTime(calls []*history.Exchange, from, to time.Duration) time.Duration {
	encodingTime := to - from
	for _, call := range calls {
		encodingTime -= max(0, min(to, call.StartedAt)-max(from, call.StartedAt-call.IdleTime))
	}
	return encodingTime
}

// validateReceiveCalls checks that the client package returns each delivery as the server sent it.
func (v *validator) validateReceiveCalls(exchanges []*history.Exchange) {
	var pending *history.Exchange // The delivery that no call has returned yet.
	for _, e := range exchanges {
		switch {
		case !e.UsesGoClient:
			return
		case e.Kind == history.KindReceiveCall:
			isEqual := pending != nil && e.Number == pending.Number && e.Digest == pending.Digest &&
				e.Gap == pending.Gap && e.Discontinuity == pending.Discontinuity
			v.checkCondition(isEqual, "client/wrong-delivery", e, "ReceiveSegment returned number %d, not what the server sent", e.Number)
			pending = nil
		case e.HasStatus(http.StatusOK):
			v.checkCondition(pending == nil, "client/dropped-delivery", e, "ReceiveSegment did not return the previous delivery")
			pending = e
		}
	}
}
