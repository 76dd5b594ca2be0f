package hlsupload

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/timing"
)

// The start of a run is a chain of calls to etcd: for its initialization sections, its variants and its broadcast. A far or slow
// etcd can answer each call in time although their sum exceeds saveTimeout, so each completed step starts that timeout again. So
// does each call that fails because etcd or the stream's holders are unavailable, because nobody repeats a file. A file that
// outlasts saveTimeout is held: it gets 503, and its attempts continue until maxHoldTime.

const (
	// maxHoldTime bounds the attempts of one file. A run's files are worthless without its section, which waits equally long.
	maxHoldTime = api.InitializationSectionTimeout
	// heldFileInterval follows the save of a held file. A rendition that caught up much faster would give the others gaps.
	heldFileInterval = 100 * time.Millisecond
)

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

// recordFailure takes the result of a call to etcd or to the stream's owner. context.Canceled is no sign of an outage:
// withSaveDeadline causes it, so each expired file would extend the deadlines of the others.
func (e *encoder) recordFailure(err error) {
	if problem, isProblem := errors.AsType[*api.Problem](err); err != nil && !errors.Is(err, context.Canceled) && (!isProblem || problem.Status == http.StatusServiceUnavailable) {
		e.recordOutage()
	}
}

func (e *encoder) recordOutage() { e.readState(func() { e.outageAt = time.Now() }) } // No request waits for this change.

// getOutageEnd returns the latest sign of an outage, or startedAt if that is later.
func (e *encoder) getOutageEnd(startedAt time.Time) (endedAt time.Time) {
	e.readState(func() { endedAt = timing.GetLater(startedAt, e.outageAt) })
	return endedAt
}

// getWaitStart returns the time from which the timeout of a wait since startedAt counts. It requires e.mu.
func (e *encoder) getWaitStart(startedAt time.Time) time.Time {
	return timing.GetLater(startedAt, timing.GetLater(e.steppedAt, e.outageAt))
}

// getSaveDeadline returns the current deadline of a request whose body has arrived at receivedAt.
func (e *encoder) getSaveDeadline(receivedAt time.Time) (deadline time.Time) {
	e.readState(func() {
		deadline = timing.GetEarlier(e.getWaitStart(receivedAt).Add(saveTimeout), receivedAt.Add(maxHoldTime))
	})
	return deadline
}

// withSaveDeadline returns a context that ends at getSaveDeadline, or at the deadline of response if the server has no memory to hold
// its body. Its own Deadline is that of ctx. The caller must not use response until it has called the returned function.
func (e *encoder) withSaveDeadline(ctx context.Context, receivedAt time.Time, response *detachableResponse) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	var timer sync.WaitGroup
	timer.Go(func() {
		defer cancel(context.DeadlineExceeded)
		isExtended := func() bool { return time.Now().Before(e.getSaveDeadline(receivedAt)) }
		if !timing.SleepFor(ctx, time.Until(response.getDeadline(receivedAt))) || !isExtended() || !response.upload.HoldBody() {
			return
		}
		e.service.holdRequest(response, "etcd or the servers of the stream are slow or unavailable")
		for timing.SleepFor(ctx, time.Until(e.getSaveDeadline(receivedAt))) && isExtended() {
		}
	})
	return ctx, func() { cancel(nil); timer.Wait() }
}
