package load

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/lab/history"
	"bitlark.example/bitlark/internal/lab/linksim"
	"bitlark.example/bitlark/internal/lab/runner/plan"
	"bitlark.example/bitlark/internal/lab/runner/wire"
	"bitlark.example/bitlark/internal/segment"
)

const (
	// One segment in fetchSampleRatio of an unselected stream is fetched.
	fetchSampleRatio = 20
	// maxFetchAge keeps a fetch and its retries inside the window.
	maxFetchAge = segment.WindowDuration - FetchRetryTime - 5*time.Second
	// FetchRetryTime is how long a fetch is retried after 503 responses and failures.
	FetchRetryTime      = 15 * time.Second
	fetchRetryDelay     = 500 * time.Millisecond
	fetchAttemptTimeout = 4 * time.Second
)

// fetcher checks promise 1 by fetching acknowledged segments from the window.
type fetcher struct {
	worker    *worker
	ctx       context.Context
	hasSample atomic.Bool
}

// scheduleFetches fetches a sample of the segments at a random age. A segment of a stream that an
// event selects is always fetched, and once more as late as the window and the run allow.
func (f *fetcher) scheduleFetches(stream int, rendition string, number uint64) {
	w := f.worker
	now, isSelected := w.clock.GetElapsed(), w.scenario.Streams[stream].Selected
	scheduleFetch := func(at time.Duration) {
		w.clients.Go(func() {
			if at < w.plan.GetEndTime() && w.clock.SleepUntil(f.ctx, at) {
				fetch := history.Fetch{Stream: history.NameRendition(w.scenario.Streams[stream].Name, rendition), Number: number}
				if f.fetchSegment(fetch); w.plan.Access.Parts {
					fetch.IsPart, fetch.Part = true, rand.N(linksim.PartsPerSegment)
					f.fetchSegment(fetch)
				}
			}
		})
	}
	// The first segment gives a short run a sample. A fixed period would select the same streams in every round.
	if isSelected || !f.hasSample.Swap(true) || rand.N(fetchSampleRatio) == 0 {
		scheduleFetch(now + rand.N(min(maxFetchAge, w.scenario.Duration)))
	}
	if isSelected {
		scheduleFetch(min(now+maxFetchAge, w.scenario.Duration+rand.N(plan.Tail/2)))
	}
}

// schedulePartFetches fetches each part of a segment that its broadcaster could not complete, once the cluster has recovered.
func (f *fetcher) schedulePartFetches(stream int, rendition string, number uint64) {
	w := f.worker
	at := min(w.clock.GetElapsed()+FetchRetryTime, w.scenario.Duration)
	for part := range linksim.PartsPerSegment {
		w.clients.Go(func() {
			if w.clock.SleepUntil(f.ctx, at) {
				f.fetchSegment(history.Fetch{Stream: history.NameRendition(w.scenario.Streams[stream].Name, rendition), Number: number, IsPart: true, Part: part})
			}
		})
	}
}

// fetchSegment asks a directory node of a random region, and one of the next region after each failure.
func (f *fetcher) fetchSegment(fetch history.Fetch) {
	w := f.worker
	region := rand.N(len(w.scenario.Regions))
	connection := wire.NewTransport(w.newDialer(region, linksim.ReferenceRateBps))
	defer connection.Close()
	httpClient := &http.Client{Transport: connection}
	stream, rendition, hasRendition := strings.Cut(fetch.Stream, "/")
	path, identifyBody := fmt.Sprintf("/v1/streams/%s/segments/%d", stream, fetch.Number), history.IdentifyContent
	if fetch.StartedAt = w.clock.GetTime(); fetch.IsPart {
		path, identifyBody = fmt.Sprintf("%s/parts/%d", path, fetch.Part), history.IdentifyPart
	}
	if hasRendition {
		path += "?" + api.QueryRendition + "=" + rendition
	}
	deadline := w.clock.GetElapsed() + FetchRetryTime
	for attempt := 0; ; attempt++ {
		directoryURL := w.directories.GetURLs((region+attempt)%len(w.scenario.Regions), rand.Int())[0]
		status, body, err := f.requestSegment(httpClient, directoryURL+path)
		if fetch.Status = status; err == nil {
			fetch.Content = identifyBody(body)
			break
		}
		w.meter.recordRetry("fetch", err)
		retryAt := w.clock.GetElapsed() + fetchRetryDelay
		if retryAt > deadline || !w.clock.SleepUntil(f.ctx, retryAt) {
			break
		}
	}
	w.recorder.RecordFetch(fetch)
}

// requestSegment returns an error if the outcome is unknown. The status is 0 without a response.
func (f *fetcher) requestSegment(httpClient *http.Client, url string) (status int, body []byte, err error) {
	ctx, cancel := context.WithTimeout(f.ctx, fetchAttemptTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return 0, nil, err
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil {
		return 0, nil, err
	}
	if response.StatusCode >= http.StatusInternalServerError {
		return response.StatusCode, nil, fmt.Errorf("GET %s: status %d: %s", url, response.StatusCode, body)
	}
	return response.StatusCode, body, nil
}
