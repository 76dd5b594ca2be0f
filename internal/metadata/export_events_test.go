package metadata

import (
	"context"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/metadata/store"
)

// WriteOutbox stores one outbox entry for each of events.
func (c *Client) WriteOutbox(ctx context.Context, events []api.Event) error {
	var groups []clientv3.Op
	for group := range slices.Chunk(events, deletionGroupSize) {
		var writes []clientv3.Op
		for _, event := range group {
			writes = append(writes, buildOutboxWrites(event.Time, event.Stream, event)...)
		}
		groups = append(groups, clientv3.OpTxn(nil, writes, nil))
	}
	_, err := c.etcd.CommitVerified(ctx, store.WriteAccess, groups...)
	return err
}
