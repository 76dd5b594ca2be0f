package metadata

import (
	"context"
	"fmt"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/batching"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata/store"
)

const (
	// revocationDelay lets the revocation reach every connected node before RotateKey returns.
	revocationDelay = 500 * time.Millisecond
	// maxReplacementCount writes of up to 6 conditions stay below etcd's default limit of 128.
	maxReplacementCount = 18
	// etcd sends each revocation to every node. All directory nodes together cause at most this rate.
	revocationMessagesPerSecond = 40_000
)

// RotateKey returns a new key for stream and revokes the earlier one. etcd holds only its digest.
func (c *CommandStore) RotateKey(ctx context.Context, stream string) (string, error) {
	key := c.keys.signer.issueKey(stream)
	err := c.commitCommand(ctx, stream, commandRotateKey, func(current KeyEntry) (streamChange, error) {
		return streamChange{
			key: &StreamKey{Digest: computeKeyDigest(key), Order: c.getNextOrder(current.Key)}, revokesKey: current.Key.Digest != nil,
		}, nil
	})
	if err != nil {
		return "", fmt.Errorf("rotate key of stream %q: %w", stream, err)
	}
	return key, nil
}

func (c *CommandStore) getNextOrder(current StreamKey) uint64 {
	return current.computeNextOrder(c.etcd.GetLostHistoryBound())
}

func (c *CommandStore) newReplacementQueue() *batching.Queue[streamWrite, int64] {
	return batching.NewQueue(batching.Limits{Delay: store.BatchDelay, MaxBatchSize: maxReplacementCount,
		MaxInFlightCount: 1, GetPause: func() time.Duration {
			directoryCount := len(c.membership.GetRoster().ListMembers(cluster.RoleDirectory, cluster.AllRegions))
			return time.Duration(directoryCount*c.membership.members.countMembers()) * time.Second / revocationMessagesPerSecond
		}}, c.commitReplacements)
}

// submitRevocation is commitStreamWrite for a write that changes the key table.
func (c *CommandStore) submitRevocation(ctx context.Context, write streamWrite) (int64, error) {
	keys := []string{write.stream}
	return c.replacements.SubmitRequest(ctx, batching.Request[streamWrite]{Input: write, Size: 1, ComparedKeys: keys, WrittenKeys: keys})
}

// commitReplacements applies all of writes with one revocation, or none, because nodes take the revocation's keys for the current ones.
func (c *CommandStore) commitReplacements(ctx context.Context, writes []streamWrite) (revisions []int64, err error) {
	entries := make(KeyEntries)
	var conditions []clientv3.Cmp
	var operations []clientv3.Op
	for _, write := range writes {
		entries[write.stream] = write.getKeyEntry()
		conditions, operations = append(conditions, write.conditions...), append(operations, clientv3.OpTxn(nil, write.writes, nil))
	}
	operations = append(operations, clientv3.OpPut(revocationKey, store.EncodeValue(keyChange{Entries: entries})))
	result, err := c.etcd.CommitVerified(ctx, store.WriteAccess, clientv3.OpTxn(conditions, operations, nil))
	return slices.Repeat([]int64{getCommitRevision(result, err)}, len(writes)), err
}
