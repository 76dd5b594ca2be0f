package metadata

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"bitlark.example/bitlark/internal/timing"
)

const (
	// minTakedownOrder is the order of a takedown of 074a7c2 that etcd lacks. It exceeds the order 1 that the keys of that
	// release get from RunKeyMigration, which may run first, and is below that of every key from RotateKey.
	minTakedownOrder = 2
	// maxOrderReadCount keeps a transaction below etcd's limit of 128 operations.
	maxOrderReadCount = 125
	// maxConcurrentKeyBatchCount lets a server check 4,000 keys, or write 576, in one round trip to etcd.
	maxConcurrentKeyBatchCount = 32
)

// recoverKeys gives etcd the keys and revocations that it has lost and this node knows, until ctx ends.
func (c *Client) recoverKeys(ctx context.Context) {
	republishedFenceID, areRestored := "", false
	for ok := true; ok; ok = timing.WaitForTick(ctx, retryDelay) {
		switch current := c.history.getHistory().fence; {
		case current.ID != republishedFenceID:
			if c.republishKeys(ctx, current) == nil {
				republishedFenceID = current.ID
			}
		case current.ID == "" && !areRestored:
			areRestored = c.restoreRetainedKeys(ctx) == nil
		}
	}
}

// keyWriteBack is the state of restoreRetainedKeys.
type keyWriteBack struct {
	// takedowns are those of Options.KeyTable.
	takedowns map[string]Takedown

	lock *semaphore.Weighted // Serializes the calls, and guards the fields below.
	// storedOrders has an order that etcd is known to have reached, by stream.
	storedOrders map[string]uint64
	isComplete   bool
}

func newKeyWriteBack(takedowns map[string]Takedown) *keyWriteBack {
	return &keyWriteBack{takedowns: takedowns, lock: semaphore.NewWeighted(1), storedOrders: make(map[string]uint64)}
}

// restoreRetainedKeys writes the keys and deletions that the last restore lacks, because no server that has them was
// running. After an error, the next call continues with what is missing.
func (c *Client) restoreRetainedKeys(ctx context.Context) error {
	state := c.keyWriteBack
	if err := state.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer state.lock.Release(1)
	if state.isComplete {
		return nil
	}
	keys, err := c.listKeysBeforeRestore(ctx)
	if err != nil {
		return err
	}
	// etcd has nearly all keys of a server that ran during the restore, and a batch of reads is larger than one of writes.
	if err := state.processMissingKeys(ctx, keys, maxOrderReadCount, c.listStoredStreams); err != nil {
		return fmt.Errorf("read the orders of %d stream keys: %w", len(keys), err)
	}
	replaceKeys := func(ctx context.Context, streams []string, keys map[string]StreamKey) ([]string, error) {
		return streams, c.replaceOlderKeys(ctx, streams, keys)
	}
	if err := state.processMissingKeys(ctx, keys, maxReplacementCount, replaceKeys); err != nil {
		return fmt.Errorf("write back %d stream keys: %w", len(keys), err)
	}
	state.isComplete, state.storedOrders = true, nil
	return nil
}

// keyBatchFunc returns those of streams for which etcd has reached the Order in keys.
type keyBatchFunc func(ctx context.Context, streams []string, keys map[string]StreamKey) (storedStreams []string, err error)

// processMissingKeys deletes from keys those that etcd is known to have, and calls processBatch concurrently for the others. It requires s.lock.
func (s *keyWriteBack) processMissingKeys(ctx context.Context, keys map[string]StreamKey, batchSize int, processBatch keyBatchFunc) error {
	maps.DeleteFunc(keys, func(stream string, key StreamKey) bool { return key.Order <= s.storedOrders[stream] })
	var storedOrdersMutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(maxConcurrentKeyBatchCount)
	// Servers with the same keys form the same batches, so a conflict means that the whole batch is stored.
	for streams := range slices.Chunk(slices.Sorted(maps.Keys(keys)), batchSize) {
		group.Go(func() error {
			storedStreams, err := processBatch(ctx, streams, keys)
			if err != nil {
				return err
			}
			storedOrdersMutex.Lock()
			defer storedOrdersMutex.Unlock()
			for _, stream := range storedStreams {
				s.storedOrders[stream] = keys[stream].Order
			}
			return nil
		})
	}
	return group.Wait()
}

// listKeysBeforeRestore returns the latest key or deletion of each stream that has a retained key, or a retained takedown
// that etcd lacks. It omits those from after the last restore.
func (c *Client) listKeysBeforeRestore(ctx context.Context) (map[string]StreamKey, error) {
	floor, keys := c.GetPosition().Generation.NumberFloor, make(map[string]StreamKey)
	for stream, entry := range c.GetKeyTable().listEntries() {
		keys[stream] = entry.Key
	}
	takedowns, laterOrders := c.keyWriteBack.takedowns, make(map[string]uint64)
	for stream, takedown := range takedowns {
		if order := max(takedown.KeyOrder, minTakedownOrder); order > keys[stream].Order {
			laterOrders[stream] = order
		}
	}
	if floor > 0 && len(laterOrders) > 0 {
		stored, _, err := listValues[Takedown](ctx, c, takedownPrefix)
		if err != nil {
			return nil, err
		}
		for stream, order := range laterOrders {
			if takedowns[stream].Epoch > stored[stream].Epoch {
				keys[stream] = StreamKey{Order: order}
			}
		}
	}
	maps.DeleteFunc(keys, func(_ string, key StreamKey) bool {
		return floor == 0 || key.Order >= StreamKey{}.computeNextOrder(floor)
	})
	return keys, nil
}

// readOlderOrders returns the revision of the stored order, or 0, of each of streams for which etcd has not reached the Order in keys.
func (c *Client) readOlderOrders(ctx context.Context, streams []string, keys map[string]StreamKey) (map[string]int64, error) {
	var reads []clientv3.Op
	for _, stream := range streams {
		reads = append(reads, clientv3.OpGet(orderPrefix+stream))
	}
	current, err := c.commitVerified(ctx, readAccess, reads...)
	if err != nil {
		return nil, err
	}
	orderRevisions := make(map[string]int64)
	for index, stream := range streams {
		order, err := decodeRead[keyOrder](current.responses[index])
		if err != nil {
			return nil, err
		}
		if uint64(order) < keys[stream].Order {
			orderRevisions[stream] = getModRevision(current.responses[index])
		}
	}
	return orderRevisions, nil
}

// listStoredStreams is a keyBatchFunc for up to maxOrderReadCount streams. It writes nothing.
func (c *Client) listStoredStreams(ctx context.Context, streams []string, keys map[string]StreamKey) ([]string, error) {
	orderRevisions, err := c.readOlderOrders(ctx, streams, keys)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(slices.Clone(streams), func(stream string) bool {
		_, isOlder := orderRevisions[stream]
		return isOlder
	}), nil
}

// replaceOlderKeys gives each of up to maxReplacementCount streams its element of keys, unless etcd has the same or a later Order.
func (c *Client) replaceOlderKeys(ctx context.Context, streams []string, keys map[string]StreamKey) error {
	for {
		orderRevisions, err := c.readOlderOrders(ctx, streams, keys)
		if err != nil || len(orderRevisions) == 0 {
			return err
		}
		var writes []streamWrite
		for _, stream := range slices.Sorted(maps.Keys(orderRevisions)) {
			key, conditions := keys[stream], []clientv3.Cmp{compareRevision(orderPrefix+stream, orderRevisions[stream])}
			writes = append(writes, streamWrite{stream, streamChange{conditions: conditions, writes: buildKeyWrites(stream, key), key: &key}})
		}
		if revisions, err := c.commitReplacements(ctx, writes); err != nil || revisions[0] != 0 {
			return err
		}
	}
}
