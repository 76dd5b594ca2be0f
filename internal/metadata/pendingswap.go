package metadata

import (
	"context"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/metadata/store"
)

// pendingSwap is a swap that grants numbers in an external etcd, between its two transactions. A proxy can delay either one until
// etcd has started from an old copy, and no condition can detect that start:
//
//   - The first stores the pendingSwap, on the conditions of the swap, and so decides it. The uptime check follows, so the
//     second conflicts after such a start.
//   - The second changes the record, and requires the pendingSwap, so the copy has that. Every read and every other swap
//     of the lost history has completed it first, and so the outcome is that of a copy from after the swap.
type pendingSwap struct {
	// Record has the Writer of the first transaction.
	Record           StreamRecord `json:"record"`
	Revision         int64        `json:"revision"`
	ColdStartMinimum uint64       `json:"cold_start_minimum"`
	Events           []api.Event  `json:"events,omitempty"`
	EventTime        time.Time    `json:"event_time"`
	IsSealed         bool         `json:"is_sealed,omitempty"`
}

// swapInTwoPhases is SwapStream for a swap that grants numbers in an external etcd.
func (c *StreamStore) swapInTwoPhases(
	ctx context.Context, record StreamRecord, options SwapOptions, events []api.Event, eventTime time.Time,
) (current StreamRecord, swapped bool, err error) {
	if err := c.keys.clearNeedsKey(ctx, &record); err != nil {
		return StreamRecord{}, false, err
	}
	record.Writer = c.etcd.GetWriter()
	own := pendingSwap{record, record.Revision, record.Store.ColdStartMinimum, events, eventTime, !options.IsUnsealed}
	encoded := store.EncodeValue(own)
	mayBeStored, err := c.storePendingSwap(ctx, own, encoded, options)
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
func (c *StreamStore) storePendingSwap(
	ctx context.Context, own pendingSwap, encoded string, options SwapOptions,
) (mayBeStored bool, err error) {
	conditions, err := c.compareStoppedHolders(ctx, options)
	if err != nil {
		return false, err
	}
	stream := own.Record.Stream
	key := pendingSwapPrefix + stream
	conditions = append(conditions,
		store.CompareRevision(key, 0), store.CompareColdStartMinimum(own.ColdStartMinimum),
		store.CompareNotChangedAfter(activePrefix+stream, own.Revision), store.CompareNotChangedAfter(retiredPrefix+stream, own.Revision),
	)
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
		if string(entries[0].Value) == encoded {
			return true, nil
		}
		if err := c.resolvePendingSwaps(ctx, entries); err != nil {
			return false, err
		}
	}
}

// buildPendingSwapReads returns the read of the pending swap of stream, or nil for embedded etcd, which has none.
func (c *StreamStore) buildPendingSwapReads(stream string) []clientv3.Op {
	if !c.etcd.IsExternal() {
		return nil
	}
	return []clientv3.Op{clientv3.OpGet(pendingSwapPrefix + stream)}
}

// listPendingSwaps takes the responses to buildPendingSwapReads.
func listPendingSwaps(responses []*etcdserverpb.ResponseOp) (entries []*mvccpb.KeyValue) {
	for _, response := range responses {
		entries = slices.Concat(entries, response.GetResponseRange().Kvs)
	}
	return entries
}

// resolveAllPendingSwaps also reaches the streams whose servers have stopped, and that nobody reads.
func (c *StreamStore) resolveAllPendingSwaps(ctx context.Context) error {
	if !c.etcd.IsExternal() {
		return nil
	}
	entries, _, err := c.etcd.ListPrefix(ctx, pendingSwapPrefix)
	if err != nil {
		return err
	}
	return c.resolvePendingSwaps(ctx, entries)
}

// resolvePendingSwaps completes each of entries, or deletes it if it is outdated.
func (c *StreamStore) resolvePendingSwaps(ctx context.Context, entries []*mvccpb.KeyValue) error {
	for _, entry := range entries {
		pending, err := store.DecodeValue[pendingSwap](entry.Key, entry.Value)
		if err != nil {
			return err
		}
		pending.Record.Revision, pending.Record.Store.ColdStartMinimum = pending.Revision, pending.ColdStartMinimum
		if pending.Record.Writer.MinNumber != c.etcd.GetWriter().MinNumber { // It precedes a restore.
			err = c.deletePendingSwap(ctx, pending.Record.Stream, string(entry.Value))
		} else {
			_, _, err = c.completePendingSwap(ctx, pending, string(entry.Value))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// completePendingSwap applies pending if it is stored as encoded, and deletes it unless the outcome is unknown.
func (c *StreamStore) completePendingSwap(ctx context.Context, pending pendingSwap, encoded string) (StreamRecord, bool, error) {
	stream := pending.Record.Stream
	current, swapped, err := c.swapStream(ctx, pending.Record, SwapOptions{IsUnsealed: !pending.IsSealed, GrantsNumbers: true},
		[]clientv3.Cmp{comparePendingSwap(stream, encoded)},
		append(buildOutboxWrites(pending.EventTime, stream, pending.Events...), clientv3.OpDelete(pendingSwapPrefix+stream)),
		c.keys.keyFollower.getAccessRevision())
	if !swapped && err == nil {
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
