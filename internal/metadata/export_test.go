package metadata

import (
	"context"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/cluster"
)

// CountWriterKeys returns the number of writers that have a key in etcd.
func (m *Maintenance) CountWriterKeys(ctx context.Context) (int, error) {
	entries, _, err := m.client.listPrefix(ctx, writerPrefix)
	return len(entries), err
}

// IsSubscribed reports whether a relay updates the roster.
func (c *Client) IsSubscribed() bool { return c.isSubscribed.Load() }

// RegisterLargeFleet stores the members stopped-0 and up, which have no leases.
func (c *Client) RegisterLargeFleet(ctx context.Context) error {
	var writes []clientv3.Op
	for index := range largeFleetMemberCount {
		id := fmt.Sprint("stopped-", index)
		writes = append(writes, clientv3.OpPut(memberPrefix+id, encodeValue(cluster.Member{ID: cluster.NodeID(id)})))
	}
	return c.endpoints.commitInBatches(ctx, writes)
}

// SkipUnchangedRaids calls skipUnchangedRevisions for the raids.
func (c *Client) SkipUnchangedRaids(ctx context.Context, revision int64, raidCount int) int64 {
	return c.skipUnchangedRevisions(ctx, raidPrefix, revision, raidCount)
}

// ExpireKnownServers ends the lifetime of the retained servers ids.
func (c *Client) ExpireKnownServers(ids ...cluster.NodeID) {
	c.retained.mu.Lock()
	defer c.retained.mu.Unlock()
	c.retained.keepServers(ids, -knownServerLifetime)
}

// RepublishKeys calls republishKeys for the current fence.
func (c *Client) RepublishKeys(ctx context.Context) error {
	return c.republishKeys(ctx, c.history.getHistory().fence)
}
