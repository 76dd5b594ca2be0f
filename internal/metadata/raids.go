package metadata

import (
	"context"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/api"
)

const raidPrefix = keyRoot + "raids/" // Each is bound to a lease of its own.

// StoreRaid replaces the raid of stream. etcd deletes it after lifetime.
func (c *Client) StoreRaid(ctx context.Context, stream string, raid api.Raid, lifetime time.Duration) error {
	lease, err := callEtcd(ctx, c.endpoints, func(ctx context.Context, client *clientv3.Client) (*clientv3.LeaseGrantResponse, error) {
		return client.Grant(ctx, int64(lifetime.Seconds())+1)
	})
	if err == nil {
		_, err = c.endpoints.commitOperations(ctx, clientv3.OpPut(raidPrefix+stream, encodeValue(raid), clientv3.WithLease(lease.ID)))
	}
	if err != nil {
		return fmt.Errorf("store raid of stream %q: %w", stream, err)
	}
	return nil
}

// DeleteRaid deletes the raid of stream, if it has one.
func (c *Client) DeleteRaid(ctx context.Context, stream string) error {
	if _, err := c.endpoints.commitOperations(ctx, clientv3.OpDelete(raidPrefix+stream)); err != nil {
		return fmt.Errorf("delete raid of stream %q: %w", stream, err)
	}
	return nil
}

// WatchRaids calls observe with all raids, by source stream, after each change until ctx ends.
func (c *Client) WatchRaids(ctx context.Context, observe func(map[string]api.Raid)) {
	followValues(ctx, c, raidPrefix, observe)
}
