package validate

import (
	"fmt"
	"net/http"
	"time"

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
	// An outage between the two saves makes the numbering jump, which skips no segment.
	later := v.listSegmentsAbove(e.Stream, previous.Number)
	isNumberJump := len(later) > 0 && later[0].number == e.Number &&
		v.hasOutage(v.findSegment(e.Stream, previous.Number).availableAt, later[0].availableAt)
	if !e.HasSlowLink && !isNumberJump && !v.hasServerFault(previous.StartedAt, e.FinishedAt) {
		check := "order/skipped"
		if e.IsLinkBelowUploadRate {
			check = "target/over-rate-skipped"
		} else if v.hasBacklog(e.Stream, e.StartedAt-recoveryTime, e.FinishedAt) {
			check = "order/backlog-skipped"
		}
		v.checkCondition(expectedGap == "", check, e, "skipped %s, and no server is failing", expectedGap)
	}
}

// hasBacklog reports whether the stream saved three segments within one second, ending in [from, to].
// No stream of the load has segments shorter than one second.
func (v *validator) hasBacklog(stream string, from, to time.Duration) bool {
	segments := v.segments[stream]
	for index := 2; index < len(segments); index++ {
		savedAt := segments[index].availableAt
		if from <= savedAt && savedAt <= to && savedAt-segments[index-2].availableAt < time.Second {
			return true
		}
	}
	return false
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
	} else if !v.hasOutage(previous.StartedAt, e.FinishedAt) {
		v.checkCondition(!lacksSegment, "order/false-end", e, "the viewer has number %d, and gets no marker for the rest", previous.Number)
	}
}
