package metadata

import (
	"context"
	"fmt"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata/store"
	"bitlark.example/bitlark/internal/timing"
)

const (
	// collectionKey has the time of the last garbage collection, which modifies it before it deletes any key. So a
	// write that requires a collectable key to be absent also requires this key to be unchanged; see write.go.
	collectionKey = store.KeyRoot + "collection"
	// collectionInterval is the least time for which an unchanged key of commandPrefix, store.RemovalPrefix or store.WriterPrefix stays.
	collectionInterval      = 30 * 24 * time.Hour
	collectionCheckInterval = time.Hour
)

// RunGarbageCollection deletes the keys that have outlived their purpose, until ctx ends. Any number of nodes may run it.
func (c *Client) RunGarbageCollection(ctx context.Context) error {
	for timing.SleepFor(ctx, collectionCheckInterval) {
		if err := c.CollectGarbage(ctx, time.Now()); err != nil && ctx.Err() == nil {
			c.logger.Warn("etcd's unused keys are not deleted", "error", err)
		}
	}
	return nil
}

// CollectGarbage deletes the collectable keys that have not changed since the previous collection, if now is at
// least collectionInterval after that. The next collection deletes what an interrupted one has left.
func (c *Client) CollectGarbage(ctx context.Context, now time.Time) error {
	current, err := c.etcd.ReadBatched(ctx, collectionKey)
	if err != nil {
		return err
	}
	collectedAt, err := store.DecodeRead[time.Time](current[collectionKey])
	if err != nil || now.Sub(collectedAt) < collectionInterval {
		return err
	}
	horizon, prefixes := store.GetModRevision(current[collectionKey]), []string{commandPrefix, store.RemovalPrefix, store.DiskLossPrefix}
	writes := []clientv3.Op{clientv3.OpPut(collectionKey, store.EncodeValue(now))}
	// The checkpoint of a stopped server may prove a rollback, and the horizon would excuse its absence.
	servers := c.GetRoster().ListMembers(cluster.RoleServer, cluster.AllRegions)
	if horizon > 0 && c.isRegistered() && !slices.ContainsFunc(servers, func(server cluster.Member) bool { return !server.Live }) {
		prefixes, writes = append(prefixes, store.WriterPrefix), append(writes, clientv3.OpPut(store.HorizonKey, store.EncodeHorizon(horizon)))
	}
	// Another copy of this transaction, or another node, may have started the collection. Either has modified collectionKey.
	result, err := c.etcd.CommitVerified(ctx, store.WriteAccess, clientv3.OpTxn(current.CompareUnchanged(), writes, nil),
		clientv3.OpGet(collectionKey))
	if err != nil || store.GetValue(result.Responses[1]) != store.EncodeValue(now) {
		return err
	}
	for _, prefix := range prefixes {
		if err := c.deleteKeysBefore(ctx, prefix, horizon); err != nil {
			return fmt.Errorf("delete the keys of %s before revision %d: %w", prefix, horizon, err)
		}
	}
	return nil
}

// deleteKeysBefore deletes the keys below prefix whose last change precedes revision.
func (c *Client) deleteKeysBefore(ctx context.Context, prefix string, revision int64) error {
	entries, _, err := c.etcd.ListPrefix(ctx, prefix)
	if err != nil {
		return err
	}
	var deletions []clientv3.Op
	for _, entry := range entries {
		if entry.ModRevision < revision {
			deletions = append(deletions, store.NewConditionalWrite(string(entry.Key), entry.ModRevision, clientv3.OpDelete(string(entry.Key))))
		}
	}
	for _, batch := range store.SplitWrites(deletions) { // One transaction at a time leaves etcd's capacity to failovers.
		if _, err := c.etcd.CommitVerified(ctx, store.WriteAccess, batch...); err != nil {
			return err
		}
	}
	return nil
}
