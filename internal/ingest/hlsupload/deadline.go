package hlsupload

import (
	"context"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/timing"
)

// The start of a run is a chain of calls to etcd: for its initialization sections, its variants and its broadcast. A far or slow
// etcd can answer each call in time although their sum exceeds saveTimeout, so each completed step starts that timeout again. In an
// outage no step completes.

// countStartSteps returns how many steps of its run's start record shows.
func countStartSteps(record metadata.EncoderRecord) int {
	stepCount := len(record.InitSections) + len(record.Renditions)
	for _, rendition := range record.Renditions {
		if rendition.BitrateBps > 0 {
			stepCount++
		}
	}
	if record.Variant.FilePattern != "" {
		stepCount++
	}
	return stepCount
}

// getSaveDeadline returns the current deadline of a request whose body has arrived at receivedAt.
func (e *encoder) getSaveDeadline(receivedAt time.Time) time.Time {
	var steppedAt time.Time
	e.readState(func() { steppedAt = e.steppedAt })
	return receivedAt.Add(min(timing.GetLater(receivedAt, steppedAt).Sub(receivedAt)+saveTimeout, api.InitializationSectionTimeout))
}

// withSaveDeadline returns a context that ends at getSaveDeadline. Its own Deadline is that of ctx.
func (e *encoder) withSaveDeadline(ctx context.Context, receivedAt time.Time) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for timing.SleepFor(ctx, time.Until(e.getSaveDeadline(receivedAt))) {
			if !time.Now().Before(e.getSaveDeadline(receivedAt)) {
				cancel(context.DeadlineExceeded)
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}
