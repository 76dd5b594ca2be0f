package metadata

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/time/rate"

	"bitlark.example/bitlark/internal/timing"
)

const (
	keyIdleTimeout    = 3 * time.Minute
	keyReadsPerSecond = 1000
)

// ErrInvalidKey indicates that a key is not the current key of its stream.
var ErrInvalidKey = errors.New("stream key is not valid")

var errKeyReadLimit = fmt.Errorf("more than %d unverified keys per second", keyReadsPerSecond)

// VerifyKey returns nil if key is the key of stream, and ErrInvalidKey if it is not. Any other
// error means that this node cannot tell. A key that was verified within keyIdleTimeout is
// verified again without etcd.
func (c *Client) VerifyKey(ctx context.Context, stream, key string) error {
	digest := computeKeyDigest(key)
	cached := c.keys.getDigest(stream)
	if subtle.ConstantTimeCompare(cached, digest) == 1 {
		return nil
	}
	if key == "" {
		return ErrInvalidKey
	}
	readID := c.keys.beginRead(stream)
	current, err := c.readKeyDigest(ctx, stream)
	c.keys.finishRead(stream, readID, current)
	// Without etcd, a key that differs from the cached one may be its replacement.
	if err != nil && (cached == nil || !errors.Is(err, errKeyReadLimit)) {
		return fmt.Errorf("verify key of stream %q: %w", stream, err)
	}
	if subtle.ConstantTimeCompare(current, digest) != 1 {
		return ErrInvalidKey
	}
	return nil
}

// readKeyDigest returns nil for a stream without a key.
func (c *Client) readKeyDigest(ctx context.Context, stream string) ([]byte, error) {
	if !c.keys.readLimiter.Allow() {
		return nil, errKeyReadLimit
	}
	result, err := c.reads.commitOperations(ctx, digestPrefix+stream, clientv3.OpGet(digestPrefix+stream))
	if err != nil {
		return nil, err
	}
	return decodeRead[[]byte](result.responses[0])
}

func computeKeyDigest(key string) []byte {
	digest := sha256.Sum256([]byte(key))
	return digest[:]
}

// keyCache holds the digests of recently used keys. It observes revocationKey.
type keyCache struct {
	readLimiter *rate.Limiter

	mu      sync.Mutex // Guards the fields below.
	entries map[string]keyEntry
	// readIDs has the streams with a read in flight. A revocation removes its streams, so that such a read is not cached.
	readIDs            map[string]uint64
	lastReadID         uint64
	revocationKeyCount int
}

type keyEntry struct {
	digest []byte
	usedAt time.Time
}

func newKeyCache() *keyCache {
	return &keyCache{readLimiter: rate.NewLimiter(keyReadsPerSecond, keyReadsPerSecond), entries: make(map[string]keyEntry), readIDs: make(map[string]uint64)}
}

func (k *keyCache) getDigest(stream string) []byte {
	k.mu.Lock()
	defer k.mu.Unlock()
	entry, found := k.entries[stream]
	if found {
		k.entries[stream] = keyEntry{digest: entry.digest, usedAt: time.Now()}
	}
	return entry.digest
}

// beginRead returns the readID for finishRead. Overlapping reads share one.
func (k *keyCache) beginRead(stream string) uint64 {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.readIDs[stream] == 0 {
		k.lastReadID++
		k.readIDs[stream] = k.lastReadID
	}
	return k.readIDs[stream]
}

// finishRead caches digest, unless it is nil or was revoked since beginRead.
func (k *keyCache) finishRead(stream string, readID uint64, digest []byte) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.readIDs[stream] != readID {
		return
	}
	delete(k.readIDs, stream)
	if digest != nil {
		k.entries[stream] = keyEntry{digest: digest, usedAt: time.Now()}
	}
}

func (k *keyCache) resetKeys(entries []*mvccpb.KeyValue, _ int64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.revocationKeyCount = len(entries)
	k.revokeAll()
}

// revokeAll requires k.mu.
func (k *keyCache) revokeAll() {
	clear(k.entries)
	clear(k.readIDs)
}

func (k *keyCache) applyEvents(events []*clientv3.Event) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.revocationKeyCount = 1
	for _, event := range events {
		streams, err := decodeRevocation(event.Kv.Key, event.Kv.Value)
		if err != nil {
			k.revokeAll()
		}
		for _, stream := range streams {
			delete(k.entries, stream)
			delete(k.readIDs, stream)
		}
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
