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
	"bitlark.example/bitlark/internal/metadata/store"
	"bitlark.example/bitlark/internal/segment"
)

// StreamObserver receives the live and in-window streams from one goroutine.
type StreamObserver interface {
	SetStream(location cluster.StreamLocation)
	RemoveStream(stream string)
}

// StreamStore reads, swaps and watches the stream records.
type StreamStore struct {
	subject
	keys     *KeyStore
	retained *historyKeeper
	barrier  *store.WatchBarrier
}

// GetStream returns the current record of stream, retired or not. The read is linearizable.
// A stream without a record has Revision 0, and continues above the generation's MinNumber.
func (c *StreamStore) GetStream(ctx context.Context, stream string) (StreamRecord, error) {
	for {
		record, responses, err := c.readStream(ctx, stream, c.newStreamReader(stream), c.buildPendingSwapReads(stream)...)
		pending := listPendingSwaps(responses)
		if err != nil || len(pending) == 0 {
			return record, err
		}
		if err := c.resolvePendingSwaps(ctx, pending); err != nil {
			return StreamRecord{}, fmt.Errorf("read stream %q: %w", stream, err)
		}
	}
}

func (c *StreamStore) newStreamReader(stream string) store.CommitFunc {
	return func(ctx context.Context, reads ...clientv3.Op) (store.TransactionResult, error) {
		return c.etcd.Reads.CommitOperations(ctx, activePrefix+stream, reads...)
	}
}

// readStream is GetStream in a transaction of commit. It also returns the responses to otherReads, which share that transaction.
func (c *StreamStore) readStream(
	ctx context.Context, stream string, commit store.CommitFunc, otherReads ...clientv3.Op,
) (StreamRecord, []*etcdserverpb.ResponseOp, error) {
	minNumber, isFull := c.etcd.GetPosition().Generation.MinNumber, c.etcd.StartAlarmCheck(ctx)
	reads := buildStreamReads(stream)
	if minNumber > 0 {
		reads = append(reads, clientv3.OpGet(getEndedPrefix(stream), clientv3.WithPrefix()))
	}
	cached, _ := c.keys.cache.getEntry(stream)
	if cached.Digest != nil { // A revoked key must not start a broadcast on this record.
		reads = append(reads, buildKeyReads(stream)...)
	}
	result, err := commit(ctx, append(reads, otherReads...)...)
	if err == nil && cached.Digest != nil {
		err = c.keys.cacheKeyReads(stream, result.Responses[:len(reads)], result.Revision, time.Time{})
	}
	if err != nil {
		return StreamRecord{}, nil, fmt.Errorf("read stream %q: %w", stream, err)
	}
	record, err := c.decodeStreamReads(stream, result.Responses[:2])
	if record.NeedsKey { // No swap has stored the end of a takedown.
		c.retained.observeRecord(record)
	}
	if minNumber > 0 {
		record.addEndedBroadcasts(result.Responses[2])
	}
	record.Store.IsReadOnly = record.Revision != 0 && !record.Retired && isFull()
	return record, result.Responses[len(reads):], err
}

// ListStreams returns every record that is not retired.
func (c *StreamStore) ListStreams(ctx context.Context) ([]StreamRecord, error) {
	if err := c.resolveAllPendingSwaps(ctx); err != nil {
		return nil, fmt.Errorf("list streams: %w", err)
	}
	entries, _, err := c.etcd.ListPrefix(ctx, activePrefix)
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

// SwapStream stores record and its events if the stream's revision is still record.Revision. It returns the
// record that is then current. After an error the swap may have happened, or may still happen.
// The error is ErrMemberLive if one of options.ExpiredHolders holds its lease, or one of options.RemovedHolders is registered.
// An end of record.BroadcastID that a server has written back is a conflict, until record has it.
func (c *StreamStore) SwapStream(
	ctx context.Context, record StreamRecord, options SwapOptions,
) (current StreamRecord, swapped bool, err error) {
	now := time.Now()
	events := record.announceChanges(now, options.FailoverReason)
	if options.checksColdStart() && c.etcd.IsExternal() {
		return c.swapInTwoPhases(ctx, record, options, events, now)
	}
	return c.swapStream(ctx, record, options, nil, buildOutboxWrites(now, record.Stream, events...), c.keys.keyFollower.getAccessRevision())
}

// swapStream requires that the key table has the stream's access as of accessRevision. It starts again after a later change.
func (c *StreamStore) swapStream(
	ctx context.Context, record StreamRecord, options SwapOptions,
	otherConditions []clientv3.Cmp, otherWrites []clientv3.Op, accessRevision int64,
) (current StreamRecord, swapped bool, err error) {
	if err := c.keys.clearNeedsKey(ctx, &record); err != nil {
		return StreamRecord{}, false, err
	}
	conditions, err := c.compareStoppedHolders(ctx, options)
	if err != nil {
		return StreamRecord{}, false, fmt.Errorf("swap stream %q: %w", record.Stream, err)
	}
	conditions = append(conditions, otherConditions...)
	presentKey, absentKey := getStreamKey(record.Stream, record.isStoredAsRetired), getStreamKey(record.Stream, !record.isStoredAsRetired)
	record.Writer, record.Access = c.etcd.GetWriter(), max(record.Access, c.keys.GetKeyTable().GetAccess(record.Stream))
	encoded := store.EncodeValue(record)
	// A record is under at most one of its two keys, and an absent key has revision 0.
	conditions = append(conditions, clientv3.Compare(clientv3.ModRevision(presentKey), "=", record.Revision),
		store.CompareNotChangedAfter(accessPrefix+record.Stream, accessRevision))
	writes := append([]clientv3.Op{clientv3.OpPut(getStreamKey(record.Stream, record.Retired), encoded)}, otherWrites...)
	if record.Revision == 0 {
		conditions = append(conditions, clientv3.Compare(clientv3.ModRevision(absentKey), "=", 0))
	} else if record.Retired != record.isStoredAsRetired {
		writes = append(writes, clientv3.OpDelete(presentKey))
	}
	if options.checksColdStart() {
		checkUptime := c.etcd.ConfirmUptime
		if options.IsUnsealed {
			checkUptime = c.etcd.WaitUntilStartIsDetectable
		}
		if err := checkUptime(ctx); err != nil {
			return StreamRecord{}, false, fmt.Errorf("swap stream %q: %w", record.Stream, err)
		}
		conditions = append(conditions, store.CompareColdStartMinimum(record.Store.ColdStartMinimum))
	}
	conflictReads := append(buildStreamReads(record.Stream), clientv3.OpGet(accessPrefix+record.Stream))
	// The caller's record may lack the end of its broadcast: only GetStream adds the ends from before a restore.
	end := EndedBroadcast{record.Stream, HashBroadcastID(record.BroadcastID)}
	checksEnd := c.etcd.GetPosition().Generation.MinNumber > 0 && record.BroadcastID != "" &&
		!slices.Contains(record.EndedBroadcasts, end.Hash)
	if checksEnd {
		conditions, conflictReads = append(conditions, store.CompareRevision(end.getKey(), 0)),
			append(conflictReads, clientv3.OpGet(end.getKey()))
	}
	pendingIndex := len(conflictReads)
	if c.etcd.IsExternal() && !options.checksColdStart() { // Any other swap has compared its own pending swap.
		conditions = append(conditions, store.CompareRevision(pendingSwapPrefix+record.Stream, 0))
		conflictReads = append(conflictReads, c.buildPendingSwapReads(record.Stream)...)
	}
	keyReads := buildKeyReads(record.Stream) // With them, an owner needs no further read for IsKeyCurrent.
	result, err := c.etcd.Writes.CommitOperations(ctx, activePrefix+record.Stream,
		clientv3.OpTxn(conditions, append(writes, keyReads...), append(conflictReads, keyReads...)))
	if err == nil {
		err = c.keys.cacheKeyReads(record.Stream, result.Responses[0].GetResponseTxn().Responses, result.Revision, time.Time{})
	}
	if err != nil {
		return StreamRecord{}, false, fmt.Errorf("swap stream %q: %w", record.Stream, err)
	}
	response := result.Responses[0].GetResponseTxn()
	if response.Succeeded {
		c.retained.observeRecord(record)
		record.Revision, record.isStoredAsRetired = result.Revision, record.Retired
		record.Store.IsReadOnly = false
		return record, true, nil
	}
	current, err = c.decodeStreamReads(record.Stream, response.Responses[:2])
	if pending := listPendingSwaps(response.Responses[pendingIndex:len(conflictReads)]); err == nil && len(pending) > 0 &&
		(!result.IsRepeated || current.Revision == record.Revision) {
		if err := c.resolvePendingSwaps(ctx, pending); err != nil {
			return StreamRecord{}, false, fmt.Errorf("swap stream %q: %w", record.Stream, err)
		}
		return c.swapStream(ctx, record, options, otherConditions, otherWrites, accessRevision)
	}
	if changedAt := store.GetModRevision(response.Responses[2]); err == nil && current.Revision == record.Revision &&
		changedAt > accessRevision {
		if err := c.keys.keyFollower.mergeAccessRead(record.Stream, response.Responses[2]); err != nil {
			return StreamRecord{}, false, fmt.Errorf("swap stream %q: %w", record.Stream, err)
		}
		return c.swapStream(ctx, record, options, otherConditions, otherWrites, changedAt)
	}
	if err == nil && current.Revision == record.Revision && current.isStoredAsRetired != record.isStoredAsRetired {
		record.isStoredAsRetired = current.isStoredAsRetired // record is no copy of a result of this package.
		return c.swapStream(ctx, record, options, otherConditions, otherWrites, accessRevision)
	}
	if err != nil || !result.IsRepeated {
		if checksEnd {
			current.addEndedBroadcasts(response.Responses[3])
		}
		return current, false, err
	}
	// The conflict may be with another attempt of this same call.
	if store.EncodeValue(current) == encoded {
		c.retained.observeRecord(current)
		return current, true, nil
	}
	return StreamRecord{}, false, fmt.Errorf("swap stream %q: a repeated request conflicted at revision %d", record.Stream, current.Revision)
}

// WatchStreams feeds observer, and serves WaitForStreamWatch, until ctx ends.
func (c *StreamStore) WatchStreams(ctx context.Context, observer StreamObserver) error {
	var barrierLoop sync.WaitGroup
	barrierLoop.Go(func() { c.etcd.ServeBarrier(ctx, c.barrier) })
	c.etcd.FollowPrefix(ctx, activePrefix, &streamFollower{observer: observer, logger: c.logger}, c.barrier)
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

func (c *StreamStore) decodeStreamReads(stream string, responses []*etcdserverpb.ResponseOp) (record StreamRecord, err error) {
	known := c.etcd.GetHistory()
	record = newAbsentRecord(stream, known.Position.Generation.MinNumber)
	for _, response := range responses {
		if entries := response.GetResponseRange().Kvs; len(entries) > 0 {
			record, err = decodeStream(entries[0])
			break
		}
	}
	record.Store.ColdStartMinimum, record.Store.ColdStartSeenAt = known.ColdStartMinimum, known.ColdStartSeenAt
	return record, err
}

func newAbsentRecord(stream string, minNumber uint64) StreamRecord {
	record := StreamRecord{Stream: stream}
	if minNumber > 0 {
		record.Epoch, record.ReservedLimit, record.ExpiredThrough, record.FirstNumber = minNumber, minNumber, minNumber, minNumber+1
	}
	return record
}

func decodeStream(entry *mvccpb.KeyValue) (StreamRecord, error) {
	record, err := store.DecodeValue[StreamRecord](entry.Key, entry.Value)
	record.Revision, record.isStoredAsRetired = entry.ModRevision, strings.HasPrefix(string(entry.Key), retiredPrefix)
	return record, err
}

// locationFields is the part of a StreamRecord that a StreamObserver needs.
type locationFields struct {
	Stream        string             `json:"stream"`
	Epoch         uint64             `json:"epoch"`
	Owner         Holder             `json:"owner"`
	Backup        Holder             `json:"backup"`
	BitrateBps    int64              `json:"bitrate_bps"`
	Renditions    segment.Renditions `json:"renditions"`
	Live          bool               `json:"live"`
	AwaitsSegment bool               `json:"awaits_segment"`

	Announced AnnouncedBroadcast `json:"announced"`
}

// streamFollower translates etcd events for a StreamObserver.
type streamFollower struct {
	observer StreamObserver
	logger   *slog.Logger
	streams  map[string]struct{}
}

// ListsAfterColdStart makes package store list the records again after each start of etcd, which may be from an old copy.
func (*streamFollower) ListsAfterColdStart() {}

func (f *streamFollower) ResetKeys(entries []*mvccpb.KeyValue, _ int64) {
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

func (f *streamFollower) ApplyEvents(events []*clientv3.Event) {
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
	record, err := store.DecodeValue[locationFields](entry.Key, entry.Value)
	if err != nil {
		f.logger.Error("stream record ignored", "error", err)
		return
	}
	f.streams[record.Stream] = struct{}{}
	f.observer.SetStream(cluster.StreamLocation{
		Stream: record.Stream, Epoch: record.Epoch, Owner: record.Owner.ID, Backup: record.Backup.ID,
		BitrateBps: record.BitrateBps, Renditions: record.Renditions,
		Live: record.Live && !record.AwaitsSegment, StartedAtMillis: record.Announced.StartedAtMillis,
		AwaitsSegment: record.Live && record.AwaitsSegment,
	})
}

// WaitForStreamWatch returns once the observer of WatchStreams has seen every swap that finished
// before the call. After a loss it waits for what etcd still has, and returns ErrHistoryLost.
// It fails at once if etcd has been silent for longer than ctx has left.
func (c *StreamStore) WaitForStreamWatch(ctx context.Context) error {
	return c.barrier.WaitForWatch(ctx)
}
