package segmentlog

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/timing"
)

const (
	// scrubInterval and defaultMaxFileAge, for which a file may be cached, leave 5 s of a repair's 60 s.
	scrubInterval = 25 * time.Second
	// After reads of scrubBatchTime, a scrub pauses for at most scrubPauseFactor times as long as they took; see pauseScrub.
	scrubBatchTime   = 5 * time.Millisecond
	scrubPauseFactor = 9
	// A scrub yields to commits that take over slowCommitTime. Faster ones show that the disk has capacity for both.
	slowCommitTime = 25 * time.Millisecond
)

// ScrubEntries reads every entry once in each scrubInterval, or less often if commits leave the disk too little time, until ctx ends.
// It calls reportRead with nil, ErrCorrupt or the disk's error for each. A stalled read delays its return. It may outlast Close.
// It also compacts the sparse files.
func (l *Log) ScrubEntries(ctx context.Context, reportRead func(key Key, err error)) {
	var compaction sync.WaitGroup
	defer compaction.Wait()
	compaction.Go(func() { l.compactFiles(ctx) })
	nextPass := time.NewTimer(scrubInterval)
	defer nextPass.Stop()
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-l.scrubRequests:
			l.scrubUrgentStreams(ctx, reportRead)
		case <-nextPass.C:
			nextPass.Reset(scrubInterval)
			startedAt := time.Now()
			l.scrubRecords(ctx, l.listRecordsByPosition(), l.scrubRequests, reportRead)
			l.metrics.scrubSeconds.Set(time.Since(startedAt).Seconds())
		}
	}
}

// PrioritizeScrub makes the entries of streams the next that ScrubEntries reads. It does not block.
func (l *Log) PrioritizeScrub(streams ...string) {
	for _, stream := range streams {
		l.mu.Lock()
		l.urgentStreams[stream] = true
		l.mu.Unlock()
		select {
		case l.scrubRequests <- struct{}{}:
		default:
		}
	}
}

func (l *Log) scrubUrgentStreams(ctx context.Context, reportRead func(Key, error)) {
	l.mu.Lock()
	streams := l.urgentStreams
	l.urgentStreams = make(map[string]bool)
	l.mu.Unlock()
	records := slices.DeleteFunc(l.listRecordsByPosition(), func(listed *record) bool { return !streams[listed.key.Stream] })
	l.scrubRecords(ctx, records, nil, reportRead)
}

// scrubRecords reads records in order. Each value of preemptions, which may be nil, inserts the urgent streams.
func (l *Log) scrubRecords(ctx context.Context, records []*record, preemptions <-chan struct{}, reportRead func(Key, error)) {
	var buffer []byte
	var ahead readAhead
	var totalBytes, readBytes float64
	for _, listed := range records {
		totalBytes += float64(listed.getRecordSize())
	}
	startedAt := time.Now()
	batchStartedAt := startedAt
	for index, listed := range records {
		select {
		case <-preemptions:
			l.scrubUrgentStreams(ctx, reportRead)
			ahead.discardBytes()
			batchStartedAt = time.Now()
		default:
		}
		if index == 0 || records[index-1].file != listed.file {
			l.evictCompleteFile(listed.file) // The page cache would hide damage.
		}
		var err error
		if !l.isIndexed(listed) || !ahead.isFirstRecordIntact(records[index:]) {
			buffer = slices.Grow(buffer, int(listed.getRecordSize()))
			_, err = l.readEntryInto(buffer, listed.key)
		}
		switch {
		case ctx.Err() != nil || errors.Is(err, ErrClosed):
			return
		case !errors.Is(err, ErrNotFound):
			reportRead(listed.key, err)
		}
		if index == len(records)-1 || records[index+1].file != listed.file {
			l.evictCompleteFile(listed.file) // The window would fill the free memory.
		}
		readBytes += float64(listed.getRecordSize())
		if elapsed := time.Since(batchStartedAt); elapsed >= scrubBatchTime {
			maxPause := min(scrubPauseFactor*elapsed, scrubInterval) // elapsed may include a pause of the process.
			l.pauseScrub(ctx, startedAt.Add(time.Duration(readBytes/totalBytes*float64(scrubInterval))), time.Now().Add(maxPause))
			ahead.discardBytes()
			batchStartedAt = time.Now()
		}
	}
}

// pauseScrub returns once the next read is due at dueAt and no slow commit needs the disk, or else at deadline. A pass
// therefore ends within scrubInterval if the disk's capacity allows, and takes a tenth of the time of a busy disk.
func (l *Log) pauseScrub(ctx context.Context, dueAt, deadline time.Time) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	timing.SleepFor(ctx, time.Until(dueAt))
	l.mu.Lock()
	defer l.mu.Unlock()
	defer context.AfterFunc(ctx, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.commitEnded.Broadcast()
	})()
	for (l.committing || l.nextBatch != nil) && l.areCommitsSlow() && ctx.Err() == nil {
		l.commitEnded.Wait()
	}
}

// areCommitsSlow judges the last commit and the current one. It requires mu.
func (l *Log) areCommitsSlow() bool {
	return l.lastCommitTime > slowCommitTime || (l.committing && time.Since(l.commitStartedAt) > slowCommitTime)
}

func (l *Log) listRecordsByPosition() []*record {
	l.mu.Lock()
	records := slices.Collect(maps.Values(l.records))
	l.mu.Unlock()
	slices.SortFunc(records, func(a, b *record) int {
		return cmp.Or(cmp.Compare(a.file.id.sequence, b.file.id.sequence), cmp.Compare(a.offset, b.offset))
	})
	return records
}

// evictCompleteFile evicts file from the page cache, unless an append may follow. That would read the
// last page again, and could store a wrong read over confirmed bytes.
func (l *Log) evictCompleteFile(file *logFile) {
	l.mu.Lock()
	isComplete := file != l.activeFile || !l.committing && time.Since(file.createdAt) >= l.options.MaxFileAge
	l.mu.Unlock()
	if isComplete {
		file.EvictPages()
	}
}
