package metadata

import (
	"bytes"
	"context"
	"errors"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/timing"
)

// retainingServerCount servers retain each replacement of a key. With all of a large fleet, each loss
// of etcd's data would cause a write for every server and stream.
const retainingServerCount = 8

var errKeyNotNewer = errors.New("etcd has the same or a later key")

// ListRetainedKeys returns the value of Options.RetainedKeys for the next process. The map must not be modified.
func (c *Client) ListRetainedKeys() *map[string]StreamKey { return c.keys.listRetained() }

// RetainKey adds key to ListRetainedKeys, unless that has a later key of stream. The rank of this server does not matter.
func (c *Client) RetainKey(stream string, key StreamKey) {
	c.keys.mu.Lock()
	defer c.keys.mu.Unlock()
	c.keys.retainKey(stream, key)
	c.keys.retainKey(stream, c.keys.entries[stream].StreamKey)
}

func (c *Client) isKeyRetained(stream string) bool {
	self := c.self.Load()
	ownScore, higherCount := cluster.ComputeRendezvousScore(stream, self.ID), 0
	for _, server := range c.GetRoster().ListMembers(cluster.RoleServer, cluster.AllRegions) {
		if server.Live && cluster.ComputeRendezvousScore(stream, server.ID) > ownScore {
			if higherCount++; higherCount == retainingServerCount {
				return false
			}
		}
	}
	return self.Role == cluster.RoleServer
}

// buildKeyMerge returns a write of key that applies unless etcd has the same or a later Order. One without
// an Order applies only to a stream that has no key.
func buildKeyMerge(stream string, key StreamKey) clientv3.Op {
	isNotNewer := clientv3.Compare(clientv3.Value(orderPrefix+stream), ">", encodeValue(keyOrder(max(key.Order, 1)-1)))
	merge := clientv3.OpTxn([]clientv3.Cmp{isNotNewer}, nil, buildKeyWrites(stream, key))
	if key.Order == 0 && key.Digest != nil {
		return newConditionalWrite(digestPrefix+stream, 0, merge)
	}
	return merge
}

// buildKeyWriteBacks returns the writes of known keys to a fenced etcd. A key without an Order gets the lowest one, and
// replaces only a key from before its read.
func buildKeyWriteBacks(known map[string]keyEntry) (writes []clientv3.Op) {
	for stream, entry := range known {
		if entry.Order != 0 {
			writes = append(writes, buildKeyMerge(stream, entry.StreamKey))
		} else if entry.Digest != nil {
			conditions := []clientv3.Cmp{compareRevision(takedownPrefix+stream, 0), compareNotChangedAfter(digestPrefix+stream, entry.revision)}
			writes = append(writes, clientv3.OpTxn(conditions, []clientv3.Op{buildKeyMerge(stream, StreamKey{Digest: entry.Digest, Order: 1})}, nil))
		}
	}
	return writes
}

// revokeAmbiguousKeys replaces each of keys by a deletion if etcd has another key of the same Order, and returns their
// streams. 074a7c2 changes a key without its order, so either may be the revoked one.
func (m *Maintenance) revokeAmbiguousKeys(ctx context.Context, keys map[string]StreamKey) (streams []string, err error) {
	digests, _, digestErr := listValues[[]byte](ctx, m.client, digestPrefix)
	orders, _, orderErr := listValues[keyOrder](ctx, m.client, orderPrefix)
	if err := errors.Join(digestErr, orderErr); err != nil {
		return nil, err
	}
	for stream, key := range keys {
		digest, order := digests[stream], uint64(orders[stream])
		isRevokedByEarlierRestore := digest == nil && order == key.Order+1
		if key.Digest != nil && (isRevokedByEarlierRestore || (order == key.Order && digest != nil && !bytes.Equal(digest, key.Digest))) {
			keys[stream], streams = StreamKey{Order: key.Order + 1}, append(streams, stream)
		}
	}
	slices.Sort(streams)
	return streams, nil
}

// recoverKeys gives etcd the keys and revocations that it has lost and this node knows, until ctx ends.
func (c *Client) recoverKeys(ctx context.Context) {
	republishedFenceID, areRestored := "", false
	for ok := true; ok; ok = timing.WaitForTick(ctx, retryDelay) {
		switch current := c.history.getHistory().fence; {
		case current.ID != republishedFenceID:
			if c.endpoints.commitInGeneration(ctx, encodeValue(current), buildKeyWriteBacks(c.keys.listKnown())) == nil {
				republishedFenceID = current.ID
			}
		case current.ID == "" && !areRestored:
			areRestored = c.restoreRetainedKeys(ctx)
		}
	}
}

// restoreRetainedKeys writes the retained keys that the last restore lacks, because no server that has them was
// running. It reports whether none remains.
func (c *Client) restoreRetainedKeys(ctx context.Context) bool {
	floor := c.GetPosition().Generation.NumberFloor
	var group errgroup.Group
	group.SetLimit(maxBatchSize)
	for stream, key := range *c.keys.listRetained() {
		if key.Order >= floor {
			continue
		}
		group.Go(func() error {
			err := c.commitCommand(ctx, stream, commandRotateKey, func(current StreamKey) (streamChange, error) {
				if current.Order >= key.Order {
					return streamChange{}, errKeyNotNewer
				}
				return streamChange{key: &key, revokesKey: true}, nil
			})
			if errors.Is(err, errKeyNotNewer) {
				return nil
			}
			return err
		})
	}
	return group.Wait() == nil
}
