package metadata

import (
	"context"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata/store"
)

// CountWriterKeys returns the number of writers that have a key in etcd.
func (m *Maintenance) CountWriterKeys(ctx context.Context) (int, error) {
	entries, _, err := m.client.etcd.ListPrefix(ctx, store.WriterPrefix)
	return len(entries), err
}

// IsSubscribed reports whether a relay updates the roster.
func (c *Client) IsSubscribed() bool { return c.isSubscribed.Load() }

// RegisterLargeFleet stores the members stopped-0 and up, which have no leases.
func (c *Client) RegisterLargeFleet(ctx context.Context) error {
	var writes []clientv3.Op
	for index := range largeFleetMemberCount {
		id := fmt.Sprint("stopped-", index)
		writes = append(writes, clientv3.OpPut(store.MemberPrefix+id, store.EncodeValue(cluster.Member{ID: cluster.NodeID(id)})))
	}
	return c.etcd.CommitInBatches(ctx, writes)
}

// SkipUnchangedRaids calls SkipUnchangedRevisions for the raids.
func (c *Client) SkipUnchangedRaids(ctx context.Context, revision int64, raidCount int) int64 {
	return c.etcd.SkipUnchangedRevisions(ctx, store.RaidPrefix, revision, raidCount)
}

// ExpireKnownServers ends the lifetime of the retained servers ids.
func (c *Client) ExpireKnownServers(ids ...cluster.NodeID) {
	c.Membership.retained.mu.Lock()
	defer c.Membership.retained.mu.Unlock()
	c.Membership.retained.keepServers(ids, -knownServerLifetime)
}

// RepublishKeys calls republishKeys for the current fence.
func (c *Client) RepublishKeys(ctx context.Context) error {
	return c.republishKeys(ctx, c.etcd.GetHistory().Fence)
}
