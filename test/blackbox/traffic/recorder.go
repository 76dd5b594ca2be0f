package traffic

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"bitlark.example/bitlark/test/blackbox/deployment"
	"bitlark.example/bitlark/test/blackbox/history"
)

var (
	errStalled        = errors.New("no byte within the timeout")
	errOutsideCluster = errors.New("the URL names no node of the cluster")
)

// recorder sends requests and stores each exchange. It never follows a redirect.
type recorder struct {
	cluster   *deployment.Cluster
	startTime time.Time

	mu        sync.Mutex // Guards exchanges.
	exchanges []*history.Exchange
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
	// linkBps limits the rate at which a segment is read; 0 is unlimited.
	linkBps float64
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

func (r *recorder) sendRequest(ctx context.Context, transport http.RoundTripper, request request) *response {
	result := &response{Exchange: &request.exchange}
	result.Node = r.cluster.FindNodeID(request.url)
	result.StartedAt = r.getOffset()
	err := errOutsideCluster
	if result.Node != "" {
		err = r.transferMessages(ctx, transport, &request, result)
	}
	result.FinishedAt = r.getOffset()
	if err != nil {
		result.Error, result.Canceled = err.Error(), ctx.Err() != nil
	} else {
		parseBody(result)
		result.HeaderDefects = findHeaderDefects(result)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	recorded := *result.Exchange // A copy, so that the history does not retain the request body.
	r.exchanges = append(r.exchanges, &recorded)
	return result
}

func (r *recorder) transferMessages(ctx context.Context, transport http.RoundTripper, request *request, result *response) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stallTimer := time.AfterFunc(request.stallTimeout, func() { cancel(errStalled) })
	defer stallTimer.Stop()

	httpRequest, err := http.NewRequestWithContext(ctx, request.method, request.url, bytes.NewReader(request.body))
	if err != nil {
		return err
	}
	if request.header != nil {
		httpRequest.Header = request.header
	}
	httpResponse, err := transport.RoundTrip(httpRequest)
	if err != nil {
		return err
	}
	defer httpResponse.Body.Close()
	result.HeadersAt = r.getOffset()
	parseHeaders(result, httpResponse)

	buffer := make([]byte, 8<<10)
	for {
		stallTimer.Reset(request.stallTimeout)
		byteCount, err := httpResponse.Body.Read(buffer)
		result.body = append(result.body, buffer[:byteCount]...)
		if request.linkBps > 0 && result.Status == http.StatusOK {
			transferTime := time.Duration(float64(len(result.body)*8) / request.linkBps * float64(time.Second))
			stallTimer.Stop()
			if !Sleep(ctx, result.HeadersAt+transferTime-r.getOffset()) {
				return context.Cause(ctx)
			}
		}
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

func parseHeaders(result *response, httpResponse *http.Response) {
	header := httpResponse.Header
	result.Status, result.header = httpResponse.StatusCode, header
	result.Gap = header.Get("Bitlark-Gap")
	result.Discontinuity = header.Get("Bitlark-Discontinuity") == "1"
	if result.Kind == history.KindLive {
		result.Number, _ = strconv.ParseUint(header.Get("Bitlark-Segment"), 10, 64) // See findHeaderDefects.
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

// Sleep waits for the duration, and reports whether ctx is still active.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}
