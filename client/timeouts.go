package client

import (
	"cmp"
	"math/rand/v2"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/timing"
)

const (
	// roundTripAllowance is what DefaultStallTimeout adds to the longest hold.
	roundTripAllowance = DefaultStallTimeout - api.MaxHoldTime
	// handshakeAllowance extends the timeout of a request that probably opens a connection.
	handshakeAllowance = 300 * time.Millisecond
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

	// urgentStallCount is how many stalls in a row an admitted viewer takes for failures of nodes.
	urgentStallCount    = 2
	maxTimeoutDoublings = 2
	// On a lossy path TCP needs this long to repair an open connection, and a new one costs more.
	maxOpenTimeoutDoublings = 4
	// stallMemory is how long one stall is remembered. Each further stall doubles it.
	stallMemory = 15 * time.Second
	// recoveryTime of service ends the memory of the few stalls that one fault can cause. Forgetting
	// more stalls that early makes a congested cluster relapse.
	recoveryTime = 20 * time.Second
	// stallBackoff is the longest delay after the first overload stall. It doubles like a timeout.
	stallBackoff = 500 * time.Millisecond
	// In a congested cluster the longest delay is congestionBackoffFactor times the duration of the
	// congestion so far. journal/overload-recovery.md has the measurements.
	congestionBackoffFactor = 3
	maxCongestionBackoff    = time.Minute
)

// timeoutPolicy decides how long a viewer waits for a node. It gives a node up early enough to
// resume before the viewer's deadline, unless repeated stalls suggest an overloaded cluster, which
// reconnects would keep overloaded.
type timeoutPolicy struct {
	stallTimeout time.Duration // Immutable after construction.

	// hasToken is true while the viewer outranks new ones.
	hasToken bool
	// transferTime is the last measurement of a body. A refusal does not erase it.
	transferTime time.Duration
	// dueAt is when the viewer is owed its next segment or a marker. It is zero from the start, or
	// a refusal, to the next complete 200 or 204.
	dueAt time.Time
	// stallCount outlives a successful resume, until stallsExpireAt.
	stallCount     int
	stallsExpireAt time.Time
	// congestedSince is the first overload stall after a response since the viewer was served, or zero.
	congestedSince time.Time
	// hasResponse is true if any node has answered since the last stall.
	hasResponse bool
}

// recordStall returns the delay before the next attempt.
func (p *timeoutPolicy) recordStall(now time.Time) time.Duration {
	p.stallCount = min(p.countStalls(now)+1, urgentStallCount+maxOpenTimeoutDoublings)
	p.stallsExpireAt = now.Add(stallMemory << min(p.stallCount-1, maxTimeoutDoublings))
	overloadCount, hadResponse := p.countOverloadStalls(now), p.hasResponse
	p.hasResponse = false
	if overloadCount == 0 {
		return 0
	}
	limit := stallBackoff << min(overloadCount-1, maxTimeoutDoublings+1)
	if hadResponse {
		// A cluster that is down answers nothing, and must be tried again soon. One that answers
		// some requests is congested, and recovers only if the attempts become rarer.
		p.congestedSince = cmp.Or(p.congestedSince, now)
		limit = max(limit, min(congestionBackoffFactor*now.Sub(p.congestedSince), maxCongestionBackoff))
	}
	return rand.N(limit)
}

// recordResponse keeps the long timeouts for as long as responses need them.
func (p *timeoutPolicy) recordResponse(now time.Time, responseTime time.Duration) {
	p.hasResponse = true
	if responseTime > p.stallTimeout && p.countOverloadStalls(now) > 0 {
		p.stallsExpireAt = now.Add(stallMemory << maxTimeoutDoublings)
	}
}

// recordService notes a 200 or 204, after which the next segment is owed at dueAt.
func (p *timeoutPolicy) recordService(now, dueAt time.Time) {
	p.dueAt, p.congestedSince = dueAt, time.Time{}
	if p.stallCount <= urgentStallCount+1 {
		p.stallsExpireAt = timing.GetEarlier(p.stallsExpireAt, now.Add(recoveryTime))
	}
}

func (p *timeoutPolicy) countStalls(now time.Time) int {
	if now.After(p.stallsExpireAt) {
		return 0
	}
	return p.stallCount
}

// countOverloadStalls returns the recent stalls that failures of nodes do not explain.
func (p *timeoutPolicy) countOverloadStalls(now time.Time) int {
	if !p.hasToken {
		return p.countStalls(now)
	}
	return max(p.countStalls(now)-urgentStallCount, 0)
}

// isUrgent reports whether the viewer has a deadline that it can still try to meet.
func (p *timeoutPolicy) isUrgent(now time.Time) bool {
	return now.Before(p.dueAt) && p.countOverloadStalls(now) == 0
}

// getSilenceTimeout returns the longest silence that the viewer accepts at now, whatever its deadline.
func (p *timeoutPolicy) getSilenceTimeout(now time.Time, allowance time.Duration) time.Duration {
	doublingLimit := maxTimeoutDoublings
	if allowance == 0 {
		doublingLimit = maxOpenTimeoutDoublings
	}
	timeout := (p.stallTimeout + allowance) << min(p.countOverloadStalls(now), doublingLimit)
	if p.countStalls(now) > 0 { // A further resume is only worth its cost if the deadline requires it.
		return max(timeout, p.dueAt.Add(-api.ResumeReserve).Sub(now))
	}
	return timeout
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
	remainingTime, roundTripTime := p.dueAt.Sub(now), max(p.stallTimeout-api.MaxHoldTime, roundTripAllowance)
	wait = max(remainingTime-api.ResumeReserve-roundTripTime, min(minWait, remainingTime-handshakeAllowance), 0)
	if shortTimeout := wait + roundTripTime + handshakeTime; shortTimeout < remainingTime || !isNewConnection {
		return wait, min(timeout, shortTimeout)
	}
	return wait, timeout // No other server could answer sooner than the one just chosen.
}

// beginBody applies the headers of a 200. It returns when to give the body up, or the zero time.
func (p *timeoutPolicy) beginBody(now time.Time, deadline api.Deadline) time.Time {
	if p.dueAt.IsZero() || deadline.Body.IsZero() {
		if p.transferTime >= api.SlowTransferTime {
			return deadline.FirstAbort
		}
		return time.Time{} // On an unknown link, a first segment takes as long as it needs.
	}
	if p.dueAt = deadline.Body; !p.isUrgent(now) {
		return time.Time{}
	}
	return deadline.Abort
}

// getHedgeDelay returns how long attemptCount lookups stay the only ones, and false for no limit.
func (p *timeoutPolicy) getHedgeDelay(now time.Time, attemptCount int) (time.Duration, bool) {
	if p.isUrgent(now) {
		delay := (p.dueAt.Sub(now) - distantResumeTime) / urgentHedgeCount
		return min(max(delay, minHedgeDelay<<(attemptCount/urgentHedgeCount*2)), maxHedgeDelay), true
	}
	if p.hasToken {
		return maxHedgeDelay, p.countOverloadStalls(now) == 0
	}
	return maxHedgeDelay << (attemptCount - 1), p.countOverloadStalls(now) == 0
}
