package hlsupload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/ingest"
	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/metadata"
)

const (
	// historyLifetime is how long a history serves the requests that wait.
	historyLifetime = 250 * time.Millisecond
	// A run continues without etcd, so its files wait for the records only for optionalRecordTimeout.
	optionalRecordTimeout = time.Second
	requiredRecordTimeout = 5 * time.Second
	maxRunCount           = 8
)

// errRecordsRequired indicates a decision that must be repeated with the records from etcd.
var errRecordsRequired = errors.New("the records of the stream are unavailable")

// history is what the cluster knows about the runs of one stream. Every server reads the same facts
// from the window and from etcd, so a failover changes no decision.
type history struct {
	// current is the only run that files may continue. It is nil if there is none with the encoder's key.
	current *run
	// earlier has the other runs with that key, and all has the runs of every key. Both are oldest first.
	earlier, all []*run
	// newestNumber is that of the stream's newest segment in the window, or 0.
	newestNumber uint64

	// record is that of the previous history unless hasRecords.
	record     metadata.EncoderRecord
	stream     metadata.StreamRecord
	hasRecords bool
	// advancedAt is when this server has learned of the current run or of its newest file.
	advancedAt time.Time
	// loadedAt is the end of the load. It is zero once this server has changed the stream.
	loadedAt time.Time
}

// refreshHistory replaces e.history, unless that is recent and was loaded after since.
func (e *encoder) refreshHistory(ctx context.Context, since time.Time) error {
	previous := e.history
	if previous.loadedAt.After(since) && time.Since(previous.loadedAt) < historyLifetime && (previous.hasRecords || !e.needsRecords) {
		return nil
	}
	// In this order, the record of the encoder knows every run that the other two reads show.
	segments, err := e.service.options.Ingest.ListUploads(ctx, e.stream)
	if err != nil && !errors.Is(err, cluster.ErrStreamUnknown) {
		return fmt.Errorf("list the window of stream %s: %w", e.stream, err)
	}
	loaded := &history{record: previous.record, advancedAt: previous.advancedAt}
	e.readRecords(ctx, loaded)
	loaded.assignSegments(segments, e.keyDigest)
	if current := loaded.current; current != nil {
		e.describeNewestFile(ctx, current, previous.current)
		if known := previous.current; known == nil || known.ID != current.ID || known.newest.Number != current.newest.Number {
			loaded.advancedAt = time.Now()
		}
	}
	if unclaimed := loaded.record.Unclaimed; unclaimed != nil && unclaimed.RequestID != e.unclaimed.requestID {
		e.unclaimed = sectionTimes{requestID: unclaimed.RequestID, seenAt: time.Now(), receivedAt: unclaimed.ReceivedAt}
	}
	loaded.loadedAt, e.history = time.Now(), loaded
	return nil
}

func (e *encoder) readRecords(ctx context.Context, loaded *history) {
	timeout := optionalRecordTimeout
	if e.needsRecords {
		timeout, e.needsRecords = requiredRecordTimeout, false
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	stream, err := e.service.options.Metadata.GetStream(ctx, e.stream)
	if err != nil {
		return
	}
	if record, err := e.service.options.Metadata.GetEncoder(ctx, e.stream); err == nil {
		loaded.stream, loaded.record, loaded.hasRecords = stream, record, true
	}
}

// requireRecords returns errRecordsRequired if the history lacks them. The next load then waits longer.
func (e *encoder) requireRecords() error {
	if e.needsRecords = !e.history.hasRecords; e.needsRecords {
		return errRecordsRequired
	}
	return nil
}

// assignSegments builds the runs from h.record and the window. The record lacks a run while etcd is
// unreachable, after a restore, and if an earlier release has started it.
func (h *history) assignSegments(segments []metadata.SegmentRecord, keyDigest []byte) {
	var runs []*run
	for _, recorded := range h.record.Runs {
		runs = append(runs, &run{EncoderRun: recorded, inWindow: make(map[uint64]metadata.SegmentRecord)})
	}
	byID := make(map[string]*run)
	for _, recorded := range runs {
		byID[recorded.ID] = recorded
	}
	isNewest := true
	for _, saved := range slices.Backward(segments) {
		h.newestNumber = max(h.newestNumber, saved.Number)
		runID := parseRunID(saved.BroadcastID)
		if runID == "" {
			continue
		}
		if byID[runID] == nil {
			added := &run{inWindow: make(map[uint64]metadata.SegmentRecord), EncoderRun: metadata.EncoderRun{
				ID: runID, KeyDigest: keyDigest, IsMP4: strings.HasPrefix(saved.ContentType, media.ContentTypeMP4), Last: metadata.EncoderFile{Index: saved.Index},
			}}
			if byID[runID] = added; isNewest {
				runs = append(runs, added)
			} else if len(runs) < maxRunCount {
				runs = slices.Insert(runs, 0, added)
			}
		}
		byID[runID].inWindow[saved.Index], isNewest = saved, false
		byID[runID].addSegment(saved)
	}
	if source := byID[parseRunID(h.stream.Tail.BroadcastID)]; source != nil {
		source.addSegment(h.stream.Tail)
	}
	for _, closed := range h.stream.Ranges {
		if source := byID[parseRunID(closed.BroadcastID)]; source != nil && closed.First > source.newest.Number {
			source.broadcastID = closed.BroadcastID
		}
	}
	if source := byID[parseRunID(h.stream.BroadcastID)]; source != nil && h.stream.Live {
		source.broadcastID = h.stream.BroadcastID
	}
	// No file of another key passes the key check, so the runs of such keys have no effect.
	if h.all = runs; len(runs) > 0 && bytes.Equal(runs[len(runs)-1].KeyDigest, keyDigest) {
		h.current = runs[len(runs)-1]
		h.earlier = slices.DeleteFunc(slices.Clone(runs[:len(runs)-1]), func(other *run) bool { return !bytes.Equal(other.KeyDigest, keyDigest) })
	}
}

// describeNewestFile sets the timestamps and the arrival time of the newest segment of current. It reads
// the segment unless known, the same run in the previous history, has them. The segment may be lost.
func (e *encoder) describeNewestFile(ctx context.Context, current, known *run) {
	if known != nil && known.ID == current.ID {
		if current.Section == nil {
			setSection(&current.EncoderRun, known.Section)
		}
		if known.Last.Index >= current.Last.Index {
			current.Last = known.Last
		}
		if current.addSegment(known.newest); known.getNextIndex() == current.getNextIndex() {
			current.newestAt, current.dueAt = known.newestAt, known.dueAt
		}
	}
	if _, isInWindow := current.inWindow[current.newest.Index]; !isInWindow || !current.newestAt.IsZero() {
		return
	}
	saved, err := e.service.options.Ingest.ReadSegment(ctx, e.stream, current.newest.Number)
	if err != nil {
		return
	}
	newest := newFile(ingest.Upload{Index: current.newest.Index, Body: saved.Body}, saved.SavedAt)
	if origin := e.queue.copyBacklog().findFile(func(f *file) bool { return f.upload.RequestID == current.newest.RequestID }); origin != nil {
		newest.startedAt = origin.startedAt
	}
	current.advanceTo(newest)
	if current.Section == nil {
		setSection(&current.EncoderRun, newest.section)
	}
}

// listRuns returns the earlier runs and then the current one.
func (h *history) listRuns() []*run {
	if h.current == nil {
		return nil
	}
	return append(slices.Clone(h.earlier), h.current)
}

// findRequest returns the segment that a request with requestID has saved.
func (h *history) findRequest(index, requestID uint64) (metadata.SegmentRecord, bool) {
	for _, source := range h.listRuns() {
		if saved, isSaved := source.inWindow[index]; isSaved && saved.RequestID == requestID {
			return saved, true
		}
	}
	return metadata.SegmentRecord{}, false
}

// buildRecord returns h.record with the present state of the runs, followed by started unless that is nil.
func (h *history) buildRecord(started *metadata.EncoderRun) metadata.EncoderRecord {
	record := h.record
	record.Runs = nil
	for _, source := range h.all { // A run that is in the window and not in the record would pass for the current one.
		recorded := source.EncoderRun
		if source != h.current || started != nil {
			recorded.Section = nil
		}
		if source == h.current || len(source.inWindow) > 0 || source.lacksSection() {
			record.Runs = append(record.Runs, recorded)
		}
	}
	if started != nil {
		record.Runs, record.Waiting = append(record.Runs, *started), nil
	}
	record.Runs = record.Runs[max(len(record.Runs)-maxRunCount, 0):]
	return record
}
