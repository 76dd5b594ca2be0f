package hlsupload

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/ingest"
	"bitlark.example/bitlark/internal/timing"
)

const (
	// broadcastPrefix marks the broadcasts that any server's HLS ingest may continue or end.
	broadcastPrefix = "hls-"
	retryDelay      = 250 * time.Millisecond
)

// submitUpload retries upload until it is saved, is rejected for good, or ctx ends. With isRestart
// it first replaces the current broadcast.
func (e *encoder) submitUpload(ctx context.Context, upload ingest.Upload, isRestart bool) (result ingest.Result, err error) {
	if isRestart {
		if err := e.closeBroadcast(ctx, upload.Key); err != nil {
			return ingest.Result{}, err
		}
		e.service.restartCount.Inc()
	}
	hasUnknownOutcome := false
	err = retryOperation(ctx, func() (err error) {
		if err := e.selectBroadcast(ctx); err != nil {
			return err
		}
		upload.BroadcastID = e.broadcastID
		result, err = e.service.options.Ingest.UploadSegment(ctx, upload)
		if hasProblemType(err, api.ProblemBroadcastEnded) || hasProblemType(err, api.ProblemBroadcastInterrupted) || hasProblemType(err, api.ProblemStreamBusy) {
			e.broadcastID = ""
		}
		result.Created = result.Created || hasUnknownOutcome
		hasUnknownOutcome = hasUnknownOutcome || hasProblemType(err, api.ProblemUnavailable)
		return err
	})
	return result, err
}

// selectBroadcast sets an empty e.broadcastID to the live HLS broadcast, or else to a new ID.
// That ID depends only on the record, so two servers that receive one file start one broadcast.
func (e *encoder) selectBroadcast(ctx context.Context) error {
	if e.broadcastID != "" {
		return nil
	}
	record, err := e.service.options.Metadata.GetStream(ctx, e.stream)
	if err != nil {
		return fmt.Errorf("read the record of stream %s: %w", e.stream, err)
	}
	e.broadcastID = record.BroadcastID
	if !record.Live || !strings.HasPrefix(record.BroadcastID, broadcastPrefix) {
		e.broadcastID = broadcastPrefix + strconv.FormatUint(record.Epoch, 10)
	}
	return nil
}

// endBroadcast ends the broadcast after the file lastIndex, which may still be arriving.
func (e *encoder) endBroadcast(ctx context.Context, key string, lastIndex uint64) error {
	queued, err := e.sequencer.addTicket(lastIndex+1, true)
	if err != nil {
		return err
	}
	defer e.sequencer.removeTicket(queued)
	if _, err := e.sequencer.waitForTurn(ctx, queued, false); err != nil {
		return err
	}
	e.losses.recordEnd(ctx, lastIndex)
	e.broadcastID = "" // Another server may have started a later broadcast.
	return e.closeBroadcast(ctx, key)
}

// closeBroadcast ends e.broadcastID, or the live HLS broadcast if that is empty. A restart must not
// end a later broadcast, which another server has started for the same restart.
func (e *encoder) closeBroadcast(ctx context.Context, key string) error {
	return retryOperation(ctx, func() error {
		if err := e.selectBroadcast(ctx); err != nil {
			return err
		}
		if err := e.service.options.Ingest.EndBroadcast(ctx, e.stream, key, e.broadcastID); err != nil {
			return err
		}
		e.broadcastID, e.previous, e.skipped, e.repeatCount, e.losses.savedNumber = "", nil, skippedRange{}, 0, 0
		e.sequencer.setNextIndex(0)
		return nil
	})
}

// retryOperation repeats operation until it succeeds, fails for good, or ctx ends.
func retryOperation(ctx context.Context, operation func() error) error {
	for {
		err := operation()
		delay := retryDelay
		problem, isProblem := errors.AsType[*api.Problem](err)
		switch {
		case err == nil:
			return nil
		case isProblem && problem.Type == api.ProblemBroadcastInterrupted:
			return err // The file may be saved, so only the next one starts a new broadcast.
		case !isProblem, problem.Status == http.StatusServiceUnavailable, problem.Type == api.ProblemBroadcastEnded:
		case problem.Status == http.StatusTooManyRequests, problem.Type == api.ProblemStreamBusy:
			delay = max(delay, problem.RetryAfter)
		default:
			return err
		}
		if !timing.SleepFor(ctx, delay) {
			return err
		}
	}
}

func hasProblemType(err error, problemType api.ProblemType) bool {
	problem, isProblem := errors.AsType[*api.Problem](err)
	return isProblem && problem.Type == problemType
}
