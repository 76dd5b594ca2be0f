package hlsupload

import (
	"context"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/timing"
)

// After an outage, the predecessors of a file can be a backlog at another server. So the wait for them starts again whenever
// the stream has advanced, and it lasts until that server has had recoveryTimeout to notice the end of the outage.

// recoveryTimeout covers a key check that spans the outage, and the start of a run.
const recoveryTimeout = 10 * time.Second

// predecessorWait is the wait of one request for an earlier file that this server lacks.
type predecessorWait struct {
	run *run
	own *ticket
	// startedAt is zero until the owner has missed the predecessor.
	startedAt time.Time
	// newestNumber is that of the newest file in the rendition of own, at checkedAt.
	newestNumber uint64
	checkedAt    time.Time
	isBlocked    func() bool
}

// startWait does not count listingTime, which the predecessor has had too.
func (w *predecessorWait) startWait(ctx context.Context, listingTime time.Duration) {
	w.startedAt = time.Now().Add(-listingTime)
	w.checkedAt = w.startedAt
	w.isBlocked = sync.OnceValue(func() bool { return w.run.hasBlockedPredecessor(ctx, w.own) })
}

// recordMiss follows each attempt whose predecessor was not saved.
func (w *predecessorWait) recordMiss(ctx context.Context) {
	if w.startedAt.IsZero() {
		w.startWait(ctx, w.own.listingTime)
		w.readProgress(ctx)
	}
}

// readProgress reports whether the rendition has got a file since the last call.
func (w *predecessorWait) readProgress(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, optionalRecordTimeout)
	defer cancel()
	newest, _, _ := w.run.findNewestUpload(ctx, w.run.getRunID(""), w.own.rendition) // The backlog may begin with an earlier run.
	hasAdvanced := newest.Number > w.newestNumber
	w.newestNumber = max(w.newestNumber, newest.Number)
	return hasAdvanced
}

// shouldContinue reports whether the predecessor may still be saved.
func (w *predecessorWait) shouldContinue(ctx context.Context) bool {
	return w.startedAt.IsZero() || w.mayHaveBacklog(ctx) || w.isBlocked()
}

// mayHaveBacklog reports whether another server may be saving earlier files. It must follow recordMiss.
func (w *predecessorWait) mayHaveBacklog(ctx context.Context) bool {
	if time.Since(w.checkedAt) >= reorderTimeout {
		if w.checkedAt = time.Now(); w.readProgress(ctx) {
			w.startWait(ctx, 0)
			w.run.recordOutage()
		}
	}
	return time.Since(w.startedAt) < reorderTimeout || w.run.isRecovering()
}

// recordRecovery follows a wait for etcd that other servers may have had too.
func (e *encoder) recordRecovery() { e.readState(func() { e.recoveredAt = time.Now() }) }

// isRecovering reports whether another server may not have begun to save the files that it holds.
func (e *encoder) isRecovering() bool {
	var recoveredAt time.Time
	e.readState(func() { recoveredAt = e.recoveredAt })
	return time.Since(timing.GetLater(recoveredAt, *e.service.restoredAt.Load())) < recoveryTimeout
}
