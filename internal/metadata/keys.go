package metadata

import (
	"context"
	"crypto/rand"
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
	// revocationDelay lets the revocation reach every connected node before RotateKey returns.
	revocationDelay   = 500 * time.Millisecond
	keyIdleTimeout    = 3 * time.Minute
	keyReadsPerSecond = 1000
)

// ErrInvalidKey indicates that a key is not the current key of its stream.
var ErrInvalidKey = errors.New("stream key is not valid")

var errKeyReadLimit = fmt.Errorf("more than %d unverified keys per second", keyReadsPerSecond)

// RotateKey returns a new key for stream and revokes the earlier one. etcd holds only its digest.
func (c *Client) RotateKey(ctx context.Context, stream string) (string, error) {
	key := rand.Text()
	digestKey := digestPrefix + stream
	put := clientv3.OpPut(digestKey, encodeValue(computeKeyDigest(key)))
	for {
		// The comparison keeps a delayed duplicate of this request from undoing a later rotation.
		current, err := c.endpoints.readKey(ctx, digestKey)
		if err != nil {
			return "", fmt.Errorf("rotate key of stream %q: %w", stream, err)
		}
		var revision int64
		writes := []clientv3.Op{put}
		if len(current.Kvs) > 0 {
			revision = current.Kvs[0].ModRevision
			writes = append(writes, clientv3.OpPut(revocationKey, encodeValue(stream)))
		}
		result, err := c.commitVerified(ctx, writeAccess, newConditionalWrite(digestKey, revision, writes...))
		if err != nil {
			return "", fmt.Errorf("rotate key of stream %q: %w", stream, err)
		}
		if result.responses[0].GetResponseTxn().Succeeded {
			if revision != 0 {
				timing.SleepFor(ctx, revocationDelay)
			}
			return key, nil
		}
	}
}

// VerifyKey returns nil if key is the key of stream, and ErrInvalidKey if it is not. Any other
// error means that this node cannot tell. A key that was verified within keyIdleTimeout is
// verified again without etcd.
func (c *Client) VerifyKey(ctx context.Context, stream, key string) error {
	digest := computeKeyDigest(key)
	cached, generation := c.keys.getDigest(stream)
	if subtle.ConstantTimeCompare(cached, digest) == 1 {
		return nil
	}
	if key == "" {
		return ErrInvalidKey
	}
	current, err := c.readKeyDigest(ctx, stream)
	// Without etcd, a key that differs from the cached one may be its replacement.
	if err != nil && (cached == nil || !errors.Is(err, errKeyReadLimit)) {
		return fmt.Errorf("verify key of stream %q: %w", stream, err)
	}
	if current != nil {
		c.keys.storeDigest(stream, current, generation)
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
	// generation rises on each revocation, so a read that raced with one is not cached.
	generation uint64
}

type keyEntry struct {
	digest []byte
	usedAt time.Time
}

func newKeyCache() *keyCache {
	return &keyCache{readLimiter: rate.NewLimiter(keyReadsPerSecond, keyReadsPerSecond), entries: make(map[string]keyEntry)}
}

func (k *keyCache) getDigest(stream string) (digest []byte, generation uint64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	entry, found := k.entries[stream]
	if found {
		k.entries[stream] = keyEntry{digest: entry.digest, usedAt: time.Now()}
	}
	return entry.digest, k.generation
}

func (k *keyCache) storeDigest(stream string, digest []byte, generation uint64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if generation == k.generation {
		k.entries[stream] = keyEntry{digest: digest, usedAt: time.Now()}
	}
}

func (k *keyCache) resetKeys([]*mvccpb.KeyValue, int64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.generation++
	clear(k.entries)
}

func (k *keyCache) applyEvents(events []*clientv3.Event) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.generation++
	for _, event := range events {
		if stream, err := decodeValue[string](event.Kv.Key, event.Kv.Value); err == nil {
			delete(k.entries, stream)
		} else {
			clear(k.entries)
		}
	}
}

func (k *keyCache) evictIdleEntries(ctx context.Context) {
	for timing.SleepFor(ctx, keyIdleTimeout/3) {
		k.mu.Lock()
		maps.DeleteFunc(k.entries, func(_ string, entry keyEntry) bool { return time.Since(entry.usedAt) > keyIdleTimeout })
		k.mu.Unlock()
	}
}
