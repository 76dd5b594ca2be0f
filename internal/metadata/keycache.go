package metadata

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/timing"
)

const keyIdleTimeout = 3 * time.Minute

// keyCache holds the keys that were recently used or replaced. It observes revocationKey.
type keyCache struct {
	// isRetained reports whether this node retains the replacements of the key of stream.
	isRetained func(stream string) bool

	mu      sync.Mutex // Guards the fields below.
	entries map[string]keyEntry
	// retained outlasts the entries and the process, for a loss of etcd's data.
	retained map[string]StreamKey
	// retainedCopy is nil after each change of retained.
	retainedCopy *map[string]StreamKey
	// resetRevision is the latest up to which the watch may have missed revocations.
	resetRevision      int64
	revocationKeyCount int
	// writeBackEndRevision is the lowest known revision at which the last restore awaited no server, or 0.
	writeBackEndRevision int64
}

type keyEntry struct {
	StreamKey
	// revoked is an earlier key, which needs no read to be refused.
	revoked StreamKey
	// revision is one at which etcd had StreamKey.
	revision int64
	// readAt is the start of the latest read.
	readAt, usedAt time.Time
	// isInUse is true if the node has verified the key or owns the stream.
	isInUse bool
}

func newKeyCache(retained map[string]StreamKey, isRetained func(string) bool) *keyCache {
	cache := &keyCache{isRetained: isRetained, entries: make(map[string]keyEntry), retained: make(map[string]StreamKey)}
	maps.Copy(cache.retained, retained)
	return cache
}

// getEntry also reports whether the watch has covered all revisions after that of the entry.
func (k *keyCache) getEntry(stream string) (entry keyEntry, isWatched bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	entry = k.entries[stream]
	return entry, entry.revision >= k.resetRevision
}

func (k *keyCache) recordWriteBackEnd(revision int64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.writeBackEndRevision = min(cmp.Or(k.writeBackEndRevision, revision), revision)
}

// isAfterWriteBack reports whether the wait for the servers of the last restore is known to have ended by revision.
func (k *keyCache) isAfterWriteBack(revision int64) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.writeBackEndRevision != 0 && revision >= k.writeBackEndRevision
}

// markInUse keeps the entry of stream for keyIdleTimeout.
func (k *keyCache) markInUse(stream string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if entry, found := k.entries[stream]; found {
		entry.usedAt, entry.isInUse = time.Now(), true
		k.entries[strings.Clone(stream)] = entry
	}
}

// storeKey records that stream had key at revision. readAt is the start of that read, or zero.
func (k *keyCache) storeKey(stream string, key StreamKey, revision int64, readAt time.Time) {
	k.mu.Lock()
	defer k.mu.Unlock()
	entry := k.entries[stream]
	// A revision can have a read and a later replacement, because members commit transactions in groups.
	if cmp.Or(cmp.Compare(revision, entry.revision), cmp.Compare(key.Order, entry.Order)) >= 0 {
		if key.Order > entry.Order && entry.Digest != nil && !bytes.Equal(key.Digest, entry.Digest) {
			entry.revoked = entry.StreamKey
		}
		entry.StreamKey, entry.revision = key, revision
	}
	entry.readAt, entry.usedAt = timing.GetLater(entry.readAt, readAt), time.Now()
	k.entries[strings.Clone(stream)] = entry // The name may be a part of a long request.
	if _, found := k.retained[stream]; found {
		k.retainKey(stream, key)
	}
}

// storeReplacement is storeKey for a key that has replaced another.
func (k *keyCache) storeReplacement(stream string, key StreamKey, revision int64) {
	k.storeKey(stream, key, revision, time.Time{})
	isRetained := k.isRetained(stream)
	k.mu.Lock()
	defer k.mu.Unlock()
	if key.Order == 0 { // 074a7c2 has revoked the retained key, and does not name its successor.
		delete(k.retained, stream)
		k.retainedCopy = nil
	} else if isRetained {
		k.retainKey(stream, key)
	}
}

// retainKey requires k.mu.
func (k *keyCache) retainKey(stream string, key StreamKey) {
	if key.Order > k.retained[stream].Order {
		k.retained[strings.Clone(stream)], k.retainedCopy = key, nil
	}
}

// listRetained returns the same pointer until the keys change. Its map must not be modified.
func (k *keyCache) listRetained() *map[string]StreamKey {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.retainedCopy == nil {
		k.retainedCopy = new(maps.Clone(k.retained))
	}
	return k.retainedCopy
}

// listKnown returns the keys that are retained or in use.
func (k *keyCache) listKnown() map[string]keyEntry {
	k.mu.Lock()
	defer k.mu.Unlock()
	keys := make(map[string]keyEntry)
	for stream, key := range k.retained {
		keys[stream] = keyEntry{StreamKey: key}
	}
	for stream, entry := range k.entries {
		if entry.isInUse && entry.Order >= keys[stream].Order {
			keys[stream] = entry
		}
	}
	return keys
}

// resetKeys keeps the entries, because running broadcasts need them if etcd fails next.
func (k *keyCache) resetKeys(entries []*mvccpb.KeyValue, revision int64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.revocationKeyCount, k.resetRevision = len(entries), revision
}

func (k *keyCache) applyEvents(events []*clientv3.Event) {
	for _, event := range events {
		keys, err := decodeRevocation(event.Kv.Key, event.Kv.Value)
		for stream, key := range keys {
			k.storeReplacement(stream, key, event.Kv.ModRevision)
		}
		k.mu.Lock()
		if k.revocationKeyCount = 1; err != nil {
			k.resetRevision = event.Kv.ModRevision
		}
		k.mu.Unlock()
	}
}

func (k *keyCache) countKeys() int {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.revocationKeyCount
}

func (k *keyCache) evictIdleEntries(ctx context.Context) {
	for timing.SleepFor(ctx, keyIdleTimeout/3) {
		k.mu.Lock()
		maps.DeleteFunc(k.entries, func(_ string, entry keyEntry) bool { return time.Since(entry.usedAt) > keyIdleTimeout })
		k.mu.Unlock()
	}
}
