package metadata

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata/store"
)

// PublishWindows states for lifetime that this server stores segments of streams. After a loss or
// a restore this leads fetches to the server. It never proves that a segment is absent.
func (c *StreamStore) PublishWindows(ctx context.Context, streams []string, lifetime time.Duration) error {
	for chunk := range slices.Chunk(streams, store.MaxBatchSize) {
		lease, err := c.etcd.GrantLease(ctx, lifetime)
		if err == nil {
			var writes []clientv3.Op
			for _, stream := range chunk {
				key := windowPrefix + stream + "/" + string(c.nodeID)
				// Only the expiry of a lease deletes the key, and a write with an expired lease fails.
				writes = append(writes, clientv3.OpTxn([]clientv3.Cmp{store.CompareNotChangedAfter(key, lease.Revision)},
					[]clientv3.Op{clientv3.OpPut(key, "", clientv3.WithLease(lease.ID))}, nil))
			}
			_, err = c.etcd.CommitOperations(ctx, writes...)
		}
		if err != nil {
			return fmt.Errorf("publish the windows of %d streams: %w", len(streams), err)
		}
	}
	return nil
}

// ListWindowServers returns the servers that have named stream in PublishWindows.
func (c *StreamStore) ListWindowServers(ctx context.Context, stream string) ([]cluster.NodeID, error) {
	prefix := windowPrefix + stream + "/"
	entries, _, err := c.etcd.ListPrefix(ctx, prefix)
	var ids []cluster.NodeID
	for _, entry := range entries {
		ids = append(ids, cluster.NodeID(strings.TrimPrefix(string(entry.Key), prefix)))
	}
	return ids, err
}
