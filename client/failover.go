package client

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// minCanceledSilence is the wait after which a canceled call counts as a failure of its node.
	minCanceledSilence = time.Second
	raceRetryInterval  = 250 * time.Millisecond
)

// nodeList calls nodes, starting at the one that has answered last. It is safe for concurrent use.
type nodeList struct {
	baseURLs       []string
	transport      http.RoundTripper
	preferredIndex atomic.Int64 // In baseURLs.
}

// callNodes calls each node once, until one gives a final response. If ctx ends while the first node is silent, the next
// call starts at the second. A later node has had only the remainder of the timeout, so the next call starts there.
func (l *nodeList) callNodes(ctx context.Context, callNode func(baseURL string) error) error {
	var failures []error
	firstIndex, startedAt, wasActive := l.preferredIndex.Load(), time.Now(), ctx.Err() == nil
	nodeCount := int64(len(l.baseURLs))
	for offset := range nodeCount {
		index := (firstIndex + offset) % nodeCount
		for baseURL := range listNodeURLs(ctx, l.transport, l.baseURLs[index:index+1]) {
			err := callNode(baseURL)
			if err != nil && ctx.Err() != nil {
				if offset == 0 && wasActive && (errors.Is(ctx.Err(), context.DeadlineExceeded) || time.Since(startedAt) >= minCanceledSilence) {
					l.preferredIndex.CompareAndSwap(index, (index+1)%nodeCount)
				}
				return err
			}
			if err == nil || !isTransient(err) {
				l.preferredIndex.Store(index)
				return err
			}
			failures = append(failures, err)
		}
		l.preferredIndex.CompareAndSwap(index, (index+1)%nodeCount)
	}
	return errors.Join(failures...)
}

// raceNodes is callNodes for a read, which also starts at one more node after each hedgeDelay. While one node has failed and
// another is silent, it repeats requests, because the silent host can have caused the failure, as by an election of etcd.
func raceNodes[T any](ctx context.Context, l *nodeList, hedgeDelay time.Duration, readNode func(ctx context.Context, baseURL string) (T, error)) (result T, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		baseURL string
		isRetry bool
		result  T
		err     error
	}
	var failures []error
	outcomes, pendingCount := make(chan outcome), 0 // pendingCount and failures omit retries.
	sendRequest := func(baseURL string, isRetry bool) {
		result, err := readNode(ctx, baseURL)
		select {
		case outcomes <- outcome{baseURL, isRetry, result, err}:
		case <-ctx.Done():
		}
	}
	// waitForOutcome reports whether result and err are final.
	waitForOutcome := func(timeout <-chan time.Time) bool {
		select {
		case <-timeout:
			return false
		case <-ctx.Done():
			err = errors.Join(append(failures, ctx.Err())...)
			return true
		case received := <-outcomes:
			if received.err != nil && (isTransient(received.err) || ctx.Err() != nil) {
				if !received.isRetry {
					pendingCount, failures = pendingCount-1, append(failures, received.err)
				}
				return false
			}
			l.preferredIndex.Store(int64(slices.Index(l.baseURLs, received.baseURL)))
			result, err = received.result, received.err
			return true
		}
	}
	firstIndex := l.preferredIndex.Load()
	for baseURL := range listNodeURLs(ctx, l.transport, slices.Concat(l.baseURLs[firstIndex:], l.baseURLs[:firstIndex])) {
		pendingCount++
		go sendRequest(baseURL, false)
		if waitForOutcome(time.After(hedgeDelay)) {
			return result, err
		}
	}
	for retryCount, retryAt := 0, time.Now().Add(raceRetryInterval); pendingCount > 0; {
		if waitForOutcome(time.After(time.Until(retryAt))) {
			return result, err
		}
		if now := time.Now(); !now.Before(retryAt) {
			if retryAt = now.Add(raceRetryInterval); len(failures) > 0 {
				go sendRequest(l.baseURLs[retryCount%len(l.baseURLs)], true)
				retryCount++
			}
		}
	}
	return result, errors.Join(failures...)
}
