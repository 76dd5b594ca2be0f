package metadata

import (
	"context"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/timing"
)

// takedownPrefix is never deleted from, because a node may be cut off for any length of time.
const takedownPrefix = keyRoot + "takedowns/"

// Takedown is the latest takedown of a stream.
type Takedown struct {
	// Epoch is that of the record that the takedown has retired the stream with.
	Epoch uint64 `json:"epoch"`
	// LastNumber is the highest number that no node may serve. Later broadcasts continue above it.
	LastNumber uint64 `json:"last_number"`
}

// TakeDownStream deletes the key and the raid of stream, replaces its record by the result of
// retireRecord, and stores a Takedown, all in one transaction.
func (c *Client) TakeDownStream(ctx context.Context, stream string, retireRecord func(StreamRecord) StreamRecord) error {
	for {
		current, err := c.GetStream(ctx, stream)
		if err != nil {
			return err
		}
		retired := retireRecord(current)
		retired.Writer, retired.NeedsKey = c.getWriter(), true
		isUnchanged := []clientv3.Cmp{
			clientv3.Compare(clientv3.ModRevision(activePrefix+stream), "<", current.Revision+1),
			clientv3.Compare(clientv3.ModRevision(retiredPrefix+stream), "<", current.Revision+1),
		}
		result, err := c.commitVerified(ctx, writeAccess, clientv3.OpTxn(isUnchanged, []clientv3.Op{
			clientv3.OpDelete(digestPrefix + stream),
			clientv3.OpPut(revocationKey, encodeValue(stream)),
			clientv3.OpDelete(raidPrefix + stream),
			clientv3.OpDelete(activePrefix + stream),
			clientv3.OpPut(retiredPrefix+stream, encodeValue(retired)),
			clientv3.OpPut(takedownPrefix+stream, encodeValue(Takedown{Epoch: retired.Epoch, LastNumber: retired.ExpiredThrough})),
		}, nil))
		if err != nil {
			return fmt.Errorf("take down stream %q: %w", stream, err)
		}
		if result.responses[0].GetResponseTxn().Succeeded {
			timing.SleepFor(ctx, revocationDelay)
			return nil
		}
	}
}

// WatchTakedowns calls observe with all takedowns, by stream, at first and after each change until ctx ends.
func (c *Client) WatchTakedowns(ctx context.Context, observe func(map[string]Takedown)) {
	followValues(ctx, c, takedownPrefix, observe)
}

// RepublishTakedowns writes takedowns that this server has applied to a fenced etcd that lacks them.
func (c *Client) RepublishTakedowns(ctx context.Context, takedowns map[string]Takedown) error {
	_, err := c.mergeTakedowns(ctx, takedowns, encodeValue(c.history.getHistory().fence))
	return err
}

// mergeTakedowns stores each of takedowns that is newer than etcd's, and returns all stored ones. It
// deletes that stream's key, which precedes the takedown. It fails if generationKey loses generationValue.
func (c *Client) mergeTakedowns(ctx context.Context, takedowns map[string]Takedown, generationValue string) (map[string]Takedown, error) {
	for {
		stored, revision, err := listValues[Takedown](ctx, c, takedownPrefix)
		if err != nil {
			return nil, err
		}
		var writes []clientv3.Op
		for stream, takedown := range takedowns {
			if takedown.Epoch > stored[stream].Epoch {
				writes = append(writes, clientv3.OpTxn([]clientv3.Cmp{
					clientv3.Compare(clientv3.Value(generationKey), "=", generationValue),
					clientv3.Compare(clientv3.ModRevision(takedownPrefix+stream), "<", revision+1),
				}, []clientv3.Op{clientv3.OpPut(takedownPrefix+stream, encodeValue(takedown)), clientv3.OpDelete(digestPrefix + stream)}, nil))
			}
		}
		if len(writes) == 0 {
			return stored, nil
		}
		if err := c.endpoints.commitInBatches(ctx, writes); err != nil {
			return nil, fmt.Errorf("write %d takedowns: %w", len(writes), err)
		}
		response, err := c.endpoints.commitOperations(ctx, clientv3.OpGet(generationKey))
		if err != nil {
			return nil, err
		}
		if entries := response.Responses[0].GetResponseRange().Kvs; len(entries) == 0 || string(entries[0].Value) != generationValue {
			return nil, fmt.Errorf("write %d takedowns: %w", len(writes), ErrHistoryLost)
		}
	}
}

// clearNeedsKey fails if record succeeds a takedown and the stream has no new key. An upload that was
// authorized before the takedown could otherwise start a broadcast after it.
func (c *Client) clearNeedsKey(ctx context.Context, record *StreamRecord) error {
	if !record.NeedsKey {
		return nil
	}
	digest, err := c.readKeyDigest(ctx, record.Stream)
	if err == nil && digest == nil {
		return fmt.Errorf("stream %q was taken down: %w", record.Stream, ErrInvalidKey)
	}
	record.NeedsKey = false
	return err
}
