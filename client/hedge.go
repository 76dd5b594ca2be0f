package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"bitlark.example/bitlark/internal/api"
)

const (
	// The hedge delay is how long no attempt may progress before the request also goes to another
	// node. maxUploadHedgeDelay leaves 2 s of the 3 s failover target for the takeover and the save.
	minUploadHedgeDelay = 400 * time.Millisecond
	maxUploadHedgeDelay = time.Second
	// slowUploadHedgeDelay is the limit while the owner itself answers later than maxUploadHedgeDelay.
	slowUploadHedgeDelay = 4 * time.Second
	// attemptTimeout ends an attempt that makes no progress, so that its node can be tried again.
	attemptTimeout = 5 * time.Second
	// maxConcurrentAttempts bounds the uplink bandwidth that one request can use.
	maxConcurrentAttempts = 3
	// nodeRetryDelay is the least interval between a failure at a node and the next attempt there.
	nodeRetryDelay = 250 * time.Millisecond
)

// hedgedRequest sends one idempotent request to several nodes until one gives a final response.
type hedgedRequest struct {
	transport  http.RoundTripper
	baseURLs   []string // In order of preference.
	method     string
	path       string
	header     http.Header
	body       []byte
	onRetry    func(cause error)
	hedgeDelay time.Duration

	startedAt           time.Time
	isHedged            bool         // Two attempts have been in flight at once.
	isFirstAttemptFinal bool         // The first attempt gave the final response.
	progressAt          atomic.Int64 // Latest start of an attempt or read of body, as an offset from startedAt.
}

type attemptResult struct {
	nodeIndex int
	upload    api.UploadResult
	err       error
}

// nodeState is the state of one of baseURLs during a hedgedRequest.
type nodeState struct {
	isInFlight   bool
	attemptCount int
	retryAt      time.Time
}

// sendUntilFinal returns the first success or permanent rejection. If ctx ends first, its error
// wraps the cause of ctx and the latest failure. No attempt outlives the call.
func (r *hedgedRequest) sendUntilFinal(ctx context.Context) (api.UploadResult, error) {
	var attempts sync.WaitGroup
	defer attempts.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	r.startedAt = time.Now()
	nodes := make([]nodeState, len(r.baseURLs))
	results := make(chan attemptResult, maxConcurrentAttempts)
	timer := time.NewTimer(r.hedgeDelay)
	defer timer.Stop()
	var (
		inFlightCount, failureCount int
		lastErr                     error
		// backoffEnd is when to replace an attempt that failed, or zero if none has to be replaced.
		backoffEnd = r.startedAt
	)
	for {
		timer.Stop()
		if nodeIndex := selectNode(nodes); nodeIndex >= 0 && inFlightCount < maxConcurrentAttempts {
			startAt := backoffEnd
			if startAt.IsZero() {
				startAt = r.getProgressTime().Add(r.hedgeDelay)
			}
			delay := max(time.Until(startAt), time.Until(nodes[nodeIndex].retryAt))
			if delay <= 0 && ctx.Err() == nil {
				nodes[nodeIndex].isInFlight = true
				nodes[nodeIndex].attemptCount++
				inFlightCount++
				r.isHedged = r.isHedged || inFlightCount > 1
				backoffEnd = time.Time{}
				r.recordProgress()
				attempts.Go(func() { results <- r.runAttempt(ctx, nodeIndex) })
				continue
			}
			timer.Reset(delay)
		}
		select {
		case <-timer.C:
		case <-ctx.Done():
			return api.UploadResult{}, errors.Join(context.Cause(ctx), lastErr)
		case result := <-results:
			if result.err == nil || !isTransient(result.err) || isInterruption(result.err) {
				r.isFirstAttemptFinal = result.nodeIndex == 0 && nodes[0].attemptCount == 1
				return result.upload, result.err
			}
			if ctx.Err() != nil {
				continue
			}
			inFlightCount--
			failureCount++
			lastErr = result.err
			backoffEnd = time.Now().Add(computeBackoff(failureCount))
			nodes[result.nodeIndex].isInFlight = false
			nodes[result.nodeIndex].retryAt = time.Now().Add(max(getRetryAfter(result.err), nodeRetryDelay))
			r.onRetry(result.err)
		}
	}
}

// selectNode returns the first idle node with the fewest attempts, or -1 if none is idle.
func selectNode(nodes []nodeState) int {
	selected := -1
	for index, node := range nodes {
		if !node.isInFlight && (selected < 0 || node.attemptCount < nodes[selected].attemptCount) {
			selected = index
		}
	}
	return selected
}

func (r *hedgedRequest) recordProgress() {
	r.progressAt.Store(int64(time.Since(r.startedAt)))
}

func (r *hedgedRequest) getProgressTime() time.Time {
	return r.startedAt.Add(time.Duration(r.progressAt.Load()))
}

// adaptHedgeDelay returns the hedge delay that follows an acknowledgement of r. It is twice the
// wait for that acknowledgement, and falls by at most a sixteenth at a time. It exceeds
// maxUploadHedgeDelay only for the upload after one that the first node acknowledged late.
func (r *hedgedRequest) adaptHedgeDelay() time.Duration {
	if wait := time.Since(r.startedAt); r.isFirstAttemptFinal && wait > maxUploadHedgeDelay {
		return min(wait+wait/2, slowUploadHedgeDelay) // Other nodes only forward to the same slow owner.
	}
	if r.isHedged {
		return maxUploadHedgeDelay
	}
	return min(max(2*time.Since(r.getProgressTime()), r.hedgeDelay*15/16, minUploadHedgeDelay), maxUploadHedgeDelay)
}

func (r *hedgedRequest) runAttempt(ctx context.Context, nodeIndex int) attemptResult {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(attemptTimeout, func() { cancel(ErrStalled) })
	defer timer.Stop()

	baseURL := r.baseURLs[nodeIndex]
	upload, err := r.exchangeRequest(ctx, baseURL, func() {
		timer.Reset(attemptTimeout)
		r.recordProgress()
	})
	if err != nil {
		if errors.Is(context.Cause(ctx), ErrStalled) {
			err = ErrStalled
		}
		err = fmt.Errorf("%s: %w", baseURL, err)
	}
	return attemptResult{nodeIndex: nodeIndex, upload: upload, err: err}
}

func (r *hedgedRequest) exchangeRequest(ctx context.Context, baseURL string, onProgress func()) (api.UploadResult, error) {
	var upload api.UploadResult
	request, err := http.NewRequestWithContext(ctx, r.method, joinURL(baseURL, r.path), nil)
	if err != nil {
		return upload, err
	}
	request.Header = r.header.Clone()
	if len(r.body) > 0 {
		request.GetBody = func() (io.ReadCloser, error) {
			return &progressReader{reader: bytes.NewReader(r.body), onProgress: onProgress}, nil
		}
		request.Body, _ = request.GetBody()
		request.ContentLength = int64(len(r.body))
	}
	response, err := r.transport.RoundTrip(request)
	if err != nil {
		return upload, err
	}
	defer response.Body.Close()
	switch {
	case r.method == http.MethodDelete && response.StatusCode == http.StatusNoContent:
		return upload, nil
	case response.StatusCode != http.StatusOK && response.StatusCode != http.StatusCreated:
		return upload, readProblem(response)
	}
	if err := decodeDocument(response, &upload); err != nil {
		return upload, err
	}
	if upload.Number == 0 {
		return upload, errors.New("acknowledgement has no segment number")
	}
	return upload, nil
}

// progressReader calls onProgress whenever the transport takes more of a request body.
type progressReader struct {
	reader     io.Reader
	onProgress func()
}

func (p *progressReader) Read(buffer []byte) (int, error) {
	p.onProgress()
	return p.reader.Read(buffer)
}

func (p *progressReader) Close() error { return nil }
