package metadata

import (
	"context"
	"crypto/rand"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/batching"
	"bitlark.example/bitlark/internal/cluster"
)

const (
	// revocationDelay lets the revocation reach every connected node before RotateKey returns.
	revocationDelay = 500 * time.Millisecond
	// etcd sends each revocation to every node. All directory nodes together cause at most this rate.
	revocationMessagesPerSecond = 40_000
)

// RotateKey returns a new key for stream and revokes the earlier one. etcd holds only its digest.
func (c *Client) RotateKey(ctx context.Context, stream string) (string, error) {
	key, digestKey := rand.Text(), digestPrefix+stream
	digest, readID := computeKeyDigest(key), c.keys.beginRead(stream)
	isStored, err := c.commitCommand(ctx, stream, commandRotateKey, func(current readSet) (streamChange, error) {
		write := clientv3.OpPut(digestKey, encodeValue(digest))
		return streamChange{writes: []clientv3.Op{write}, revokesKey: getModRevision(current[digestKey]) != 0}, nil
	})
	if !isStored {
		digest = nil
	}
	c.keys.finishRead(stream, readID, digest) // The first upload probably comes to this node too.
	if err != nil {
		return "", fmt.Errorf("rotate key of stream %q: %w", stream, err)
	}
	return key, nil
}

func (c *Client) newReplacementQueue() *batching.Queue[streamWrite, bool] {
	return batching.NewQueue(batching.Limits{Delay: batchDelay, MaxBatchSize: maxBatchSize, MaxInFlightCount: 1, GetPause: func() time.Duration {
		directoryCount := len(c.GetRoster().ListMembers(cluster.RoleDirectory, cluster.AllRegions))
		return time.Duration(directoryCount*c.members.countMembers()) * time.Second / revocationMessagesPerSecond
	}}, c.commitReplacements)
}

// submitRevocation commits write together with a revocation of its stream's key, and reports whether its conditions held.
func (c *Client) submitRevocation(ctx context.Context, write streamWrite) (bool, error) {
	keys := []string{write.stream}
	return c.replacements.SubmitRequest(ctx, batching.Request[streamWrite]{Input: write, Size: 1, ComparedKeys: keys, WrittenKeys: keys})
}

// commitReplacements writes one revocation for all writes, unless the conditions of all of them fail.
func (c *Client) commitReplacements(ctx context.Context, writes []streamWrite) (areApplied []bool, err error) {
	var streams []string
	for _, write := range writes {
		streams = append(streams, write.stream)
	}
	revocation := clientv3.OpPut(revocationKey, encodeValue(streams))
	if len(streams) == 1 { // A list makes a node of an earlier release discard all of its cached keys.
		revocation = clientv3.OpPut(revocationKey, encodeValue(streams[0]))
	}
	var operations, revokeIfAny []clientv3.Op
	for _, write := range writes {
		operations = append(operations, clientv3.OpTxn(write.conditions, write.writes, nil))
		// etcd refuses two writes of one key unless they are in different branches, and limits the comparisons on a path.
		revokeIfAny = []clientv3.Op{clientv3.OpTxn([]clientv3.Cmp{write.isLogUnchanged}, []clientv3.Op{revocation}, revokeIfAny)}
	}
	result, err := c.commitVerified(ctx, writeAccess, append(operations, revokeIfAny...)...)
	if err != nil {
		return nil, err
	}
	for _, response := range result.responses[:len(writes)] {
		areApplied = append(areApplied, response.GetResponseTxn().Succeeded)
	}
	return areApplied, nil
}

// decodeRevocation returns the streams that a value of revocationKey names.
func decodeRevocation(key, value []byte) ([]string, error) {
	if stream, err := decodeValue[string](key, value); err == nil {
		return []string{stream}, nil
	}
	return decodeValue[[]string](key, value)
}
