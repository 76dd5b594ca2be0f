package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/api"
)

// DefaultStallTimeout is the longest hold of a live request, 2.5 s, plus one round trip.
const DefaultStallTimeout = api.StallTimeout

// Errors of Viewer.ReceiveSegment. After either one, a further call joins again, at most once a second.
var (
	// ErrStreamOffline indicates that the stream is offline or unknown.
	ErrStreamOffline = errors.New("stream is offline")
	// ErrBroadcastEnded indicates that the viewer has the last segment of the broadcast.
	ErrBroadcastEnded = errors.New("broadcast has ended")
)

// ErrStalled indicates that a node sent no byte within the timeout, or that a body was given up to
// meet the freshness bound. It is reported to OnRetry.
var ErrStalled = errors.New("node sent no byte within the timeout")

// errInterrupted is the cancellation cause of a request that SwitchStream or Close interrupts.
var errInterrupted = errors.New("request was interrupted")

// ViewerOptions configures a Viewer.
type ViewerOptions struct {
	// DirectoryURLs are base URLs in order of preference: the viewer's own region first, then
	// other regions. The Viewer shares the slice and never modifies it.
	DirectoryURLs []string
	Stream        string
	// Region overrides the region that the cluster derives from the viewer's address.
	Region string
	// Signature is the signature parameter of a signed playback URL, for a private stream.
	Signature string
	// Transport receives one RoundTrip call per HTTP exchange. Only lookups can overlap.
	// Default: http.DefaultTransport.
	Transport http.RoundTripper
	// StallTimeout is how long a server may send no byte before the Viewer resumes elsewhere.
	// Raise it on links with a round trip above 400 ms. Default: DefaultStallTimeout.
	StallTimeout time.Duration
	// OnRetry, if set, is called by ReceiveSegment with each refusal (a *Problem) or failure that it
	// handles itself, and with the delay before the next request.
	OnRetry func(cause error, delay time.Duration)
}

// Viewer receives the segments of a live stream in order. It starts goroutines only for the
// duration of a lookup. One goroutine at a time may call ReceiveSegment; any goroutine may call
// SwitchStream and Close.
type Viewer struct {
	options ViewerOptions // Immutable after construction.

	// Owned by the caller of ReceiveSegment.
	stream       string
	target       *url.URL // The next request, or nil to ask a directory.
	isRedirected bool     // target came from a Location header.
	retryAt      time.Time
	retryState
	quickReplyCount  int // Consecutive 204 responses that were not held.
	lastNumber       uint64
	lastTransfer     api.TransferReport
	isReportWithheld bool // From a slow-link refusal until the next body has measured the link again.
	timeouts         timeoutPolicy
	watchdog         watchdog

	mu            sync.Mutex // Guards the fields below.
	slotURL       *url.URL   // The newest URL with a token, or nil. Written only by ReceiveSegment.
	pendingStream string
	isClosed      bool
	cancelStep    context.CancelCauseFunc
}

// retryState counts the events since a server last served the viewer.
type retryState struct {
	rotation        directoryRotation
	failureCount    int
	redirectCount   int  // Restarts at each directory request.
	failedJoinCount int  // Attempts that a directory answered and no server served.
	hasLostTarget   bool // The target of a redirect has not responded.
	stayCount       int  // See stayAtServer.
}

// NewViewer validates options. It sends no request; the first call of ReceiveSegment joins.
func NewViewer(options ViewerOptions) (*Viewer, error) {
	if err := validateBaseURLs(options.DirectoryURLs); err != nil {
		return nil, err
	}
	stream, err := api.ParseStreamName(options.Stream)
	if err != nil {
		return nil, err
	}
	options.Transport = selectTransport(options.Transport)
	if options.StallTimeout <= 0 {
		options.StallTimeout = DefaultStallTimeout
	}
	return &Viewer{options: options, stream: stream, timeouts: timeoutPolicy{stallTimeout: options.StallTimeout}}, nil
}

// ReceiveSegment returns the next segment. It follows redirects, waits out refusals and resumes after
// failures until ctx ends. Its other errors are ErrStreamOffline, ErrBroadcastEnded, ErrClosed
// and a *Problem for a request that the cluster rejects as invalid or unauthorized.
//
// A server frees the slot of a viewer that does not call ReceiveSegment for 10 s.
func (v *Viewer) ReceiveSegment(ctx context.Context) (Delivery, error) {
	for {
		if err := ctx.Err(); err != nil {
			return Delivery{}, err
		}
		stepContext, cancel := context.WithCancelCause(ctx)
		delivery, isDelivered, err := v.runStep(stepContext, cancel)
		cancel(errInterrupted)
		if isDelivered || err != nil {
			return delivery, err
		}
	}
}

// SwitchStream changes the channel: every delivery that ReceiveSegment starts afterwards is of stream. The slot
// moves on the current server, with no lookup. A blocked ReceiveSegment continues with the new stream; over
// HTTP/1.1 that costs its connection, while a SwitchStream between calls of ReceiveSegment keeps it.
func (v *Viewer) SwitchStream(stream string) error {
	stream, err := api.ParseStreamName(stream)
	if err != nil {
		return err
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.isClosed {
		return ErrClosed
	}
	v.pendingStream = stream
	v.interruptStep()
	return nil
}

// Close frees the viewer's slot and makes ReceiveSegment return ErrClosed. If it fails, the server frees
// the slot after its idle timeout.
func (v *Viewer) Close(ctx context.Context) error {
	v.mu.Lock()
	slotURL, wasClosed := v.slotURL, v.isClosed
	v.isClosed = true
	v.interruptStep()
	v.mu.Unlock()
	if wasClosed || slotURL == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, v.options.StallTimeout)
	defer cancel()
	response, err := v.options.Transport.RoundTrip(newRequest(ctx, http.MethodDelete, slotURL))
	if err != nil {
		return fmt.Errorf("leave %s: %w", slotURL.Host, stripURL(err))
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusBadRequest {
		return fmt.Errorf("leave %s: %w", slotURL.Host, readProblem(response))
	}
	return nil
}

// interruptStep requires v.mu.
func (v *Viewer) interruptStep() {
	if v.cancelStep != nil {
		v.cancelStep(errInterrupted)
	}
}

// beginStep registers cancel for SwitchStream and Close, and applies a pending SwitchStream.
func (v *Viewer) beginStep(cancel context.CancelCauseFunc) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.isClosed {
		return ErrClosed
	}
	v.cancelStep = cancel
	stream := v.pendingStream
	v.pendingStream = ""
	if stream == "" || stream == v.stream {
		return nil
	}
	v.stream, v.lastNumber, v.redirectCount, v.isRedirected = stream, 0, 0, false
	v.timeouts.dueAt = time.Time{}
	if v.target == nil || v.slotURL == nil {
		v.target = nil
		return nil
	}
	v.target = v.buildLiveURL(v.slotURL.Scheme, v.slotURL.Host)
	return nil
}

func (v *Viewer) setSlotURL(slotURL *url.URL) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.slotURL = slotURL
}

func newRequest(ctx context.Context, method string, target *url.URL) *http.Request {
	request := http.Request{
		Method: method, URL: target, Host: target.Host, Header: http.Header{},
		Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1,
	}
	return request.WithContext(ctx)
}
