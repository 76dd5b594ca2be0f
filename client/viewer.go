package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/delivery/retry"
	"bitlark.example/bitlark/internal/timeouts"
)

// DefaultStallTimeout is the longest hold of a live request, 2.5 s, plus one round trip.
const DefaultStallTimeout = timeouts.SilenceTimeout

// Errors of Viewer.ReceiveSegment. After either one, a further call asks again, at most once a second.
// A SwitchStream within 10 s still has the viewer's slot.
var (
	// ErrStreamOffline indicates that the stream is offline or unknown.
	ErrStreamOffline = errors.New("stream is offline")
	// ErrBroadcastEnded indicates that the viewer has the last segment of the broadcast.
	ErrBroadcastEnded = errors.New("broadcast has ended")
)

// ErrStalled indicates that a node sent no byte within the timeout, or that a body was given up to
// meet the freshness bound. It is reported to OnRetry.
var ErrStalled = errors.New("response did not arrive within the timeout")

// ViewerOptions configures a Viewer. It needs EntryList, DirectoryURLs or both.
type ViewerOptions struct {
	// EntryList has the servers at which the Viewer joins, which saves a redirect. It should be at
	// most 30 s old. Viewers can share it: each draws its own servers by weight.
	EntryList *EntryList
	// DirectoryURLs are base URLs in order of preference: the viewer's own region first, then
	// other regions. They follow the servers that are drawn from EntryList.
	DirectoryURLs []string
	Stream        string
	// Rendition names the rendition to receive. Default: the highest bitrate. If a join finds no such rendition, ReceiveSegment returns
	// ErrRenditionUnknown. If a later broadcast or the target of a switch lacks it, the Viewer receives the default one.
	Rendition string
	// Region overrides the region that the cluster derives from the viewer's address.
	Region string
	// Signature is the signature parameter of a signed playback URL, for a private stream.
	Signature string
	// FollowRaids makes the Viewer switch to the target of an announced raid, with its slot.
	// Delivery.Stream shows the switch. If the target is offline, private or full, the Viewer stays.
	FollowRaids bool
	// ExactJoins makes the first segment of a join or a switch the newest that was acknowledged before the request, which
	// costs round trips to the stream's holders. By default that holds 2.5 s before the request, and newer segments follow at once.
	ExactJoins bool
	// OnPart, if set, makes the Viewer receive each segment as its parts are saved. It is called during ReceiveSegment with
	// each byte once and in order, also across servers, and must not block. ReceiveSegment still returns each whole
	// segment. One that is abandoned after some of its bytes is covered by the next Gap. While parts
	// arrive, the Viewer leaves a silent server 1.5 s sooner than StallTimeout.
	OnPart func(PartialDelivery)
	// Transport receives one RoundTrip call per HTTP exchange, and at most four at a time. The Viewer
	// observes its handshakes through net/http/httptrace, and reuses a request after closing its response.
	// Default: NewViewerTransport of a clone of http.DefaultTransport that tries each address of a host name.
	Transport http.RoundTripper
	// StallTimeout is how long a server may send no byte before the Viewer also asks another.
	// Raise it on links with a round trip above 400 ms. Default: DefaultStallTimeout.
	StallTimeout time.Duration
	// OnRetry, if set, is called during ReceiveSegment with each refusal (a *Problem) or failure that
	// it handles itself, and with the delay before the next request. Calls do not overlap.
	OnRetry func(cause error, delay time.Duration)
}

// Viewer receives the segments of a live stream in order. It starts a goroutine only for a further
// attempt, and after a call that its context has interrupted. One goroutine at a time may call ReceiveSegment; any goroutine may call SwitchStream
// and Close.
type Viewer struct {
	// Immutable after construction.
	options        ViewerOptions
	closeTransport func()        // Closes the connections of the default transport.
	createdAt      time.Time     // The origin of the policy's instants.
	roundEnded     chan struct{} // Wakes the caller of ReceiveSegment while it runs no attempt.

	workers    sync.WaitGroup // The timer's goroutines that run attempts.
	responseMu sync.Mutex     // Held while a 200 or 204 is read. Precedes mu.
	onRetryMu  sync.Mutex     // Held during OnRetry.

	// mu guards the fields below. The unexported methods require it, except handleTimer.
	mu      sync.Mutex
	policy  *retry.Policy[origin]
	timer   *time.Timer // Calls handleTimer at timerAt, which is not after the policy's wake time.
	timerAt time.Duration
	// bodyDeadline is that of the latest 200 or 204.
	bodyDeadline time.Duration
	round        round
	idleAttempt  *attempt // The last attempt if it had a complete response, or nil.
	session
	pendingStream string // The argument of a SwitchStream that is not applied yet.
	isClosed      bool
	// hasShortCalls is true once a call's context has ended with a request in flight.
	hasShortCalls bool
	background    *backgroundCall // Nil unless it is running, or its result has not been returned.
}

// NewViewer validates options. It sends no request; the first call of ReceiveSegment joins.
func NewViewer(options ViewerOptions) (*Viewer, error) {
	candidates, err := listCandidates(options.EntryList, options.DirectoryURLs)
	if err != nil {
		return nil, err
	}
	stream, err := api.ParseStreamName(options.Stream)
	if err != nil {
		return nil, err
	}
	if err := validateSelector(options.Rendition); err != nil {
		return nil, err
	}
	closeTransport := func() {}
	options.Transport = selectTransport(options.Transport)
	if base, isDefault := options.Transport.(rotatingTransport); isDefault {
		bound := NewViewerTransport(base.Transport).(viewerTransport)
		bound.next = rotatingTransport{bound.Transport, base.rotation}
		options.Transport, closeTransport = bound, bound.CloseIdleConnections
	}
	if options.StallTimeout <= 0 {
		options.StallTimeout = DefaultStallTimeout
	}
	viewer := &Viewer{
		options: options, createdAt: time.Now(), timerAt: retry.Never, roundEnded: make(chan struct{}, 1), session: session{position: position{stream: stream}},
		closeTransport: closeTransport, policy: retry.NewPolicy(candidates, options.StallTimeout, rand.Uint64()),
	}
	viewer.rendition.requested = options.Rendition
	viewer.timer = time.AfterFunc(retry.Never, viewer.handleTimer)
	viewer.timer.Stop()
	return viewer, nil
}

// ReceiveSegment returns the next segment. It follows redirects, waits out refusals and resumes after
// failures until ctx ends. Its other errors are ErrStreamOffline, ErrBroadcastEnded, ErrRenditionUnknown, ErrClosed
// and a *Problem for a request that the cluster rejects as invalid or unauthorized.
//
// Once the end of ctx has interrupted a call, later calls leave their request open for the next call, until
// its response or its failure.
//
// A server frees the slot of a viewer that does not call ReceiveSegment for 10 s.
func (v *Viewer) ReceiveSegment(ctx context.Context) (Delivery, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.hasShortCalls {
		return v.receiveInBackground(ctx)
	}
	delivery, err := v.receiveSegment(ctx)
	v.passRemainder(&delivery)
	return delivery, err
}

func (v *Viewer) receiveSegment(ctx context.Context) (Delivery, error) {
	for ; ctx.Err() == nil; v.stopDetachedCall() {
		if v.isClosed {
			return Delivery{}, ErrClosed
		}
		if v.applySwitch(v.pendingStream) {
			if now := v.readClock(); v.slotURL != nil {
				v.policy.ReturnToServer(now, now)
			} else {
				v.policy.CancelAttempts(now)
			}
		}
		v.pendingStream = ""
		delivery, err := v.runRound(ctx)
		if !v.rendition.fallBackToDefault(err) && (delivery.Stream != "" || err != nil) {
			return delivery, err
		}
	}
	return Delivery{}, ctx.Err()
}

// SwitchStream changes the channel: every delivery that ReceiveSegment starts afterwards is of stream. The slot
// moves on the current server, with no lookup. Until stream has answered, the viewer keeps its slot for the previous
// one. A blocked ReceiveSegment continues with the new stream; over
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
	if v.pendingStream == "" && stream == v.stream { // Its request stays open.
		v.applySwitch(stream)
		return nil
	}
	v.pendingStream = stream
	v.policy.RecordUnansweredTime(v.readClock(), false)
	v.interruptRound()
	return nil
}

// Close frees the viewer's slot and makes ReceiveSegment return ErrClosed. If it fails, the server frees
// the slot after its idle timeout.
func (v *Viewer) Close(ctx context.Context) error {
	v.mu.Lock()
	slotURL, wasClosed := cmp.Or(v.slotURL, v.source.slotURL), v.isClosed
	v.isClosed = true
	v.interruptRound()
	v.releaseIdleAttempt()
	v.mu.Unlock()
	defer v.closeTransport()
	if wasClosed || slotURL == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, v.options.StallTimeout)
	defer cancel()
	response, err := v.options.Transport.RoundTrip(newRequest(ctx, http.MethodDelete, slotURL, http.Header{}))
	if err != nil {
		return fmt.Errorf("leave %s: %w", slotURL.Host, stripURL(err))
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusBadRequest {
		return fmt.Errorf("leave %s: %w", slotURL.Host, readProblem(response))
	}
	return nil
}

// readClock returns the current instant for v.policy.
func (v *Viewer) readClock() time.Duration { return time.Since(v.createdAt) }
