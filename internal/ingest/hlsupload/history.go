package hlsupload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/metadata"
)

const (
	// historyLifetime is how long a history serves the requests that wait.
	historyLifetime = 250 * time.Millisecond
	// A run continues without etcd, so its files wait for the records only for optionalRecordTimeout, or longer if etcd is distant.
	optionalRecordTimeout = time.Second
	requiredRecordTimeout = 5 * time.Second
	maxRunCount           = 8
	// maxWaitingCount bounds metadata.EncoderRecord.Waiting, except for files whose requests can still be open.
	maxWaitingCount = 12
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

	// segments is the listing of the window.
	segments []metadata.SegmentRecord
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
	if previous.loadedAt.After(since) && time.Since(previous.loadedAt) < e.getHistoryLifetime() && (previous.hasRecords || !e.needsRecords) {
		return nil
	}
	if slices.ContainsFunc(e.queue.copyBacklog().files, e.isRoutine) { // Its save would outdate the new history.
		return errUndecided
	}
	loaded := &history{record: previous.record}
	if err := e.readWindow(ctx, loaded); err != nil {
		return fmt.Errorf("list the window of stream %s: %w", e.stream, err)
	}
	if !loaded.hasRecords { // In this order, the record of the encoder knows every run that the window shows.
		e.readRecords(ctx, loaded)
	}
	e.installHistory(ctx, loaded)
	return nil
}

// readWindow sets loaded.segments. ListUploads needs etcd to find that a stream has no window. So while no segment
// is known, the records are read at the same time, and are set instead if they show that.
func (e *encoder) readWindow(ctx context.Context, loaded *history) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var read sync.WaitGroup
	var early history
	if len(e.history.segments) == 0 {
		read.Go(func() {
			stream, record, err := e.fetchRecords(ctx, requiredRecordTimeout)
			if err == nil && isWindowComplete(nil, stream) {
				early = history{stream: stream, record: record, hasRecords: true}
				cancel()
			}
		})
	}
	segments, err := e.service.options.Ingest.ListUploads(ctx, e.stream)
	loaded.segments = segments
	isUnknown := errors.Is(err, cluster.ErrStreamUnknown)
	if !isUnknown {
		cancel()
	}
	read.Wait()
	if early.hasRecords && len(loaded.segments) == 0 {
		*loaded, e.needsRecords = early, false
	} else if !isUnknown {
		return err
	}
	return nil
}

// isWindowComplete reports whether stream shows that no segment was saved after segments, the result of ListUploads.
func isWindowComplete(segments []metadata.SegmentRecord, stream metadata.StreamRecord) bool {
	switch {
	case stream.Live || stream.IsProvisional:
		return false
	case len(segments) == 0:
		return stream.Revision == 0 || stream.Retired
	}
	isUnresolved := func(closed metadata.EpochRange) bool { return closed.Unresolved }
	return !stream.Retired && segments[len(segments)-1].Number == stream.Tail.Number && !slices.ContainsFunc(stream.Ranges, isUnresolved)
}

// reuseWindow replaces a load if stream, which was read with record after e.history, shows that the window has not grown.
func (e *encoder) reuseWindow(ctx context.Context, stream metadata.StreamRecord, record metadata.EncoderRecord) {
	if isWindowComplete(e.history.segments, stream) {
		e.installHistory(ctx, &history{segments: e.history.segments, record: record, stream: stream, hasRecords: true})
	}
}

// installHistory builds the runs of loaded from its segments and records, and makes it e.history.
func (e *encoder) installHistory(ctx context.Context, loaded *history) {
	previous := e.history
	loaded.advancedAt = previous.advancedAt
	loaded.assignSegments(loaded.segments, e.keyDigest)
	if current := loaded.current; current != nil {
		e.describeNewestFile(ctx, current, previous.current)
		if known := previous.current; known == nil || known.ID != current.ID || known.newest.Number != current.newest.Number {
			loaded.advancedAt = time.Now()
		}
	}
	loaded.loadedAt, e.history = time.Now(), loaded
}

// getHistoryLifetime is shorter while several servers save a backlog. Each file then waits until its server has seen the previous one's save.
func (e *encoder) getHistoryLifetime() time.Duration {
	isAtOtherServer := func(c *candidate) bool { return !c.isLocal && !c.isObsolete && time.Since(c.StartedAt) < saveTimeout }
	if e.decision != nil && e.decision.findCandidate(isAtOtherServer) != nil {
		return pollInterval / 2
	}
	return historyLifetime
}

// invalidateHistory makes the next step read the cluster's state, which this server is changing.
func (e *encoder) invalidateHistory() {
	e.history.loadedAt, e.lastSave, e.decision = time.Time{}, savedFile{}, nil
}

func (e *encoder) readRecords(ctx context.Context, loaded *history) {
	timeout := max(optionalRecordTimeout, e.recordLoadTime)
	if e.needsRecords {
		timeout, e.needsRecords = requiredRecordTimeout, false
	}
	e.recordLoadTime = 0
	if stream, record, err := e.fetchRecords(ctx, timeout); err == nil {
		loaded.stream, loaded.record, loaded.hasRecords = stream, record, true
	}
}

// fetchRecords sets e.recordLoadTime if it succeeds.
func (e *encoder) fetchRecords(ctx context.Context, timeout time.Duration) (metadata.StreamRecord, metadata.EncoderRecord, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	startedAt := time.Now()
	stream, record, err := e.service.options.Metadata.GetStreamAndEncoder(ctx, e.stream)
	if err == nil {
		e.recordLoadTime = min(3*time.Since(startedAt), requiredRecordTimeout) // A read at a follower takes twice as long behind another.
	}
	return stream, record, err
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
		runID := parseRunID(saved.BroadcastID)
		if runID == "" {
			continue
		}
		if byID[runID] == nil {
			added := &run{inWindow: make(map[uint64]metadata.SegmentRecord), EncoderRun: metadata.EncoderRun{ID: runID, KeyDigest: keyDigest}}
			added.First.IsMP4, added.First.RunName = strings.HasPrefix(saved.ContentType, media.ContentTypeMP4), parseRunName(runID)
			added.Last = added.First
			added.Last.Index = saved.Index
			if byID[runID] = added; isNewest {
				runs = append(runs, added)
			} else if len(runs) < maxRunCount {
				runs = slices.Insert(runs, 0, added)
			}
		}
		byID[runID].inWindow[saved.Index], isNewest = saved, false
	}
	for _, saved := range segments {
		if source := byID[parseRunID(saved.BroadcastID)]; source != nil {
			source.addSegment(saved)
		}
	}
	if source := byID[parseRunID(h.stream.Tail.BroadcastID)]; source != nil {
		source.addSegment(h.stream.Tail)
	}
	for _, source := range runs {
		if !source.hasSaved() {
			source.recordArrival(source.First.StartedAt, 0)
			source.advanceTo(source.Last)
		}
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

// describeNewestFile sets the timestamps and the section of the newest segment of current. It reads
// the segment unless known, the same run in the previous history, has them. The segment may be lost.
func (e *encoder) describeNewestFile(ctx context.Context, current, known *run) {
	if known != nil && known.ID == current.ID {
		if current.Section == nil {
			setSection(&current.EncoderRun, known.Section)
		}
		if known.Last.Index >= current.Last.Index {
			current.Last, current.isEnding = known.Last, known.isEnding
		}
		current.addSegment(known.newest)
	}
	isDescribed := current.Last.Index == current.newest.Index && !current.Last.StartedAt.IsZero() && (current.Section != nil || !current.First.IsMP4)
	if _, isInWindow := current.inWindow[current.newest.Index]; isInWindow && !isDescribed {
		if saved, err := e.service.options.Ingest.ReadSegment(ctx, e.stream, current.newest.Number); err == nil {
			newest := newFile(metadata.EncoderRequest{RunName: current.First.RunName, StartedAt: saved.SavedAt}, current.newest.Index, saved.Body)
			current.Last = newest.EncoderFile
			setSection(&current.EncoderRun, newest.section)
		}
	}
	if current.newestAt.IsZero() && current.Last.Index == current.newest.Index {
		current.recordArrival(current.Last.StartedAt, 0)
	}
}

// listRuns returns the earlier runs and then the current one.
func (h *history) listRuns() []*run {
	if h.current == nil {
		return nil
	}
	return append(slices.Clone(h.earlier), h.current)
}

// findRequest returns the segment that the request of f has saved.
func (h *history) findRequest(f *file) (metadata.SegmentRecord, bool) {
	for _, source := range h.listRuns() {
		if saved, isSaved := source.inWindow[f.Index]; isSaved && hasSameNonce(saved.RequestID, f.RequestID) {
			return saved, true
		}
	}
	return metadata.SegmentRecord{}, false
}

// findOriginal returns the latest segment that f equals.
func (h *history) findOriginal(f *file) (metadata.SegmentRecord, bool) {
	for _, source := range slices.Backward(h.listRuns()) {
		if source.hasCopyOf(f) {
			return source.inWindow[f.Index], true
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
		if source == h.current || source.isRecent() {
			record.Runs = append(record.Runs, recorded)
		}
	}
	if started != nil {
		record.Runs = append(record.Runs, *started)
	}
	record.Runs = keepLast(record.Runs, maxRunCount)
	record.Waiting = slices.DeleteFunc(slices.Clone(record.Waiting), func(waiting metadata.EncoderFile) bool {
		_, isSaved := h.findRequest(&file{EncoderFile: waiting})
		_, isCopy := h.findOriginal(&file{EncoderFile: waiting})
		return isSaved || isForgotten(waiting) || (started != nil && !isCopy && waiting.RunName == 0) // SavedDigest lacks the new run's section.
	})
	return record
}

// trimWaitingFiles returns the files that the record keeps, oldest first. Of a backlog it keeps those whose turn comes first.
func trimWaitingFiles(files []metadata.EncoderFile) []metadata.EncoderFile {
	slices.SortStableFunc(files, func(first, second metadata.EncoderFile) int { return first.StartedAt.Compare(second.StartedAt) })
	for len(files) > maxWaitingCount && files[len(files)-1].StartedAt.Sub(files[0].StartedAt) > saveTimeout {
		files = files[1:]
	}
	return files[:min(len(files), maxCandidateCount)]
}

// isForgotten reports whether waiting is too old for a successor.
func isForgotten(waiting metadata.EncoderFile) bool {
	return time.Since(waiting.StartedAt) > provingFileCount*media.MaxSegmentDuration
}

func keepLast[Element any](elements []Element, count int) []Element {
	return elements[max(len(elements)-count, 0):]
}
