package store

import (
	"context"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/batching"
	"bitlark.example/bitlark/internal/cluster"
)

const (
	// BatchDelay collects the takeovers that one timeout or one burst of replies starts.
	BatchDelay = 5 * time.Millisecond
	// MaxBatchSize pairs of operations stay below etcd's default limit of 128.
	MaxBatchSize = 32
	// MaxBatchBytes stays below etcd's default limit of 1.5 MiB for a request.
	MaxBatchBytes = 1 << 20
	// MaxBatchesInFlight covers all streams of a server at full scale.
	MaxBatchesInFlight = 4
	// maxDirectoryBatchesInFlight lets a directory node 300 ms from etcd's leader issue 250 keys a second.
	maxDirectoryBatchesInFlight = 16
)

// Batcher sends concurrent requests in one transaction. When a region fails, each survivor takes
// over dozens of streams at one instant.
type Batcher struct {
	mode  AccessMode
	queue *batching.Queue[[]clientv3.Op, TransactionResult]
}

func newBatcher(client *Conn, mode AccessMode, role cluster.Role) *Batcher {
	limits := batching.Limits{Delay: BatchDelay, MaxBatchSize: MaxBatchSize, MaxInFlightCount: MaxBatchesInFlight}
	if role == cluster.RoleDirectory {
		limits.MaxInFlightCount = maxDirectoryBatchesInFlight
	}
	return &Batcher{mode, batching.NewQueue(limits, func(ctx context.Context, requests [][]clientv3.Op) ([]TransactionResult, error) {
		if mode == WriteAccess {
			ctx = context.WithValue(ctx, coldStartCheckKey{}, client)
		}
		remaining, err := client.CommitVerified(ctx, mode, slices.Concat(requests...)...)
		if err != nil {
			return nil, err
		}
		results := make([]TransactionResult, len(requests))
		for index, operations := range requests {
			results[index] = remaining
			results[index].Responses, remaining.Responses = remaining.Responses[:len(operations)], remaining.Responses[len(operations):]
		}
		return results, nil
	})}
}

// CommitOperations applies operations in a transaction that starts after the call. Writes with
// one key never share a transaction.
func (b *Batcher) CommitOperations(ctx context.Context, key string, operations ...clientv3.Op) (TransactionResult, error) {
	request := batching.Request[[]clientv3.Op]{Input: operations, Size: ComputeBatchSize(operations...)}
	if b.mode == WriteAccess {
		request.ComparedKeys, request.WrittenKeys = []string{key}, []string{key}
	}
	return b.queue.SubmitRequest(ctx, request)
}

// ComputeBatchSize returns the share of MaxBatchSize that operations take, by their count or by their bytes.
func ComputeBatchSize(operations ...clientv3.Op) int {
	return max((len(operations)+1)/2, 1+countBytes(operations)/(MaxBatchBytes/MaxBatchSize))
}

func countBytes(operations []clientv3.Op) (byteCount int) {
	for _, operation := range operations {
		_, success, failure := operation.Txn()
		byteCount += len(operation.KeyBytes()) + len(operation.ValueBytes()) + countBytes(success) + countBytes(failure)
	}
	return byteCount
}

// SplitWrites returns consecutive parts of writes that each fit into a transaction.
func SplitWrites(writes []clientv3.Op) (batches [][]clientv3.Op) {
	size := MaxBatchSize
	for _, write := range writes {
		writeSize := ComputeBatchSize(write)
		size += writeSize
		if size > MaxBatchSize {
			batches, size = append(batches, nil), writeSize
		}
		batches[len(batches)-1] = append(batches[len(batches)-1], write)
	}
	return batches
}
