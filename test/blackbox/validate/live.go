package validate

import (
	"net/http"
	"time"

	"bitlark.example/bitlark/test/blackbox/history"
)

const (
	// roundTripAllowance is added to each limit on the time to a server's response headers.
	roundTripAllowance = 100 * time.Millisecond
	maxHoldTime        = 2500*time.Millisecond + roundTripAllowance
	// maxIdleTime is how long a broadcast lasts without an upload.
	maxIdleTime = 90 * time.Second
)

// validateLiveResponse checks the times and hints of one live exchange.
func (v *validator) validateLiveResponse(e *history.Exchange) {
	if !v.isNodeFailing(e.Node, e.StartedAt, e.FinishedAt) && e.Status == http.StatusNoContent {
		holdTime := e.HeadersAt - e.StartedAt
		v.checkCondition(holdTime <= maxHoldTime, "api/hold-time", e, "held for %v, expected at most %v", holdTime, maxHoldTime)
	}
	if e.AtServer && !v.isNodeDown(e.Node, e.StartedAt, e.FinishedAt) {
		silence := e.HeadersAt - e.StartedAt
		if e.Status == 0 {
			silence = e.FinishedAt - e.StartedAt
		}
		v.checkCondition(silence <= maxHoldTime, "api/headers-late", e, "a running server was silent for %v", silence)
		if e.Wait != nil {
			v.checkCondition(silence <= *e.Wait+roundTripAllowance, "api/wait-exceeded", e, "silent for %v with Bitlark-Wait %v", silence, *e.Wait)
		}
	}
	if e.HasStatus(http.StatusServiceUnavailable) {
		v.validateRefusal(e)
	}
	if e.Status != http.StatusOK && e.Status != http.StatusNoContent {
		return
	}
	v.validateDeadline(e, "body", v.findSegment(e.Stream, e.Number))
	position := max(e.Number, e.After)
	later := v.listSegmentsAbove(e.Stream, position)
	if position > 0 && len(later) > 0 {
		v.validateDeadline(e, "next", later[0])
	}
	last := v.findSegment(e.Stream, position)
	if last != nil && (len(later) == 0 || later[0].availableAt > e.FinishedAt+recoveryTime) && !v.hasFault(last.availableAt, e.FinishedAt) {
		idleTime := e.StartedAt - last.availableAt
		v.checkCondition(idleTime <= maxIdleTime+recoveryTime, "api/idle-broadcast-live", e, "the last segment is %v old", idleTime)
	}
}

// validateDeadline checks that a field of Bitlark-Deadline is no later than the segment's true deadline.
func (v *validator) validateDeadline(e *history.Exchange, field string, saved *segment) {
	if deadline, isPresent := e.Deadlines[field]; isPresent && saved != nil {
		excess := e.StartedAt + deadline - (saved.availableAt + freshnessBound)
		v.checkCondition(excess <= 0, "api/deadline-overstated", e, "%s is %v after number %d is 6 s old", field, excess, saved.number)
	}
}

func (v *validator) validateRefusal(e *history.Exchange) {
	if e.Problem == "slow-link" {
		v.checkCondition(e.HasSlowLink, "target/false-slow-link", e, "the link is adequate")
		return
	}
	// A token's expiry is rounded to seconds.
	if age := e.TokenAge + e.FinishedAt - e.StartedAt; e.TokenAge > 0 && age < tokenLifetime-time.Second {
		v.checkCondition(e.HasLink, "api/token-not-renewed", e, "the token is %v old", age)
	}
}
