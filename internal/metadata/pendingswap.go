package metadata

import (
	"context"
	"errors"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/metadata/store"
)

// pendingSwap is an unsealed swap in an external etcd between its two transactions. A proxy can delay either one until
// etcd has started from an old copy, and no condition can detect that start:
//
//   - The first stores the pendingSwap. The uptime check follows it, so the second conflicts after such a start.
//   - The second changes the record, and requires the pendingSwap, so the copy has that. Every other unsealed swap
//     of the lost history has completed it first, and so the outcome is that of a copy from after the swap.
type pendingSwap struct {
	// Record has the Writer of the first transaction.
	Record           StreamRecord `json:"record"`
	Revision         int64        `json:"revision"`
	ColdStartMinimum uint64       `json:"cold_start_minimum"`
	Options          SwapOptions  `json:"options"`
	Events           []api.Event  `json:"events,omitempty"`
	EventTime        time.Time    `json:"event_time"`
}

// swapInTwoPhases is SwapStream for an unsealed epoch in an external etcd.
func (c *StreamStore) swapInTwoPhases(
	ctx context.Context, record StreamRecord, options SwapOptions, events []api.Event, eventTime time.Time,
) (current StreamRecord, swapped bool, err error) {
	if err := c.keys.clearNeedsKey(ctx, &record); err != nil {
		return StreamRecord{}, false, err
	}
	record.Writer = c.etcd.GetWriter()
	own := pendingSwap{record, record.Revision, record.Store.ColdStartMinimum, options, events, eventTime}
	encoded := store.EncodeValue(own)
	mayBeStored, err := c.storePendingSwap(ctx, own, encoded)
	if err != nil {
		return StreamRecord{}, false, fmt.Errorf("swap stream %q: %w", record.Stream, err)
	}
	current, swapped, err = c.completePendingSwap(ctx, own, encoded)
	if err != nil || swapped || !mayBeStored || current.Revision == record.Revision {
		return current, swapped, err
	}
	// Another node may have completed the swap, with its own values of these fields.
	record.Writer, record.Access = current.Writer, current.Access
	if store.EncodeValue(current) == store.EncodeValue(record) {
		c.retained.observeRecord(current)
		return current, true, nil
	}
	return StreamRecord{}, false, fmt.Errorf("swap stream %q: a pending swap conflicted at revision %d", record.Stream, current.Revision)
}

// storePendingSwap completes the stream's other pending swaps, and then stores own unless that is outdated.
func (c *StreamStore) storePendingSwap(ctx context.Context, own pendingSwap, encoded string) (mayBeStored bool, err error) {
	stream := own.Record.Stream
	key := pendingSwapPrefix + stream
	conditions := []clientv3.Cmp{
		store.CompareRevision(key, 0), store.CompareColdStartMinimum(own.ColdStartMinimum),
		store.CompareNotChangedAfter(activePrefix+stream, own.Revision), store.CompareNotChangedAfter(retiredPrefix+stream, own.Revision),
	}
	for {
		result, err := c.etcd.Writes.CommitOperations(ctx, activePrefix+stream,
			clientv3.OpTxn(conditions, []clientv3.Op{clientv3.OpPut(key, encoded)}, nil), clientv3.OpGet(key))
		if err != nil {
			return false, err
		}
		mayBeStored = mayBeStored || result.IsRepeated
		entries := result.Responses[1].GetResponseRange().Kvs
		if len(entries) == 0 {
			return mayBeStored, nil
		}
		stored := string(entries[0].Value)
		if stored == encoded {
			return true, nil
		}
		other, err := store.DecodeRead[pendingSwap](result.Responses[1])
		if err != nil {
			return false, err
		}
		other.Record.Revision, other.Record.Store.ColdStartMinimum = other.Revision, other.ColdStartMinimum
		if other.Record.Writer.MinNumber != c.etcd.GetWriter().MinNumber { // It precedes a restore.
			err = c.deletePendingSwap(ctx, stream, stored)
		} else {
			_, _, err = c.completePendingSwap(ctx, other, stored)
		}
		if err != nil && !errors.Is(err, ErrMemberLive) {
			return false, err
		}
	}
}

// completePendingSwap applies pending if it is stored as encoded, and deletes it unless the outcome is unknown.
func (c *StreamStore) completePendingSwap(ctx context.Context, pending pendingSwap, encoded string) (StreamRecord, bool, error) {
	stream := pending.Record.Stream
	current, swapped, err := c.swapStream(ctx, pending.Record, pending.Options, []clientv3.Cmp{comparePendingSwap(stream, encoded)},
		append(buildOutboxWrites(pending.EventTime, stream, pending.Events...), clientv3.OpDelete(pendingSwapPrefix+stream)),
		c.keys.keyFollower.getAccessRevision())
	if !swapped && (err == nil || errors.Is(err, ErrMemberLive)) {
		if err := c.deletePendingSwap(ctx, stream, encoded); err != nil {
			return StreamRecord{}, false, err
		}
	}
	return current, swapped, err
}

func (c *StreamStore) deletePendingSwap(ctx context.Context, stream, encoded string) error {
	_, err := c.etcd.Writes.CommitOperations(ctx, activePrefix+stream,
		clientv3.OpTxn([]clientv3.Cmp{comparePendingSwap(stream, encoded)}, []clientv3.Op{clientv3.OpDelete(pendingSwapPrefix + stream)}, nil))
	if err != nil {
		return fmt.Errorf("delete the pending swap of stream %q: %w", stream, err)
	}
	return nil
}

func comparePendingSwap(stream, encoded string) clientv3.Cmp {
	return clientv3.Compare(clientv3.Value(pendingSwapPrefix+stream), "=", encoded)
}
