package metadata

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/timing"
)

// RepublishRecords writes records that this server holds to a fenced etcd, unless another server has
// written a later epoch. Directory nodes route by them, and a restore keeps them.
func (c *Client) RepublishRecords(ctx context.Context, records []StreamRecord) error {
	isFenced := clientv3.Compare(clientv3.Value(generationKey), "=", encodeValue(c.history.getHistory().fence))
	var writes []clientv3.Op
	for _, record := range records {
		prefix, encoded := republishedPrefix+record.Stream+"/", encodeValue(record)
		key := fmt.Sprintf("%s%020d", prefix, record.Epoch)
		isNewest := clientv3.Compare(clientv3.ModRevision(key), "=", 0).WithRange(clientv3.GetPrefixRangeEnd(prefix))
		writes = append(writes, clientv3.OpTxn([]clientv3.Cmp{isFenced, isNewest},
			[]clientv3.Op{clientv3.OpPut(key, encoded), clientv3.OpPut(activePrefix+record.Stream, encoded)}, nil))
	}
	if err := c.endpoints.commitInBatches(ctx, writes); err != nil {
		return fmt.Errorf("republish %d stream records: %w", len(records), err)
	}
	return nil
}

// listRestoredRecords waits until servers have stopped republishing, and returns the writes that bring
// the newest record of each stream into the next generation.
func (m *Maintenance) listRestoredRecords(ctx context.Context) ([]clientv3.Op, error) {
	var entries []*mvccpb.KeyValue
	for previousCount := -1; len(entries) != previousCount; {
		previousCount = len(entries)
		timing.SleepFor(ctx, LeaseRenewalInterval) // The list fails if ctx has ended.
		var err error
		if entries, _, err = m.client.listPrefix(ctx, republishedPrefix); err != nil {
			return nil, fmt.Errorf("list republished stream records: %w", err)
		}
	}
	writes := make(map[string]clientv3.Op)
	for _, entry := range entries { // Ascending by epoch for each stream.
		record, err := decodeStream(entry)
		if err != nil {
			return nil, err
		}
		record.Writer = Writer{}
		writes[record.Stream] = clientv3.OpPut(activePrefix+record.Stream, encodeValue(record))
	}
	return slices.Collect(maps.Values(writes)), nil
}
