package metadata

import (
	"context"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/metadata/store"
)

// takedownPrefix is never deleted from, because a node may be partitioned for any length of time.
const takedownPrefix = store.KeyRoot + "takedowns/"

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
func (c *CommandStore) TakeDownStream(ctx context.Context, stream string, retireRecord func(StreamRecord) StreamRecord) error {
	err := c.commitCommand(ctx, stream, commandTakeDown, func(entry KeyEntry) (streamChange, error) {
		previous, err := c.ReadRevocation(ctx, stream)
		if err != nil {
			return streamChange{}, err
		}
		current := previous.Record
		minNumber := c.etcd.GetLostHistoryBound() // The record may be older than lost ones.
		current.Epoch, current.ReservedLimit = max(current.Epoch, minNumber), max(current.ReservedLimit, minNumber)
		retired := retireRecord(current)
		retired.Writer = c.etcd.GetWriter()
		retired.NeedsKey = true
		retired.Announced = AnnouncedBroadcast{}
		events := append(current.Announced.listEndEvents(api.EventReasonTakedown), api.Event{Type: api.EventTakenDown})
		hasNoRaid, now := []clientv3.Cmp{store.CompareRevision(store.RaidPrefix+stream, 0)}, time.Now()
		eventWrite := clientv3.OpTxn(hasNoRaid, buildOutboxWrites(now, stream, events...),
			buildOutboxWrites(now, stream, append([]api.Event{{Type: api.EventRaidCanceled}}, events...)...))
		takedown := Takedown{Epoch: retired.Epoch, LastNumber: retired.ExpiredThrough, KeyOrder: c.getNextOrder(entry.Key)}
		return streamChange{
			conditions: []clientv3.Cmp{
				store.CompareNotChangedAfter(activePrefix+stream, current.Revision),
				store.CompareNotChangedAfter(retiredPrefix+stream, current.Revision),
			},
			writes: append(buildUnconfirmedWrites(previous.Record), eventWrite,
				clientv3.OpDelete(store.RaidPrefix+stream),
				clientv3.OpDelete(activePrefix+stream),
				clientv3.OpPut(retiredPrefix+stream, store.EncodeValue(retired)),
				clientv3.OpPut(takedownPrefix+stream, store.EncodeValue(takedown)),
			),
			key: &StreamKey{Order: takedown.KeyOrder}, revokesKey: true, takedown: takedown,
		}, nil
	})
	if err != nil {
		return fmt.Errorf("take down stream %q: %w", stream, err)
	}
	return nil
}
