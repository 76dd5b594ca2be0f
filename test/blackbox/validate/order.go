package validate

import (
	"fmt"
	"net/http"

	"bitlark.example/bitlark/test/blackbox/history"
)

// validateOrder checks promise 3 on the exchanges of one viewer.
func (v *validator) validateOrder(exchanges []*history.Exchange) {
	var previous *history.Exchange
	for _, e := range exchanges {
		if e.HasStatus(http.StatusNotFound, http.StatusGone) {
			v.validateEnd(e, previous)
		}
		if !e.HasStatus(http.StatusOK) {
			continue
		}
		if previous == nil {
			v.checkCondition(e.Gap == "", "order/wrong-gap", e, "a first segment has gap %q", e.Gap)
		} else {
			v.validateSuccessor(previous, e)
		}
		previous = e
	}
}

func (v *validator) validateSuccessor(previous, e *history.Exchange) {
	v.checkCondition(e.Number > previous.Number, "order/not-increasing", e, "number %d follows %d", e.Number, previous.Number)
	expectedGap := ""
	if e.Number > previous.Number+1 {
		expectedGap = fmt.Sprintf("%d-%d", previous.Number+1, e.Number-1)
	}
	v.checkCondition(e.Gap == expectedGap, "order/wrong-gap", e, "gap %q, expected %q", e.Gap, expectedGap)

	continues, known := v.continuesContent(e.Stream, previous.Number, e.Number)
	if expectedGap != "" || (known && !continues) {
		v.checkCondition(e.Discontinuity, "order/missing-discontinuity", e, "number %d does not continue %d", e.Number, previous.Number)
	} else if known {
		v.checkCondition(!e.Discontinuity, "api/false-discontinuity", e, "number %d continues %d", e.Number, previous.Number)
	}
}

// validateEnd checks a 404 or 410 of the live endpoint. previous is the viewer's last delivery, or nil.
func (v *validator) validateEnd(e, previous *history.Exchange) {
	v.checkCondition(!v.isBroadcastRunning(e), "order/false-offline", e, "a broadcast saved segments before and after this response")
	if previous == nil {
		return
	}
	last, later := v.findSegment(e.Stream, previous.Number), v.listSegmentsAbove(e.Stream, previous.Number)
	lacksSegment := len(later) > 0 && last.upload != nil && later[0].upload != nil && later[0].upload.Broadcast == last.upload.Broadcast
	if e.Status == http.StatusGone {
		v.checkCondition(!lacksSegment, "order/false-end", e, "the viewer has number %d, which is not its broadcast's last", previous.Number)
	} else {
		// After the loss of both holders, 404 is true only once the missing segments have expired.
		isExpired := lacksSegment && e.FinishedAt > later[0].availableAt+windowDuration && v.hasOutage(previous.Stream, previous.StartedAt, e.FinishedAt)
		v.checkExcusable(!lacksSegment, isExpired, "order/false-end", e, "the viewer has number %d, and gets no marker for the rest", previous.Number)
	}
}
