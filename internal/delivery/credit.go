package delivery

import (
	"context"
	"net/http"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
)

// A slot gets each segment once. It pays for a repeat from its credit, so a replayed token gains little.

func (p *poll) newCreditProblem(withheld *segment.Segment) *api.Problem {
	p.service.metrics.refusals.WithLabelValues("repeat_limit").Inc()
	return api.NewProblem(http.StatusServiceUnavailable, api.ProblemUnavailable,
		"the token has no credit for segment %d of stream %s after its repeats and switches",
		withheld.Number, p.Stream).WithRetryAfter(timeouts.ResumeAllowance)
}

// maxCanceledRequestCount requests of a slot may be canceled ones, whose end reaches this server after their successor.
const maxCanceledRequestCount = 3

// mayRetry is false for the concurrent requests of a replayed token, and for a resume, whose headers cannot wait.
func (p *poll) mayRetry() bool {
	return p.otherRequestCount <= maxCanceledRequestCount && !p.isResume()
}

// waitForCredit reports whether it has waited until p.body can be repeated. It does not wait beyond limit if a marker can cover p.body.
func (p *poll) waitForCredit(ctx context.Context, limit time.Time, newest *segment.Segment) bool {
	if p.body == newest {
		limit = p.getHoldDeadline()
	}
	retryAt := p.progress.history.GetRetryTime()
	if !p.mayRetry() || p.body.Number > p.progress.history.GetHighestNumber() || time.Until(retryAt) <= 0 || retryAt.After(limit) {
		return false
	}
	timing.SleepFor(ctx, time.Until(retryAt))
	p.grantedBytes = 0
	return true
}

// claimBody records that the slot receives p.body. The response is a 204 if the slot is no longer valid. If the token has been
// replayed too often, claimBody raises p.minAfter to the slot's last segment, and the poll chooses again.
func (p *poll) claimBody() responseAction {
	p.slot.mu.Lock()
	defer p.slot.mu.Unlock()
	action := actionSendBody
	if !p.slot.isValid() {
		action = actionNoContent
	} else if now := time.Now(); !p.slot.history.ClaimSegment(now, p.body.Number) && (!p.mayRetry() || !p.slot.history.ClaimRetry(now)) {
		p.minAfter = p.slot.history.GetHighestNumber()
		return actionRetry
	}
	p.slot.isRefused = false
	p.slot.replayedUntil = p.choice.ReplayedUntil
	return action
}
