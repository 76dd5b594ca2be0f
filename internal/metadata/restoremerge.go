package metadata

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/timing"
)

const (
	// mergeLockKey has the lease of the merging process. It only keeps others from interrupting the merge:
	// each write of a merge depends on its fence.MergeID.
	mergeLockKey = recoveryPrefix + "merge-lock"
	// restoreResultPrefix has the RestoreResult of the last restore, which may have finished after its command.
	restoreResultPrefix = keyRoot + "restore-result/"
	chunkBytes          = maxBatchBytes / 2
)

// mergeIfComplete finishes the restore if status has a request and no missing server, unless another process is merging.
func (c *Client) mergeIfComplete(ctx context.Context, status RecoveryStatus) error {
	if status.Phase < PhaseCollecting || status.MissingCount > 0 {
		return nil
	}
	if lock, err := c.endpoints.readKey(ctx, mergeLockKey); err != nil || lock.Count > 0 {
		return err
	}
	lease, err := c.endpoints.grantLease(ctx, leaseTTLSeconds*time.Second)
	if err != nil {
		return err
	}
	defer c.revokeLease(context.WithoutCancel(ctx), lease.ID)
	merging := status.round.fence
	merging.MergeID = rand.Text()
	conditions := append(status.round.compareUnchanged(), compareRevision(mergeLockKey, 0), compareRevision(status.round.getMissingKey(""), 0).WithPrefix())
	isStarted, err := c.replaceGeneration(ctx, conditions, encodeValue(merging),
		clientv3.OpPut(mergeLockKey, "", clientv3.WithLease(lease.ID)), clientv3.OpDelete(restoreResultPrefix, clientv3.WithPrefix()))
	if !isStarted {
		return err
	}
	var renewals sync.WaitGroup
	defer renewals.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	renewals.Go(func() {
		for timing.SleepFor(ctx, LeaseRenewalInterval) {
			_, _ = c.renewLease(ctx, lease.ID) // After an expiry another process repeats the merge.
		}
	})
	if err := c.mergeReports(ctx, status.round, encodeValue(merging)); err != nil && !errors.Is(err, errGenerationChanged) {
		return fmt.Errorf("merge the reports and the backup: %w", err)
	}
	return nil
}

// mergeReports starts the generation that current requests, while generationKey has mergingValue. It may follow an interrupted call.
func (c *Client) mergeReports(ctx context.Context, current round, mergingValue string) error {
	backup, err := readLargeValue[Backup](ctx, c, getBackupPrefix(current.request.ID))
	if err != nil {
		return fmt.Errorf("read the stored backup: %w", err)
	}
	// Another volume may have assigned numbers between the request and the last cold start.
	generation := Generation{ID: current.request.ID, NumberFloor: max(current.request.NumberFloor, current.coldStartFloor)}
	takedowns, ambiguousStreams, err := c.mergeKeysAndTakedowns(ctx, backup, mergingValue)
	if err != nil {
		return err
	}
	writes, err := c.buildRecordWrites(ctx, generation.NumberFloor, backup, takedowns)
	if err != nil {
		return fmt.Errorf("read the stream records: %w", err)
	}
	writes = append(writes, buildLargeValueWrites(restoreResultPrefix, RestoreResult{Generation: generation, AmbiguousStreams: ambiguousStreams})...)
	if err := c.endpoints.commitInGeneration(ctx, mergingValue, writes); err != nil {
		return fmt.Errorf("write the stream records: %w", err)
	}
	deletions := []clientv3.Op{clientv3.OpDelete(horizonKey)}
	for _, prefix := range []string{recoveryPrefix, republishedPrefix, writerPrefix} { // No node requires a checkpoint of an earlier generation.
		deletions = append(deletions, clientv3.OpDelete(prefix, clientv3.WithPrefix()))
	}
	_, err = c.replaceGeneration(ctx, []clientv3.Cmp{compareGeneration(mergingValue)}, encodeValue(generation), deletions...)
	return err
}

func (c *Client) readRestoreResult(ctx context.Context, current Generation) (RestoreResult, error) {
	result, err := readLargeValue[RestoreResult](ctx, c, restoreResultPrefix)
	if err == nil && result.Generation != current {
		err = ErrNoRestore
	}
	return result, err
}

// buildLargeValueWrites returns the writes of value below the empty prefix. value may exceed etcd's limit for a request.
func buildLargeValueWrites(prefix string, value any) (writes []clientv3.Op) {
	for chunk := range slices.Chunk([]byte(encodeValue(value)), chunkBytes) {
		key := fmt.Sprintf("%s%08d", prefix, len(writes))
		writes = append(writes, newConditionalWrite(key, 0, clientv3.OpPut(key, string(chunk))))
	}
	return writes
}

// readLargeValue returns the value of buildLargeValueWrites, or ErrNoRestore if prefix is empty. It reads one chunk with each request.
func readLargeValue[Value any](ctx context.Context, c *Client, prefix string) (value Value, err error) {
	var encoded []byte
	for index := 0; ; index++ {
		chunk, err := c.endpoints.readKey(ctx, fmt.Sprintf("%s%08d", prefix, index))
		switch {
		case err != nil:
			return value, err
		case chunk.Count > 0:
			encoded = append(encoded, chunk.Kvs[0].Value...)
		case index == 0:
			return value, ErrNoRestore
		default:
			return decodeValue[Value]([]byte(prefix), encoded)
		}
	}
}
