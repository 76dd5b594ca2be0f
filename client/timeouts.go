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

	// coldResumeTime is a resume at a server that must first copy the stream from a distant region.
	coldResumeTime = 2 * api.ResumeReserve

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

	// isAdmitted is true from a 200 or 204 to the end of the session.
	isAdmitted bool
	// lookupTime is the response time of the last lookup since a 200 or 204, or 0.
	lookupTime time.Duration
	// dueAt is when the viewer is owed its next segment or a marker. It is zero from the start, or
	// a refusal, to the next complete 200 or 204.
	dueAt time.Time
	// stallCount outlives a successful resume, until stallsExpireAt.
	stallCount     int
	stallsExpireAt time.Time
	// resumeStallCount is the part of stallCount since a server last answered. stalledHost had the newest.
	resumeStallCount int
	stalledHost      string
	// congestedSince is the first overload stall after a response since the viewer was served, or zero.
	congestedSince time.Time
	// hasResponse is true if any node has answered since the last stall.
	hasResponse bool
}

// recordStall notes a timeout at host, and returns the delay before the next attempt.
func (p *timeoutPolicy) recordStall(now time.Time, host string) time.Duration {
	p.resumeStallCount++
	p.stalledHost = host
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

// recordServerResponse notes a 200, a 204 or a refusal from the server host. If another server has
// stalled and the resume was prompt, that server had failed, so its stall is forgotten. In a
// congested cluster few resumes are prompt.
func (p *timeoutPolicy) recordServerResponse(now time.Time, host string) {
	if p.resumeStallCount == 1 && p.stalledHost != host && p.lookupTime < distantPathTime && p.countOverloadStalls(now) == 0 {
		p.stallCount--
	}
	p.resumeStallCount = 0
}

// recordService notes a 200 or 204, after which the next segment is owed at dueAt.
func (p *timeoutPolicy) recordService(now, dueAt time.Time) {
	if !dueAt.IsZero() { // It is a lower bound, so after it the true deadline may end at any instant.
		dueAt = timing.GetLater(dueAt, now.Add(minResumeTime))
	}
	p.isAdmitted, p.dueAt, p.lookupTime, p.congestedSince = true, dueAt, 0, time.Time{}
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

// countOverloadStalls returns the recent stalls that failures of nodes do not explain. The
// stalls of a resume count once it has ended, so a viewer never gives up a deadline that it has begun to meet.
func (p *timeoutPolicy) countOverloadStalls(now time.Time) int {
	if !p.isAdmitted {
		return p.countStalls(now)
	}
	count := p.countStalls(now) - urgentStallCount
	if now.Before(p.dueAt) && count <= p.resumeStallCount {
		return 0
	}
	return max(count, 0)
}

// getSilenceTimeout returns the longest silence that the viewer accepts at now, whatever its deadline.
func (p *timeoutPolicy) getSilenceTimeout(now time.Time, allowance time.Duration) time.Duration {
	doublingLimit := maxTimeoutDoublings
	if allowance == 0 {
		doublingLimit = maxOpenTimeoutDoublings
	}
	timeout := (p.stallTimeout + allowance) << min(p.countOverloadStalls(now), doublingLimit)
	if p.countStalls(now) > 0 { // A further resume is only worth its cost if the deadline requires it.
		return max(timeout, p.dueAt.Add(-coldResumeTime).Sub(now))
	}
	return timeout
}
