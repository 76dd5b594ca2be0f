package validate

import (
	"net/http"
	"slices"
	"time"

	"bitlark.example/bitlark/test/blackbox/history"
)

const (
	// roundTripAllowance is added to each limit on the time to a server's response headers.
	roundTripAllowance = 100 * time.Millisecond
	maxHoldTime        = 2500*time.Millisecond + roundTripAllowance
	// maxJoinStaleness is the limit of the max_stale parameter.
	maxJoinStaleness = 2500 * time.Millisecond
	// maxIdleTime is how long a broadcast lasts without an upload.
	maxIdleTime = 90 * time.Second
)

// validateLiveResponse checks the times and hints of one live exchange.
func (v *validator) validateLiveResponse(e *history.Exchange) {
	// A limited link adds its own queueing and retransmissions to the times of the headers.
	if e.LinkRatio == 0 && !v.isNodeFailing(e.Node, e.StartedAt, e.FinishedAt) && e.Status == http.StatusNoContent {
		holdTime, _ := findLongestSilence(e)
		v.checkCondition(holdTime <= maxHoldTime, "api/hold-time", e, "held for %v, expected at most %v", holdTime, maxHoldTime)
	}
	if e.AtServer && e.LinkRatio == 0 && (!v.isNodeDown(e.Node, e.StartedAt, e.FinishedAt) || v.followsRestart(e)) {
		silence, endedAt := findLongestSilence(e)
		v.checkExcusable(silence <= maxHoldTime, v.hasShortage(e.Node, endedAt), "api/headers-late", e, "a running server was silent for %v", silence)
	}
	if e.HasStatus(http.StatusServiceUnavailable) {
		v.validateRefusal(e)
	}
	if e.Status != http.StatusOK && e.Status != http.StatusNoContent {
		return
	}
	if e.IsJoin && e.Status == http.StatusOK {
		lag, maxLag := v.measureLag(e.Stream, e.Number, e.StartedAt), min(e.MaxStale, maxJoinStaleness)
		v.checkCondition(lag <= maxLag, "freshness/stale-join", e, "a newer number than %d was %v old at the request, expected at most %v", e.Number, lag, maxLag)
	}
	position := max(e.Number, e.After)
	later := v.listSegmentsAbove(e.Stream, position)
	last := v.findSegment(e.Stream, position)
	if last != nil && (len(later) == 0 || later[0].availableAt > e.FinishedAt+recoveryTime) && !v.hasFault(last.availableAt, e.FinishedAt) {
		idleTime := e.StartedAt - last.availableAt
		v.checkCondition(idleTime <= maxIdleTime+recoveryTime, "api/idle-broadcast-live", e, "the last segment is %v old", idleTime)
	}
}

// findLongestSilence returns the longest interval between the request, its 102 responses and its headers or failure.
// docs/reference/api.md limits a hold "since the request or a 102".
func findLongestSilence(e *history.Exchange) (silence, endedAt time.Duration) {
	lastAt := e.HeadersAt
	if e.Status == 0 {
		lastAt = e.FinishedAt
	}
	previousAt := e.StartedAt
	for _, instant := range append(slices.Clip(e.ProcessingAt), lastAt) {
		if instant-previousAt >= silence {
			silence, endedAt = instant-previousAt, instant
		}
		previousAt = instant
	}
	return silence, endedAt
}

// hasAskedFailingNode reports whether the client of e had an exchange with a node whose fault still lasts at e.
func (v *validator) hasAskedFailingNode(e *history.Exchange) bool {
	return slices.ContainsFunc(v.listServerFaults(e.StartedAt, e.FinishedAt), func(fault history.Fault) bool {
		return slices.ContainsFunc(v.Exchanges, func(other *history.Exchange) bool {
			return other.Client == e.Client && other.StartedAt < e.FinishedAt && other.FinishedAt >= fault.StartTime.Sub(v.StartTime) && slices.Contains(fault.Nodes, other.Node)
		})
	})
}

func (v *validator) validateRefusal(e *history.Exchange) {
	if e.Problem == "slow-link" {
		v.checkExcusable(e.HasSlowLink, !e.HasSlowLink && v.hasAskedFailingNode(e), "overload/false-slow-link", e, "the link is adequate")
		return
	}
	// A token's expiry is rounded to seconds.
	if age := e.TokenAge + e.FinishedAt - e.StartedAt; e.TokenAge > 0 && age < tokenLifetime-time.Second {
		v.checkCondition(e.HasLink, "api/token-not-renewed", e, "the token is %v old", age)
	}
}
