// Package broadcast publishes a source of MPEG-TS parts in real time.
package broadcast

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/media"
)

const (
	// MaxLead is how far the media of a source that is faster than real time, such as a file, may
	// run ahead. It is the three segments that an HLS player needs to start.
	MaxLead = 6 * time.Second
	// queueCapacity holds the parts that complete during the Publisher's backlog and its slowest
	// upload. A full queue blocks the source until the Publisher drops the oldest segment.
	queueCapacity = 160
	// clockToleranceDivisor lets a live source whose clock is up to 0.1% fast pass without delay.
	clockToleranceDivisor = 1000
)

// Source passes parts to emitPart until its input ends or emitPart returns an error.
type Source func(emitPart func(media.Part) error) error

// Outcome is the result of the parts of one segment.
type Outcome struct {
	// Rendition is empty except in PublishRenditions.
	Rendition string
	Size      int
	Duration  time.Duration
	// CompletedAt is that of the last part.
	CompletedAt time.Time
	// Number is 0 if a part was not acknowledged. Err then tells why.
	Number uint64
	Err    error
}

// PublishSource publishes source until it ends, ctx ends or the cluster rejects an upload
// permanently, and then ends the broadcast. The end of ctx is not an error. It does not wait for a
// source that is blocked in a read; such a source ends at its next call of emitPart.
// reportOutcome gets every segment that was due, including those that an early end leaves unsent.
func PublishSource(ctx context.Context, publisher *client.Publisher, source Source, reportOutcome func(Outcome)) error {
	uploadErr, sourceErr := uploadSource(ctx, publisher, source, reportOutcome)
	return closePublisher(ctx, publisher, uploadErr, sourceErr)
}

// PublishRenditions is PublishSource with a source for each rendition of publisher, by name. All must have equal segment durations.
// The first error ends all. reportOutcome gets the segments of every rendition, and its calls do not overlap.
func PublishRenditions(ctx context.Context, publisher *client.Publisher, sources map[string]Source, reportOutcome func(Outcome)) error {
	var reportMu sync.Mutex
	uploads, uploadContext := errgroup.WithContext(ctx)
	for name, source := range sources {
		uploads.Go(func() error {
			rendition, err := publisher.SelectRendition(name)
			if err != nil {
				return err
			}
			return cmp.Or(uploadSource(uploadContext, rendition, source, func(outcome Outcome) {
				reportMu.Lock()
				defer reportMu.Unlock()
				outcome.Rendition = name
				reportOutcome(outcome)
			}))
		})
	}
	return closePublisher(ctx, publisher, uploads.Wait(), nil)
}

// partUploader is a client.Publisher or one of its renditions.
type partUploader interface {
	PublishParts(ctx context.Context, parts <-chan client.Part, reportResult func(client.PartResult)) error
}

// uploadSource returns no error after the end of ctx.
func uploadSource(ctx context.Context, uploader partUploader, source Source, reportOutcome func(Outcome)) (uploadErr, sourceErr error) {
	sourceContext, cancel := context.WithCancel(ctx)
	queue := make(chan client.Part, queueCapacity)
	sourceResult := make(chan error, 1)
	go func() {
		defer close(queue)
		sourceResult <- paceSource(sourceContext, source, queue)
	}()
	outcomes := outcomeBuilder{reportOutcome: reportOutcome}
	err := uploader.PublishParts(ctx, queue, outcomes.addResult)
	cancel()
	for len(queue) > 0 {
		outcomes.addResult(client.PartResult{Part: <-queue, Err: errors.New("the broadcast ended before its upload")})
	}
	outcomes.finishSegment()
	if ctx.Err() == nil {
		if uploadErr = err; err == nil {
			sourceErr = <-sourceResult
		}
	}
	return uploadErr, sourceErr
}

func closePublisher(ctx context.Context, publisher *client.Publisher, uploadErr, sourceErr error) error {
	if uploadErr != nil {
		_ = publisher.Close(ctx) // A cause that rejects the upload usually rejects this request too.
		return uploadErr
	}
	return errors.Join(sourceErr, publisher.Close(context.WithoutCancel(ctx)))
}

func paceSource(ctx context.Context, source Source, queue chan<- client.Part) error {
	pacer, index := NewPacer(), uint64(0)
	return source(func(part media.Part) error {
		if !pacer.WaitUntilDue(ctx, part.Duration) {
			return ctx.Err()
		}
		select {
		case queue <- client.Part{IsIndependent: part.IsIndependent, IsLast: part.IsLast, Segment: client.Segment{
			Body: part.Body, Duration: part.Duration, ContentType: media.ContentTypeMPEGTS, Discontinuity: part.Discontinuity, CompletedAt: time.Now(),
			Index: index,
		}}:
			if part.IsLast {
				index++
			}
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	})
}

// outcomeBuilder joins the results of parts.
type outcomeBuilder struct {
	current       Outcome
	reportOutcome func(Outcome)
}

func (b *outcomeBuilder) addResult(result client.PartResult) {
	b.current = Outcome{
		Size: b.current.Size + len(result.Part.Body), Duration: b.current.Duration + result.Part.Duration, CompletedAt: result.Part.CompletedAt,
		Number: result.Number, Err: cmp.Or(b.current.Err, result.Err),
	}
	if result.Part.IsLast {
		b.finishSegment()
	}
}

func (b *outcomeBuilder) finishSegment() {
	if b.current.Size > 0 {
		b.reportOutcome(b.current)
	}
	b.current = Outcome{}
}
