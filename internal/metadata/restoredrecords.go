package metadata

import (
	"context"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/metadata/store"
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
	history.WindowEpoch = history.ClosedEpoch
	if len(r.Ranges) > 0 {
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
func (c *StreamStore) listHistories(ctx context.Context, recorded map[string]StreamHistory) (map[string]StreamHistory, error) {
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
		records, _, err := store.ListValues[StreamRecord](ctx, c.etcd, prefix)
		if err != nil {
			return nil, err
		}
		for stream, record := range records {
			mergeHistory(stream, record.getHistory())
		}
	}
	return histories, nil
}

// buildRecordWrites returns the writes that bring each stream into the generation of minNumber. A stream keeps
// its newest republished record, unless etcd, backup or takedowns show that its epoch is obsolete. Any other
// gets a retired record without a window.
func (c *StreamStore) buildRecordWrites(
	ctx context.Context, minNumber uint64, backup Backup, takedowns map[string]Takedown,
) ([]clientv3.Op, error) {
	histories, err := c.listHistories(ctx, backup.Histories)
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
	entries, _, err := c.etcd.ListPrefix(ctx, store.RepublishedPrefix)
	if err != nil {
		return nil, fmt.Errorf("list republished stream records: %w", err)
	}
	records := make(map[string]StreamRecord)
	for stream, history := range histories {
		record := newAbsentRecord(stream, minNumber)
		record.Retired, record.Epoch, record.EndedBroadcasts = true, history.getObsoleteEpoch(), slices.Clone(history.EndedBroadcasts)
		records[stream] = record
	}
	var writes []clientv3.Op
	takenDown := make(map[string]StreamRecord)
	for _, entry := range entries { // Ascending by epoch for each stream.
		record, err := decodeStream(entry)
		if err != nil {
			return nil, err
		}
		record.Writer = (Writer{})
		if record.Epoch > histories[record.Stream].getObsoleteEpoch() {
			record.MergeEnds(histories[record.Stream].EndedBroadcasts)
			records[record.Stream] = record
		} else if record.Epoch <= takedowns[record.Stream].Epoch {
			takenDown[record.Stream] = record
		}
	}
	for _, record := range takenDown { // No server has stored the record with which the takedown has ended the broadcast.
		writes = append(writes, buildEndWrites(record.listBroadcasts())...)
	}
	for stream, record := range records {
		writes = append(writes, clientv3.OpTxn(nil, []clientv3.Op{
			clientv3.OpPut(getStreamKey(stream, record.Retired), store.EncodeValue(record)),
			clientv3.OpDelete(getStreamKey(stream, !record.Retired)),
		}, nil))
	}
	return writes, nil
}

// listBroadcasts returns each broadcast that r names once.
func (r StreamRecord) listBroadcasts() (ends []EndedBroadcast) {
	hashes := append(slices.Clone(r.EndedBroadcasts), r.PresumedEnd)
	if r.BroadcastID != "" {
		hashes = append(hashes, HashBroadcastID(r.BroadcastID))
	}
	slices.Sort(hashes)
	for _, hash := range slices.Compact(hashes) {
		if hash != 0 {
			ends = append(ends, EndedBroadcast{r.Stream, hash})
		}
	}
	return ends
}
