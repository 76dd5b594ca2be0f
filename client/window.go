package client

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/segment"
)

// Timeouts of one request at one node.
const (
	listTimeout  = 6 * time.Second
	fetchTimeout = 20 * time.Second
)

// ErrSegmentExpired indicates that a segment has left the window, or was taken down.
var ErrSegmentExpired = errors.New("segment has expired")

type (
	// WindowListing describes the saved segments of a stream. Its SelectRange finds those of a clip.
	WindowListing = api.WindowListing
	// WindowSegment describes one saved segment.
	WindowSegment = api.WindowSegment
)

// WindowOptions configures a Window.
type WindowOptions struct {
	// URLs are base URLs of directory nodes or servers, in order of preference.
	URLs   []string
	Stream string
	// Rendition selects that rendition in each broadcast that has it, and otherwise the highest bitrate.
	Rendition string
	// GetSignature, if set, returns the signature of each request, for a private stream.
	GetSignature func() string
	// Transport defaults to a clone of http.DefaultTransport that tries each address of a host name.
	Transport http.RoundTripper
}

// Window reads the last 5 minutes of a stream, without a slot. Each call tries every node once, from the one
// that has answered last, until one gives a final response. It is safe for concurrent use.
type Window struct {
	options WindowOptions
	client  http.Client
	nodes   *nodeList
}

// NewWindow validates options. It sends no request.
func NewWindow(options WindowOptions) (window *Window, err error) {
	if options.Stream, err = api.ParseStreamName(options.Stream); err != nil {
		return nil, err
	}
	if err := segment.ValidateRenditionName(options.Rendition); err != nil && options.Rendition != "" {
		return nil, err
	}
	if err := validateBaseURLs(options.URLs); err != nil {
		return nil, err
	}
	transport := selectTransport(options.Transport)
	return &Window{options: options, client: http.Client{Transport: transport}, nodes: &nodeList{baseURLs: options.URLs, transport: transport}}, nil
}

// ListSegments has each segment that was saved before the call, unless the listing is not complete. It returns
// ErrStreamOffline if the stream has no window.
func (w *Window) ListSegments(ctx context.Context) (listing WindowListing, err error) {
	err = w.readResource(ctx, "/segments", w.options.Rendition, listTimeout, func(response *http.Response) error {
		listing = WindowListing{}
		return json.NewDecoder(response.Body).Decode(&listing)
	})
	if problem, isProblem := errors.AsType[*Problem](err); isProblem && problem.Type == api.ProblemStreamOffline {
		err = ErrStreamOffline
	}
	return listing, err
}

// FetchSegment returns the verified body of a result of ListSegments, or ErrSegmentExpired.
func (w *Window) FetchSegment(ctx context.Context, listed WindowSegment) (body []byte, err error) {
	err = w.readResource(ctx, "/segments/"+strconv.FormatUint(listed.Number, 10), listed.Rendition, fetchTimeout, func(response *http.Response) (err error) {
		body, err = io.ReadAll(io.LimitReader(response.Body, int64(listed.Size)+1))
		if expected := response.Header.Get(api.HeaderDigest); err == nil && api.FormatDigest(sha256.Sum256(body)) != expected {
			return fmt.Errorf("the body of %d bytes does not match %s %q", len(body), api.HeaderDigest, expected)
		}
		return err
	})
	if problem, isProblem := errors.AsType[*Problem](err); isProblem && problem.Type == api.ProblemSegmentExpired {
		err = ErrSegmentExpired
	}
	return body, err
}

// FormatClipURL returns the URL of the finished HLS playlist from start to end, which are program date times.
func (w *Window) FormatClipURL(start, end time.Time) string {
	query := w.buildQuery(w.options.Rendition)
	query.Set(api.QueryStart, start.UTC().Format(time.RFC3339Nano))
	query.Set(api.QueryEnd, end.UTC().Format(time.RFC3339Nano))
	return joinURL(w.options.URLs[0], "/hls/"+w.options.Stream+"/clip.m3u8?"+query.Encode())
}

func (w *Window) buildQuery(rendition string) url.Values {
	query := make(url.Values)
	if rendition != "" {
		query.Set(api.QueryRendition, rendition)
	}
	if w.options.GetSignature != nil {
		query.Set(api.QuerySignature, w.options.GetSignature())
	}
	return query
}

// readResource passes the 200 of pathSuffix to readBody. Its error omits the query, which has the signature.
func (w *Window) readResource(ctx context.Context, pathSuffix, rendition string, timeout time.Duration, readBody func(*http.Response) error) error {
	return w.nodes.callNodes(ctx, func(baseURL string) error {
		target := joinURL(baseURL, "/v1/streams/"+w.options.Stream+pathSuffix)
		if err := w.exchangeRequest(ctx, target+"?"+w.buildQuery(rendition).Encode(), timeout, readBody); err != nil {
			return fmt.Errorf("GET %s: %w", target, stripURL(err))
		}
		return nil
	})
}

func (w *Window) exchangeRequest(ctx context.Context, target string, timeout time.Duration, readBody func(*http.Response) error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, target, nil)
	if err != nil {
		return err
	}
	response, err := w.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return readProblem(response)
	}
	defer discardBody(response)
	return readBody(response)
}
