package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
)

const (
	// The hedge delay is how long an attempt may make no progress before the request also goes to another
	// node. maxUploadHedgeDelay leaves 2 s of the 3 s failover target for the takeover and the save.
	minUploadHedgeDelay = timeouts.PathAllowance
	maxUploadHedgeDelay = time.Second
	// slowUploadHedgeDelay is the limit while the owner itself answers later than maxUploadHedgeDelay.
	slowUploadHedgeDelay = 4 * time.Second
	// refusedUploadHedgeDelay is the limit after a late refusal. A running node answers within 6 s.
	refusedUploadHedgeDelay = 6500 * time.Millisecond
	// firstHedgeTimeout is the time without progress after which another attempt replaces a hedge.
	firstHedgeTimeout = 2500 * time.Millisecond
	// uploadIdleTimeout is the time without progress that ends a request after its deadline.
	uploadIdleTimeout    = 5 * time.Second
	progressPollInterval = minUploadHedgeDelay / 4
	// nodeRetryDelay is the least interval between a failure at a node and the next attempt there.
	nodeRetryDelay = 250 * time.Millisecond
	// outageFailureCount is the number of failures after which the owner, the backup and their fallback have been tried.
	outageFailureCount = 3
)

// hedgedRequest sends one idempotent request to several nodes until one gives a final response. At
// most getAttemptLimit attempts are in flight. The oldest is never given up for another, because a proxy or a
// busy node may still be working on it.
type hedgedRequest struct {
	transport  http.RoundTripper
	baseURLs   []string // In order of preference.
	method     string
	path       string
	query      string // Empty, or with its question mark.
	header     http.Header
	body       []byte
	onRetry    func(cause error)
	hedgeDelay time.Duration
	// busyNodes outlasts the request, because a refusal for capacity applies to the next one too.
	busyNodes *busyNodes
	// deadline, unless zero, is the time after which no attempt starts. One that progresses continues.
	deadline time.Time
	// promoted, unless nil, is closed once the acknowledgement no longer waits for an earlier part. Until then the
	// failure of an attempt is final.
	promoted <-chan struct{}
	// isRouteLossy is the result of routeLosses.isLossy at the start of the request. For a part it also becomes true
	// when a hedge stalls: two attempts at a time would use up MaxBacklog with four losses in a row.
	isRouteLossy, isPart bool

	startedAt time.Time
	nodes     []uploadNodeState
	inFlight  []*uploadAttempt // Oldest first.
	// backoffEnd is the earliest start of an attempt after the latest failure.
	backoffEnd                               time.Time
	failureCount, refusalCount, timeoutCount int
	lastErr                                  error
	first, final                             *uploadAttempt // The latter gave the final response.
	isHedged                                 bool           // Two attempts have been in flight at once.
	hasLateRefusal                           bool
	// hasUnknownOutcome is true if an attempt sent the whole body and got no final response.
	hasUnknownOutcome bool
	// isOwnerProbeDue is true if the next attempt goes to the first node, which has refused its last connection. In an
	// outage, such a probe precedes each other attempt: the owner is usually the nearest node, and need not forward the body.
	isOwnerProbeDue bool
}

// uploadNodeState is the state of one of baseURLs during a hedgedRequest.
type uploadNodeState struct {
	attemptCount int
	retryAt      time.Time
	// isBusy is true if retryAt is the hint of a refusal for capacity.
	isBusy bool
	// hasRefusedConnection describes the last attempt, once that has ended.
	hasRefusedConnection bool
}

// precedesNode reports whether n is tried before other, which precedes it in baseURLs.
func (n uploadNodeState) precedesNode(other uploadNodeState) bool {
	if now := time.Now(); (n.isBusy && now.Before(n.retryAt)) || (other.isBusy && now.Before(other.retryAt)) {
		return n.retryAt.Before(other.retryAt)
	}
	return n.attemptCount < other.attemptCount
}

// sendUntilFinal returns the first success or permanent rejection. Otherwise its error wraps the
// latest failure, and the cause of ctx or ErrSegmentDropped. No attempt outlives the call.
func (r *hedgedRequest) sendUntilFinal(ctx context.Context) (acknowledgement, error) {
	var exchanges sync.WaitGroup
	defer func() {
		for len(r.inFlight) > 0 {
			r.abortAttempt(r.inFlight[0])
		}
		exchanges.Wait()
	}()
	r.startedAt, r.nodes = time.Now(), make([]uploadNodeState, len(r.baseURLs))
	r.lastErr = r.busyNodes.restoreRetryTimes(r.baseURLs, r.nodes)
	finished := make(chan *uploadAttempt)
	for ctx.Err() == nil {
		advancedAt := r.reviewAttempts()
		delay := progressPollInterval
		if !r.deadline.IsZero() && !time.Now().Before(r.deadline) {
			if time.Since(advancedAt) >= uploadIdleTimeout {
				return acknowledgement{}, errors.Join(ErrSegmentDropped, r.lastErr)
			}
		} else if len(r.inFlight) < r.getAttemptLimit() {
			nodeIndex, startAt := r.planAttempt()
			if delay = min(delay, time.Until(startAt)); delay <= 0 {
				exchanges.Go(r.addAttempt(ctx, nodeIndex, finished))
				continue
			}
		}
		if remaining := time.Until(r.deadline); remaining > 0 {
			delay = min(delay, remaining)
		}
		select {
		case <-time.After(delay):
		case <-ctx.Done():
		case <-r.promoted:
			r.promoted, r.startedAt = nil, time.Now()
		case attempt := <-finished:
			if attempt.err == nil || !isTransient(attempt.err) || isInterruption(attempt.err) {
				r.final = attempt
				r.removeAttempt(attempt)
				return attempt.result, attempt.err
			}
			if ctx.Err() == nil && slices.Contains(r.inFlight, attempt) {
				if r.removeAttempt(attempt); r.promoted != nil {
					return acknowledgement{}, attempt.err
				}
				r.recordLateRefusal(attempt)
				r.recordFailure(attempt.nodeIndex, attempt.err)
			}
		}
	}
	return acknowledgement{}, errors.Join(context.Cause(ctx), r.lastErr)
}

// getAttemptLimit returns how many attempts may be in flight.
func (r *hedgedRequest) getAttemptLimit() int {
	switch {
	case r.isRouteLossy && r.promoted != nil:
		return lossyWaitingAttemptLimit
	case r.isRouteLossy:
		return lossyAttemptLimit
	case r.promoted != nil:
		return 1
	}
	return 2
}

// getHedgeTimeout doubles each time that all hedges have been replaced.
func (r *hedgedRequest) getHedgeTimeout() time.Duration {
	if r.isRouteLossy && r.isPart && r.refusalCount == 0 { // lossyAttemptLimit bounds the load, and the backlog the time.
		return firstHedgeTimeout
	}
	return max(firstHedgeTimeout<<(r.timeoutCount/(r.getAttemptLimit()-1)), r.hedgeDelay)
}

// reviewAttempts ends the newest hedge if that takes the uplink from a first attempt that has resumed, and the oldest hedge
// if that has stalled and no other can start. It returns the time of the latest progress of a body, or zero.
func (r *hedgedRequest) reviewAttempts() (advancedAt time.Time) {
	progress := make([]bodyProgress, len(r.inFlight))
	for index, attempt := range r.inFlight {
		progress[index] = attempt.pollProgress()
		advancedAt = timing.GetLater(advancedAt, progress[index].advancedAt)
	}
	if len(r.inFlight) < 2 {
		return advancedAt
	}
	last, hedge := len(r.inFlight)-1, r.inFlight[1]
	if len(r.body) > 0 && !progress[last].isRead && progress[0].advancedAt.After(r.inFlight[last].startedAt) {
		r.abortAttempt(r.inFlight[last])
	} else if r.promoted == nil && len(r.inFlight) == r.getAttemptLimit() && time.Since(hedge.getActivityTime()) >= r.getHedgeTimeout() {
		r.timeoutCount++
		r.isRouteLossy = r.isRouteLossy || r.isPart
		r.abortAttempt(hedge)
		r.recordFailure(hedge.nodeIndex, fmt.Errorf("%s: %w", r.baseURLs[hedge.nodeIndex], ErrStalled))
		if r.isPart && r.refusalCount == 0 { // The hedge delay already spaces the attempts.
			r.backoffEnd = time.Time{}
		}
	}
	return advancedAt
}

// planAttempt returns the first node with the fewest attempts, and when to try it. The node of the
// oldest attempt in flight is tried again only if there is no other: a new connection may reach another node
// behind its name or its proxy.
func (r *hedgedRequest) planAttempt() (nodeIndex int, startAt time.Time) {
	nodeIndex = -1
	for index, node := range r.nodes {
		isInFlight := len(r.inFlight) > 0 && r.inFlight[0].nodeIndex == index
		if !isInFlight && (nodeIndex < 0 || node.precedesNode(r.nodes[nodeIndex])) {
			nodeIndex = index
		}
	}
	if nodeIndex < 0 || r.isOwnerProbeDue {
		nodeIndex = 0
	}
	startAt = timing.GetLater(r.backoffEnd, r.nodes[nodeIndex].retryAt)
	hedgeDelay := r.hedgeDelay
	if r.isRouteLossy && r.isPart { // The window of parts must advance in real time.
		hedgeDelay = minUploadHedgeDelay
	}
	for _, attempt := range r.inFlight {
		startAt = timing.GetLater(startAt, timing.GetLater(attempt.getActivityTime(), r.startedAt).Add(hedgeDelay))
	}
	return nodeIndex, startAt
}

// addAttempt returns the function that runs the attempt and, unless it is aborted, sends it to finished.
func (r *hedgedRequest) addAttempt(ctx context.Context, nodeIndex int, finished chan<- *uploadAttempt) func() {
	ctx, cancel := context.WithCancel(ctx)
	attempt := &uploadAttempt{nodeIndex: nodeIndex, startedAt: time.Now(), cancel: cancel}
	r.nodes[nodeIndex].attemptCount++
	r.nodes[nodeIndex].hasRefusedConnection = false
	r.isOwnerProbeDue = r.nodes[0].hasRefusedConnection && r.failureCount+1 >= outageFailureCount
	r.first = cmp.Or(r.first, attempt)
	r.inFlight = append(r.inFlight, attempt)
	r.isHedged = r.isHedged || len(r.inFlight) > 1
	return func() {
		if attempt.result, attempt.err = attempt.exchangeRequest(ctx, r); attempt.err != nil {
			attempt.err = fmt.Errorf("%s: %w", r.baseURLs[nodeIndex], attempt.err)
		}
		select {
		case finished <- attempt:
		case <-ctx.Done():
		}
	}
}

func (r *hedgedRequest) abortAttempt(attempt *uploadAttempt) {
	attempt.abortExchange()
	r.removeAttempt(attempt)
}

func (r *hedgedRequest) removeAttempt(attempt *uploadAttempt) {
	attempt.cancel()
	r.inFlight = slices.DeleteFunc(r.inFlight, func(other *uploadAttempt) bool { return other == attempt })
	if attempt != r.final && attempt.closeBody() {
		r.hasUnknownOutcome = true
	}
}

// recordLateRefusal raises the hedge delay above the time that a node has needed for a refusal. The cluster is then slow, and a
// hedge would only repeat the body to the same owner.
func (r *hedgedRequest) recordLateRefusal(attempt *uploadAttempt) {
	wait := time.Since(attempt.getActivityTime())
	if _, isRefusal := errors.AsType[*Problem](attempt.err); isRefusal && wait > maxUploadHedgeDelay && len(r.body) > 0 {
		r.hedgeDelay, r.isRouteLossy = max(r.hedgeDelay, min(wait+wait/2, refusedUploadHedgeDelay)), false
		r.hasLateRefusal = true
	}
}

// getRetryHedgeDelay returns the hedge delay of the request that follows this failed one. A request can end after uploadIdleTimeout,
// so a longer delay needs a new refusal each time: otherwise no request would get past a silent node.
func (r *hedgedRequest) getRetryHedgeDelay() time.Duration {
	if r.hasLateRefusal {
		return r.hedgeDelay
	}
	return min(r.hedgeDelay, slowUploadHedgeDelay)
}

// isFinalAttemptLate reports whether the attempt with the final response was itself slow enough for a hedge. A part's wait
// for its predecessor does not count.
func (r *hedgedRequest) isFinalAttemptLate() bool {
	return time.Since(timing.GetLater(r.final.getActivityTime(), r.startedAt)) > maxUploadHedgeDelay
}

// recordFailure schedules the next attempt. A refusal has cost the cluster a whole upload, so
// repeated ones slow the attempts to one for each segment duration, the load of a healthy broadcast.
func (r *hedgedRequest) recordFailure(nodeIndex int, err error) {
	failed := &r.nodes[nodeIndex]
	failed.retryAt, failed.hasRefusedConnection = time.Now().Add(max(getRetryAfter(err), nodeRetryDelay)), errors.Is(err, syscall.ECONNREFUSED)
	r.busyNodes.recordFailure(r.baseURLs[nodeIndex], failed.retryAt, err)
	failed.isBusy = hasProblemType(err, api.ProblemNoCapacity)
	if nodeIndex == 0 && len(r.nodes) > 1 && failed.hasRefusedConnection && r.failureCount >= outageFailureCount {
		return // The probe has cost nothing, so it delays no other attempt.
	}
	r.failureCount++
	backoff := computeBackoff(r.failureCount)
	if _, isRefusal := errors.AsType[*Problem](err); isRefusal {
		if r.refusalCount++; r.refusalCount > 1 {
			mean := min(nodeRetryDelay<<min(r.refusalCount-2, 8), timeouts.SegmentDuration)
			backoff = mean*3/4 + rand.N(mean/2)
		}
	}
	if len(r.body) == 0 { // A heartbeat must reach a new owner within 3 s.
		backoff = min(backoff, maxUploadHedgeDelay)
	}
	r.lastErr, r.backoffEnd = err, time.Now().Add(backoff)
	r.onRetry(err)
}

// adaptHedgeDelay returns the hedge delay that follows an acknowledgement of r. It is twice the
// wait for that acknowledgement, and falls by at most a sixteenth at a time. It exceeds
// maxUploadHedgeDelay only for the upload after one that the first node acknowledged late.
func (r *hedgedRequest) adaptHedgeDelay() time.Duration {
	if wait := time.Since(r.startedAt); r.final == r.first && wait > maxUploadHedgeDelay {
		return min(wait+wait/2, slowUploadHedgeDelay) // Other nodes only forward to the same slow owner.
	}
	if r.isHedged {
		return maxUploadHedgeDelay
	}
	return min(max(2*time.Since(r.final.getActivityTime()), r.hedgeDelay*15/16, minUploadHedgeDelay), maxUploadHedgeDelay)
}
