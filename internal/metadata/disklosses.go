package metadata

import (
	"context"
	"strings"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata/store"
)

// ListDiskLosses returns when each server was last removed, or started without its earlier disk. It covers at least collectionInterval.
func (c *Membership) ListDiskLosses(ctx context.Context) (map[cluster.NodeID]time.Time, error) {
	entries, _, err := c.etcd.ListPrefix(ctx, store.DiskLossPrefix)
	losses := make(map[cluster.NodeID]time.Time)
	for _, entry := range entries {
		lostAt, err := store.DecodeValue[time.Time](entry.Key, entry.Value)
		if err != nil {
			return nil, err
		}
		losses[cluster.NodeID(strings.TrimPrefix(string(entry.Key), store.DiskLossPrefix))] = lostAt
	}
	return losses, err
}
