package hlsupload

import (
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
	if err := e.endLiveBroadcast(ctx); err != nil {
		return err
	}
	// Directly after an end, ListUploads needs a read of etcd too.
	if stream, record, err := e.fetchRecords(ctx, requiredRecordTimeout); err == nil {
		e.reuseWindow(ctx, stream, record)
	}
	return errChanged
}

// endLiveBroadcast names the broadcast of the history, so it cannot end a later one, however late it is.
func (e *encoder) endLiveBroadcast(ctx context.Context) error {
	e.invalidateHistory()
	return e.service.options.Ingest.EndBroadcast(ctx, e.stream, e.key, e.history.stream.BroadcastID)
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
