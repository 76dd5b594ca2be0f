package segmentlog

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/timing"
)

const (
	// A file is sparse if at most 1/sparseDivisor of it is indexed, and at least minUnusedBytes are not.
	sparseDivisor  = 4
	minUnusedBytes = 64 << 10
	// compactionInterval exceeds the time for which a file is sparse while all its entries expire in order.
	compactionInterval = defaultMaxFileAge / 2
	// compactionBatchBytes bounds the write that a commit may have to wait for, unless one record is larger.
	compactionBatchBytes = 1 << 20
)

// compactFiles replaces each file that stays sparse for compactionInterval, until ctx ends.
func (l *Log) compactFiles(ctx context.Context) {
	var previous []*logFile
	for timing.SleepFor(ctx, compactionInterval) {
		sparse := l.listSparseFiles()
		for _, file := range sparse {
			if !slices.Contains(previous, file) || ctx.Err() != nil {
				continue
			}
			if err := l.compactFile(ctx, file); err != nil && !errors.Is(err, ErrClosed) {
				l.options.Logger.Warn("segment log file keeps its deleted entries", "path", file.path, "error", err)
			}
		}
		previous = sparse
	}
}

func (l *Log) listSparseFiles() (sparse []*logFile) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for file := range l.files {
		if file != l.activeFile && file.indexedBytes <= file.size/sparseDivisor && file.size-file.indexedBytes >= minUnusedBytes {
			sparse = append(sparse, file)
		}
	}
	return sparse
}

// listMovableRecords returns the records of file in order, or nil if anything else refers to it.
func (l *Log) listMovableRecords(file *logFile) (records []*record) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, indexed := range l.records {
		if indexed.file == file {
			records = append(records, indexed)
		}
	}
	if len(records) != file.referenceCount {
		return nil
	}
	slices.SortFunc(records, func(a, b *record) int { return cmp.Compare(a.offset, b.offset) })
	return records
}

// compactFile copies the records of source to a file with the same sequence, so they keep their order among all others. A
// crash can leave both files, and recovery then finds equal records.
func (l *Log) compactFile(ctx context.Context, source *logFile) error {
	originals := l.listMovableRecords(source)
	var moved, copies []*record
	var bodies [][]byte
	for _, original := range originals {
		header, body, err := original.readBody(nil)
		if !l.isIndexed(original) {
			continue
		} else if err != nil {
			return err // The scrub has it replaced.
		}
		moved, copies, bodies = append(moved, original), append(copies, &record{recordHeader: header}), append(bodies, body)
	}
	if len(moved) == 0 {
		return nil
	}
	if !l.beginFileChange() {
		return ErrClosed
	}
	defer l.fileChanges.Done()
	target, err := l.createFile(source.id.sequence, source.createdAt)
	if err != nil {
		return err
	}
	defer l.releaseFile(target)
	if err := l.writeCopies(ctx, target, copies, bodies); err != nil {
		return err
	}
	l.indexRecords(copies, moved)
	return nil
}

// beginFileChange makes Close wait for a call of l.fileChanges.Done, or returns false if it has begun.
func (l *Log) beginFileChange() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.closed {
		l.fileChanges.Add(1)
	}
	return !l.closed
}

// writeCopies yields to commits like the scrub.
func (l *Log) writeCopies(ctx context.Context, target *logFile, copies []*record, bodies [][]byte) error {
	for len(copies) > 0 {
		count := 0
		for byteCount := int64(0); count < len(copies) && byteCount < compactionBatchBytes; count++ {
			byteCount += copies[count].getRecordSize()
		}
		startedAt := time.Now()
		if err := l.extendFile(target, &batch{records: copies[:count], bodies: bodies[:count]}); err != nil {
			return err
		}
		if copies, bodies = copies[count:], bodies[count:]; len(copies) > 0 {
			l.pauseScrub(ctx, time.Time{}, time.Now().Add(min(scrubPauseFactor*time.Since(startedAt), compactionInterval)))
		}
	}
	return nil
}
