package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timing"
)

// DefaultMaxBacklog is the backlog that the cluster accepts at once.
const DefaultMaxBacklog = 15 * time.Second

// closeTimeout bounds Publisher.Close.
const closeTimeout = 5 * time.Second

// ErrSegmentDropped indicates that a segment was not acknowledged within MaxBacklog, or before an
// outage ended its broadcast. It is not saved, unless the error also matches ErrOutcomeUnknown. The
// stream continues with the next segment, and with a discontinuity if this one is lost.
var ErrSegmentDropped = errors.New("segment was not acknowledged within the backlog limit, or before an outage closed it")

// ErrOutcomeUnknown accompanies another error of PublishSegment if the whole segment was sent.
var ErrOutcomeUnknown = errors.New("segment was sent and may be saved")

// PublisherOptions configures a Publisher.
type PublisherOptions struct {
	// URLs are base URLs of directory nodes or servers, in order of preference. They must have one
	// scheme. With https, the key is never sent to an http URL that the cluster names.
	URLs   []string
	Stream string
	Key    string
	// BitrateBps is the peak bitrate, which servers reserve for each viewer. 0 selects the
	// cluster's maximum.
	BitrateBps int64
	// Renditions, unless empty, are up to eight encodings of the broadcast, each with its own bitrate. Viewers get the highest
	// by default. SelectRendition then uploads each.
	Renditions []Rendition
	// MaxBacklog is the age at which an unacknowledged segment is dropped, so that a broadcast
	// returns to live after an outage. An upload that began earlier gets at least 5 s, and
	// continues for as long as its body makes progress.
	// Default: DefaultMaxBacklog.
	MaxBacklog time.Duration
	// Transport must allow concurrent calls. Default: a clone of http.DefaultTransport that tries each address
	// of a host name. On Linux it uses BBR towards a distant node, if the kernel allows it.
	Transport http.RoundTripper
	// OnRetry, if set, is called during PublishSegment and PublishParts with each failure that they handle themselves. Calls do not overlap.
	OnRetry func(cause error)
	// GetInputWarning, if set, is called for each heartbeat, from any goroutine. The stream's health shows a result other than
	// "", which describes the media that the caller has dropped.
	GetInputWarning func() string
}

// Segment is one upload.
type Segment struct {
	// Body must not be modified after PublishSegment is called.
	Body []byte
	// Duration is the media duration. 0 selects 2 s.
	Duration    time.Duration
	ContentType string
	// Discontinuity is true if Body does not continue the previous segment.
	Discontinuity bool
	// BitrateBps, if it is above the bitrate declared so far, is the peak bitrate from this segment on. Each rise costs the
	// cluster a write to etcd and admits the viewers again. After OpenBroadcast, it is limited to the cluster's maximum.
	BitrateBps int64
	// CompletedAt is when the encoder finished the segment; MaxBacklog counts from it. The zero
	// value selects the time of the call.
	CompletedAt time.Time
	// Index is used only with renditions. It counts the segments from 0, and is the same in all renditions for the same
	// media time. A rendition omits the indexes that it lacks.
	Index uint64
}

// Publisher uploads the segments of one stream in order. Only SendHeartbeats and GetBroadcastID may run concurrently with another method.
type Publisher struct {
	options PublisherOptions
	*broadcastState
	// rendition is empty except in the Publisher of a RenditionPublisher.
	rendition string
	// declared is the latest result of declareRenditions.
	declared    segment.Renditions
	declaredFor declarationInputs
	// indexedBroadcastID is the broadcast to which nextIndex belongs.
	indexedBroadcastID string
	nextIndex          uint64
	hedgeDelay         time.Duration
	losses             routeLosses
	hedges             hedgeBudget
	// isInterrupted is true if the next segment must start a new broadcast.
	isInterrupted bool
	// hasUnclosedSegment is true if the latest segment of PublishParts has no last part that can be saved.
	hasUnclosedSegment bool
}

// broadcastState is what the renditions of a Publisher share.
type broadcastState struct {
	renditions segment.Renditions
	// retryMu is held during the OnRetry of a rendition.
	retryMu  sync.Mutex
	isClosed bool
	// isOpened is true once OpenBroadcast has been called.
	isOpened bool
	// maxBitrateBps is the cluster's maximum, or 0 if it is unknown.
	maxBitrateBps int64
	backup        backupConnection
	busyNodes     busyNodes

	mu          sync.Mutex // Guards the fields below.
	baseURLs    []string   // The latest upload_urls, then options.URLs.
	broadcastID string
	// replacedErr is set once another broadcast has taken the stream from an opened one.
	replacedErr         error
	renditionPublishers map[string]*RenditionPublisher
}

// NewPublisher validates options. It sends no request; OpenBroadcast or the first PublishSegment starts the broadcast.
func NewPublisher(options PublisherOptions) (*Publisher, error) {
	if err := validateBaseURLs(options.URLs); err != nil {
		return nil, err
	}
	if index := slices.IndexFunc(options.URLs, isPlainURL); index >= 0 && slices.ContainsFunc(options.URLs, func(baseURL string) bool { return !isPlainURL(baseURL) }) {
		return nil, fmt.Errorf("cluster URL %q would get the stream key in clear text, expected https like the other URLs", options.URLs[index])
	}
	var err error
	if options.Stream, err = api.ParseStreamName(options.Stream); err != nil {
		return nil, err
	}
	if options.Key == "" || strings.ContainsFunc(options.Key, func(r rune) bool { return r <= ' ' || r > '~' }) {
		return nil, errors.New("stream key is empty or contains a character other than visible ASCII")
	}
	if options.BitrateBps < 0 {
		return nil, fmt.Errorf("bitrate is %d bit/s, expected 0 or more", options.BitrateBps)
	}
	options.Transport = selectPublisherTransport(options.Transport)
	if options.MaxBacklog <= 0 {
		options.MaxBacklog = DefaultMaxBacklog
	}
	if options.OnRetry == nil {
		options.OnRetry = func(error) {}
	}
	if options.GetInputWarning == nil {
		options.GetInputWarning = func() string { return "" }
	}
	state := &broadcastState{baseURLs: options.URLs, renditionPublishers: make(map[string]*RenditionPublisher)}
	publisher := &Publisher{options: options, broadcastState: state, hedgeDelay: maxUploadHedgeDelay}
	if err := publisher.SetRenditions(options.Renditions); err != nil {
		return nil, err
	}
	publisher.replaceBroadcastID("")
	publisher.indexedBroadcastID = publisher.broadcastID
	return publisher, nil
}

// GetBroadcastID returns the ID of the current broadcast. It changes when the cluster has ended
// the broadcast and PublishSegment starts another.
func (p *Publisher) GetBroadcastID() string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.broadcastID
}

// PublishSegment returns the number of segment once it is saved on two servers. It retries at other
// nodes until ctx ends or the segment is older than MaxBacklog (ErrSegmentDropped). A permanent
// rejection, such as a bad key or an oversized body, is a *Problem. The Publisher remains usable
// after any error.
func (p *Publisher) PublishSegment(ctx context.Context, segment Segment) (uint64, error) {
	if err := p.checkUploader(); err != nil {
		return 0, err
	}
	if segment.CompletedAt.IsZero() {
		segment.CompletedAt = time.Now()
	}
	deadline := p.computeUploadDeadline(segment.CompletedAt)
	p.options.BitrateBps = max(p.options.BitrateBps, segment.BitrateBps)
	if p.isInterrupted || p.indexedBroadcastID != p.GetBroadcastID() {
		if err := p.startBroadcast(ctx, deadline); err != nil {
			return 0, fmt.Errorf("start another broadcast of stream %s: %w", p.options.Stream, err)
		}
	}
	if p.rendition != "" {
		if err := p.adoptIndex(segment.Index); err != nil {
			return 0, err
		}
	} else if segment.Discontinuity && p.nextIndex > 0 {
		p.nextIndex++ // The cluster marks an unused index as a discontinuity.
	}
	// An index is used once even if its outcome is unknown.
	defer func() { p.nextIndex++ }()

	hasUnknownOutcome := false
	for rejectionCount := 1; ; rejectionCount++ {
		request := p.newUploadRequest(segment, p.nextIndex, deadline)
		if p.rendition != "" && segment.Discontinuity {
			request.header.Set(api.HeaderDiscontinuity, "true")
		}
		result, err := request.sendUntilFinal(ctx)
		if err == nil {
			p.recordAcknowledgement(result, request)
			return result.Number, nil
		}
		err = p.reviseRejection(err, p.indexedBroadcastID)
		p.hedgeDelay = request.getRetryHedgeDelay()
		p.demoteSilentNodes(request)
		hasUnknownOutcome = hasUnknownOutcome || request.hasUnknownOutcome || isInterruption(err)
		canRetry := ctx.Err() == nil && p.resolveRejection(err)
		if canRetry && hasProblemType(err, api.ProblemBroadcastEnded) {
			if startErr := p.startBroadcast(ctx, deadline); startErr != nil {
				err, canRetry = startErr, false
			}
		}
		if p.isInterrupted = isInterruption(err); p.isInterrupted {
			// A new broadcast could give this segment a second number, and a retry can wait for minutes.
			err = errors.Join(ErrSegmentDropped, err)
		} else if p.rendition != "" && hasProblemType(err, api.ProblemContentConflict, api.ProblemIndexPassed) {
			err = errors.Join(ErrSegmentDropped, err)
		} else if canRetry {
			p.options.OnRetry(err)
			delay := min(max(getRetryAfter(err), computeBackoff(rejectionCount)), time.Until(deadline))
			if timing.SleepFor(ctx, delay) && time.Now().Before(deadline) {
				continue
			}
			err = errors.Join(cmp.Or(context.Cause(ctx), ErrSegmentDropped), err)
		}
		if hasUnknownOutcome {
			err = errors.Join(ErrOutcomeUnknown, err)
		}
		return 0, fmt.Errorf("publish index %d of stream %s: %w", p.nextIndex, p.options.Stream, err)
	}
}

// computeUploadDeadline returns the deadline of an upload that starts now.
func (p *Publisher) computeUploadDeadline(completedAt time.Time) time.Time {
	timeout := p.options.MaxBacklog - time.Since(completedAt)
	// A start that is accepted after the backlog's end would be followed by expired segments.
	if timeout > 0 && !p.busyNodes.hasRefusal() {
		// In a full queue each segment has only its own duration left. On a slower path every upload
		// would be canceled with its connection, and the publisher would never catch up.
		timeout = max(timeout, min(uploadIdleTimeout, p.options.MaxBacklog))
	}
	return time.Now().Add(timeout)
}

// Close ends the broadcast. If it fails, the cluster ends the broadcast after 90 s. With a ctx that has ended, it
// only releases the connections.
func (p *Publisher) Close(ctx context.Context) error {
	defer closeDefaultTransport(p.options.Transport)
	p.backup.cancelRequest()
	wasClosed := p.isClosed
	p.isClosed = true
	if wasClosed || (p.nextIndex == 0 && !p.isOpened && len(p.renditionPublishers) == 0) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, closeTimeout)
	defer cancel()
	_, err := p.newRequest(http.MethodDelete, p.GetBroadcastID(), p.hedgeDelay).sendUntilFinal(ctx)
	problem, isProblem := errors.AsType[*Problem](err)
	if err == nil || (isProblem && (problem.Type == api.ProblemBroadcastEnded || problem.Status == http.StatusNotFound)) {
		return nil
	}
	return fmt.Errorf("end broadcast of stream %s: %w", p.options.Stream, err)
}

// resolveRejection prepares another attempt after err, and reports whether one can succeed.
func (p *Publisher) resolveRejection(err error) bool {
	problem, isProblem := errors.AsType[*Problem](err)
	if !isProblem {
		return false
	}
	switch problem.Type {
	case api.ProblemBroadcastEnded:
	case api.ProblemContentConflict, api.ProblemIndexPassed:
		if p.rendition != "" { // The next index belongs to another media time.
			return false
		}
		p.nextIndex++ // These bytes are not saved under this index, and never will be.
	case api.ProblemStreamBusy:
		return !p.isOpened
	default:
		return problem.Status == http.StatusTooManyRequests
	}
	return true
}

// startBroadcast continues with the broadcast that follows the ended one of the last upload.
func (p *Publisher) startBroadcast(ctx context.Context, deadline time.Time) error {
	if p.isOpened {
		ctx, cancel := context.WithDeadlineCause(ctx, deadline, ErrSegmentDropped)
		defer cancel()
		if err := p.renewBroadcast(ctx); err != nil {
			return err
		}
	} else {
		p.replaceBroadcastID(p.indexedBroadcastID)
	}
	if broadcastID := p.GetBroadcastID(); broadcastID != p.indexedBroadcastID {
		if p.indexedBroadcastID = broadcastID; p.rendition == "" { // Renditions keep their shared indexes.
			p.nextIndex = 0
		}
	}
	p.isInterrupted = false
	return nil
}

// replaceBroadcastID draws a new ID, unless endedID is already replaced.
func (p *Publisher) replaceBroadcastID(endedID string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.broadcastID == endedID {
		p.broadcastID = strings.ToLower(rand.Text())
	}
}

// isInterruption reports whether the broadcast has ended while the outcome of an upload is unknown.
func isInterruption(err error) bool {
	return hasProblemType(err, api.ProblemBroadcastInterrupted)
}

func hasProblemType(err error, types ...api.ProblemType) bool {
	problem, isProblem := errors.AsType[*Problem](err)
	return isProblem && slices.Contains(types, problem.Type)
}

func isPlainURL(baseURL string) bool {
	return !strings.HasPrefix(baseURL, "https://")
}

// recordAcknowledgement adapts the next uploads to the outcome of request.
func (p *Publisher) recordAcknowledgement(result acknowledgement, request *hedgedRequest) {
	if request.promoted == nil { // Otherwise the request's time is that of an earlier part.
		p.hedgeDelay = p.hedges.limitHedgeDelay(request)
		p.losses.recordSuccess(request)
	}
	p.setUploadURLs(result.UploadURLs, request)
}

// setUploadURLs prefers the usable ones of uploadURLs, or else the node that has sent them. After a hedge, that node
// follows the owner: its connection is open, and a new one may wait behind thousands of viewers.
func (p *Publisher) setUploadURLs(uploadURLs []string, request *hedgedRequest) {
	p.busyNodes.byURL.Clear()
	responderURL := request.baseURLs[request.final.nodeIndex]
	if !isPlainURL(responderURL) {
		uploadURLs = slices.DeleteFunc(uploadURLs, isPlainURL)
	}
	if validateBaseURLs(uploadURLs) != nil {
		uploadURLs = []string{responderURL}
	} else if request.isHedged {
		uploadURLs = slices.Insert(uploadURLs, 1, responderURL)
	} else if len(uploadURLs) > 1 {
		p.backup.keepOpen(p.options.Transport, uploadURLs[1])
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.baseURLs = nil
	for _, baseURL := range append(uploadURLs, p.options.URLs...) {
		if baseURL = joinURL(baseURL, ""); !slices.Contains(p.baseURLs, baseURL) {
			p.baseURLs = append(p.baseURLs, baseURL)
		}
	}
}

// demoteSilentNodes lets the next request begin with the nodes that the dropped request has not reached, or that have answered it.
func (p *Publisher) demoteSilentNodes(request *hedgedRequest) {
	if request.final != nil || request.refusalCount > 0 { // A node that answers forwards to the current owner.
		return
	}
	var preferred, silent []string
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, baseURL := range p.baseURLs {
		if index := slices.Index(request.baseURLs, baseURL); index >= 0 && request.nodes[index].attemptCount > 0 && request.nodes[index].retryAt.IsZero() {
			silent = append(silent, baseURL)
		} else {
			preferred = append(preferred, baseURL)
		}
	}
	p.baseURLs = append(preferred, silent...)
}

func (p *Publisher) newRequest(method, broadcastPath string, hedgeDelay time.Duration) *hedgedRequest {
	p.mu.Lock()
	defer p.mu.Unlock()
	return &hedgedRequest{
		transport:  p.options.Transport,
		baseURLs:   p.baseURLs,
		method:     method,
		path:       "/v1/streams/" + p.options.Stream + "/broadcasts/" + broadcastPath,
		header:     http.Header{"Authorization": {"Bearer " + p.options.Key}},
		onRetry:    p.options.OnRetry,
		hedgeDelay: hedgeDelay,
		busyNodes:  &p.busyNodes,
	}
}

func (p *Publisher) newUploadRequest(segment Segment, index uint64, deadline time.Time) *hedgedRequest {
	request := p.newRequest(http.MethodPut, p.indexedBroadcastID+"/segments/"+strconv.FormatUint(index, 10), p.hedgeDelay)
	request.body, request.deadline = segment.Body, deadline
	request.isRouteLossy = p.losses.isLossy()
	if segment.Duration != 0 {
		request.header.Set(api.HeaderDuration, strconv.FormatFloat(segment.Duration.Seconds(), 'f', -1, 64))
	}
	bitrateBps := p.options.BitrateBps
	if p.maxBitrateBps != 0 {
		bitrateBps = min(cmp.Or(bitrateBps, p.maxBitrateBps), p.maxBitrateBps)
	}
	if p.rendition != "" {
		request.query = "?" + api.QueryRendition + "=" + p.rendition
		request.header.Set(api.HeaderRenditions, p.declareRenditions(bitrateBps).String())
	} else if bitrateBps != 0 {
		request.header.Set(api.HeaderBitrate, strconv.FormatInt(bitrateBps, 10))
	}
	if segment.ContentType != "" {
		request.header.Set("Content-Type", segment.ContentType)
	}
	return request
}
