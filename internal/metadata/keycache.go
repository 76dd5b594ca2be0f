package metadata

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"strings"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/metadata/store"
	"bitlark.example/bitlark/internal/timing"
)

const keyIdleTimeout = 3 * time.Minute

// keyCache holds the keys that were recently used or replaced.
type keyCache struct {
	mu      sync.Mutex // Guards the fields below.
	entries map[string]cachedKey
	// resetRevision is the latest up to which the watch may have missed revocations.
	resetRevision int64
	// inheritedKeys are the RetainedHistory.FirstKeys of the previous process. They verify nothing, and only a restore needs them.
	inheritedKeys map[string]StreamKey
	// firstKeys is the last result of listFirstKeys, or nil after a change.
	firstKeys map[string]StreamKey
}

type cachedKey struct {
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

// getEntry also reports whether the watch has covered all revisions after that of the entry.
func (k *keyCache) getEntry(stream string) (entry cachedKey, isWatched bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	entry = k.entries[stream]
	return entry, entry.revision >= k.resetRevision
}

// markInUse keeps the entry of stream for keyIdleTimeout.
func (k *keyCache) markInUse(stream string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if entry, found := k.entries[stream]; found {
		if !entry.isInUse {
			k.firstKeys = nil
		}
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
		if entry.isInUse && (key.Order != entry.Order || !bytes.Equal(key.Digest, entry.Digest)) {
			k.firstKeys = nil
		}
		entry.StreamKey, entry.revision = key, revision
	}
	entry.readAt, entry.usedAt = timing.GetLater(entry.readAt, readAt), time.Now()
	k.entries[strings.Clone(stream)] = entry // The name may be a part of a long request.
}

func (k *keyCache) listUsedKeys() map[string]StreamKey {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.collectUsedKeys()
}

// collectUsedKeys requires k.mu.
func (k *keyCache) collectUsedKeys() map[string]StreamKey {
	keys := make(map[string]StreamKey)
	maps.Copy(keys, k.inheritedKeys)
	for stream, entry := range k.entries {
		if entry.isInUse {
			keys[stream] = mergeKeys(keys[stream], entry.StreamKey)
		}
	}
	return keys
}

// listFirstKeys returns the keys in use that a KeyTable omits. It returns the same map until they may have changed.
func (k *keyCache) listFirstKeys() map[string]StreamKey {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.firstKeys == nil {
		k.firstKeys = k.collectUsedKeys()
		maps.DeleteFunc(k.firstKeys, func(_ string, key StreamKey) bool { return !KeyEntry{Key: key}.isFirstKey() })
	}
	return k.firstKeys
}

// recordMissedChanges keeps the entries from before revision, because running broadcasts need them if etcd fails next.
func (k *keyCache) recordMissedChanges(revision int64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.resetRevision = revision
}

// evictIdleEntries keeps the inheritedKeys until etcd is intact, when an owner has loaded the keys that it needs.
func (k *keyCache) evictIdleEntries(ctx context.Context, etcd *store.Conn) {
	for timing.SleepFor(ctx, keyIdleTimeout/3) {
		isIntact := !etcd.IsHistoryLost() && time.Since(etcd.GetVerificationTime()) < keyIdleTimeout/3
		k.mu.Lock()
		k.firstKeys = nil
		if isIntact {
			k.inheritedKeys = nil
		}
		maps.DeleteFunc(k.entries, func(_ string, entry cachedKey) bool { return time.Since(entry.usedAt) > keyIdleTimeout })
		k.mu.Unlock()
	}
}
