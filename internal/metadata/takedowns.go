package metadata

import (
	"context"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// takedownPrefix is never deleted from, because a node may be cut off for any length of time.
const takedownPrefix = keyRoot + "takedowns/"

// Takedown is the latest takedown of a stream.
type Takedown struct {
	// Epoch is that of the record that the takedown has retired the stream with.
	Epoch uint64 `json:"epoch"`
	// LastNumber is the highest number that no node may serve. Later broadcasts continue above it.
	LastNumber uint64 `json:"last_number"`
	// KeyOrder is the StreamKey.Order of the key's deletion.
	KeyOrder uint64 `json:"key_order,omitempty"`
}

// TakeDownStream deletes the key and the raid of stream, replaces its record by the result of
// retireRecord, and stores a Takedown, all in one transaction.
func (c *Client) TakeDownStream(ctx context.Context, stream string, retireRecord func(StreamRecord) StreamRecord) error {
	err := c.commitCommand(ctx, stream, commandTakeDown, func(key StreamKey) (streamChange, error) {
		previous, err := c.ReadRevocation(ctx, stream)
		if err != nil {
			return streamChange{}, err
		}
		current := previous.Record
		floor := c.getLostHistoryFloor() // The record may be older than lost ones.
		current.Epoch, current.Ceiling = max(current.Epoch, floor), max(current.Ceiling, floor)
		retired := retireRecord(current)
		retired.Writer, retired.NeedsKey = c.getWriter(), true
		takedown := Takedown{Epoch: retired.Epoch, LastNumber: retired.ExpiredThrough, KeyOrder: c.getNextOrder(key)}
		return streamChange{
			conditions: []clientv3.Cmp{compareNotChangedAfter(activePrefix+stream, current.Revision), compareNotChangedAfter(retiredPrefix+stream, current.Revision)},
			writes: append(buildUnconfirmedWrites(previous.Record),
				clientv3.OpDelete(raidPrefix+stream),
				clientv3.OpDelete(activePrefix+stream),
				clientv3.OpPut(retiredPrefix+stream, encodeValue(retired)),
				clientv3.OpPut(takedownPrefix+stream, encodeValue(takedown)),
			),
			key: &StreamKey{Order: takedown.KeyOrder}, revokesKey: true, takedown: takedown,
		}, nil
	})
	if err != nil {
		return fmt.Errorf("take down stream %q: %w", stream, err)
	}
	return nil
}

// clearNeedsKey fails if record succeeds a takedown and the stream has no new key. An upload that was
// authorized before the takedown could otherwise start a broadcast after it.
func (c *Client) clearNeedsKey(ctx context.Context, record *StreamRecord) error {
	if !record.NeedsKey {
		return nil
	}
	err := c.LoadKey(ctx, record.Stream)
	if key, _ := c.keys.getEntry(record.Stream); err == nil && key.Digest == nil {
		return fmt.Errorf("stream %q was taken down: %w", record.Stream, ErrInvalidKey)
	}
	record.NeedsKey = false
	return err
}
