package metadata

import (
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/zeebo/xxh3"
	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/metadata/store"
	"bitlark.example/bitlark/internal/recovery"
)

const (
	// keyCopyPrefix has the KeyEntries that nodes write back to a fenced etcd, in chunks that are named by their
	// digest. Nearly all nodes have the same table, so a fleet stores it once, and each node checks that in one read.
	keyCopyPrefix   = recovery.KeyPrefix + "keys/"
	tableCopyPrefix = keyCopyPrefix + "table/"
	// usedKeyCopyPrefix has the keys in use that no table has.
	usedKeyCopyPrefix = keyCopyPrefix + "used/"
	// chunkBucketCount limits a difference between two tables to the chunks of one bucket.
	chunkBucketCount = 64
	// maxChunkLength entries stay far below store.MaxBatchBytes.
	maxChunkLength = 512
)

// encodeChunks returns the encoded chunks of entries, by their etcd key below prefix.
func encodeChunks(prefix string, entries KeyEntries, bucketCount uint64) map[string]string {
	buckets, chunks := make(map[uint64]KeyEntries), make(map[string]string)
	for stream, entry := range entries {
		index := xxh3.HashString(stream) % bucketCount
		if buckets[index] == nil {
			buckets[index] = make(KeyEntries)
		}
		buckets[index][stream] = entry
	}
	for _, bucket := range buckets {
		for _, chunk := range splitKeyEntries(bucket, maxChunkLength) {
			encoded := store.EncodeValue(chunk)
			chunks[prefix+formatDigest(encoded)] = encoded
		}
	}
	return chunks
}

func formatDigest(encoded string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(encoded))) }

// computeTableDigest ignores the first keys among entries.
func computeTableDigest(entries KeyEntries) string {
	entries = maps.Clone(entries)
	maps.DeleteFunc(entries, func(_ string, entry KeyEntry) bool { return entry.isFirstKey() })
	return formatDigest(store.EncodeValue(entries))
}

// republishKeys returns nil once the etcd with the fence current has this node's keys in use and its table. The former
// come first, because few nodes have them.
func (c *KeyStore) republishKeys(ctx context.Context, current store.Fence) error {
	table, used := c.GetKeyTable().listEntries(), make(KeyEntries)
	for stream, key := range c.cache.listUsedKeys() {
		if entry := migrateCurrentEntry(KeyEntry{Key: key}, table[stream].Takedown); entry.Key.Order > table[stream].Key.Order {
			used[stream] = entry
		}
	}
	ownPrefix := usedKeyCopyPrefix + string(c.nodeID) + "/"
	if err := c.writeMissingChunks(ctx, current, ownPrefix, encodeChunks(ownPrefix, used, 1)); err != nil {
		return fmt.Errorf("write back %d stream keys in use: %w", len(used), err)
	}
	if err := c.writeMissingChunks(ctx, current, tableCopyPrefix, encodeChunks(tableCopyPrefix, table, chunkBucketCount)); err != nil {
		return fmt.Errorf("write back %d replaced keys and takedowns: %w", len(table), err)
	}
	return nil
}

// writeMissingChunks writes one transaction of random chunks after each read, so nodes with equal tables share the work.
func (c *KeyStore) writeMissingChunks(ctx context.Context, current store.Fence, prefix string, chunks map[string]string) error {
	for len(chunks) > 0 {
		storedKeys, err := c.listChunkKeys(ctx, prefix)
		if err != nil {
			return err
		}
		for _, key := range storedKeys {
			delete(chunks, key)
		}
		var writes []clientv3.Op
		for key, encoded := range chunks {
			writes = append(writes, store.NewConditionalWrite(key, 0, clientv3.OpPut(key, encoded)))
		}
		if len(writes) == 0 {
			break
		}
		rand.Shuffle(len(writes), func(a, b int) { writes[a], writes[b] = writes[b], writes[a] })
		if err := c.etcd.CommitInGeneration(ctx, store.EncodeValue(current), store.SplitWrites(writes)[0]); err != nil {
			return err
		}
	}
	return nil
}

func (c *KeyStore) listChunkKeys(ctx context.Context, prefix string) (keys []string, err error) {
	stored, err := c.etcd.ReadKey(ctx, prefix, clientv3.WithPrefix(), clientv3.WithKeysOnly())
	if err != nil {
		return nil, fmt.Errorf("list %s: %w", prefix, err)
	}
	for _, entry := range stored.Kvs {
		keys = append(keys, string(entry.Key))
	}
	return keys, nil
}

// MergeKeyCopies merges the tables that nodes have written to a fenced etcd into this node's. It reads only the
// chunks that differ from its own.
func (c *KeyStore) MergeKeyCopies(ctx context.Context) error {
	f := c.keyFollower
	if err := f.catchUpLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer f.catchUpLock.Release(1)
	if f.mergedCopies == nil {
		f.mergedCopies = make(map[string]bool)
		for key := range encodeChunks(tableCopyPrefix, f.table.listEntries(), chunkBucketCount) {
			f.mergedCopies[key] = true
		}
	}
	storedKeys, err := c.listChunkKeys(ctx, tableCopyPrefix)
	if err != nil {
		return err
	}
	return c.readChunks(ctx, slices.DeleteFunc(storedKeys, func(key string) bool { return f.mergedCopies[key] }),
		func(key string, entries KeyEntries) {
			f.table.MergeEntries(entries)
			f.mergedCopies[key] = true
		})
}

// readChunks calls observe with the chunk of each of keys.
func (c *KeyStore) readChunks(ctx context.Context, keys []string, observe func(key string, entries KeyEntries)) error {
	for batch := range slices.Chunk(keys, store.MaxBatchSize) {
		var reads []clientv3.Op
		for _, key := range batch {
			reads = append(reads, clientv3.OpGet(key))
		}
		stored, err := c.etcd.CommitOperations(ctx, reads...)
		if err != nil {
			return err
		}
		for index, read := range stored.Responses {
			entries, err := store.DecodeRead[KeyEntries](read)
			if err != nil {
				return err
			}
			if entries == nil { // Only the end of a fence deletes a chunk.
				return store.ErrGenerationChanged
			}
			observe(batch[index], entries)
		}
	}
	return nil
}

// mergeKeyCopies returns the merge of copies, and the ascending streams whose key it has revoked for lack of an order.
func mergeKeyCopies(copies ...KeyEntries) (merged KeyEntries, ambiguousStreams []string) {
	merged = make(KeyEntries)
	for _, entries := range copies {
		for stream, entry := range entries {
			merged[stream] = mergeKeyEntries(merged[stream], entry)
		}
	}
	for _, entries := range copies {
		for stream, entry := range entries {
			if isKeyAmbiguous(entry, merged[stream]) {
				ambiguousStreams = append(ambiguousStreams, stream)
			}
		}
	}
	slices.Sort(ambiguousStreams)
	return merged, slices.Compact(ambiguousStreams)
}

// mergeKeysAndTakedowns stores the latest key, takedown and access of each stream among etcd, backup and the copies that nodes have
// written back. It returns all takedowns and recovery.RestoreResult.AmbiguousStreams. It fails if store.GenerationKey loses
// generationValue, and may be repeated.
func (c *KeyStore) mergeKeysAndTakedowns(
	ctx context.Context, backup Backup, generationValue string,
) (map[string]Takedown, []string, error) {
	stored, revision, err := c.listKeyEntries(ctx)
	if err != nil {
		return nil, nil, err
	}
	copies := []KeyEntries{
		stored, addAccessVersions(BuildKeyEntries(buildStreamKeys(backup.KeyDigests, backup.KeyOrders), backup.Takedowns), backup.AccessVersions),
	}
	chunkKeys, err := c.listChunkKeys(ctx, keyCopyPrefix)
	if err == nil {
		err = c.readChunks(ctx, chunkKeys, func(_ string, entries KeyEntries) { copies = append(copies, entries) })
	}
	if err != nil {
		return nil, nil, err
	}
	merged, ambiguousStreams := mergeKeyCopies(copies...)
	var writes []clientv3.Op
	for stream, entry := range merged {
		if !entry.isEqual(stored[stream]) {
			writes = append(writes, buildEntryWrite(stream, entry, revision))
		}
		merged[stream] = migrateCurrentEntry(entry, entry.Takedown)
	}
	change := clientv3.OpPut(revocationKey, store.EncodeValue(keyChange{TableDigest: computeTableDigest(merged)}))
	writes = append(writes, clientv3.OpTxn([]clientv3.Cmp{store.CompareNotChangedAfter(revocationKey, revision)}, []clientv3.Op{change}, nil))
	return selectTakedowns(merged), ambiguousStreams, c.etcd.CommitInGeneration(ctx, generationValue, writes)
}

// buildEntryWrite returns a write of entry that applies unless the order or the access of stream has changed after revision.
func buildEntryWrite(stream string, entry KeyEntry, revision int64) clientv3.Op {
	writes := buildKeyWrites(stream, entry.Key)
	if entry.Takedown.Epoch != 0 {
		writes = append(writes, clientv3.OpPut(takedownPrefix+stream, store.EncodeValue(entry.Takedown)))
	}
	conditions := []clientv3.Cmp{store.CompareNotChangedAfter(orderPrefix+stream, revision)}
	if entry.Access != 0 {
		conditions, writes = append(conditions, store.CompareNotChangedAfter(accessPrefix+stream, revision)),
			append(writes, buildAccessWrite(stream, entry.Access))
	}
	return clientv3.OpTxn(conditions, writes, nil)
}
