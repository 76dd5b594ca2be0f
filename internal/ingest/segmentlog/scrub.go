package segmentlog

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/timing"
)

const (
	// scrubInterval and defaultMaxFileAge, for which a file may be cached, leave 5 s of a repair's 60 s.
	scrubInterval = 25 * time.Second
	// After reads of scrubBatchTime, a scrub waits scrubPauseFactor times as long as they took, so that it delays no save.
	scrubBatchTime   = 5 * time.Millisecond
	scrubPauseFactor = 9
)

// ScrubEntries reads every entry once in each scrubInterval, or less often if that needs over a tenth of the time, until ctx ends.
// It calls reportRead with nil, ErrCorrupt or the disk's error for each. A stalled read delays its return. It may outlast Close.
func (l *Log) ScrubEntries(ctx context.Context, reportRead func(key Key, err error)) {
	for startedAt := time.Now(); timing.SleepFor(ctx, scrubInterval-time.Since(startedAt)); {
		startedAt = time.Now()
		l.scrubRecords(ctx, l.listRecordsByPosition(), reportRead)
	}
}

func (l *Log) scrubRecords(ctx context.Context, records []*record, reportRead func(Key, error)) {
	var buffer []byte
	batchStartedAt := time.Now()
	for index, listed := range records {
		if index == 0 || records[index-1].file != listed.file {
			l.evictCompleteFile(listed.file) // The page cache would hide damage.
		}
		buffer = slices.Grow(buffer, int(listed.getRecordSize()))
		switch _, err := l.readEntryInto(buffer, listed.key); {
		case ctx.Err() != nil || errors.Is(err, ErrClosed):
			return
		case !errors.Is(err, ErrNotFound):
			reportRead(listed.key, err)
		}
		if index == len(records)-1 || records[index+1].file != listed.file {
			l.evictCompleteFile(listed.file) // The window would fill the free memory.
		}
		if elapsed := time.Since(batchStartedAt); elapsed >= scrubBatchTime {
			timing.SleepFor(ctx, min(scrubPauseFactor*elapsed, scrubInterval)) // elapsed may include a pause of the process.
			batchStartedAt = time.Now()
		}
	}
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
