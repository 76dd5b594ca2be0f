package metadata

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/batching"
	"bitlark.example/bitlark/internal/cluster"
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
func (c *Client) RotateKey(ctx context.Context, stream string) (string, error) {
	key := rand.Text()
	err := c.commitCommand(ctx, stream, commandRotateKey, func(current StreamKey) (streamChange, error) {
		return streamChange{key: &StreamKey{Digest: computeKeyDigest(key), Order: c.getNextOrder(current)}, revokesKey: current.Digest != nil}, nil
	})
	if err != nil {
		return "", fmt.Errorf("rotate key of stream %q: %w", stream, err)
	}
	return key, nil
}

func (c *Client) getNextOrder(current StreamKey) uint64 {
	return max(current.Order+1, c.GetPosition().Generation.NumberFloor, uint64(time.Now().UnixMicro()))
}

func (c *Client) newReplacementQueue() *batching.Queue[streamWrite, int64] {
	return batching.NewQueue(batching.Limits{Delay: batchDelay, MaxBatchSize: maxReplacementCount, MaxInFlightCount: 1, GetPause: func() time.Duration {
		directoryCount := len(c.GetRoster().ListMembers(cluster.RoleDirectory, cluster.AllRegions))
		return time.Duration(directoryCount*c.members.countMembers()) * time.Second / revocationMessagesPerSecond
	}}, c.commitReplacements)
}

// submitRevocation is commitStreamWrite for a write that revokes a key.
func (c *Client) submitRevocation(ctx context.Context, write streamWrite) (int64, error) {
	keys := []string{write.stream}
	return c.replacements.SubmitRequest(ctx, batching.Request[streamWrite]{Input: write, Size: 1, ComparedKeys: keys, WrittenKeys: keys})
}

// commitReplacements applies all of writes with one revocation, or none, because nodes take the revocation's keys for the current ones.
func (c *Client) commitReplacements(ctx context.Context, writes []streamWrite) (revisions []int64, err error) {
	keys := make(map[string]StreamKey)
	var conditions []clientv3.Cmp
	var operations []clientv3.Op
	for _, write := range writes {
		keys[write.stream] = *write.key
		conditions, operations = append(conditions, write.conditions...), append(operations, clientv3.OpTxn(nil, write.writes, nil))
	}
	operations = append(operations, clientv3.OpPut(revocationKey, encodeRevocation(keys)))
	result, err := c.commitVerified(ctx, writeAccess, clientv3.OpTxn(conditions, operations, nil))
	return slices.Repeat([]int64{getCommitRevision(result, err)}, len(writes)), err
}

// revocationValue is the value of revocationKey. 074a7c2 writes and reads only its envelope.
type revocationValue struct {
	// Value names the streams: as a list, or as a string if there is one.
	envelope[any]
	Keys map[string]StreamKey `json:"keys"`
}

func encodeRevocation(keys map[string]StreamKey) string {
	streams := slices.Sorted(maps.Keys(keys))
	value := revocationValue{envelope[any]{FormatVersion, streams}, keys}
	if len(streams) == 1 { // A list makes a node of an earlier release discard all of its cached keys.
		value.Value = streams[0]
	}
	encoded, _ := json.Marshal(value) // No string or number fails.
	return string(encoded)
}

// decodeRevocation returns the new key of each stream that a value of revocationKey names, or the zero StreamKey if it lacks that.
func decodeRevocation(key, encoded []byte) (map[string]StreamKey, error) {
	streams, err := decodeValue[[]string](key, encoded)
	if stream, singleErr := decodeValue[string](key, encoded); singleErr == nil {
		streams, err = []string{stream}, nil
	}
	var value revocationValue
	if err := cmp.Or(err, json.Unmarshal(encoded, &value)); err != nil {
		return nil, err
	}
	keys := make(map[string]StreamKey)
	for _, stream := range streams {
		keys[stream] = value.Keys[stream]
	}
	return keys, nil
}
