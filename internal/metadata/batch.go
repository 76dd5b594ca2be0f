package metadata

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

const (
	// batchDelay collects the takeovers that one timeout or one burst of replies starts.
	batchDelay = 5 * time.Millisecond
	// maxBatchSize requests of up to two operations stay below etcd's default limit of 128.
	maxBatchSize = 32
)

// batcher sends concurrent requests in one transaction. When a region fails, each survivor takes
// over dozens of streams at one instant.
type batcher struct {
	client *Client
	mode   accessMode

	mu   sync.Mutex // Guards open, and the fields of a batch that say so.
	open *batch     // Nil if no batch accepts requests.
}

type batch struct {
	// Guarded by batcher.mu. keys and operations do not change once the batch is no longer open.
	keys        []string
	operations  []clientv3.Op
	waiterCount int

	cancel context.CancelFunc
	done   chan struct{}
	// Valid once done is closed.
	result transactionResult
	err    error
}

// commitOperations applies operations in a transaction that starts after the call. Requests with
// one key never share a transaction, because etcd refuses two writes of a key.
func (b *batcher) commitOperations(ctx context.Context, key string, operations ...clientv3.Op) (transactionResult, error) {
	b.mu.Lock()
	if b.open == nil || len(b.open.keys) == maxBatchSize || slices.Contains(b.open.keys, key) {
		b.open = b.startBatch(ctx)
	}
	joined, offset := b.open, len(b.open.operations)
	joined.keys, joined.operations = append(joined.keys, key), append(joined.operations, operations...)
	joined.waiterCount++
	b.mu.Unlock()
	defer b.leaveBatch(joined)

	select {
	case <-joined.done:
	case <-ctx.Done():
		return transactionResult{}, fmt.Errorf("etcd is unavailable: %w", ctx.Err())
	}
	result := joined.result
	if joined.err == nil {
		result.responses = result.responses[offset : offset+len(operations)]
	}
	return result, joined.err
}

// startBatch returns a batch that is sent after batchDelay. Its last waiter cancels it.
func (b *batcher) startBatch(ctx context.Context) *batch {
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	started := &batch{cancel: cancel, done: make(chan struct{})}
	time.AfterFunc(batchDelay, func() {
		defer close(started.done)
		b.mu.Lock()
		b.closeBatch(started)
		b.mu.Unlock()
		started.result, started.err = b.client.commitVerified(ctx, b.mode, started.operations...)
	})
	return started
}

func (b *batcher) leaveBatch(left *batch) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if left.waiterCount--; left.waiterCount == 0 {
		b.closeBatch(left)
		left.cancel()
	}
}

// closeBatch makes later requests start another batch. The caller holds b.mu.
func (b *batcher) closeBatch(closed *batch) {
	if b.open == closed {
		b.open = nil
	}
}
