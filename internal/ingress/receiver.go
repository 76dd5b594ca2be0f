package ingress

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/media/elementary"
	"bitlark.example/bitlark/internal/media/segmenter"
	"bitlark.example/bitlark/internal/timeouts"
)

const (
	// frameTimeout closes a connection that sends no frame, whatever else it sends.
	frameTimeout = 15 * time.Second
	// keyframeTimeout is how long after a decodable frame undecodable ones extend frameTimeout. It covers two of the longest segments.
	keyframeTimeout = time.Minute
	// firstFrameAllowance covers an encoder's lookahead, and the longest wait for an SRT packet.
	firstFrameAllowance = 10 * time.Second
	// maxTailAge is below the silence after which the cluster replaces a broadcast. The unfinished part of a connection
	// that broke earlier is discarded, because it could follow the segments of the encoder's next connection.
	maxTailAge = 1500 * time.Millisecond
)

// receiver is the Sink of a session. Only the goroutine that reads the connection uses it.
type receiver struct {
	*session
	uploads   *uploadGroup
	segmenter *segmenter.Group
	// segmenterError is the error after which the segmenter is not usable.
	segmenterError           error
	frameTimer               *time.Timer
	frameAt                  atomic.Pointer[time.Time] // startedAt before the first frame.
	hasNewFrame, hasAnyFrame atomic.Bool
	startedAt                time.Time // Immutable.
	hasFrameSinceLoss        bool
	// decodableAt is the time of the latest frame that was decodable or completed a part, or zero.
	decodableAt time.Time
}

func newReceiver(ctx context.Context, s *session, uploads *uploadGroup) *receiver {
	r := &receiver{session: s, uploads: uploads, startedAt: time.Now()}
	r.frameAt.Store(&r.startedAt)
	r.segmenter = segmenter.NewGroup(segmenter.Options{
		SegmentDuration: s.options.SegmentDuration, PartDuration: timeouts.PartDuration, MaxSegmentBytes: s.options.MaxSegmentBytes, PrefersMP4: s.options.PrefersMP4,
		StartDelay: s.openDuration, ReportWarning: s.reportWarning,
		EmitPart: func(part segmenter.Part) error {
			r.decodableAt = time.Now()
			return uploads.addPart(ctx, part)
		},
	})
	uploads.listTracks = r.segmenter.ListRenditions
	return r
}

// receiveMedia returns nil after a clean stop.
func (r *receiver) receiveMedia(ctx context.Context) error {
	r.frameTimer = time.AfterFunc(frameTimeout, func() {
		r.cancel(fmt.Errorf("%w: no decodable frame for %v; recent problem: %s", errTimeout, frameTimeout, cmp.Or(r.warnings.describeRecentWarnings(), "none")))
	})
	err := RecoverPanic(func() error { return r.connection.ReceiveMedia(r) })
	if r.frameTimer.Stop(); errors.Is(err, errInternal) || r.segmenterError != nil {
		return err
	}
	if err != nil {
		if err = cmp.Or(context.Cause(ctx), err); time.Since(*r.frameAt.Load()) > maxTailAge {
			return err
		}
	}
	return cmp.Or(RecoverPanic(r.segmenter.Flush), err)
}

func (r *receiver) WriteFrame(frame elementary.Frame) error {
	r.segmenterError = r.segmenter.WriteFrame(frame)
	now := time.Now()
	r.frameAt.Store(&now)
	r.hasFrameSinceLoss = true
	r.hasNewFrame.Store(true)
	r.hasAnyFrame.Store(true)
	if !r.segmenter.IsAwaitingKeyframe() {
		r.decodableAt = now
	}
	if now.Sub(r.decodableAt) < keyframeTimeout {
		r.frameTimer.Reset(frameTimeout)
	}
	return r.segmenterError
}

// takeActivity reports whether a frame has arrived since its previous call, or the first one is still due. Without the
// latter, two encoders with a long lookahead would replace each other. Any goroutine may call it.
func (r *receiver) takeActivity() bool {
	return r.hasNewFrame.Swap(false) || r.isFirstFrameDue()
}

func (r *receiver) isFirstFrameDue() bool {
	return !r.hasAnyFrame.Load() && time.Since(r.startedAt) < firstFrameAllowance && r.connection.IsResponsive()
}

// isSilent reports whether the encoder has been inactive for the time after which the cluster replaces a broadcast without
// uploads. Any goroutine may call it.
func (r *receiver) isSilent() bool {
	return time.Since(*r.frameAt.Load()) > api.HeartbeatTimeout && !r.isFirstFrameDue()
}

// hasBacklog is false for a nil receiver. Any goroutine may call it.
func (r *receiver) hasBacklog() bool { return r != nil && r.backlogPartCount.Load() > 0 }

func (r *receiver) MarkLoss(track elementary.Track, cause string) error {
	if r.hasFrameSinceLoss && !r.segmenter.IsAwaitingKeyframe() {
		r.metrics.losses.WithLabelValues(r.protocol).Inc()
	}
	r.hasFrameSinceLoss, r.segmenterError = false, r.segmenter.MarkLoss(track, cause)
	return r.segmenterError
}

func (r *receiver) ReportWarning(cause string) { r.reportWarning(cause) }

func (r *receiver) DeclareTrack(track elementary.Track) (bool, error) {
	isUsed, err := r.segmenter.DeclareTrack(track)
	if !isUsed && err == nil {
		r.reportWarning(fmt.Sprintf("track %d (video: %t) is ignored, because it starts after the first frame", track.ID, track.IsVideo))
	}
	return isUsed, err
}

func (r *receiver) DeclareBitrate(bitrateBps int64) { r.uploads.declareBitrate(bitrateBps) }
