package ingress

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/media/segmenter"
)

const (
	// queueCapacity holds the backlog even of an encoder that sends only keyframes and loses ten packets a second.
	queueCapacity = 256
	// maxQueuedSegmentSizes bounds the bytes of the queue, as a multiple of the size limit of one segment.
	maxQueuedSegmentSizes = 4
)

// uploader saves parts in order.
type uploader struct {
	metrics        *metrics
	maxQueuedBytes int64
	queue          chan client.Part
	queuedBytes    atomic.Int64

	// bitrate belongs to the reader's goroutine.
	bitrate bitrateEstimator

	// publisher belongs to the goroutine of uploadQueue.
	publisher *client.Publisher
}

func newUploader(publisher *client.Publisher, metrics *metrics, maxSegmentBytes int) *uploader {
	return &uploader{
		publisher: publisher, metrics: metrics, maxQueuedBytes: maxQueuedSegmentSizes * int64(maxSegmentBytes),
		queue: make(chan client.Part, queueCapacity),
	}
}

// addPart does not block. A full queue is an error.
func (u *uploader) addPart(part segmenter.Part) error {
	if len(u.queue) == queueCapacity || u.queuedBytes.Add(int64(len(part.Body))) > u.maxQueuedBytes {
		return fmt.Errorf("%w: %d parts with %d bytes are unsaved", errRateLimit, len(u.queue), u.queuedBytes.Load())
	}
	u.queue <- client.Part{IsIndependent: part.IsIndependent, IsLast: part.IsLast, Segment: client.Segment{
		Body: bytes.Clone(part.Body), Duration: part.Duration, ContentType: part.ContentType, Discontinuity: part.Discontinuity,
		BitrateBps: u.bitrate.addPart(len(part.Body), part.Duration, part.IsLast), CompletedAt: time.Now(),
	}}
	return nil
}

func (u *uploader) closeQueue() { close(u.queue) }

// uploadQueue returns nil once the closed queue is saved, or an error once a part is rejected or has been unsaved for
// client.DefaultMaxBacklog. reportLoss gets the cause of each segment that the cluster has cut short.
func (u *uploader) uploadQueue(ctx context.Context, reportLoss func(cause error)) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	isDropping := false
	err := u.publisher.PublishParts(ctx, u.queue, func(result client.PartResult) {
		age, size := time.Since(result.Part.CompletedAt), len(result.Part.Body)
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
