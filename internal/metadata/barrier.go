package metadata

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/notify"
	"bitlark.example/bitlark/internal/timing"
)

const (
	progressRetryDelay = 25 * time.Millisecond
	// barrierInterval limits the etcd reads that lookups of unknown names can cause.
	barrierInterval = 10 * time.Millisecond
)

// watchBarrier lets callers wait until a watch has seen every change that preceded their call.
// All callers that arrive during one etcd read share the next one.
type watchBarrier struct {
	requested      chan struct{}
	progressNeeded chan struct{}

	mu             sync.Mutex // Guards the fields below.
	nextBatch      *barrierBatch
	runningSince   time.Time // The start of the batch in progress, or zero.
	seenRevision   int64
	targetRevision int64
	targetReached  chan struct{} // Nil without a target.
}

type barrierBatch struct {
	done chan struct{}
	err  error // Set before done is closed.
}

func newWatchBarrier() *watchBarrier {
	return &watchBarrier{requested: make(chan struct{}, 1), progressNeeded: make(chan struct{}, 1)}
}

// WaitForStreamWatch returns once the observer of WatchStreams has seen every swap that finished
// before the call. After a loss it waits for what etcd still has, and returns ErrHistoryLost,
// or an AwaitedError after a restore.
// It fails at once if etcd has been silent for longer than ctx has left.
func (c *Client) WaitForStreamWatch(ctx context.Context) error {
	if deadline, found := ctx.Deadline(); found {
		if delay := c.barrier.getDelay(); delay > time.Until(deadline) {
			return fmt.Errorf("wait for etcd: no answer for %v", delay.Round(time.Millisecond))
		}
	}
	batch := c.barrier.joinBatch()
	select {
	case <-batch.done:
		return batch.err
	case <-ctx.Done():
		return fmt.Errorf("wait for etcd: %w", ctx.Err())
	}
}

func (b *watchBarrier) getDelay() time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.runningSince.IsZero() {
		return 0
	}
	return time.Since(b.runningSince)
}

func (b *watchBarrier) joinBatch() *barrierBatch {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.nextBatch == nil {
		b.nextBatch = &barrierBatch{done: make(chan struct{})}
		b.requested <- struct{}{}
	}
	return b.nextBatch
}

func (c *Client) serveBarrier(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.barrier.requested:
		}
		c.barrier.mu.Lock()
		batch := c.barrier.nextBatch
		c.barrier.nextBatch, c.barrier.runningSince = nil, time.Now()
		c.barrier.mu.Unlock()
		batch.err = c.waitForCurrentRevision(ctx)
		c.barrier.mu.Lock()
		c.barrier.runningSince = time.Time{}
		c.barrier.mu.Unlock()
		close(batch.done)
		timing.SleepFor(ctx, barrierInterval)
	}
}

func (c *Client) waitForCurrentRevision(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	var reads []clientv3.Op
	floor := c.GetPosition().Generation.NumberFloor
	if floor > 0 {
		reads = append(reads, buildAwaitedCount(floor))
	}
	result, err := c.commitVerified(ctx, readAccess, reads...)
	var incompleteErr error
	if err == nil && len(reads) > 0 && result.responses[0].GetResponseRange().Count > 0 {
		incompleteErr = AwaitedError{floor}
	}
	if errors.Is(err, ErrHistoryLost) {
		result, err = c.commitMembership(ctx, readAccess, clientv3.OpGet(generationKey))
	}
	if err != nil {
		return err
	}
	select {
	case <-c.barrier.setTarget(result.revision):
		return cmp.Or(c.history.getHistory().loss, incompleteErr)
	case <-ctx.Done():
		return fmt.Errorf("stream watch has not reached etcd revision %d: %w", result.revision, ctx.Err())
	}
}

// setTarget returns a channel that is closed once the watch has seen revision.
func (b *watchBarrier) setTarget(revision int64) <-chan struct{} {
	reached := make(chan struct{})
	b.mu.Lock()
	b.targetRevision, b.targetReached = revision, reached
	b.mu.Unlock()
	if !b.advanceRevision(0) {
		notify.SendSignal(b.progressNeeded)
	}
	return reached
}

// advanceRevision records that the watch has seen revision, and reports whether no target is pending.
func (b *watchBarrier) advanceRevision(revision int64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.seenRevision = max(b.seenRevision, revision)
	if b.targetReached != nil && b.seenRevision >= b.targetRevision {
		close(b.targetReached)
		b.targetReached = nil
	}
	return b.targetReached == nil
}
