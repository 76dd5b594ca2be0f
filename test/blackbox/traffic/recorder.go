package traffic

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"bitlark.example/bitlark/test/blackbox/deployment"
	"bitlark.example/bitlark/test/blackbox/history"
)

var errStalled = errors.New("no byte within the timeout")

// recorder sends requests and stores each exchange. It never follows a redirect.
type recorder struct {
	cluster   *deployment.Cluster
	startTime time.Time

	// latest is the head of a lock-free list. A goroutine that waited for the garbage collector
	// while it held a mutex would delay the next request of every client.
	latest atomic.Pointer[recordedExchange]
}

type recordedExchange struct {
	history.Exchange
	previous *recordedExchange
}

// eventRecorder stores the events of one feature, which are far fewer than the exchanges.
type eventRecorder[Event any] struct {
	mu     sync.Mutex
	events []*Event
}

func (r *eventRecorder[Event]) addEvent(event Event) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.events = append(r.events, &event)
}

type request struct {
	// exchange holds the fields that are known before the request is sent.
	exchange history.Exchange
	method   string
	url      string
	header   http.Header
	body     []byte
	// stallTimeout is the longest wait for the next byte.
	stallTimeout time.Duration
	tokens       *tokenAges
}

type response struct {
	*history.Exchange
	header http.Header
	body   []byte
	// nextURL is the absolute URL of Location or Link.
	nextURL    string
	uploadURLs []string
	retryAfter time.Duration
}

func (r *recorder) getOffset() time.Duration { return time.Since(r.startTime) }

func (r *recorder) addExchange(exchange history.Exchange) {
	recorded := &recordedExchange{exchange, r.latest.Load()}
	for !r.latest.CompareAndSwap(recorded.previous, recorded) {
		recorded.previous = r.latest.Load()
	}
}

// listExchanges returns the exchanges in the order in which they were added.
func (r *recorder) listExchanges() []*history.Exchange {
	var exchanges []*history.Exchange
	for recorded := r.latest.Load(); recorded != nil; recorded = recorded.previous {
		exchanges = append(exchanges, &recorded.Exchange)
	}
	slices.Reverse(exchanges)
	return exchanges
}

// sendRequest performs and records one exchange of a stock client.
func (r *recorder) sendRequest(ctx context.Context, transport http.RoundTripper, request request) *response {
	var result *response
	recording := &recordingTransport{
		recorder: r, clientContext: ctx, next: transport, tokens: request.tokens,
		describeRequest: func(*http.Request) history.Exchange { return request.exchange },
		observeResponse: func(finished *response) { result = finished },
	}
	requestContext, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stallTimer := time.AfterFunc(request.stallTimeout, func() { cancel(errStalled) })
	defer stallTimer.Stop()

	httpRequest, err := http.NewRequestWithContext(requestContext, request.method, request.url, bytes.NewReader(request.body))
	if err != nil {
		httpRequest = &http.Request{URL: &url.URL{}} // It is recorded as outside the cluster.
	}
	if request.header != nil {
		httpRequest.Header = request.header
	}
	httpResponse, err := recording.RoundTrip(httpRequest)
	if err != nil {
		return result
	}
	defer httpResponse.Body.Close()
	for buffer := make([]byte, 8<<10); err == nil; {
		stallTimer.Reset(request.stallTimeout)
		_, err = httpResponse.Body.Read(buffer)
	}
	return result
}

func parseHeaders(result *response, httpResponse *http.Response) {
	header := httpResponse.Header
	result.Status, result.header = httpResponse.StatusCode, header
	result.Gap = header.Get("Bitlark-Gap")
	result.Discontinuity = header.Get("Bitlark-Discontinuity") == "1"
	if result.Kind == history.KindLive || result.Kind == history.KindAdversary {
		result.Number, _ = strconv.ParseUint(header.Get("Bitlark-Segment"), 10, 64) // See findHeaderDefects.
		result.HasLink = header.Get("Link") != ""
	}
	seconds, _ := strconv.Atoi(header.Get("Retry-After")) // See findHeaderDefects.
	result.retryAfter = time.Duration(seconds) * time.Second
	reference := header.Get("Location")
	if target, found := strings.CutSuffix(header.Get("Link"), `>; rel="next"`); found && reference == "" {
		reference = strings.TrimPrefix(target, "<")
	}
	if nextURL, err := httpResponse.Request.URL.Parse(reference); err == nil && reference != "" {
		result.nextURL = nextURL.String()
	}
}

// parseBody leaves the fields of a malformed document empty, which findHeaderDefects reports.
func parseBody(result *response) {
	var document struct {
		Type, Detail string
		Number       uint64
		UploadURLs   []string `json:"upload_urls"`
	}
	switch {
	case result.Status >= http.StatusBadRequest:
		_ = json.Unmarshal(result.body, &document)
		result.Problem, result.Detail = strings.TrimPrefix(document.Type, "urn:bitlark:"), document.Detail
	case result.Kind == history.KindUpload:
		_ = json.Unmarshal(result.body, &document)
		result.Number, result.uploadURLs = document.Number, document.UploadURLs
	case result.Status != http.StatusOK || result.Kind == history.KindEntry:
	case result.Kind == history.KindPlaylist:
		result.Playlist = parsePlaylist(string(result.body))
	default:
		result.Digest = computeDigest(result.body)
	}
}

func computeDigest(body []byte) string {
	digest := sha256.Sum256(body)
	return base64.StdEncoding.EncodeToString(digest[:])
}

// WaitForDuration reports, after the duration or the end of ctx, whether ctx is still active.
func WaitForDuration(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}
