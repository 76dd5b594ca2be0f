package recovery

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/metadata/store"
	"bitlark.example/bitlark/internal/timing"
)

const (
	// mergeLockKey has the lease of the merging process. It only keeps others from interrupting the merge:
	// each write of a merge depends on its fence.MergeID.
	mergeLockKey = KeyPrefix + "merge-lock"
	// restoreResultPrefix has the RestoreResult of the last restore, which may have finished after its command.
	restoreResultPrefix = store.KeyRoot + "restore-result/"
	chunkBytes          = store.MaxBatchBytes / 2
)

// mergeIfComplete finishes the restore if status has a request and no missing server, unless another process is merging.
func (m *machine) mergeIfComplete(ctx context.Context, status Status) error {
	if status.Phase < PhaseCollecting || status.MissingCount > 0 {
		return nil
	}
	if err := status.checkBackupCluster(); err != nil {
		return err
	}
	if lock, err := m.etcd.ReadKey(ctx, mergeLockKey); err != nil || lock.Count > 0 {
		return err
	}
	lease, err := m.etcd.GrantLease(ctx, store.LeaseTTLSeconds*time.Second)
	if err != nil {
		return err
	}
	defer m.etcd.RevokeLease(context.WithoutCancel(ctx), lease.ID)
	merging := status.fence
	merging.MergeID = rand.Text()
	conditions := append(status.compareUnchanged(), store.CompareRevision(mergeLockKey, 0),
		store.CompareRevision(status.getMissingKey(""), 0).WithPrefix())
	isStarted, err := m.etcd.ReplaceGeneration(ctx, conditions, store.EncodeValue(merging),
		clientv3.OpPut(mergeLockKey, "", clientv3.WithLease(lease.ID)), clientv3.OpDelete(restoreResultPrefix, clientv3.WithPrefix()))
	if !isStarted {
		return err
	}
	var renewals sync.WaitGroup
	defer renewals.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	renewals.Go(func() {
		for timing.SleepFor(ctx, store.LeaseRenewalInterval) {
			_, _ = m.etcd.RenewLease(ctx, lease.ID) // After an expiry another process repeats the merge.
		}
	})
	if err := m.mergeReports(ctx, status.round, store.EncodeValue(merging)); err != nil && !errors.Is(err, store.ErrGenerationChanged) {
		return fmt.Errorf("merge the reports and the backup: %w", err)
	}
	return nil
}

// mergeReports starts the generation that current requests, while store.GenerationKey has mergingValue. It may follow an interrupted call.
func (m *machine) mergeReports(ctx context.Context, current round, mergingValue string) error {
	backup, err := readLargeValue[json.RawMessage](ctx, m, getBackupPrefix(current.request.ID))
	if err != nil {
		return fmt.Errorf("read the stored backup: %w", err)
	}
	stored, err := m.etcd.CommitOperations(ctx, buildClusterIDRead())
	if err != nil {
		return err
	}
	clusterID, err := current.request.selectClusterID(decodeClusterIDs(stored.Responses[0]))
	if err != nil {
		return err
	}
	// Another volume may have assigned numbers between the request and the last cold start.
	generation := store.Generation{
		ID: clusterID + ClusterIDSeparator + current.request.ID, MinNumber: max(current.request.MinNumber, current.coldStartMinimum),
	}
	writes, ambiguousStreams, err := m.node.MergeContents(ctx, backup, generation.MinNumber, mergingValue)
	if err != nil {
		return err
	}
	writes = append(writes, buildLargeValueWrites(restoreResultPrefix, RestoreResult{
		Generation: generation, AmbiguousStreams: ambiguousStreams,
	})...)
	if err := m.etcd.CommitInGeneration(ctx, mergingValue, writes); err != nil {
		return fmt.Errorf("write the stream records: %w", err)
	}
	deletions := []clientv3.Op{clientv3.OpDelete(store.HorizonKey)}
	// No node requires a checkpoint of an earlier generation.
	for _, prefix := range []string{KeyPrefix, store.RepublishedPrefix, store.WriterPrefix} {
		deletions = append(deletions, clientv3.OpDelete(prefix, clientv3.WithPrefix()))
	}
	_, err = m.etcd.ReplaceGeneration(ctx, []clientv3.Cmp{store.CompareGeneration(mergingValue)}, store.EncodeValue(generation), deletions...)
	return err
}

func (m *machine) readRestoreResult(ctx context.Context, current store.Generation) (RestoreResult, error) {
	result, err := readLargeValue[RestoreResult](ctx, m, restoreResultPrefix)
	if err == nil && result.Generation != current {
		err = ErrNoRestore
	}
	return result, err
}

// buildLargeValueWrites returns the writes of value below the empty prefix. value may exceed etcd's limit for a request.
func buildLargeValueWrites(prefix string, value any) (writes []clientv3.Op) {
	for chunk := range slices.Chunk([]byte(store.EncodeValue(value)), chunkBytes) {
		key := fmt.Sprintf("%s%08d", prefix, len(writes))
		writes = append(writes, store.NewConditionalWrite(key, 0, clientv3.OpPut(key, string(chunk))))
	}
	return writes
}

// readLargeValue returns the value of buildLargeValueWrites, or ErrNoRestore if prefix is empty. It reads one chunk with each request.
func readLargeValue[Value any](ctx context.Context, m *machine, prefix string) (value Value, err error) {
	var encoded []byte
	for index := 0; ; index++ {
		chunk, err := m.etcd.ReadKey(ctx, fmt.Sprintf("%s%08d", prefix, index))
		switch {
		case err != nil:
			return value, err
		case chunk.Count > 0:
			encoded = append(encoded, chunk.Kvs[0].Value...)
		case index == 0:
			return value, ErrNoRestore
		default:
			return store.DecodeValue[Value]([]byte(prefix), encoded)
		}
	}
}
