// Package broadcast publishes a source of MPEG-TS segments in real time.
package broadcast

import (
	"context"
	"errors"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/media"
)

const (
	// MaxLead is how far the media of a source that is faster than real time, such as a file, may
	// run ahead. It is the three segments that an HLS player needs to start.
	MaxLead = 6 * time.Second
	// queueCapacity holds the 1 s segments that complete during the Publisher's backlog and its slowest
	// upload. A full queue blocks the source until the Publisher drops the oldest segment.
	queueCapacity = 61
	// clockToleranceDivisor lets a live source whose clock is up to 0.1% fast pass without delay.
	clockToleranceDivisor = 1000
)

// Source passes segments to emitSegment until its input ends or emitSegment returns an error.
type Source func(emitSegment func(media.Segment) error) error

// Outcome is the result of one upload.
type Outcome struct {
	Segment client.Segment
	// Number is 0 if the segment was not acknowledged. Err then tells why.
	Number uint64
	Err    error
}

// PublishSource publishes source until it ends, ctx ends or the cluster rejects an upload
// permanently, and then ends the broadcast. The end of ctx is not an error. It does not wait for a
// source that is blocked in a read; such a source ends at its next call of emitSegment.
// reportOutcome gets every segment that was due, including those that an early end leaves unsent.
func PublishSource(ctx context.Context, publisher *client.Publisher, source Source, reportOutcome func(Outcome)) error {
	sourceContext, cancel := context.WithCancel(ctx)
	queue := make(chan client.Segment, queueCapacity)
	sourceResult := make(chan error, 1)
	go func() {
		defer close(queue)
		sourceResult <- paceSource(sourceContext, source, queue)
	}()
	err := publishQueue(ctx, publisher, queue, reportOutcome)
	cancel()
	for len(queue) > 0 {
		reportOutcome(Outcome{Segment: <-queue, Err: errors.New("the broadcast ended before its upload")})
	}
	if ctx.Err() != nil {
		err = nil
	} else if err != nil {
		_ = publisher.Close(ctx) // A cause that rejects the upload usually rejects this request too.
		return err
	} else {
		err = <-sourceResult
	}
	return errors.Join(err, publisher.Close(context.WithoutCancel(ctx)))
}

func paceSource(ctx context.Context, source Source, queue chan<- client.Segment) error {
	pacer := NewPacer()
	return source(func(segment media.Segment) error {
		if !pacer.WaitUntilDue(ctx, segment.Duration) {
			return ctx.Err()
		}
		select {
		case queue <- client.Segment{
			Body: segment.Body, Duration: segment.Duration, ContentType: media.ContentTypeMPEGTS,
			Discontinuity: segment.Discontinuity, CompletedAt: time.Now(),
		}:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	})
}

func publishQueue(ctx context.Context, publisher *client.Publisher, queue <-chan client.Segment, reportOutcome func(Outcome)) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case segment, isOpen := <-queue:
			if !isOpen {
				return nil
			}
			number, err := publisher.PublishSegment(ctx, segment)
			reportOutcome(Outcome{Segment: segment, Number: number, Err: err})
			if err != nil && !errors.Is(err, client.ErrSegmentDropped) {
				return err
			}
		}
	}
}
