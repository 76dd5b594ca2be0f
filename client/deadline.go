package client

import (
	"cmp"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/timing"
)

// While a viewer is urgent, one invariant keeps the freshness promise: it waits for no server beyond
// the cutoff, which is one exchange before its deadline. It then sends an overdue lookup, which any
// directory node refuses at once. The invariant assumes nothing about servers, replicas or the
// link's rate. Every other time in this file only makes a segment or a marker more likely than that
// refusal. See journal/viewer-deadlines.md.
const (
	// An exchange on a new connection gets exchangeMargin more than the last lookup needed, within these limits.
	minExchangeTime = 200 * time.Millisecond
	maxExchangeTime = api.ResumeReserve / 2
	// exchangeMargin is also the shortest time before the cutoff for which a server is still asked.
	exchangeMargin = 100 * time.Millisecond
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

// isOverdue reports whether only the refusal of a directory node can still meet the deadline.
func (p *timeoutPolicy) isOverdue(now time.Time) bool {
	return p.isUrgent(now) && p.getCutoff().Sub(now) < exchangeMargin
}

// getCutoff returns when an urgent viewer stops waiting for any server.
func (p *timeoutPolicy) getCutoff() time.Time { return p.dueAt.Add(-p.getExchangeTime()) }

func (p *timeoutPolicy) getExchangeTime() time.Duration {
	return min(max(p.lookupTime+exchangeMargin, minExchangeTime), maxExchangeTime)
}

// planPoll returns the longest hold to allow a server, and the timeout for its response headers.
func (p *timeoutPolicy) planPoll(now time.Time, isNewConnection bool) (wait, timeout time.Duration) {
	var handshakeTime time.Duration
	if isNewConnection {
		handshakeTime = handshakeAllowance
	}
	timeout = p.getSilenceTimeout(now, handshakeTime)
	if !p.isUrgent(now) {
		return api.MaxHoldTime, timeout
	}
	timeToCutoff, roundTripTime := p.getCutoff().Sub(now), max(p.stallTimeout-api.MaxHoldTime, roundTripAllowance)
	longestWait := timeToCutoff - max(p.getExchangeTime(), roundTripTime/2)
	wait = max(p.dueAt.Sub(now)-api.ResumeReserve-roundTripTime, min(minWait, longestWait), 0)
	switch shortTimeout := min(timeout, wait+roundTripTime+handshakeTime); {
	case !p.isOverdue(now):
		return wait, min(shortTimeout, timeToCutoff)
	case isNewConnection:
		return wait, timeout // The directory node has redirected an overdue lookup, so nothing faster is left.
	default:
		return wait, shortTimeout // The open connection answers no later than a directory node would.
	}
}

// beginBody applies the headers of a 200, and returns when to give the body up. isLinkSlow is true
// if the previous body was slow.
func (p *timeoutPolicy) beginBody(now time.Time, deadline api.Deadline, isLinkSlow bool) bodyLimit {
	if p.dueAt.IsZero() || deadline.Body.IsZero() {
		return bodyLimit{abortAt: deadline.FirstAbort, exemptsSlowBody: !isLinkSlow}
	}
	if p.dueAt = deadline.Body; !p.isUrgent(now) {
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
