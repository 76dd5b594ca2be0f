package client

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"
)

const (
	// maxLookupAttempts limits the directory nodes that one lookup asks.
	maxLookupAttempts = 8
	// regionFailureAttempts is how many unanswered attempts suggest that a whole region has failed.
	regionFailureAttempts = 2
	// outageHedgeDelay applies once no node has answered several lookups and the deadline is lost.
	// A directory node that is starting holds the lookups of all viewers.
	outageHedgeDelay = 2 * time.Second
)

// lookupAttempt is the request to one directory node.
type lookupAttempt struct {
	index  int
	target *url.URL
	cancel context.CancelFunc
	sentAt time.Time
	// The attempt's goroutine owns these until it sends the attempt on hedgedLookup.finished.
	response *http.Response
	err      error
}

// hedgedLookup asks further directory nodes while the earlier ones are silent. It abandons none,
// because a busy node still answers sooner than a new connection would.
type hedgedLookup struct {
	viewer       *Viewer
	attempts     []*lookupAttempt
	finished     chan *lookupAttempt
	pendingCount int
}

// sendLookup returns the first response of any directory node, or the last failure. Its
// goroutines have exited when it returns.
func (v *Viewer) sendLookup(ctx context.Context) (*url.URL, *http.Response, error) {
	lookup := hedgedLookup{viewer: v, finished: make(chan *lookupAttempt)}
	result := lookup.waitForResult(ctx)
	for _, attempt := range lookup.attempts {
		if attempt != result {
			attempt.cancel()
		}
	}
	for range lookup.pendingCount {
		if attempt := <-lookup.finished; attempt.err == nil {
			attempt.response.Body.Close()
		}
	}
	if result.err == nil {
		v.rotation.recordResponse(result.index)
		v.timeouts.lookupTime = time.Since(result.sentAt)
	}
	return result.target, result.response, result.err
}

func (l *hedgedLookup) waitForResult(ctx context.Context) *lookupAttempt {
	v, directoryCount := l.viewer, len(l.viewer.options.DirectoryURLs)
	// A resume passes failed nodes without a backoff, unless its first lookup has found none alive.
	passesFailures := (v.failureCount <= 1 || v.rotation.hasResponder) && v.timeouts.isUrgent(time.Now())
	followsOutage := v.failureCount > regionFailureAttempts && !v.rotation.hasResponder && !v.timeouts.isUrgent(time.Now())
	l.startAttempt(ctx, v.rotation.index)
	for {
		hasUnusedNode := len(l.attempts) < min(directoryCount, maxLookupAttempts) && ctx.Err() == nil
		var hedgeTimeout <-chan time.Time
		if delay, isLimited := v.timeouts.getHedgeDelay(time.Now(), len(l.attempts)); isLimited && hasUnusedNode {
			if followsOutage {
				delay = max(delay, outageHedgeDelay)
			}
			hedgeTimeout = time.After(delay)
		}
		select {
		case <-hedgeTimeout:
			l.startAttempt(ctx, v.rotation.selectHedge(directoryCount, l.hasAsked))
		case attempt := <-l.finished:
			l.pendingCount--
			isLast := l.pendingCount == 0 && (!hasUnusedNode || !passesFailures)
			if attempt.err == nil || isLast || ctx.Err() != nil {
				return attempt
			}
			v.failureCount++
			v.reportRetry(v.wrapError(attempt.target, attempt.err), 0)
			if hasUnusedNode {
				l.startAttempt(ctx, v.rotation.selectHedge(directoryCount, l.hasAsked))
			}
		}
	}
}

func (l *hedgedLookup) hasAsked(index int) bool {
	return slices.ContainsFunc(l.attempts, func(attempt *lookupAttempt) bool { return attempt.index == index })
}

func (l *hedgedLookup) startAttempt(ctx context.Context, index int) {
	v := l.viewer
	scheme, host, _ := strings.Cut(joinURL(v.options.DirectoryURLs[index], ""), "://")
	ctx, cancel := context.WithCancel(ctx)
	now := time.Now()
	attempt := &lookupAttempt{index: index, target: v.buildLiveURL(scheme, host), cancel: cancel, sentAt: now}
	l.attempts = append(l.attempts, attempt)
	l.pendingCount++
	wait, _ := v.timeouts.planPoll(now, true) // The URL may be a server's.
	if wait <= minWait || (v.slotURL != nil && (v.hasLostTarget || len(l.attempts) > regionFailureAttempts)) {
		attempt.target = forbidRedirects(attempt.target) // Excludes nodes that may be down.
	}
	request := v.newPollRequest(ctx, attempt.target, wait)
	go func() {
		attempt.response, attempt.err = v.options.Transport.RoundTrip(request) //nolint:bodyclose // The receiver closes it.
		l.finished <- attempt
	}()
}
