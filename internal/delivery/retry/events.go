package retry

import (
	"slices"
	"time"

	"bitlark.example/bitlark/internal/timeouts"
)

const (
	// handshakeRoundTrips is twice the round trips of a TCP and a TLS 1.3 handshake.
	handshakeRoundTrips = 4
	// maxRefusalCount is the number of consecutive refusals after which a viewer leaves a node.
	maxRefusalCount = 4
	// A refused viewer waits at least this part of the time since its first refusal.
	refusalDelayDivisor = 3
	// maxRedirectCount limits the redirects of one attempt.
	maxRedirectCount = 10
)

// RecordDial notes that the attempt needs a connection. The target of a redirect may be distant.
func (p *Policy[Node]) RecordDial(now time.Duration, id AttemptID) {
	dialing := p.findAttempt(id)
	if dialing == nil {
		return
	}
	dialing.stage = max(dialing.stage, stageDialing)
	if dialing.redirectCount > 0 {
		return
	}
	dialing.overdueAt = max(now+p.getPathAllowance()/2, p.minOverdueAt)
	// On a congested path, retransmissions multiply the packets of a handshake. An open connection detects the recovery too.
	hasConnection := p.node != *new(Node) || slices.ContainsFunc(p.attempts, func(other attempt[Node]) bool { return !other.isQueued() })
	if hasConnection && dialing.state == stateSearching {
		dialing.abortAt = max(now+p.getSilenceTimeout()/2, dialing.overdueAt+1)
	}
}

// RecordConnect notes the end of a TCP handshake, which measures the round trip. Of several, the last counts.
func (p *Policy[Node]) RecordConnect(now time.Duration, id AttemptID) {
	if dialing := p.findAttempt(id); dialing != nil && dialing.stage < stageConfirmed {
		p.recordDialResult(now, dialing)
		timeout := min(max(handshakeRoundTrips*(now-dialing.startedAt), p.getPathAllowance()/2), p.getSilenceTimeout())
		dialing.stage, dialing.abortAt = stageConnected, Never
		dialing.overdueAt = max(dialing.startedAt+timeout, p.minOverdueAt, p.minHandshakeOverdueAt)
		// An outage has ended, at the same point of every viewer's rotation. An entry would only redirect them to such a queue.
		if p.hasFailedDial {
			p.hasFailedDial, p.candidates.returnCount = false, 0
		}
		if id == p.lastID {
			p.removeSurplusAttempt()
		}
	}
}

// RecordHandshake notes that the attempt has a connection. isConfirmed is true after a new TLS
// handshake, which shows that the node is running. That cancels newer attempts without one.
func (p *Policy[Node]) RecordHandshake(now time.Duration, id AttemptID, isConfirmed bool) {
	connected := p.findAttempt(id)
	if connected == nil {
		return
	}
	if connected.stage == stageDialing {
		connected.stage, connected.abortAt = stageStarted, Never // The transport has reused a connection.
	}
	if isConfirmed {
		connected.stage = max(connected.stage, stageConfirmed)
	}
	connected.overdueAt = p.getResponseDeadline(now, connected)
	if isConfirmed {
		connected.answeredAt, p.node = now, connected.node
		p.cancelUnansweredAttempts(now, id)
		if p.preparesFrom == Never {
			p.preparesFrom = now
		}
	}
	if id == p.lastID {
		p.removeSurplusAttempt()
	}
}

// RecordProcessing notes a 102: the node runs, but lacks CPU time, which handshakes would cost its region.
// It repeats the 102 within the silence timeout.
func (p *Policy[Node]) RecordProcessing(now time.Duration, id AttemptID) {
	if delayed := p.findAttempt(id); delayed != nil {
		p.expectsParts, delayed.prepareAt = false, Never
		p.RecordHandshake(now, id, true)
		p.PostponePreparation(now)
		p.ClearUnansweredTime()
		p.candidates.index = 0
	}
}

// RecordRedirect continues the attempt at target. The attempt ends instead if it has had too many
// redirects, or if another attempt already waits for target. isMove is true if target has just
// reserved a slot, so that its failure says nothing about other redirects.
func (p *Policy[Node]) RecordRedirect(now time.Duration, id AttemptID, target Node, isMove bool) {
	redirected := p.findAttempt(id)
	if redirected == nil {
		return
	}
	p.recordLatency(now, redirected)
	p.state, p.node, redirected.node, redirected.isMoved = stateSearching, redirected.node, target, isMove
	p.ClearUnansweredTime()
	p.beginRequest(now, redirected)
	redirected.redirectCount++
	isLoop := redirected.redirectCount > maxRedirectCount
	p.attempts = slices.DeleteFunc(p.attempts, func(other attempt[Node]) bool { return other.id != id && now < other.sendAt })
	if isLoop || now < p.getAwaitedTime(target, id) {
		p.RecordFailure(now, id)
	}
}

// RecordHeaders notes the headers of a 200 or 204, and cancels the other attempts. A body that is
// incomplete at bodyDeadline, which may be Never, is abandoned. The viewer is now owed a prompt
// resume, so it gets its budget back, unless the headers were late or the last body was lost.
func (p *Policy[Node]) RecordHeaders(now time.Duration, id AttemptID, bodyDeadline time.Duration) {
	winner := p.findAttempt(id)
	if winner == nil {
		return
	}
	p.recordLatency(now, winner)
	if winner.stage == stageConfirmed && winner.overdueAt == Never {
		p.budget.restoreBalance(handshakeCost) // It pays for the failure of one region.
	} else if !p.hasLostBody {
		p.budget.restoreBalance(maxBudget)
		p.candidates.index = 0
	}
	winner.stage, winner.abortAt = stageReceiving, bodyDeadline
	p.RecordProgress(now, id)
}

// RecordProgress notes that bytes of a body have arrived, and cancels the other attempts.
func (p *Policy[Node]) RecordProgress(now time.Duration, id AttemptID) {
	if winner := p.findAttempt(id); winner != nil {
		p.server, winner.answeredAt, winner.overdueAt, winner.prepareAt = winner.node, now, now+p.getServerTimeout(), Never
		p.state = stateSearching
		p.node = winner.node
		p.notBefore = now
		p.minOverdueAt = winner.overdueAt
		p.forbidsRedirect = false
		p.ClearUnansweredTime()
		p.slotServer, p.attempts = winner.node, append(p.attempts[:0], *winner)
	}
}

// RecordCompletion notes the end of a 200 or, if isEmpty is true, a 204.
func (p *Policy[Node]) RecordCompletion(now time.Duration, id AttemptID, isEmpty bool) {
	completed, isFound := p.removeAttempt(id)
	if !isFound {
		return
	}
	p.server = completed.node
	p.slotServer = completed.node
	p.attempts = p.attempts[:0]
	p.firstRefusedAt = Never
	p.notBefore = now
	if isEmpty && completed.state == stateServed && completed.redirectCount == 0 {
		p.notBefore = completed.startedAt + timeouts.ProofInterval // Limits the rate of polls that are not held.
	}
	p.state = stateServed
	p.node = completed.node
	p.refusalCount = 0
	p.candidates.index = 0
	p.hasLostBody = false
}

// RecordRefusal notes a 503 with the hint retryAfter. isGeneral is true if every node would give
// the same refusal, as for lack of capacity. The viewer then keeps its connection and asks again,
// as it does after the first refusal by its own server. Without budget, it leaves only after
// maxRefusalCount refusals that are not general.
func (p *Policy[Node]) RecordRefusal(now time.Duration, id AttemptID, retryAfter time.Duration, isGeneral bool) {
	refused, isFound := p.removeAttempt(id)
	if !isFound {
		return
	}
	p.ClearUnansweredTime()
	p.recordLatency(now, &refused)
	// A refusal costs about as much CPU time as a segment, so waiting viewers could sustain an overload.
	// A displaced viewer that lacks capacity keeps asking, because that keeps new viewers out.
	p.firstRefusedAt = min(p.firstRefusedAt, now)
	if isGeneral && p.server == *new(Node) || !isGeneral && p.budget.hasBackedOff() {
		retryAfter = max(retryAfter, min((now-p.firstRefusedAt)/refusalDelayDivisor, queueCost))
	}
	p.state, p.node, p.notBefore = stateRepeating, refused.node, now+max(retryAfter, timeouts.ResumeAllowance)
	p.minOverdueAt = -Never
	p.forbidsRedirect = p.forbidsRedirect && !isGeneral
	p.hasLostBody = false
	p.refusalCount++
	if refused.state == stateServed {
		p.cancelUnansweredAttempts(now, id)
		p.budget.endBackoff(now)
		return
	}
	if refused.state == stateSearching || refused.stage >= stageConfirmed {
		p.budget.spendTime(now, handshakeCost)
	}
	hasBudget, isPersistent := !p.budget.hasBackedOff(), p.refusalCount >= maxRefusalCount
	if (isPersistent && hasBudget) || (!isGeneral && (isPersistent || hasBudget)) {
		p.state, p.refusalCount = stateSearching, 0
	} else {
		p.budget.endBackoff(now) // The hint paces an open connection.
	}
}

// RecordFailure notes a broken connection. If a body was still arriving, the link may be too slow
// for it, and the viewer asks the same server again.
func (p *Policy[Node]) RecordFailure(now time.Duration, id AttemptID) {
	failed, isFound := p.removeAttempt(id)
	if !isFound {
		return
	}
	p.avoidNode(&failed)
	if failed.stage == stageDialing {
		p.recordDialResult(now, &failed)
	}
	if failed.state == stateSearching && failed.overdueAt != Never {
		p.budget.spendTime(now, failureCost) // It also pays for the return to p.node.
	} else if len(p.attempts) == 0 && p.budget.backoffEndsAt > now+handshakeCost {
		p.budget.spendTime(now, failureCost) // The viewer waits in no queue any more.
	}
	p.hasFailedDial = p.hasFailedDial || failed.stage == stageDialing && now < failed.abortAt
	isLoop := p.hasLostBody && now-failed.startedAt < timeouts.ResumeAllowance
	if failed.stage == stageReceiving && now-failed.answeredAt < timeouts.HeaderDeadline && !isLoop {
		p.state, p.node = stateRepeating, failed.node
	} else {
		p.minOverdueAt, p.minHandshakeOverdueAt = -Never, max(p.minHandshakeOverdueAt, p.minOverdueAt)
	}
	p.hasLostBody = p.hasLostBody || failed.stage == stageReceiving
}

// RecordInvalidResponse notes a body that the viewer cannot use. It asks another node.
func (p *Policy[Node]) RecordInvalidResponse(now time.Duration, id AttemptID) {
	if failed := p.findAttempt(id); failed != nil {
		failed.stage, p.hasLostBody = stageConfirmed, true
		p.RecordFailure(now, id)
	}
}

// cancelUnansweredAttempts cancels those that are newer than the attempt id, whose node has answered, unless they have a TLS handshake
// and have sent their request.
func (p *Policy[Node]) cancelUnansweredAttempts(now time.Duration, id AttemptID) {
	p.attempts = slices.DeleteFunc(p.attempts, func(other attempt[Node]) bool {
		return other.id > id && (other.stage < stageConfirmed || now < other.sendAt)
	})
}

func (p *Policy[Node]) beginRequest(now time.Duration, started *attempt[Node]) {
	started.stage = stageStarted
	started.abortAt = Never
	started.prepareAt = Never
	started.startedAt = now
	started.overdueAt = p.getResponseDeadline(now, started)
}

// getResponseDeadline is early at a candidate without a TLS handshake: a paused node's kernel still
// accepts connections, so only the response shows that the node is running.
func (p *Policy[Node]) getResponseDeadline(now time.Duration, sent *attempt[Node]) time.Duration {
	now = max(now, sent.sendAt)
	if sent.stage >= stageConfirmed || (sent.node == p.node && !p.hasLostBody) {
		if sent.node == p.unansweredNode {
			return now + max(p.getSilenceTimeout()-p.unansweredTime, p.getPathAllowance())
		}
		if sent.state == stateServed && sent.redirectCount == 0 {
			return now + p.getServerTimeout()
		}
		return now + p.getSilenceTimeout()
	}
	return max(now+p.getPathAllowance(), p.minOverdueAt)
}
