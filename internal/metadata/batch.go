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
	request := batching.Request[[]clientv3.Op]{Input: operations, Size: (len(operations) + 1) / 2}
	if b.mode == writeAccess {
		request.ComparedKeys, request.WrittenKeys = []string{key}, []string{key}
	}
	return b.queue.SubmitRequest(ctx, request)
}
