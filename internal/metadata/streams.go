package metadata

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/cluster"
)

// StreamObserver receives the live and in-window streams from one goroutine.
type StreamObserver interface {
	SetStream(location cluster.StreamLocation)
	RemoveStream(stream string)
}

// GetStream returns the current record of stream, retired or not. The read is linearizable.
// A stream without a record has Revision 0, and continues above the generation's NumberFloor.
func (c *Client) GetStream(ctx context.Context, stream string) (StreamRecord, error) {
	record, _, err := c.readStream(ctx, stream, c.newStreamReader(stream))
	return record, err
}

func (c *Client) newStreamReader(stream string) commitFunc {
	return func(ctx context.Context, reads ...clientv3.Op) (transactionResult, error) {
		return c.reads.commitOperations(ctx, activePrefix+stream, reads...)
	}
}

// readStream is GetStream in a transaction of commit. It also returns the responses to otherReads, which share that transaction.
func (c *Client) readStream(ctx context.Context, stream string, commit commitFunc, otherReads ...clientv3.Op) (StreamRecord, []*etcdserverpb.ResponseOp, error) {
	floor, isFull := c.GetPosition().Generation.NumberFloor, c.startAlarmCheck(ctx)
	reads := buildStreamReads(stream)
	if floor > 0 {
		reads = append(reads, clientv3.OpGet(getEndedPrefix(stream), clientv3.WithPrefix()))
	}
	cached, _ := c.keys.getEntry(stream)
	if cached.Digest != nil { // A revoked key must not start a broadcast on this record.
		reads = append(reads, buildKeyReads(stream)...)
	}
	result, err := commit(ctx, append(reads, otherReads...)...)
	if err == nil && cached.Digest != nil {
		err = c.cacheKeyReads(stream, result.responses[:len(reads)], result.revision, time.Time{})
	}
	if err != nil {
		return StreamRecord{}, nil, fmt.Errorf("read stream %q: %w", stream, err)
	}
	record, err := c.decodeStreamReads(stream, result.responses[:2])
	if record.NeedsKey { // No swap has stored the end of a takedown.
		c.retained.observeRecord(record)
	}
	if floor > 0 {
		record.addEndedBroadcasts(result.responses[2])
	}
	record.IsReadOnly = record.Revision != 0 && !record.Retired && isFull()
	return record, result.responses[len(reads):], err
}

// ListStreams returns every record that is not retired.
func (c *Client) ListStreams(ctx context.Context) ([]StreamRecord, error) {
	entries, _, err := c.listPrefix(ctx, activePrefix)
	if err != nil {
		return nil, fmt.Errorf("list streams: %w", err)
	}
	records := make([]StreamRecord, len(entries))
	for index, entry := range entries {
		if records[index], err = decodeStream(entry); err != nil {
			return nil, err
		}
	}
	return records, nil
}

// SwapStream stores record if the stream's revision is still record.Revision. It returns the
// record that is then current. After an error the swap may have happened, or may still happen.
// The error is ErrMemberLive if one of record.ExpiredHolders holds its lease, or one of record.RemovedHolders is registered.
// An end of record.BroadcastID that a server has written back is a conflict, until record has it.
func (c *Client) SwapStream(ctx context.Context, record StreamRecord) (current StreamRecord, swapped bool, err error) {
	if err := c.clearNeedsKey(ctx, &record); err != nil {
		return StreamRecord{}, false, err
	}
	conditions, err := c.compareStoppedHolders(ctx, record)
	if err != nil {
		return StreamRecord{}, false, fmt.Errorf("swap stream %q: %w", record.Stream, err)
	}
	presentKey, absentKey := getStreamKey(record.Stream, record.isStoredAsRetired), getStreamKey(record.Stream, !record.isStoredAsRetired)
	record.Writer = c.getWriter()
	encoded := encodeValue(record)
	// A record is under at most one of its two keys, and an absent key has revision 0.
	conditions = append(conditions, clientv3.Compare(clientv3.ModRevision(presentKey), "=", record.Revision))
	writes := []clientv3.Op{clientv3.OpPut(getStreamKey(record.Stream, record.Retired), encoded)}
	if record.Revision == 0 {
		conditions = append(conditions, clientv3.Compare(clientv3.ModRevision(absentKey), "=", 0))
	} else if record.Retired != record.isStoredAsRetired {
		writes = append(writes, clientv3.OpDelete(presentKey))
	}
	if record.IsUnsealed {
		conditions = append(conditions, compareColdStartFloor(record.ColdStartFloor))
	}
	conflictReads := buildStreamReads(record.Stream)
	// The caller's record may lack the end of its broadcast: only GetStream adds the ends from before a restore.
	end := EndedBroadcast{record.Stream, HashBroadcastID(record.BroadcastID)}
	checksEnd := c.GetPosition().Generation.NumberFloor > 0 && record.BroadcastID != "" && !slices.Contains(record.EndedBroadcasts, end.Hash)
	if checksEnd {
		conditions, conflictReads = append(conditions, compareRevision(end.getKey(), 0)), append(conflictReads, clientv3.OpGet(end.getKey()))
	}
	keyReads := buildKeyReads(record.Stream) // With them, an owner needs no further read for IsKeyCurrent.
	result, err := c.swaps.commitOperations(ctx, activePrefix+record.Stream,
		clientv3.OpTxn(conditions, append(writes, keyReads...), append(conflictReads, keyReads...)))
	if err == nil {
		err = c.cacheKeyReads(record.Stream, result.responses[0].GetResponseTxn().Responses, result.revision, time.Time{})
	}
	if err != nil {
		return StreamRecord{}, false, fmt.Errorf("swap stream %q: %w", record.Stream, err)
	}
	response := result.responses[0].GetResponseTxn()
	if response.Succeeded {
		c.retained.observeRecord(record)
		record.Revision, record.isStoredAsRetired, record.ExpiredHolders, record.RemovedHolders = result.revision, record.Retired, nil, nil
		record.IsReadOnly, record.IsUnsealed = false, false
		return record, true, nil
	}
	current, err = c.decodeStreamReads(record.Stream, response.Responses[:2])
	if err == nil && current.Revision == record.Revision && current.isStoredAsRetired != record.isStoredAsRetired {
		record.isStoredAsRetired = current.isStoredAsRetired // record is no copy of a result of this package.
		return c.SwapStream(ctx, record)
	}
	if err != nil || !result.isRepeated {
		if checksEnd {
			current.addEndedBroadcasts(response.Responses[2])
		}
		return current, false, err
	}
	// The conflict may be with another attempt of this same call.
	if encodeValue(current) == encoded {
		c.retained.observeRecord(current)
		return current, true, nil
	}
	return StreamRecord{}, false, fmt.Errorf("swap stream %q: a repeated request conflicted at revision %d", record.Stream, current.Revision)
}

// WatchStreams feeds observer, and serves WaitForStreamWatch, until ctx ends.
func (c *Client) WatchStreams(ctx context.Context, observer StreamObserver) error {
	var barrierLoop sync.WaitGroup
	barrierLoop.Go(func() { c.serveBarrier(ctx) })
	c.followPrefix(ctx, activePrefix, &streamFollower{observer: observer, logger: c.logger}, c.barrier)
	barrierLoop.Wait()
	return nil
}

func getStreamKey(stream string, isRetired bool) string {
	if isRetired {
		return retiredPrefix + stream
	}
	return activePrefix + stream
}

func buildStreamReads(stream string) []clientv3.Op {
	return []clientv3.Op{clientv3.OpGet(activePrefix + stream), clientv3.OpGet(retiredPrefix + stream)}
}

func (c *Client) decodeStreamReads(stream string, responses []*etcdserverpb.ResponseOp) (record StreamRecord, err error) {
	known := c.history.getHistory()
	record = newAbsentRecord(stream, known.position.Generation.NumberFloor)
	for _, response := range responses {
		if entries := response.GetResponseRange().Kvs; len(entries) > 0 {
			record, err = decodeStream(entries[0])
			break
		}
	}
	record.ColdStartFloor = known.coldStartFloor
	return record, err
}

func newAbsentRecord(stream string, floor uint64) StreamRecord {
	record := StreamRecord{Stream: stream}
	if floor > 0 {
		record.Epoch, record.Ceiling, record.ExpiredThrough, record.FirstNumber = floor, floor, floor, floor+1
	}
	return record
}

func decodeStream(entry *mvccpb.KeyValue) (StreamRecord, error) {
	record, err := decodeValue[StreamRecord](entry.Key, entry.Value)
	record.Revision, record.isStoredAsRetired = entry.ModRevision, strings.HasPrefix(string(entry.Key), retiredPrefix)
	return record, err
}

// locationFields is the part of a StreamRecord that a StreamObserver needs.
type locationFields struct {
	Stream        string `json:"stream"`
	Epoch         uint64 `json:"epoch"`
	Owner         Holder `json:"owner"`
	Backup        Holder `json:"backup"`
	BitrateBps    int64  `json:"bitrate_bps"`
	Live          bool   `json:"live"`
	AwaitsSegment bool   `json:"awaits_segment"`
}

// streamFollower translates etcd events for a StreamObserver.
type streamFollower struct {
	observer StreamObserver
	logger   *slog.Logger
	streams  map[string]struct{}
}

func (f *streamFollower) resetKeys(entries []*mvccpb.KeyValue, _ int64) {
	previous := f.streams
	f.streams = make(map[string]struct{}, len(entries))
	for _, entry := range entries {
		f.applyEntry(entry)
	}
	for stream := range previous {
		if _, found := f.streams[stream]; !found {
			f.observer.RemoveStream(stream)
		}
	}
}

func (f *streamFollower) applyEvents(events []*clientv3.Event) {
	for _, event := range events {
		if event.Type == clientv3.EventTypePut {
			f.applyEntry(event.Kv)
			continue
		}
		stream := strings.TrimPrefix(string(event.Kv.Key), activePrefix)
		delete(f.streams, stream)
		f.observer.RemoveStream(stream)
	}
}

func (f *streamFollower) applyEntry(entry *mvccpb.KeyValue) {
	record, err := decodeValue[locationFields](entry.Key, entry.Value)
	if err != nil {
		f.logger.Error("stream record ignored", "error", err)
		return
	}
	f.streams[record.Stream] = struct{}{}
	f.observer.SetStream(cluster.StreamLocation{
		Stream: record.Stream, Epoch: record.Epoch, Owner: record.Owner.ID, Backup: record.Backup.ID, BitrateBps: record.BitrateBps,
		Live: record.Live && !record.AwaitsSegment,
	})
}
