package ingress

import (
	"context"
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

// uploader joins parts to segments, and saves those in order.
type uploader struct {
	metrics        *metrics
	maxQueuedBytes int64
	queue          chan client.Segment
	queuedBytes    atomic.Int64

	// The fields below belong to the reader's goroutine.
	current client.Segment
	bitrate bitrateEstimator

	// publisher belongs to the goroutine of uploadQueue.
	publisher *client.Publisher
}

func newUploader(publisher *client.Publisher, metrics *metrics, maxSegmentBytes int) *uploader {
	return &uploader{
		publisher: publisher, metrics: metrics, maxQueuedBytes: maxQueuedSegmentSizes * int64(maxSegmentBytes),
		queue: make(chan client.Segment, queueCapacity),
	}
}

// addPart does not block. A full queue is an error.
func (u *uploader) addPart(part segmenter.Part) error {
	u.current.Body, u.current.Duration = append(u.current.Body, part.Body...), u.current.Duration+part.Duration
	if u.current.Discontinuity = u.current.Discontinuity || part.Discontinuity; !part.IsLast {
		return nil
	}
	segment, size := u.current, len(u.current.Body)
	segment.ContentType, segment.CompletedAt = part.ContentType, time.Now()
	u.current = client.Segment{Body: make([]byte, 0, size+size/8)}
	if len(u.queue) == queueCapacity || u.queuedBytes.Add(int64(size)) > u.maxQueuedBytes {
		return fmt.Errorf("%w: %d segments with %d bytes are unsaved", errRateLimit, len(u.queue), u.queuedBytes.Load())
	}
	segment.BitrateBps = u.bitrate.addSegment(size, segment.Duration)
	u.queue <- segment
	return nil
}

func (u *uploader) closeQueue() { close(u.queue) }

// uploadQueue returns nil once the closed queue is saved, or the first error that loses a segment.
func (u *uploader) uploadQueue(ctx context.Context) error {
	for segment := range u.queue {
		if err := u.uploadSegment(ctx, segment); err != nil {
			return err
		}
	}
	return nil
}

func (u *uploader) uploadSegment(ctx context.Context, segment client.Segment) error {
	ctx, cancel := context.WithDeadline(ctx, segment.CompletedAt.Add(client.DefaultMaxBacklog))
	defer cancel()
	if _, err := u.publisher.PublishSegment(ctx, segment); err != nil {
		return classifyClusterError(err)
	}
	u.queuedBytes.Add(-int64(len(segment.Body)))
	u.metrics.savedBytes.Add(float64(len(segment.Body)))
	u.metrics.saveSeconds.Observe(time.Since(segment.CompletedAt).Seconds())
	return nil
}
