package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/notify"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
)

// DefaultPartDuration is the media duration of a part that suits most broadcasts.
const DefaultPartDuration = timeouts.PartDuration

// partWindowSize bounds the unacknowledged parts. It covers the longest path to a backup, and more would only share a slow uplink.
const partWindowSize = api.MaxPartsInFlight / 2

// Part is the next bytes of a segment.
type Part struct {
	// Segment describes only this part. Duration is required, and the ContentType of a segment's first part counts. A
	// Discontinuity begins a new segment, even if the previous one has had no last part.
	Segment
	// IsIndependent is true if a decoder can start at the part.
	IsIndependent bool
	// IsLast is true if the part completes its segment.
	IsLast bool
}

// PartResult is the outcome of one Part.
type PartResult struct {
	Part Part
	// Number is that of the part's segment, or 0 if Err tells why the part was not acknowledged.
	Number uint64
	Err    error
}

// PublishParts uploads the parts from a channel without waiting for each acknowledgement. It calls reportResult for each part
// that it takes, in order. It returns nil once the channel is closed and all have their results, or the cause of ctx, or a
// permanent rejection as PublishSegment does.
//
// A part that is not saved within MaxBacklog, or whose segment the cluster has closed or abandoned, gets ErrSegmentDropped. So
// does the rest of its segment. The next segment continues the stream with a discontinuity, so it should start at a keyframe.
func (p *Publisher) PublishParts(ctx context.Context, parts <-chan Part, reportResult func(PartResult)) error {
	if err := p.checkUploader(); err != nil {
		return err
	}
	window := &partWindow{publisher: p, reportResult: reportResult, requestLimit: partWindowSize, finished: make(chan struct{}, 1)}
	err := window.uploadParts(ctx, parts)
	window.cancelUploads()
	for len(window.uploads) > 0 {
		window.finishHead(0, err)
	}
	return err
}

// partedSegment is the state that the parts of one segment share.
type partedSegment struct {
	index     uint64
	partCount int
	// hasDiscontinuity is true if the segment's first part must not wait for a predecessor.
	hasDiscontinuity bool
	// acknowledgedAt is the time of the latest acknowledgement of a part, or zero.
	acknowledgedAt time.Time
	// dropCause is set once a part of the segment is lost.
	dropCause error
}

// partUpload is a part that has no result yet.
type partUpload struct {
	Part
	segment           *partedSegment
	partIndex         int
	hasUnknownOutcome bool
	rejectionCount    int

	// The fields below describe the current request, unless that is nil.
	request *hedgedRequest
	cancel  context.CancelFunc
	// promoted is closed once every earlier part has its result. wasSentAsHead is true if that preceded the request.
	promoted      chan struct{}
	wasSentAsHead bool
	// result and err are valid once done is closed.
	done   chan struct{}
	result acknowledgement
	err    error
}

// partWindow is the state of one call of PublishParts. Only its oldest upload, the head, is retried and hedged. Each later
// one has a single attempt at the preferred node, and is sent again when the head has succeeded elsewhere or later. A failure
// thus costs the requests of one upload, whatever the window holds. On a lossy route (routeLosses), later ones are hedged too.
type partWindow struct {
	publisher    *Publisher
	reportResult func(PartResult)
	uploads      []*partUpload
	// requestLimit is the number of uploads that may have a request. A timeout halves it, and each acknowledgement adds one.
	// A timeout cancels all requests, which closes their connections, and their TLS handshakes would keep a slow server slow.
	requestLimit int
	// current takes the next part, unless it is nil.
	current *partedSegment
	// finished is signaled when a request ends.
	finished chan struct{}
	retryMu  sync.Mutex // Held during OnRetry, which a request may still call while the next head does.
}

func (w *partWindow) uploadParts(ctx context.Context, parts <-chan Part) error {
	for ctx.Err() == nil && (parts != nil || len(w.uploads) > 0) {
		if len(w.uploads) > 0 {
			if head := w.uploads[0]; head.segment.dropCause != nil {
				w.finishHead(0, head.segment.dropCause)
				continue
			} else if head.request != nil && notify.IsClosed(head.done) {
				if err := w.resolveHead(ctx); err != nil {
					return err
				}
				continue
			}
			if err := w.startUploads(ctx); err != nil {
				return err
			} else if w.uploads[0].segment.dropCause != nil {
				continue
			}
		}
		input := parts
		if len(w.uploads) == partWindowSize {
			input = nil
		}
		select {
		case part, isOpen := <-input:
			if !isOpen {
				parts = nil
			} else if err := w.addPart(part); err != nil {
				return err
			}
		case <-w.finished:
		case <-ctx.Done():
		}
	}
	return context.Cause(ctx)
}

func (w *partWindow) addPart(part Part) error {
	p := w.publisher
	if part.CompletedAt.IsZero() {
		part.CompletedAt = time.Now()
	}
	var indexErr error
	if w.current == nil || part.Discontinuity || (p.rendition != "" && part.Index != w.current.index) {
		hasDiscontinuity := part.Discontinuity || p.hasUnclosedSegment
		if p.rendition != "" {
			hasDiscontinuity = hasDiscontinuity || part.Index != p.nextIndex
			indexErr = p.adoptIndex(part.Index)
		}
		w.current = &partedSegment{index: p.nextIndex, hasDiscontinuity: hasDiscontinuity}
		p.nextIndex++
	}
	w.uploads = append(w.uploads, &partUpload{Part: part, segment: w.current, partIndex: w.current.partCount})
	if w.current.partCount++; part.IsLast {
		p.hasUnclosedSegment, w.current = w.current.dropCause != nil, nil
	} else {
		p.hasUnclosedSegment = true
	}
	return indexErr
}

// startUploads promotes the head, and sends each part that has no request. A part that would overtake its predecessors waits for them.
func (w *partWindow) startUploads(ctx context.Context) error {
	head := w.uploads[0]
	if head.request == nil && w.publisher.isInterrupted {
		if err := w.startBroadcast(ctx); err != nil || head.segment.dropCause != nil {
			return err
		}
	}
	for _, upload := range w.uploads[:min(len(w.uploads), w.requestLimit)] {
		if upload.segment.dropCause != nil || upload != head && upload.partIndex == 0 && upload.segment.hasDiscontinuity {
			break
		}
		if upload.request != nil {
			continue
		}
		deadline := w.computeDeadline(upload)
		isExpired := !time.Now().Before(deadline)
		if upload == head || !isExpired {
			w.startRequest(ctx, upload, deadline, upload == head)
		}
		if isExpired { // Its drop would cancel the later requests.
			break
		}
	}
	if !notify.IsClosed(head.promoted) {
		close(head.promoted)
	}
	return nil
}

// computeDeadline may exceed the backlog, because an acknowledged part is useless to viewers of whole segments without the rest.
func (w *partWindow) computeDeadline(upload *partUpload) time.Time {
	p := w.publisher
	return timing.GetLater(p.computeUploadDeadline(upload.CompletedAt), upload.segment.acknowledgedAt.Add(min(uploadIdleTimeout, p.options.MaxBacklog)))
}

func (w *partWindow) startRequest(ctx context.Context, upload *partUpload, deadline time.Time, isHead bool) {
	p := w.publisher
	p.options.BitrateBps = max(p.options.BitrateBps, upload.BitrateBps)
	request := p.newUploadRequest(upload.Segment, upload.segment.index, deadline)
	request.path += "/parts/" + strconv.Itoa(upload.partIndex)
	request.isPart = true
	for name, isSet := range map[string]bool{
		api.HeaderLastPart: upload.IsLast, api.HeaderIndependent: upload.IsIndependent,
		api.HeaderDiscontinuity: upload.partIndex == 0 && upload.segment.hasDiscontinuity,
	} {
		if isSet {
			request.header.Set(name, "true")
		}
	}
	upload.request, upload.wasSentAsHead, upload.promoted, upload.done = request, isHead, make(chan struct{}), make(chan struct{})
	if request.onRetry = w.reportRetry; !isHead {
		request.promoted = upload.promoted
	}
	ctx, upload.cancel = context.WithCancel(ctx)
	go func() {
		defer notify.SendSignal(w.finished)
		defer close(upload.done)
		upload.result, upload.err = request.sendUntilFinal(ctx)
	}()
}

func (w *partWindow) reportRetry(cause error) {
	w.retryMu.Lock()
	defer w.retryMu.Unlock()
	w.publisher.options.OnRetry(cause)
}

// endRequest cancels the request of u, if it has one, and waits for its goroutine.
func (u *partUpload) endRequest() {
	if u.request != nil {
		u.cancel()
		<-u.done
		u.hasUnknownOutcome = u.hasUnknownOutcome || u.request.hasUnknownOutcome || u.err == nil || isInterruption(u.err)
		u.request = nil
	}
}

// cancelUploads makes startUploads send every part again.
func (w *partWindow) cancelUploads() {
	for _, upload := range w.uploads {
		upload.endRequest()
	}
}

// finishHead reports the result of the head, and removes it.
func (w *partWindow) finishHead(number uint64, err error) {
	head := w.uploads[0]
	if head.endRequest(); err != nil {
		if head.hasUnknownOutcome {
			err = errors.Join(ErrOutcomeUnknown, err)
		}
		err = fmt.Errorf("publish part %d of index %d of stream %s: %w", head.partIndex, head.segment.index, w.publisher.options.Stream, err)
	}
	w.uploads[0], w.uploads = nil, w.uploads[1:]
	w.reportResult(PartResult{Part: head.Part, Number: number, Err: err})
}

// resolveHead handles the end of the head's request. Its error is permanent.
func (w *partWindow) resolveHead(ctx context.Context) error {
	p, head := w.publisher, w.uploads[0]
	request, err := head.request, head.err
	if err == nil {
		p.recordAcknowledgement(head.result, request)
		head.segment.acknowledgedAt, w.requestLimit = time.Now(), min(w.requestLimit+1, partWindowSize)
		w.finishHead(head.result.Number, nil)
		for _, upload := range w.uploads {
			if upload.request == nil {
				break
			}
			if isDone := notify.IsClosed(upload.done); isDone && upload.err != nil || !isDone && request.final != request.first && !upload.request.isRouteLossy {
				upload.endRequest()
			}
		}
		return nil
	}
	head.endRequest()
	err = p.reviseRejection(err, p.indexedBroadcastID)
	problem, isProblem := errors.AsType[*Problem](err)
	switch {
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case errors.Is(err, ErrSegmentDropped):
		if request.first != nil {
			w.requestLimit = max(w.requestLimit/2, 1)
		}
		w.dropSegment(head.segment, err)
	case !head.wasSentAsHead && !isInterruption(err): // The cause may have ended with its predecessor's upload.
	case isInterruption(err), hasProblemType(err, api.ProblemBroadcastEnded):
		w.leaveBroadcast(err)
	case hasProblemType(err, api.ProblemPredecessorMissing) && head.partIndex == 0 && !head.segment.hasDiscontinuity:
		head.segment.hasDiscontinuity = true
		w.cancelUploads()
	case hasProblemType(err, api.ProblemPredecessorMissing, api.ProblemIndexPassed, api.ProblemContentConflict):
		w.dropSegment(head.segment, err)
	case isProblem && (problem.Status == http.StatusTooManyRequests || problem.Type == api.ProblemStreamBusy && !p.isOpened):
		w.reportRetry(err)
		head.rejectionCount++
		timing.SleepFor(ctx, min(max(problem.RetryAfter, computeBackoff(head.rejectionCount)), time.Until(request.deadline)))
	default:
		return err
	}
	return nil
}

// dropSegment gives up the unacknowledged parts of dropped, and marks its successor.
func (w *partWindow) dropSegment(dropped *partedSegment, cause error) {
	if !errors.Is(cause, ErrSegmentDropped) {
		cause = errors.Join(ErrSegmentDropped, cause)
	}
	w.cancelUploads()
	dropped.dropCause = cmp.Or(dropped.dropCause, cause)
	for _, upload := range w.uploads {
		if upload.segment.index > dropped.index {
			upload.segment.hasDiscontinuity = true
			return
		}
	}
	w.publisher.hasUnclosedSegment = true
}

// leaveBroadcast follows the end of the broadcast. A segment of which a part may be saved is dropped, because the next
// broadcast would give that part a second number.
func (w *partWindow) leaveBroadcast(cause error) {
	w.cancelUploads()
	w.publisher.isInterrupted = true
	for index, upload := range w.uploads {
		if index == 0 && upload.partIndex > 0 || upload.hasUnknownOutcome && isInterruption(cause) {
			w.dropSegment(upload.segment, cause)
		}
	}
	if head := w.uploads[0]; head.segment.dropCause == nil {
		w.reportRetry(cause)
	}
}

// startBroadcast gives the segments that are not dropped their indexes in a new broadcast. The head is the first part of one.
func (w *partWindow) startBroadcast(ctx context.Context) error {
	p, head := w.publisher, w.uploads[0]
	head.rejectionCount++
	timing.SleepFor(ctx, computeBackoff(head.rejectionCount))
	nextIndex := p.nextIndex
	if err := p.startBroadcast(ctx, p.computeUploadDeadline(head.CompletedAt)); errors.Is(err, ErrSegmentDropped) {
		w.dropSegment(head.segment, err)
		return nil
	} else if err != nil {
		return fmt.Errorf("start another broadcast of stream %s: %w", p.options.Stream, err)
	}
	if p.rendition != "" { // The new broadcast does not begin with index 0.
		head.segment.hasDiscontinuity = true
	} else if p.nextIndex != nextIndex {
		for _, upload := range w.uploads {
			if upload.partIndex == 0 {
				upload.segment.index = p.nextIndex
				p.nextIndex++
			}
		}
	}
	return nil
}
