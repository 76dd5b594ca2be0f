package traffic

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"bitlark.example/bitlark/test/blackbox/history"
)

// fetchTimeout is how long one fetch follows redirects and retries. It is shorter than the longest
// pause of a server, so a fetch that depends on a paused holder fails.
const fetchTimeout = 15 * time.Second

// attemptTimeout is how long a fetch or a final retry of an upload waits for one node.
const attemptTimeout = 3 * time.Second

// finalFetchChunkSize is the number of segments that one goroutine fetches after the load. Each request
// to a destroyed host costs a timeout.
const finalFetchChunkSize = 25

// observeSegment schedules two fetches of a new number: at once, and at the end of its window.
func (l *Load) observeSegment(stream *stream, number uint64) {
	if !stream.addSegment(number) {
		return
	}
	l.requests.Go(func() { l.fetchSegment(context.Background(), stream, number, "new") })
	l.requests.Go(func() {
		select {
		case <-time.After(windowDuration):
			l.fetchSegment(context.Background(), stream, number, "oldest")
		case <-l.loadEnded:
		}
	})
}

// runRandomFetches fetches numbers across the window, and numbers after it.
func (l *Load) runRandomFetches(ctx context.Context, stream *stream) {
	random := l.newRandom(stream.profile + "-fetches")
	for index := 0; WaitForDuration(ctx, drawDuration(random, 4*time.Second)); index++ {
		numbers := stream.listWindow()
		if len(numbers) == 0 {
			continue
		}
		number := drawElement(random, numbers)
		if index%3 == 0 {
			number = numbers[len(numbers)-1] + 1 + random.Uint64N(2)
		}
		l.requests.Go(func() { l.fetchSegment(context.Background(), stream, number, fmt.Sprint("random-", index)) })
	}
}

// fetchWindows fetches each known number in the window, and the first number of each jump, which
// can be a segment that was saved but never acknowledged.
func (l *Load) fetchWindows(ctx context.Context) {
	var workers sync.WaitGroup
	for _, stream := range l.streams {
		window := stream.listWindow()
		for _, number := range window {
			if !slices.Contains(window, number+1) {
				workers.Go(func() { l.fetchSegment(ctx, stream, number+1, "unseen") })
			}
		}
		for numbers := range slices.Chunk(window, finalFetchChunkSize) {
			workers.Go(func() {
				failureCount := 0
				for _, number := range numbers {
					if !l.fetchSegment(ctx, stream, number, "final") {
						failureCount++
					}
					if failureCount == 3 { // Each failure can take fetchTimeout, and the run has failed anyway.
						return
					}
				}
			})
		}
	}
	workers.Wait()
}

// fetchSegment asks random nodes until one gives a definite answer. It reports whether one did.
func (l *Load) fetchSegment(ctx context.Context, stream *stream, number uint64, purpose string) bool {
	path := fmt.Sprintf("/v1/streams/%s/segments/%d", stream.name, number)
	exchange := history.Exchange{
		Kind: history.KindFetch, Client: fmt.Sprintf("fetch-%s-%d-%s", stream.name, number, purpose),
		Stream: stream.name, Number: number,
	}
	return l.retryAtRandomNodes(ctx, func(baseURL, location string) *response {
		return l.sendRequest(ctx, l.transport, request{exchange: exchange, method: http.MethodGet, url: cmp.Or(location, baseURL+path), stallTimeout: attemptTimeout})
	})
}

// retryAtRandomNodes repeats sendAttempt for up to fetchTimeout, and reports whether it got a definite response.
// location is the target of the previous response if that was a redirect.
func (l *Load) retryAtRandomNodes(ctx context.Context, sendAttempt func(baseURL, location string) *response) bool {
	nodeOrder := rand.Perm(len(l.nodeURLs))
	location := ""
	for attemptIndex, deadline := 0, time.Now().Add(fetchTimeout); time.Now().Before(deadline) && ctx.Err() == nil; attemptIndex++ {
		result := sendAttempt(l.nodeURLs[nodeOrder[attemptIndex%len(nodeOrder)]], location)
		if result.HasStatus(http.StatusOK, http.StatusNotFound, http.StatusConflict, http.StatusGone) {
			return true
		}
		location = result.nextURL
		WaitForDuration(ctx, max(result.retryAfter, 50*time.Millisecond))
	}
	return false
}
