package ingress

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/media/segmenter"
	"bitlark.example/bitlark/internal/publish/broadcast"
)

const (
	// queueCapacity holds the backlog even of an encoder that sends only keyframes and loses ten packets a second.
	queueCapacity = 256
	// maxQueuedSegmentSizes bounds the bytes of the queue, as a multiple of the size limit of one segment.
	maxQueuedSegmentSizes = 4
)

// partPublisher is a *client.Publisher or a *client.RenditionPublisher.
type partPublisher interface {
	PublishParts(ctx context.Context, parts <-chan client.Part, reportResult func(client.PartResult)) error
}

// uploader saves the parts of one rendition in order.
type uploader struct {
	metrics        *metrics
	maxQueuedBytes int64
	queue          chan client.Part
	queuedBytes    atomic.Int64
	// backlogPartCount counts the parts without a result, of all uploaders of the session.
	backlogPartCount *atomic.Int64

	// bitrate and pacer belong to the reader's goroutine.
	bitrate media.BitrateEstimator
	pacer   *broadcast.Pacer

	// publisher belongs to the goroutine of uploadQueue.
	publisher partPublisher
}

func newUploader(publisher partPublisher, metrics *metrics, maxSegmentBytes int, backlogPartCount *atomic.Int64) *uploader {
	return &uploader{
		publisher: publisher, metrics: metrics, maxQueuedBytes: maxQueuedSegmentSizes * int64(maxSegmentBytes),
		queue: make(chan client.Part, queueCapacity), pacer: broadcast.NewPacer(), backlogPartCount: backlogPartCount,
	}
}

// addPart retains part.Body. It blocks only for an encoder that is faster than real time. A full queue is an error.
func (u *uploader) addPart(ctx context.Context, part segmenter.Part) error {
	u.pacer.WaitUntilDue(ctx, part.Duration) // Once ctx has ended, the last parts pass at once.
	if len(u.queue) == queueCapacity || u.queuedBytes.Add(int64(len(part.Body))) > u.maxQueuedBytes {
		return fmt.Errorf("%w: %d parts with %d bytes are unsaved", errRateLimit, len(u.queue), u.queuedBytes.Load())
	}
	u.backlogPartCount.Add(1)
	u.queue <- client.Part{IsIndependent: part.IsIndependent, IsLast: part.IsLast, Segment: client.Segment{
		Body: part.Body, Index: part.Index, Duration: part.Duration, ContentType: part.ContentType, Discontinuity: part.Discontinuity,
		BitrateBps: u.bitrate.AddPart(len(part.Body), part.Duration, part.IsLast), CompletedAt: time.Now(),
	}}
	return nil
}

// uploadQueue returns nil once the closed queue is saved, or an error once a part is rejected or has been unsaved for
// client.DefaultMaxBacklog. reportLoss gets the cause of each segment that the cluster has cut short.
func (u *uploader) uploadQueue(ctx context.Context, reportLoss func(cause error)) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	isDropping := false
	err := u.publisher.PublishParts(ctx, u.queue, func(result client.PartResult) {
		age, size := time.Since(result.Part.CompletedAt), len(result.Part.Body)
		u.backlogPartCount.Add(-1)
		switch u.queuedBytes.Add(-int64(size)); {
		case result.Err == nil:
			u.metrics.savedBytes.Add(float64(size))
			u.metrics.saveSeconds.Observe(age.Seconds())
		case age >= client.DefaultMaxBacklog:
			cancel(result.Err)
		case !isDropping && errors.Is(result.Err, client.ErrSegmentDropped):
			reportLoss(result.Err)
		}
		isDropping = result.Err != nil
	})
	return classifyClusterError(err)
}
