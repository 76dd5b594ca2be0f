package metadata

import (
	"context"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/batching"
)

const (
	// batchDelay collects the takeovers that one timeout or one burst of replies starts.
	batchDelay = 5 * time.Millisecond
	// maxBatchSize pairs of operations stay below etcd's default limit of 128.
	maxBatchSize = 32
	// maxBatchBytes stays below etcd's default limit of 1.5 MiB for a request.
	maxBatchBytes = 1 << 20
	// maxBatchesInFlight covers all streams of a server at full scale.
	maxBatchesInFlight = 4
)

// batcher sends concurrent requests in one transaction. When a region fails, each survivor takes
// over dozens of streams at one instant.
type batcher struct {
	mode  accessMode
	queue *batching.Queue[[]clientv3.Op, transactionResult]
}

func newBatcher(client *Client, mode accessMode) *batcher {
	limits := batching.Limits{Delay: batchDelay, MaxBatchSize: maxBatchSize, MaxInFlightCount: maxBatchesInFlight}
	return &batcher{mode, batching.NewQueue(limits, func(ctx context.Context, requests [][]clientv3.Op) ([]transactionResult, error) {
		remaining, err := client.commitVerified(ctx, mode, slices.Concat(requests...)...)
		if err != nil {
			return nil, err
		}
		results := make([]transactionResult, len(requests))
		for index, operations := range requests {
			results[index] = remaining
			results[index].responses, remaining.responses = remaining.responses[:len(operations)], remaining.responses[len(operations):]
		}
		return results, nil
	})}
}

// commitOperations applies operations in a transaction that starts after the call. Writes with
// one key never share a transaction.
func (b *batcher) commitOperations(ctx context.Context, key string, operations ...clientv3.Op) (transactionResult, error) {
	request := batching.Request[[]clientv3.Op]{Input: operations, Size: computeBatchSize(operations...)}
	if b.mode == writeAccess {
		request.ComparedKeys, request.WrittenKeys = []string{key}, []string{key}
	}
	return b.queue.SubmitRequest(ctx, request)
}

// computeBatchSize returns the share of maxBatchSize that operations take, by their count or by their bytes.
func computeBatchSize(operations ...clientv3.Op) int {
	return max((len(operations)+1)/2, 1+countBytes(operations)/(maxBatchBytes/maxBatchSize))
}

func countBytes(operations []clientv3.Op) (byteCount int) {
	for _, operation := range operations {
		_, success, failure := operation.Txn()
		byteCount += len(operation.KeyBytes()) + len(operation.ValueBytes()) + countBytes(success) + countBytes(failure)
	}
	return byteCount
}

// splitWrites returns consecutive parts of writes that each fit into a transaction.
func splitWrites(writes []clientv3.Op) (batches [][]clientv3.Op) {
	size := maxBatchSize
	for _, write := range writes {
		writeSize := computeBatchSize(write)
		if size += writeSize; size > maxBatchSize {
			batches, size = append(batches, nil), writeSize
		}
		batches[len(batches)-1] = append(batches[len(batches)-1], write)
	}
	return batches
}
