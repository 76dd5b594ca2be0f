package metadata

import (
	"context"
	"fmt"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/metadata/store"
)

// StoreRaid replaces the raid of stream. etcd deletes it after lifetime. The error is an *api.Problem if
// a takedown has ended the stream's last broadcast.
func (c *CommandStore) StoreRaid(ctx context.Context, stream string, raid api.Raid, lifetime time.Duration) error {
	err := c.commitCommand(ctx, stream, commandStoreRaid, func(KeyEntry) (streamChange, error) {
		record, err := c.streams.GetStream(ctx, stream)
		if err != nil {
			return streamChange{}, err
		}
		if record.NeedsKey {
			return streamChange{}, api.NewOfflineProblem(stream)
		}
		lease, err := c.etcd.GrantLease(ctx, lifetime+time.Second)
		if err != nil {
			return streamChange{}, err
		}
		writes := buildOutboxWrites(time.Now(), stream, api.Event{Type: api.EventRaidAnnounced, To: raid.To, SwitchAt: raid.SwitchAt})
		return streamChange{
			writes: append(writes, clientv3.OpPut(store.RaidPrefix+stream, store.EncodeValue(raid), clientv3.WithLease(lease.ID))),
		}, nil
	})
	if err != nil {
		return fmt.Errorf("store raid of stream %q: %w", stream, err)
	}
	return nil
}

// DeleteRaid deletes the raid of stream, if it has one.
func (c *CommandStore) DeleteRaid(ctx context.Context, stream string) error {
	err := c.commitCommand(ctx, stream, commandDeleteRaid, func(KeyEntry) (streamChange, error) {
		writes := append(buildOutboxWrites(time.Now(), stream, api.Event{Type: api.EventRaidCanceled}),
			clientv3.OpDelete(store.RaidPrefix+stream))
		hasNoRaid := []clientv3.Cmp{store.CompareRevision(store.RaidPrefix+stream, 0)}
		return streamChange{writes: []clientv3.Op{clientv3.OpTxn(hasNoRaid, nil, writes)}}, nil
	})
	if err != nil {
		return fmt.Errorf("delete raid of stream %q: %w", stream, err)
	}
	return nil
}

// ListRaids returns all raids, by source stream. The read is linearizable.
func (c *CommandStore) ListRaids(ctx context.Context) (map[string]api.Raid, error) {
	entries, _, err := c.etcd.ListPrefix(ctx, store.RaidPrefix)
	raids := make(map[string]api.Raid, len(entries))
	for _, entry := range entries {
		if raid, err := store.DecodeValue[api.Raid](entry.Key, entry.Value); err == nil { // WatchRaids logs the others.
			raids[strings.TrimPrefix(string(entry.Key), store.RaidPrefix)] = raid
		}
	}
	return raids, err
}

// WatchRaids calls observe with all raids, by source stream, after each change until ctx ends.
func (c *CommandStore) WatchRaids(ctx context.Context, observe func(map[string]api.Raid)) {
	store.FollowValues(ctx, c.etcd, store.RaidPrefix, observe)
}
