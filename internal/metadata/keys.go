package metadata

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"strconv"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/semaphore"

	"bitlark.example/bitlark/internal/metadata/store"
)

const (
	// orderPrefix has the StreamKey.Order of each stream. It is never deleted from.
	orderPrefix = store.KeyRoot + "key-order/"
	// Unverified keys cause at most maxKeyReads reads in each keyReadInterval, which is 1,000 a second.
	maxKeyReads     = 250
	keyReadInterval = 250 * time.Millisecond
)

// ErrInvalidKey indicates that a key is not the current key of its stream.
var ErrInvalidKey = errors.New("stream key is not valid")

// StreamKey is the result of the latest rotation or takedown of a stream.
type StreamKey struct {
	// Digest is the SHA-256 of the key, or nil if the stream has none.
	Digest []byte `json:"digest,omitempty"`
	// Order counts the changes, from a base that rises with each restore and cold start. It is even only for a first key. Earlier
	// releases have stored lower values: 61c0118 the time in microseconds, and 074a7c2 none.
	Order uint64 `json:"order,omitempty"`
}

func (k StreamKey) matchesKey(key string) bool {
	return subtle.ConstantTimeCompare(k.Digest, computeKeyDigest(key)) == 1
}

// KeyStore verifies stream keys, and follows the table of replaced keys and takedowns.
type KeyStore struct {
	subject
	cache       *keyCache
	keyReads    *semaphore.Weighted // See readUnverifiedKey.
	keyFollower *keyFollower
	signer      keySigner
}

func newKeyStore(shared subject, records []KeyTableRecord, signer keySigner) *KeyStore {
	keys := &KeyStore{
		subject: shared, signer: signer, cache: &keyCache{entries: make(map[string]cachedKey)}, keyReads: semaphore.NewWeighted(maxKeyReads),
	}
	keys.keyFollower = newKeyFollower(keys, records)
	return keys
}

// VerifyKey returns nil if key is the key of stream, and ErrInvalidKey if it is not. Any other
// error means that this node cannot tell. A key that was verified within keyIdleTimeout is
// verified again without etcd.
func (c *KeyStore) VerifyKey(ctx context.Context, stream, key string) error {
	cached, isWatched := c.cache.getEntry(stream)
	if key == "" || (cached.revoked.matchesKey(key) && !cached.matchesKey(key)) {
		return ErrInvalidKey
	}
	if !cached.matchesKey(key) {
		// Without etcd, a key that differs from the cached one may be its replacement.
		if err := c.readUnverifiedKey(ctx, stream); err != nil {
			if c.signer.hasIssuedKey(stream, key) {
				err = fmt.Errorf("%w, but may be replaced: %w", ErrIssuedKeyUnverified, err)
			}
			return fmt.Errorf("verify key of stream %q: %w", stream, err)
		}
	} else if !isWatched {
		readContext, cancel := context.WithTimeout(ctx, store.MinHedgeDelay)
		_ = c.LoadKey(readContext, stream) // Without etcd, the cached key stays valid.
		cancel()
	}
	if current, _ := c.cache.getEntry(stream); !current.matchesKey(key) {
		return ErrInvalidKey
	}
	c.cache.markInUse(stream)
	return nil
}

// IsKeyCurrent reports whether key was that of stream at revision or later, and no change is known. It does not block.
//
// An owner saves only if this holds for the revision of its record. It has then seen every change before that record, and each
// later one is sent to it before it returns; see Revocation.
func (c *KeyStore) IsKeyCurrent(stream, key string, revision int64) bool {
	entry, _ := c.cache.getEntry(stream)
	return entry.revision >= revision && entry.matchesKey(key)
}

// HoldKey keeps the key of stream in the cache, and reports whether it is that of revision or later. It does not block.
func (c *KeyStore) HoldKey(stream string, revision int64) bool {
	c.cache.markInUse(stream)
	entry, _ := c.cache.getEntry(stream)
	return entry.revision >= max(revision, 1)
}

// readUnverifiedKey caches the result of a read that starts after the call. Anybody can cause these reads, so they
// have a limit. Callers wait for it in the order of their arrival, and those of one stream share a read.
func (c *KeyStore) readUnverifiedKey(ctx context.Context, stream string) error {
	arrivedAt := time.Now()
	if err := c.keyReads.Acquire(ctx, 1); err != nil {
		return fmt.Errorf("more than %d unverified keys in %v: %w", maxKeyReads, keyReadInterval, err)
	}
	if entry, _ := c.cache.getEntry(stream); entry.readAt.After(arrivedAt) {
		c.keyReads.Release(1)
		return nil
	}
	time.AfterFunc(keyReadInterval, func() { c.keyReads.Release(1) })
	return c.LoadKey(ctx, stream)
}

// LoadKey caches the current key of stream.
func (c *KeyStore) LoadKey(ctx context.Context, stream string) error {
	startedAt := time.Now()
	result, err := c.etcd.Reads.CommitOperations(ctx, digestPrefix+stream, buildKeyReads(stream)...)
	if err != nil {
		return err
	}
	return c.cacheKeyReads(stream, result.Responses, result.Revision, startedAt)
}

func buildKeyReads(stream string) []clientv3.Op {
	return []clientv3.Op{clientv3.OpGet(digestPrefix + stream), clientv3.OpGet(orderPrefix + stream)}
}

// cacheKeyReads caches the responses to buildKeyReads, which are the last of responses.
func (c *KeyStore) cacheKeyReads(stream string, responses []*etcdserverpb.ResponseOp, revision int64, startedAt time.Time) error {
	key, err := decodeStreamKey(responses[len(responses)-2], responses[len(responses)-1])
	if err == nil {
		c.cache.storeKey(stream, key, revision, startedAt)
	}
	return err
}

func decodeStreamKey(digestRead, orderRead *etcdserverpb.ResponseOp) (key StreamKey, err error) {
	digest, digestErr := store.DecodeRead[[]byte](digestRead)
	order, orderErr := store.DecodeRead[keyOrder](orderRead)
	return StreamKey{Digest: digest, Order: uint64(order)}, errors.Join(digestErr, orderErr)
}

// keyOrder is a StreamKey.Order in etcd, which compares values as strings.
type keyOrder uint64

func (o keyOrder) MarshalText() ([]byte, error) { return fmt.Appendf(nil, "%020d", uint64(o)), nil }

func (o *keyOrder) UnmarshalText(text []byte) error {
	order, err := strconv.ParseUint(string(text), 10, 64)
	*o = keyOrder(order)
	return err
}

// buildKeyWrites returns the writes that give stream key.
func buildKeyWrites(stream string, key StreamKey) []clientv3.Op {
	writes := []clientv3.Op{clientv3.OpDelete(digestPrefix + stream)}
	if key.Digest != nil {
		writes[0] = clientv3.OpPut(digestPrefix+stream, store.EncodeValue(key.Digest))
	}
	if key.Order != 0 {
		writes = append(writes, clientv3.OpPut(orderPrefix+stream, store.EncodeValue(keyOrder(key.Order))))
	}
	return writes
}

func computeKeyDigest(key string) []byte {
	digest := sha256.Sum256([]byte(key))
	return digest[:]
}

// clearNeedsKey fails if record succeeds a takedown and the stream has no new key. An upload that was
// authorized before the takedown could otherwise start a broadcast after it.
func (c *KeyStore) clearNeedsKey(ctx context.Context, record *StreamRecord) error {
	if !record.NeedsKey {
		return nil
	}
	err := c.LoadKey(ctx, record.Stream)
	if key, _ := c.cache.getEntry(record.Stream); err == nil && key.Digest == nil {
		return fmt.Errorf("stream %q was taken down: %w", record.Stream, ErrInvalidKey)
	}
	record.NeedsKey = false
	return err
}
