package metadata

import (
	"context"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/timing"
)

// StreamHistory is the part of a stream's record that stays true.
type StreamHistory struct {
	// ClosedEpoch is an epoch that has ended, with all earlier ones.
	ClosedEpoch     uint64   `json:"closed_epoch"`
	EndedBroadcasts []uint64 `json:"ended_broadcasts,omitempty"`
	// WindowEpoch, unless 0, is the first epoch whose record may be the only one on a disk that describes a part of the window.
	WindowEpoch uint64 `json:"window_epoch,omitempty"`
}

func (r StreamRecord) getHistory() StreamHistory {
	if r.Retired {
		return StreamHistory{ClosedEpoch: r.Epoch, EndedBroadcasts: r.EndedBroadcasts}
	}
	history := StreamHistory{ClosedEpoch: max(r.Epoch, 1) - 1, EndedBroadcasts: r.EndedBroadcasts}
	if history.WindowEpoch = history.ClosedEpoch; len(r.Ranges) > 0 {
		history.WindowEpoch = min(history.WindowEpoch, r.Ranges[0].Epoch)
	}
	return history
}

// getObsoleteEpoch returns the latest epoch whose record no window needs. After a crash, holders may lack
// the records of all epochs since their last segment.
func (h StreamHistory) getObsoleteEpoch() uint64 {
	if h.WindowEpoch > 0 {
		return h.WindowEpoch - 1
	}
	return h.ClosedEpoch
}

// listHistories returns, for each stream, the later of recorded and the history of its record.
func (c *Client) listHistories(ctx context.Context, recorded map[string]StreamHistory) (map[string]StreamHistory, error) {
	histories := make(map[string]StreamHistory)
	mergeHistory := func(stream string, history StreamHistory) {
		if history.ClosedEpoch >= histories[stream].ClosedEpoch {
			histories[stream] = history
		}
	}
	for stream, history := range recorded {
		mergeHistory(stream, history)
	}
	for _, prefix := range []string{activePrefix, retiredPrefix} {
		records, _, err := listValues[StreamRecord](ctx, c, prefix)
		if err != nil {
			return nil, err
		}
		for stream, record := range records {
			mergeHistory(stream, record.getHistory())
		}
	}
	return histories, nil
}

// waitForRepublishing returns once nodes have stopped republishing records, keys and takedowns. In a fence, a write of a key or
// a takedown applies only if it is newer than the stored one, so their number is finite.
func (m *Maintenance) waitForRepublishing(ctx context.Context) error {
	previousCount, previousRevision := -1, int64(0)
	for {
		timing.SleepFor(ctx, LeaseRenewalInterval) // The list fails if ctx has ended.
		entries, revision, err := m.client.listPrefix(ctx, republishedPrefix)
		if err != nil {
			return fmt.Errorf("list republished stream records: %w", err)
		}
		if len(entries) == previousCount {
			response, err := m.client.endpoints.commitOperations(ctx, clientv3.OpTxn([]clientv3.Cmp{
				compareNotChangedAfter(keyCopyPrefix, previousRevision).WithPrefix(),
			}, nil, nil))
			if err != nil {
				return fmt.Errorf("check for republished keys and takedowns: %w", err)
			}
			if response.Responses[0].GetResponseTxn().Succeeded {
				return nil
			}
		}
		previousCount, previousRevision = len(entries), revision
	}
}

// buildRecordWrites returns the writes that bring each stream into the generation of numberFloor. A stream keeps
// its newest republished record, unless etcd, backup or takedowns show that its epoch is obsolete. Any other
// gets a retired record without a window, which a holder of a later epoch may still replace.
func (m *Maintenance) buildRecordWrites(ctx context.Context, numberFloor uint64, backup Backup, takedowns map[string]Takedown) ([]clientv3.Op, error) {
	histories, err := m.client.listHistories(ctx, backup.Histories)
	if err != nil {
		return nil, err
	}
	for stream, takedown := range takedowns {
		history := histories[stream]
		if takedown.Epoch >= history.ClosedEpoch {
			history.ClosedEpoch, history.WindowEpoch = takedown.Epoch, 0
		}
		histories[stream] = history
	}
	entries, _, err := m.client.listPrefix(ctx, republishedPrefix)
	if err != nil {
		return nil, fmt.Errorf("list republished stream records: %w", err)
	}
	records := make(map[string]StreamRecord)
	for stream, history := range histories {
		record := newAbsentRecord(stream, numberFloor)
		record.Retired, record.Epoch, record.EndedBroadcasts = true, history.getObsoleteEpoch(), slices.Clone(history.EndedBroadcasts)
		records[stream] = record
	}
	for _, entry := range entries { // Ascending by epoch for each stream.
		record, err := decodeStream(entry)
		if err != nil {
			return nil, err
		}
		if record.Writer = (Writer{}); record.Epoch > histories[record.Stream].getObsoleteEpoch() {
			record.MergeEnds(histories[record.Stream].EndedBroadcasts)
			records[record.Stream] = record
		}
	}
	var writes []clientv3.Op
	for stream, record := range records {
		writes = append(writes, clientv3.OpTxn(nil, []clientv3.Op{
			clientv3.OpPut(getStreamKey(stream, record.Retired), encodeValue(record)), clientv3.OpDelete(getStreamKey(stream, !record.Retired)),
		}, nil))
	}
	return writes, nil
}
