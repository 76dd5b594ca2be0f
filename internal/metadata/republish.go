package metadata

import (
	"context"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/metadata/store"
)

// RepublishRecords writes records that this server holds to a fenced etcd, for the merge of a restore.
// Directory nodes route by each of them, unless etcd shows a later epoch or a takedown.
func (c *StreamStore) RepublishRecords(ctx context.Context, records []StreamRecord) error {
	for batch := range slices.Chunk(records, store.MaxBatchSize) {
		if err := c.republishBatch(ctx, batch); err != nil {
			return fmt.Errorf("republish %d stream records: %w", len(records), err)
		}
	}
	return nil
}

func (c *StreamStore) republishBatch(ctx context.Context, records []StreamRecord) error {
	var reads, writes []clientv3.Op
	for _, record := range records {
		reads = append(append(reads, buildStreamReads(record.Stream)...), clientv3.OpGet(takedownPrefix+record.Stream))
	}
	stored, err := c.etcd.CommitOperations(ctx, reads...)
	if err != nil {
		return err
	}
	for index, record := range records {
		responses := stored.Responses[3*index:]
		current, err := c.decodeStreamReads(record.Stream, responses[:2])
		if err != nil {
			return err
		}
		takedown, err := store.DecodeRead[Takedown](responses[2])
		if err != nil {
			return err
		}
		// The holders may have crashed just after this swap. A live successor of an ended record may have ended long ago.
		if current.Revision != 0 && !current.Retired && current.Epoch == record.Epoch+1 && (record.Live || !current.Live) {
			record = current
		}
		prefix, encoded := store.RepublishedPrefix+record.Stream+"/", store.EncodeValue(record)
		key := fmt.Sprintf("%s%020d", prefix, record.Epoch)
		puts := []clientv3.Op{clientv3.OpPut(key, encoded)}
		if record.Epoch > max(takedown.Epoch, c.keys.GetKeyTable().GetEntry(record.Stream).Takedown.Epoch) &&
			(current.Revision == 0 || record.Epoch > current.getHistory().ClosedEpoch) {
			puts = append(puts, clientv3.OpPut(activePrefix+record.Stream, encoded))
		}
		isNewest := store.CompareRevision(key, 0).WithRange(clientv3.GetPrefixRangeEnd(prefix))
		writes = append(writes, clientv3.OpTxn([]clientv3.Cmp{isNewest}, puts, nil))
	}
	return c.etcd.CommitInGeneration(ctx, store.EncodeValue(c.etcd.GetHistory().Fence.ClearMergeID()), writes)
}
