package client

import (
	"cmp"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/timing"
)

// While a viewer is urgent, one invariant keeps the freshness promise: every wait ends by the cutoff,
// which leaves time for one more resume, or it is that last resume. Its hold ends before the deadline,
// in a marker, a 204, a body that fits the reported link, or a refusal. Only its server must be
// running. The earlier times in this file leave a new server time to start a replica, which makes
// a refusal rare. See journal/viewer-deadlines.md.
const (
	// minResumeTime is a lookup and a response from the viewer's own region, on new connections.
	minResumeTime = 200 * time.Millisecond
	// exchangeMargin is added to times that are derived from the duration of a lookup.
	exchangeMargin = 100 * time.Millisecond
	// distantPathTime is a handshake and a request to a distant region. Any redirect may lead there.
	distantPathTime = 450 * time.Millisecond
	// minWait is the time that a server gets to start a replica, if the deadline leaves that much.
	minWait = 500 * time.Millisecond

	// A further directory node is asked after a delay between these.
	minHedgeDelay = 50 * time.Millisecond
	maxHedgeDelay = 700 * time.Millisecond
	// distantResumeTime is a lookup and a first response on new connections to a distant region.
	distantResumeTime = time.Second
	// urgentHedgeCount is how many lookups start before that time is needed. The fourth node asked
	// is the eighth in the list, which is in the third region.
	urgentHedgeCount = 4
)

// isUrgent reports whether the viewer has a deadline that it can still try to meet.
func (p *timeoutPolicy) isUrgent(now time.Time) bool {
	return now.Before(p.dueAt) && p.countOverloadStalls(now) == 0
}

// getCutoff returns the latest start of a resume that meets the deadline.
func (p *timeoutPolicy) getCutoff() time.Time {
	return p.dueAt.Add(-min(max(2*p.lookupTime+exchangeMargin, minResumeTime), api.ResumeReserve))
}

// planPoll returns the longest hold to allow a server, and the timeout for its response headers.
func (p *timeoutPolicy) planPoll(now time.Time, isNewConnection bool) (wait, timeout time.Duration) {
	roundTripTime := max(p.stallTimeout-api.MaxHoldTime, roundTripAllowance)
	// A response may take pathTime beyond the hold, or only minPathTime near the cutoff.
	pathTime, minPathTime := roundTripTime, roundTripTime/2
	if isNewConnection {
		pathTime += handshakeAllowance
		minPathTime = min(max(p.lookupTime+exchangeMargin, distantPathTime), pathTime)
	}
	timeout = p.getSilenceTimeout(now, pathTime-roundTripTime)
	if !p.isUrgent(now) {
		return api.MaxHoldTime, timeout
	}
	remainingTime, timeToCutoff := p.dueAt.Sub(now), p.getCutoff().Sub(now)
	if timeToSpill := remainingTime - api.SpilledResumeTime; !isNewConnection && timeToSpill >= minPathTime {
		timeToCutoff = timeToSpill // The viewer's region may be full without this server.
	}
	wait = max(remainingTime-api.ResumeReserve-roundTripTime, minWait)
	if timeToCutoff >= minPathTime {
		wait = min(wait, timeToCutoff-minPathTime)
		return wait, min(timeout, wait+pathTime, timeToCutoff)
	}
	wait = max(min(wait, remainingTime-minPathTime), 0)
	if isNewConnection {
		return wait, timeout // The last resume: no other server could answer sooner than the one just chosen.
	}
	return wait, min(timeout, wait+pathTime)
}

// beginBody applies the headers of a 200, and returns when to give the body up. isLinkSlow is true
// if the previous body was slow.
func (p *timeoutPolicy) beginBody(now time.Time, deadline api.Deadline, isLinkSlow bool) bodyLimit {
	if p.dueAt.IsZero() || deadline.Body.IsZero() {
		return bodyLimit{abortAt: deadline.FirstAbort, exemptsSlowBody: !isLinkSlow}
	}
	if p.dueAt = deadline.Body; !p.isUrgent(now) || !now.Before(p.getCutoff()) {
		return bodyLimit{}
	}
	return bodyLimit{abortAt: timing.GetEarlier(cmp.Or(deadline.Abort, p.dueAt), p.getCutoff()), reloadAt: deadline.Reload}
}

// getHedgeDelay returns how long attemptCount lookups stay the only ones, and false for no limit.
func (p *timeoutPolicy) getHedgeDelay(now time.Time, attemptCount int) (time.Duration, bool) {
	if p.isUrgent(now) {
		delay := (p.dueAt.Sub(now) - distantResumeTime) / urgentHedgeCount
		return min(max(delay, minHedgeDelay<<(attemptCount/urgentHedgeCount*2)), maxHedgeDelay), true
	}
	if p.isAdmitted {
		return maxHedgeDelay, p.countOverloadStalls(now) == 0
	}
	return maxHedgeDelay << (attemptCount - 1), p.countOverloadStalls(now) == 0
}
