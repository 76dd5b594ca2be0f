package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/notify"
	"bitlark.example/bitlark/internal/timing"
)

const (
	ProgressRetryDelay = 25 * time.Millisecond
	// barrierInterval limits the etcd reads that lookups of unknown names can cause.
	barrierInterval = 10 * time.Millisecond
	// maxBatchWait is how long a batch waits for the previous one. Far from etcd, a lookup has time for only one read.
	maxBatchWait = 100 * time.Millisecond
)

// WatchBarrier lets callers wait until a watch has seen every change that preceded their call.
// All callers that arrive between the starts of two etcd reads share the second.
type WatchBarrier struct {
	requested      chan struct{}
	progressNeeded chan struct{}

	mu             sync.Mutex // Guards the fields below.
	nextBatch      *barrierBatch
	runningBatches []*barrierBatch // Ascending by startedAt.
	seenRevision   int64
	// targets has the revision at which each channel is closed.
	targets map[chan struct{}]int64
}

type barrierBatch struct {
	startedAt time.Time
	done      chan struct{}
	err       error // Set before done is closed.
}

func NewWatchBarrier() *WatchBarrier {
	return &WatchBarrier{requested: make(chan struct{}, 1), progressNeeded: make(chan struct{}, 1), targets: make(map[chan struct{}]int64)}
}

func (b *WatchBarrier) getDelay() time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.runningBatches) == 0 {
		return 0
	}
	return time.Since(b.runningBatches[0].startedAt)
}

func (b *WatchBarrier) joinBatch() *barrierBatch {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.nextBatch == nil {
		b.nextBatch = &barrierBatch{done: make(chan struct{})}
		b.requested <- struct{}{}
	}
	return b.nextBatch
}

func (b *WatchBarrier) startBatch() *barrierBatch {
	b.mu.Lock()
	defer b.mu.Unlock()
	batch := b.nextBatch
	batch.startedAt, b.nextBatch, b.runningBatches = time.Now(), nil, append(b.runningBatches, batch)
	return batch
}

func (b *WatchBarrier) finishBatch(batch *barrierBatch, err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.runningBatches = slices.DeleteFunc(b.runningBatches, func(running *barrierBatch) bool { return running == batch })
	batch.err = err
	close(batch.done)
}

// ServeBarrier answers the callers of barrier.WaitForWatch until ctx ends.
func (c *Conn) ServeBarrier(ctx context.Context, barrier *WatchBarrier) {
	var reads sync.WaitGroup
	defer reads.Wait()
	for {
		select {
		case <-ctx.Done():
			return
		case <-barrier.requested:
		}
		batch := barrier.startBatch()
		reads.Go(func() { barrier.finishBatch(batch, c.waitForCurrentRevision(ctx, barrier)) })
		select {
		case <-batch.done:
			timing.SleepFor(ctx, barrierInterval)
		case <-time.After(maxBatchWait):
		}
	}
}

func (c *Conn) waitForCurrentRevision(ctx context.Context, barrier *WatchBarrier) error {
	ctx, cancel := context.WithTimeout(ctx, RequestTimeout)
	defer cancel()
	result, err := c.CommitVerified(ctx, ReadAccess)
	if errors.Is(err, ErrHistoryLost) {
		result, err = c.CommitMembership(ctx, ReadAccess, clientv3.OpGet(GenerationKey))
	}
	if err != nil {
		return err
	}
	reached := barrier.addTarget(result.Revision)
	defer barrier.removeTarget(reached)
	select {
	case <-reached:
		return c.CheckHistoryIntact()
	case <-ctx.Done():
		return fmt.Errorf("stream watch has not reached etcd revision %d: %w", result.Revision, ctx.Err())
	}
}

// addTarget returns a channel that is closed once the watch has seen revision.
func (b *WatchBarrier) addTarget(revision int64) chan struct{} {
	reached := make(chan struct{})
	b.mu.Lock()
	b.targets[reached] = revision
	b.mu.Unlock()
	if !b.advanceRevision(0) {
		notify.SendSignal(b.progressNeeded)
	}
	return reached
}

func (b *WatchBarrier) removeTarget(reached chan struct{}) {
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.targets, reached)
}

// resetRevision precedes a list, whose revision may be lower than the seen one. b may be nil.
func (b *WatchBarrier) resetRevision() {
	if b != nil {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.seenRevision = 0
	}
}

// advanceRevision records that the watch has seen revision, and reports whether no target is pending.
func (b *WatchBarrier) advanceRevision(revision int64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.seenRevision = max(b.seenRevision, revision)
	for reached, target := range b.targets {
		if b.seenRevision >= target {
			close(reached)
			delete(b.targets, reached)
		}
	}
	return len(b.targets) == 0
}

// WaitForWatch returns once the watch has seen every change that preceded the call. It fails at once if etcd
// has been silent for longer than ctx has left.
func (b *WatchBarrier) WaitForWatch(ctx context.Context) error {
	if deadline, found := ctx.Deadline(); found {
		if delay := b.getDelay(); delay > time.Until(deadline) {
			return fmt.Errorf("wait for etcd: no answer for %v", delay.Round(time.Millisecond))
		}
	}
	batch := b.joinBatch()
	select {
	case <-batch.done:
		return batch.err
	case <-ctx.Done():
		return fmt.Errorf("wait for etcd: %w", ctx.Err())
	}
}
