package client

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/timing"
)

const (
	// busyTimeout covers the last heartbeat and the last upload of a broadcaster whose connection has just failed.
	busyTimeout    = api.HeartbeatTimeout + 3*api.HeartbeatInterval
	busyRetryDelay = 200 * time.Millisecond
)

// OpenBroadcast starts the broadcast before its first segment. It replaces a silent broadcast, for which it waits up to
// 3.5 s. A wrong key (status 401) or an active broadcast (409) is a *Problem. Other failures are retried until ctx ends.
//
// The caller must then run SendHeartbeats. Once another broadcast has replaced an opened one, PublishSegment and
// SendHeartbeats return a *Problem with status 409, and the Publisher never takes the stream back.
func (p *Publisher) OpenBroadcast(ctx context.Context) error {
	if p.isClosed {
		return ErrClosed
	}
	p.isOpened = true
	isWaiting := true
	result, err := p.sendOpenRequest(ctx, isWaiting)
	// The wait begins at the first answer, because the previous broadcast uploads its backlog at the end of an outage.
	deadline := time.Now().Add(busyTimeout)
	for hasProblemType(err, api.ProblemStreamBusy) && isWaiting && timing.SleepFor(ctx, busyRetryDelay) {
		isWaiting = time.Now().Before(deadline)
		result, err = p.sendOpenRequest(ctx, isWaiting)
	}
	if err != nil {
		return fmt.Errorf("open a broadcast of stream %s: %w", p.options.Stream, err)
	}
	p.maxBitrateBps = result.MaxBitrateBps
	return nil
}

// SendHeartbeats protects an opened broadcast from its replacement between two segments. Every 500 ms it calls isActive, which
// reports whether media has arrived since the previous call, and then sends a heartbeat. It returns the cause of ctx, or a
// *Problem once the key is invalid (status 401) or another broadcast has the stream (409). It must return before Close is called.
func (p *Publisher) SendHeartbeats(ctx context.Context, isActive func() bool) error {
	for sentAt := time.Now(); timing.SleepFor(ctx, api.HeartbeatInterval-time.Since(sentAt)); {
		if sentAt = time.Now(); !isActive() {
			continue
		}
		if err := p.renewBroadcast(ctx); hasProblemType(err, api.ProblemUnauthorized, api.ProblemBroadcastReplaced, api.ProblemStreamBusy) {
			return fmt.Errorf("send a heartbeat of stream %s: %w", p.options.Stream, err)
		}
	}
	return context.Cause(ctx)
}

// renewBroadcast repeats the open request, unless another broadcast has had the stream since OpenBroadcast.
func (p *Publisher) renewBroadcast(ctx context.Context) error {
	p.mu.Lock()
	err := p.replacedErr
	p.mu.Unlock()
	if err != nil {
		return err
	}
	if _, err = p.sendOpenRequest(ctx, false); ctx.Err() == nil && hasProblemType(err, api.ProblemBroadcastReplaced, api.ProblemStreamBusy) {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.replacedErr = err
	}
	return err
}

// sendOpenRequest opens the current broadcast, or a new one if the cluster has ended that one without a successor.
// With isWaiting, stream health does not count the answer api.ProblemStreamBusy.
func (p *Publisher) sendOpenRequest(ctx context.Context, isWaiting bool) (api.OpenResult, error) {
	for attemptCount := 1; ; attemptCount++ {
		broadcastID := p.GetBroadcastID()
		request := p.newRequest(http.MethodPut, broadcastID, maxUploadHedgeDelay)
		request.header.Set(api.HeaderWaiting, strconv.FormatBool(isWaiting))
		if warning := p.options.GetInputWarning(); warning != "" {
			request.header.Set(api.HeaderInputWarning, url.QueryEscape(warning))
		}
		request.onRetry = func(error) {} // PublisherOptions.OnRetry need not allow concurrent calls.
		result, err := request.sendUntilFinal(ctx)
		if err == nil {
			p.setUploadURLs(result.UploadURLs, request)
		}
		// The cause of ctx can be the problem of another request.
		if err = p.reviseRejection(err, broadcastID); ctx.Err() != nil || !hasProblemType(err, api.ProblemBroadcastEnded, api.ProblemBroadcastInterrupted) {
			return result.OpenResult, err
		}
		if p.replaceBroadcastID(broadcastID); attemptCount > 1 {
			timing.SleepFor(ctx, min(computeBackoff(attemptCount), api.HeartbeatInterval))
		}
	}
}

// reviseRejection takes the result of a request for broadcastID. If the Publisher has since drawn another ID, the broadcast
// that the cluster reports in its place may be the Publisher's own, so the rejection proves only the end of broadcastID.
func (p *Publisher) reviseRejection(err error, broadcastID string) error {
	switch {
	case err == nil || broadcastID == p.GetBroadcastID():
	case hasProblemType(err, api.ProblemBroadcastReplaced):
		return api.NewProblem(http.StatusConflict, api.ProblemBroadcastEnded, "broadcast %q has ended", broadcastID)
	case hasProblemType(err, api.ProblemStreamBusy):
		return api.NewProblem(http.StatusServiceUnavailable, api.ProblemBroadcastInterrupted, "broadcast %q has ended", broadcastID)
	}
	return err
}
