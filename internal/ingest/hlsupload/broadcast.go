package hlsupload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"bitlark.example/bitlark/internal/api"
)

const retryDelay = 250 * time.Millisecond

// selectBroadcast returns the broadcast of the current run, or a new ID if that is over. The new ID
// depends only on the records, so two servers that receive one file start one broadcast.
func (e *encoder) selectBroadcast(ctx context.Context) (string, error) {
	current := e.history.current
	if current.broadcastID != "" && current.broadcastID != e.closedBroadcastID {
		return current.broadcastID, nil
	}
	if err := e.endOtherBroadcast(ctx); err != nil {
		return "", err
	}
	return fmt.Sprintf("%s-%d", current.ID, e.history.stream.Epoch), nil
}

// endOtherBroadcast ends a live broadcast of an earlier run, and then returns errChanged.
func (e *encoder) endOtherBroadcast(ctx context.Context) error {
	if err := e.requireRecords(); err != nil {
		return err
	}
	if runID := parseRunID(e.history.stream.BroadcastID); !e.history.stream.Live || runID == "" || runID == e.history.current.ID {
		return nil
	}
	return cmp.Or(e.endLiveBroadcast(ctx), errChanged)
}

// endLiveBroadcast names the broadcast of the history, so it cannot end a later one, however late it is.
func (e *encoder) endLiveBroadcast(ctx context.Context) error {
	e.history.loadedAt, e.lastSave = time.Time{}, savedFile{}
	return e.service.options.Ingest.EndBroadcast(ctx, e.stream, e.key, e.history.stream.BroadcastID)
}

// endRun ends the current run after the file lastIndex, which may still be arriving. It ignores
// the playlist of an earlier run.
func (e *encoder) endRun(ctx context.Context, lastIndex uint64, receivedAt time.Time) error {
	var endedRunID string
	var lostCount uint64
	err := e.repeatStep(ctx, func() error {
		if err := e.refreshHistory(ctx, receivedAt); err != nil {
			return err
		}
		current := e.history.current
		if current == nil || current.ID != endedRunID || !current.hasEnded() {
			switch e.newDecision().judgeEnd(lastIndex, receivedAt) {
			case verdictWait:
				return errUndecided
			case verdictDrop:
				return nil
			}
		}
		if err := e.requireRecords(); err != nil {
			return err
		}
		if !current.hasEnded() {
			if endedRunID = current.ID; lastIndex >= current.getNextIndex() {
				lostCount = current.countMissing(lastIndex) + 1
			}
			record := e.history.buildRecord(nil)
			record.Runs[len(record.Runs)-1].EndIndex = &lastIndex
			return e.swapRecord(ctx, record)
		}
		if !e.history.stream.Live || parseRunID(e.history.stream.BroadcastID) == "" {
			return nil
		}
		return e.endLiveBroadcast(ctx)
	})
	if err == nil && lostCount > 0 {
		e.losses.reportLoss(lastIndex, lostCount)
	}
	return err
}

// getRetryDelay reports whether the operation that has returned err should be repeated, and when.
func getRetryDelay(err error) (delay time.Duration, isTransient bool) {
	problem, isProblem := errors.AsType[*api.Problem](err)
	switch {
	case err == nil:
		return 0, false
	case isProblem && problem.Type == api.ProblemBroadcastInterrupted:
		return 0, false // The file may be saved, so only the next one starts a new broadcast.
	case !isProblem, problem.Status == http.StatusServiceUnavailable, problem.Type == api.ProblemBroadcastEnded:
		return retryDelay, true
	case problem.Status == http.StatusTooManyRequests, problem.Type == api.ProblemStreamBusy:
		return max(retryDelay, problem.RetryAfter), true
	}
	return 0, false
}

func hasProblemType(err error, problemType api.ProblemType) bool {
	problem, isProblem := errors.AsType[*api.Problem](err)
	return isProblem && problem.Type == problemType
}
