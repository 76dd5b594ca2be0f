package metadata

import (
	"context"

	"golang.org/x/sync/errgroup"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/timing"
)

// RetainKeysInUse adds the keys in use to ListRetainedKeys. A restore may have ended the fence before this node wrote them back.
func (c *Client) RetainKeysInUse() {
	for stream, entry := range c.keys.listKnown() {
		if entry.isInUse {
			c.RetainKey(stream, entry.StreamKey)
		}
	}
}

// initializeRetainedKeys gives a server with a new data-dir the earlier replacements of keys, because it may succeed the servers that have them.
// A later process repeats a copy that has not finished.
func (c *Client) initializeRetainedKeys(ctx context.Context) {
	if c.self.Load().Role != cluster.RoleServer || !c.retained.isKeyCopyPending.Load() || c.WaitForRegistration(ctx) != nil {
		return
	}
	for ok := true; ok; ok = timing.SleepFor(ctx, LeaseRenewalInterval) {
		if !c.IsHistoryLost() && c.retainReplacedKeys(ctx) == nil && ctx.Err() == nil {
			c.retained.isKeyCopyPending.Store(false)
			return
		}
	}
}

// retainReplacedKeys retains this server's share of the keys whose order etcd has stored more than once, and of those
// from before the last restore, which stores even a replacement only once.
func (c *Client) retainReplacedKeys(ctx context.Context) error {
	orders, _, err := c.listPrefix(ctx, orderPrefix)
	if err != nil {
		return err
	}
	retained, floor := *c.keys.listRetained(), c.GetPosition().Generation.NumberFloor
	reads, readContext := errgroup.WithContext(ctx)
	reads.SetLimit(maxBatchSize)
	for _, entry := range orders {
		stream := string(entry.Key[len(orderPrefix):])
		// Orders compare as strings. Order 1 is that of a migrated key of 074a7c2.
		precedesRestore := string(entry.Value) > encodeValue(keyOrder(1)) && string(entry.Value) < encodeValue(keyOrder(floor))
		if (entry.Version == 1 && !precedesRestore) || retained[stream].Order != 0 || readContext.Err() != nil || !c.isKeyRetained(stream) {
			continue
		}
		reads.Go(func() error {
			err := c.LoadKey(readContext, stream)
			if entry, _ := c.keys.getEntry(stream); err == nil {
				c.RetainKey(stream, entry.StreamKey)
			}
			return err
		})
	}
	return reads.Wait()
}
