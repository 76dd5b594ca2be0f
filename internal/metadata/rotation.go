package metadata

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/batching"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/timing"
)

const (
	// revocationDelay lets the revocation reach every connected node before RotateKey returns.
	revocationDelay = 500 * time.Millisecond
	// etcd sends each revocation to every node. All directory nodes together cause at most this rate.
	revocationMessagesPerSecond = 40_000
)

// keyReplacement replaces the digest of stream if that was last changed at revision.
type keyReplacement struct {
	stream   string
	digest   []byte
	revision int64
}

// listOperations returns the write, and a read of the digest that is then stored. The comparison
// keeps a delayed duplicate of the request from undoing a later rotation.
func (r keyReplacement) listOperations() []clientv3.Op {
	key := digestPrefix + r.stream
	return []clientv3.Op{newConditionalWrite(key, r.revision, clientv3.OpPut(key, encodeValue(r.digest))), clientv3.OpGet(key)}
}

// RotateKey returns a new key for stream and revokes the earlier one. etcd holds only its digest.
func (c *Client) RotateKey(ctx context.Context, stream string) (string, error) {
	key := rand.Text()
	digest, readID := computeKeyDigest(key), c.keys.beginRead(stream)
	if err := c.writeKeyDigest(ctx, keyReplacement{stream: stream, digest: digest}); err != nil {
		c.keys.finishRead(stream, readID, nil)
		return "", fmt.Errorf("rotate key of stream %q: %w", stream, err)
	}
	c.keys.finishRead(stream, readID, digest) // The first upload probably comes to this node too.
	return key, nil
}

// writeKeyDigest writes no revocation for the first key of a stream.
func (c *Client) writeKeyDigest(ctx context.Context, replacement keyReplacement) error {
	keys := []string{digestPrefix + replacement.stream}
	result, err := c.swaps.commitOperations(ctx, keys[0], replacement.listOperations()...)
	if err != nil {
		return err
	}
	for read := result.responses[1]; !hasDigest(read, replacement.digest); {
		replacement.revision = getModRevision(read)
		read, err = c.replacements.SubmitRequest(ctx, batching.Request[keyReplacement]{Input: replacement, Size: 1, ComparedKeys: keys, WrittenKeys: keys})
		if err != nil {
			return err
		}
	}
	if replacement.revision != 0 {
		timing.SleepFor(ctx, revocationDelay)
	}
	return nil
}

func hasDigest(read *etcdserverpb.ResponseOp, digest []byte) bool {
	stored, err := decodeRead[[]byte](read)
	return err == nil && bytes.Equal(stored, digest)
}

func (c *Client) newReplacementQueue() *batching.Queue[keyReplacement, *etcdserverpb.ResponseOp] {
	return batching.NewQueue(batching.Limits{Delay: batchDelay, MaxBatchSize: maxBatchSize, MaxInFlightCount: 1, GetPause: func() time.Duration {
		directoryCount := len(c.GetRoster().ListMembers(cluster.RoleDirectory, cluster.AllRegions))
		return time.Duration(directoryCount*c.members.countMembers()) * time.Second / revocationMessagesPerSecond
	}}, c.commitReplacements)
}

// commitReplacements writes one revocation for all replacements, and returns the read of each.
func (c *Client) commitReplacements(ctx context.Context, replacements []keyReplacement) (reads []*etcdserverpb.ResponseOp, err error) {
	var operations []clientv3.Op
	var streams []string
	for _, replacement := range replacements {
		operations, streams = append(operations, replacement.listOperations()...), append(streams, replacement.stream)
	}
	revocation := encodeValue(streams)
	if len(streams) == 1 { // A list makes a node of an earlier release discard all of its cached keys.
		revocation = encodeValue(streams[0])
	}
	result, err := c.commitVerified(ctx, writeAccess, append(operations, clientv3.OpPut(revocationKey, revocation))...)
	if err != nil {
		return nil, err
	}
	for index := range replacements {
		reads = append(reads, result.responses[2*index+1])
	}
	return reads, nil
}

// decodeRevocation returns the streams that a value of revocationKey names.
func decodeRevocation(key, value []byte) ([]string, error) {
	if stream, err := decodeValue[string](key, value); err == nil {
		return []string{stream}, nil
	}
	return decodeValue[[]string](key, value)
}
