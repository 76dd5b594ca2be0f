package metadata

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/cluster"
)

// After a loss or a restore, no record tells where a stream is. Its servers then publish hints,
// which lead requests to them and never prove that something is absent.

// RepublishRecords writes the records of running epochs to a fenced etcd, for the directory nodes.
func (c *Client) RepublishRecords(ctx context.Context, records []StreamRecord) error {
	isFenced := []clientv3.Cmp{clientv3.Compare(clientv3.Value(generationKey), "=", encodeValue(c.history.getHistory().fence))}
	for chunk := range slices.Chunk(records, maxBatchSize) {
		var writes []clientv3.Op
		for _, record := range chunk {
			writes = append(writes, clientv3.OpPut(activePrefix+record.Stream, encodeValue(record)))
		}
		if _, err := c.endpoints.commitOperations(ctx, clientv3.OpTxn(isFenced, writes, nil)); err != nil {
			return fmt.Errorf("republish %d stream records: %w", len(records), err)
		}
	}
	return nil
}

// PublishWindows states for lifetime that this server stores segments of streams.
func (c *Client) PublishWindows(ctx context.Context, streams []string, lifetime time.Duration) error {
	for chunk := range slices.Chunk(streams, maxBatchSize) {
		_, err := callEtcd(ctx, c.endpoints, func(ctx context.Context, client *clientv3.Client) (*clientv3.TxnResponse, error) {
			lease, err := client.Grant(ctx, int64(lifetime.Seconds()))
			if err != nil {
				return nil, err
			}
			var writes []clientv3.Op
			for _, stream := range chunk {
				writes = append(writes, clientv3.OpPut(windowPrefix+stream+"/"+string(c.self.Load().ID), "", clientv3.WithLease(lease.ID)))
			}
			return client.Txn(ctx).Then(writes...).Commit()
		})
		if err != nil {
			return fmt.Errorf("publish the windows of %d streams: %w", len(streams), err)
		}
	}
	return nil
}

// ListWindowServers returns the servers that have named stream in PublishWindows.
func (c *Client) ListWindowServers(ctx context.Context, stream string) ([]cluster.NodeID, error) {
	prefix := windowPrefix + stream + "/"
	entries, _, err := c.listPrefix(ctx, prefix)
	var ids []cluster.NodeID
	for _, entry := range entries {
		ids = append(ids, cluster.NodeID(strings.TrimPrefix(string(entry.Key), prefix)))
	}
	return ids, err
}
