package delivery

import (
	"context"
	"net/http"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/delivery/egress"
	"bitlark.example/bitlark/internal/delivery/selection"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
)

// getMaxLiveBytes returns the size above which a body is oversized: the viewer's reservation does not carry
// it by timeouts.OwedAge. Such a body gets only spare capacity, and never starts because its deadline has
// come. It requires s.mu.
func (s *slot) getMaxLiveBytes() int {
	return int(float64(s.bitrateBps) / 8 * timeouts.OwedAge.Seconds())
}

func (s *Session) getMaxLiveBytes() (size int) {
	s.slot.applyUpdate(func(served *slot) { size = served.getMaxLiveBytes() })
	return size
}

// reserveBurstTime reports whether body, which exceeds getMaxLiveBytes, is an ordinary delivery anyway: it is only
// long, not over twice the declared size, and the link can send it without making another delivery late.
func (s *Session) reserveBurstTime(body *segment.Segment) bool {
	declaredBps := s.audience.replica.GetSnapshot().Location.BitrateBps
	if s.burstNumber != body.Number && timing.ComputeTransferTime(len(body.Body), declaredBps) <= 2*body.Duration &&
		s.service.options.Scheduler.ReserveBurstTime(len(body.Body)) {
		s.burstNumber = body.Number
	}
	return s.burstNumber == body.Number
}

// waitForSpareCapacity is waitForCapacity for the oversized p.body. If it returns true and has got no
// grant, the headers are due, and the body waits after them. An error refuses the request.
func (p *poll) waitForSpareCapacity(ctx context.Context, limit time.Time) (maySend bool, err error) {
	size := len(p.body.Body)
	if p.service.options.Scheduler.AcquireGrant(ctx, egress.ClassCatchUp, size, limit) == nil {
		p.grantedBytes = size
		return true, nil
	}
	p.grantedBytes = 0
	if hasTime := time.Until(p.choice.LatestStart) > 0; hasTime || p.choice.Action == selection.SendSuccessor {
		return hasTime, nil
	}
	p.service.metrics.refusals.WithLabelValues("oversized").Inc()
	return false, api.NewProblem(http.StatusServiceUnavailable, api.ProblemNoCapacity,
		"segment %d of stream %s has %d bytes, more than its bitrate reserves, and the server's link has no time for it",
		p.body.Number, p.Stream, size).WithRetryAfter(timeouts.ResumeAllowance)
}
