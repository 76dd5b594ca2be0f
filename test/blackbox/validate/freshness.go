package validate

import (
	"net/http"
	"time"

	"bitlark.example/bitlark/test/blackbox/history"
)

// validateFreshness checks promise 4 on the exchanges of one viewer. A viewer's lag rises between two
// responses, so checking it just before each response covers every instant.
func (v *validator) validateFreshness(exchanges []*history.Exchange) {
	var (
		position uint64 // The highest number that was delivered or covered by a marker.
		server   string // The node that serves the viewer; "" after a redirect or refusal.
		// lagLimitedFrom is the end of the segment with which a viewer on a slow link became served.
		lagLimitedFrom time.Duration
		redirect       *history.Exchange // A redirect by the viewer's server that has no outcome yet.
		// isResuming is true from the crash or pause of the viewer's server to its next complete response.
		isResuming bool
	)
	checkLag := func(e *history.Exchange, instant time.Duration) {
		if server == "" || len(v.listFaults(e.StartedAt, instant, history.ScopeCluster)) > 0 {
			return
		}
		lag := min(v.measureLag(e.Stream, position, instant), instant-lagLimitedFrom)
		check := "freshness/late"
		if (isResuming || e.Node == server && v.isHeldByPause(e, instant)) && !e.UsesGoClient {
			check = "target/stock-resume-late" // Promise 4 covers this resume only for the client package.
		} else if e.HasSlowLink && v.isNodeFailing(server, instant, instant) {
			check = "freshness/slow-resume-late" // Its transfer time leaves no room for the stall timeout.
		}
		v.checkCondition(lag <= freshnessBound, check, e, "the viewer of %s is at number %d, and a newer one is %v old", server, position, lag)
	}
	for _, e := range exchanges {
		if e.Error != "" && e.Node == server && v.isNodeDown(server, e.StartedAt, e.FinishedAt) {
			isResuming = true
		}
		if e.Status == http.StatusOK {
			lag := v.measureLag(e.Stream, e.Number, e.HeadersAt)
			v.checkCondition(lag <= freshnessBound, "freshness/stale-response", e, "sent number %d, and a newer one is %v old", e.Number, lag)
			if e.Gap != "" {
				checkLag(e, e.HeadersAt)
				position = e.Number - 1
			}
		}
		checkLag(e, e.FinishedAt)

		hasOutcome := e.Status != 0 && e.Status != http.StatusTemporaryRedirect
		if redirect != nil && (hasOutcome || e.Canceled) {
			delay := e.HeadersAt - redirect.FinishedAt
			if !hasOutcome {
				delay = e.FinishedAt - redirect.FinishedAt
			}
			if !v.hasOutage(redirect.StartedAt, e.FinishedAt) {
				v.checkCondition(delay <= freshnessBound, "freshness/redirect-unanswered", e, "%s redirected the viewer %v ago", redirect.Node, delay)
			}
			redirect = nil
		}
		switch {
		case e.HasStatus(http.StatusOK):
			if server == "" && e.HasSlowLink {
				lagLimitedFrom = e.FinishedAt
			}
			position, server = e.Number, e.Node
		case e.HasStatus(http.StatusNoContent) && position > 0:
			server = e.Node
			checkLag(e, e.FinishedAt)
		case e.HasStatus(http.StatusTemporaryRedirect) && e.Node == server:
			server, redirect = "", e
		case e.HasStatus(http.StatusServiceUnavailable):
			server = ""
		}
		if e.HasStatus(http.StatusOK, http.StatusNoContent, http.StatusServiceUnavailable) {
			isResuming = false
		}
	}
}

// isHeldByPause reports whether the instant is that of a redirect, refusal or marker that a server sent
// as soon as its pause ended. A 204 and the body of a 200 are that running server's own choice.
func (v *validator) isHeldByPause(e *history.Exchange, instant time.Duration) bool {
	isOutcome := e.HasStatus(http.StatusTemporaryRedirect, http.StatusServiceUnavailable) || e.Gap != "" && instant == e.HeadersAt
	return isOutcome && v.isNodeDown(e.Node, max(e.StartedAt, instant-roundTripAllowance), instant) &&
		!v.isNodeDown(e.Node, instant+roundTripAllowance, instant+roundTripAllowance)
}

// validateSelfRedirects checks that a server redirects a viewer to itself at most once after each lookup.
// A redirect stops the viewer's 6 s, so a server could otherwise repeat it in place of every late segment.
func (v *validator) validateSelfRedirects(exchanges []*history.Exchange) {
	redirectCount := 0
	for index, e := range exchanges[1:] {
		switch previous := exchanges[index]; {
		case !e.AtServer:
			redirectCount = 0
		case previous.HasStatus(http.StatusTemporaryRedirect) && previous.Node == e.Node:
			redirectCount++
			v.checkCondition(redirectCount == 1, "freshness/self-redirect", previous, "%d redirects to the same server since the last lookup", redirectCount)
		}
	}
}
