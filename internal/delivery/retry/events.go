package retry

import (
	"time"

	"bitlark.example/bitlark/internal/timeouts"
)

// RecordDial notes that the attempt needs a connection. Without an answer it is soon overdue,
// unless a running server has moved the viewer, which is not urgent.
func (p *Policy[Node]) RecordDial(now time.Duration, id AttemptID) {
	if dialing := p.findAttempt(id); dialing != nil && !dialing.isPoll {
		dialing.overdueAt = now + max(p.getPathAllowance()/2, dialing.minTimeout)
	}
}

// RecordConnect notes the end of a TCP handshake, which measures the round trip.
func (p *Policy[Node]) RecordConnect(now time.Duration, id AttemptID) {
	if dialing := p.findAttempt(id); dialing != nil {
		timeout := min(handshakeRoundTrips*(now-dialing.startedAt), p.silenceTimeout)
		dialing.overdueAt = max(dialing.overdueAt, dialing.startedAt+timeout)
	}
}

// RecordHandshake notes that the attempt has a connection. isConfirmed is true after a new TLS
// handshake, which shows that the node is running. That cancels a newer attempt without one.
func (p *Policy[Node]) RecordHandshake(now time.Duration, id AttemptID, isConfirmed bool) {
	connected := p.findAttempt(id)
	if connected == nil {
		return
	}
	connected.overdueAt = max(connected.overdueAt, now+p.getResponseTimeout(connected))
	if isConfirmed {
		connected.isConfirmed, connected.progressAt = true, now
		if newer := p.attempts[1]; !newer.isConfirmed {
			p.removeAttempt(newer.id)
		}
		// If a second running node is slow too, the cluster is overloaded, and a third is no faster.
		connected.overdueAt = now + p.silenceTimeout*time.Duration(len(p.listAttempts()))
	}
}

// RecordRedirect continues the attempt at target. The attempt ends instead if it has had too many
// redirects, or if the other attempt already waits for target.
func (p *Policy[Node]) RecordRedirect(now time.Duration, id AttemptID, target Node) {
	redirected := p.findAttempt(id)
	if redirected == nil {
		return
	}
	p.judgeResponseTime(now, redirected)
	p.state = stateSearching
	if redirected.redirectCount++; redirected.redirectCount > maxRedirectCount || now < p.getAwaitedTime(target, id) {
		p.RecordFailure(now, id)
		return
	}
	redirected.minTimeout = min(now-redirected.startedAt, p.silenceTimeout)
	if p.attemptCount > retryBudget {
		// After an outage every server has a queue of handshakes, and another lookup only adds one.
		redirected.minTimeout = max(redirected.minTimeout, 2*p.backoff)
	}
	p.beginRequest(now, redirected, target)
}

// RecordHeaders notes the headers of a 200 or 204, and cancels the other attempt. A body that is
// incomplete at bodyDeadline, which may be Never, is abandoned. The viewer is now owed a prompt
// resume, so it gets its budget back, but only once in silenceTimeout while bodies fail.
func (p *Policy[Node]) RecordHeaders(now time.Duration, id AttemptID, bodyDeadline time.Duration) {
	winner := p.findAttempt(id)
	if winner == nil {
		return
	}
	winner.isReceiving, winner.bodyDeadline = true, bodyDeadline
	p.RecordProgress(now, id)
	if now >= p.refillAt {
		p.refillAt, p.candidates.index = now+p.silenceTimeout, 0
		p.setAttemptCount(0)
	}
}

// RecordProgress notes that bytes of a body have arrived, and cancels the other attempt.
func (p *Policy[Node]) RecordProgress(now time.Duration, id AttemptID) {
	winner := p.findAttempt(id)
	if winner == nil {
		return
	}
	p.judgeResponseTime(now, winner)
	winner.progressAt, winner.overdueAt = now, now+p.silenceTimeout
	p.node, p.notBefore, p.returnAttemptCount = winner.node, now, 0
	p.attempts = [2]attempt[Node]{*winner}
}

// judgeResponseTime suspects an overload after a long silence. The prompt response of another node
// ends the suspicion: the silent nodes have failed.
func (p *Policy[Node]) judgeResponseTime(now time.Duration, answered *attempt[Node]) {
	if now-answered.progressAt >= p.silenceTimeout {
		p.suspectOverload(now)
	} else if answered.node != p.node && now-answered.startedAt < timeouts.ResumeAllowance {
		p.overloadEndsAt, p.attempts[0].isConfirmed = now, false
	}
}

// RecordCompletion notes the end of a 200 or, if isEmpty is true, a 204. It restores the budget.
func (p *Policy[Node]) RecordCompletion(now time.Duration, id AttemptID, isEmpty bool) {
	completed, isFound := p.removeAttempt(id)
	if !isFound {
		return
	}
	clear(p.attempts[:])
	if p.notBefore = now; isEmpty && p.state == stateServed {
		p.notBefore = completed.startedAt + timeouts.ProofInterval // Limits the rate of polls that are not held.
	}
	p.state, p.node, p.refusalCount, p.candidates.index = stateServed, completed.node, 0, 0
	p.setAttemptCount(0)
}

// RecordRefusal notes a 503 with the hint retryAfter. isGeneral is true if every node would give
// the same refusal, as for lack of capacity. The viewer then keeps its connection and asks again,
// as it does after the first refusal by its own server.
func (p *Policy[Node]) RecordRefusal(now time.Duration, id AttemptID, retryAfter time.Duration, isGeneral bool) {
	refused, isFound := p.removeAttempt(id)
	if !isFound {
		return
	}
	p.judgeResponseTime(now, &refused)
	p.refusalCount++
	isRepeated := p.state == stateServed || ((isGeneral || now < p.overloadEndsAt) && p.refusalCount < maxRefusalCount)
	p.state, p.node, p.notBefore = stateRepeating, refused.node, now+max(retryAfter, timeouts.ResumeAllowance)
	if p.returnAttemptCount = 0; !isRepeated {
		p.returnAttemptCount = p.attemptCount + 1
		p.state, p.refusalCount, p.notBefore = stateSearching, 0, max(p.notBefore, now+p.backoff)
	} else if len(p.listAttempts()) > 0 { // Advance searches while an attempt is in flight.
		p.returnAttemptCount = p.attemptCount
	}
}

// RecordFailure notes a broken connection. If a body was still arriving, the link may be too slow
// for it, and the viewer asks the same server again.
func (p *Policy[Node]) RecordFailure(now time.Duration, id AttemptID) {
	failed, isFound := p.removeAttempt(id)
	if !isFound {
		return
	}
	isLoop := p.state == stateReloading && now-failed.startedAt < timeouts.ResumeAllowance
	if failed.isReceiving && (now-failed.progressAt < timeouts.HeaderDeadline || now < p.overloadEndsAt) && !isLoop {
		p.state, p.bodyOverdueAt = stateReloading, failed.overdueAt
	} else {
		p.state, p.notBefore = stateSearching, max(p.notBefore, now+p.backoff)
	}
}

// RecordInvalidResponse notes a response that the viewer cannot use. It asks another node.
func (p *Policy[Node]) RecordInvalidResponse(now time.Duration, id AttemptID) {
	if failed := p.findAttempt(id); failed != nil {
		failed.isReceiving = false
		p.RecordFailure(now, id)
	}
}
