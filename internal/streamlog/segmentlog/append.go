package segmentlog

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"time"
)

// batch is the records that share one sync. Its size is bounded by the blocked AppendEntries calls.
type batch struct {
	records []*record
	bodies  [][]byte
	done    bool
	err     error
}

// AppendEntries stores entries and returns once they are durable. An entry replaces an earlier one with
// the same key. Concurrent calls share one sync.
//
// After an error the entries are not readable, but any of them may appear after the next Open.
// The Log stays usable: the next call writes to a new file.
func (l *Log) AppendEntries(entries ...Entry) error {
	records := make([]*record, len(entries))
	for index, entry := range entries {
		if err := validateEntry(entry); err != nil {
			return err
		}
		records[index] = &record{recordHeader: recordHeader{
			key:          entry.Key,
			metadata:     bytes.Clone(entry.Metadata),
			bodySize:     int64(len(entry.Body)),
			bodyChecksum: computeChecksum(entry.Body),
		}}
	}
	if len(entries) == 0 {
		return nil
	}

	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed {
		return ErrClosed
	}
	if l.nextBatch == nil {
		l.nextBatch = &batch{}
	}
	joined := l.nextBatch
	joined.records = append(joined.records, records...)
	for _, entry := range entries {
		joined.bodies = append(joined.bodies, entry.Body)
	}
	for l.committing && !joined.done {
		l.commitEnded.Wait()
	}
	if joined.done {
		return joined.err
	}
	if l.closed {
		return ErrClosed
	}
	l.committing, l.nextBatch, l.commitStartedAt = true, nil, time.Now()
	l.mu.Unlock()
	err := l.commitBatch(joined)
	l.mu.Lock()
	l.committing, l.lastCommitTime = false, time.Since(l.commitStartedAt)
	joined.done = true
	joined.err = err
	l.commitEnded.Broadcast()
	return err
}

func validateEntry(entry Entry) error {
	if entry.Stream == "" || len(entry.Stream) > MaxStreamBytes ||
		len(entry.Metadata) > MaxMetadataBytes || len(entry.Body) > MaxBodyBytes {
		return fmt.Errorf("%w: stream has %d bytes (1 to %d), metadata %d (at most %d), body %d (at most %d)",
			ErrInvalidEntry, len(entry.Stream), MaxStreamBytes, len(entry.Metadata), MaxMetadataBytes,
			len(entry.Body), MaxBodyBytes)
	}
	return nil
}

func (l *Log) commitBatch(pending *batch) error {
	startedAt := time.Now()
	file, err := l.acquireActiveFile(startedAt)
	if err != nil {
		l.metrics.failedCommits.Inc()
		return fmt.Errorf("create segment log file in %s: %w", l.directory, err)
	}
	defer l.releaseFile(file)

	if err := l.extendFile(file, pending); err != nil {
		l.mu.Lock()
		l.activeFile = nil
		l.mu.Unlock()
		l.metrics.failedCommits.Inc()
		return err
	}
	l.indexRecords(pending.records, nil)
	l.metrics.appendedEntries.Add(float64(len(pending.records)))
	l.metrics.commitSeconds.Observe(time.Since(startedAt).Seconds())
	return nil
}

// extendFile makes pending durable at the end of file. After an error, file must get no further batch.
func (l *Log) extendFile(file *logFile, pending *batch) error {
	writtenBytes, err := writeBatch(file, pending)
	if err != nil {
		// After a failed sync the kernel can mark the pages as clean, so a later sync of this file
		// would prove nothing. The truncation frees the space and hides those pages from Open.
		return fmt.Errorf("append %d entries to %s: %w", len(pending.records), file.path, errors.Join(err, file.Truncate(file.size)))
	}
	for _, written := range pending.records {
		written.omitLargeMetadata()
	}
	l.mu.Lock()
	file.size += writtenBytes
	l.mu.Unlock()
	l.metrics.diskBytes.Add(float64(writtenBytes))
	return nil
}

// acquireActiveFile returns the file for the next batch with a reference for the caller.
func (l *Log) acquireActiveFile(now time.Time) (*logFile, error) {
	l.mu.Lock()
	if file := l.activeFile; file != nil &&
		file.size < l.options.MaxFileBytes && now.Sub(file.createdAt) < l.options.MaxFileAge {
		file.referenceCount++
		l.mu.Unlock()
		return file, nil
	}
	l.mu.Unlock()

	l.lastSequence++
	file, err := l.createFile(l.lastSequence, now)
	l.mu.Lock()
	defer l.mu.Unlock()
	if err == nil {
		l.activeFile = file
	}
	return file, err
}

// createFile returns an empty, durable file with a reference for the caller.
func (l *Log) createFile(sequence uint64, createdAt time.Time) (*logFile, error) {
	// The top-level generator is ChaCha8 seeded by the operating system, so a broadcaster cannot
	// predict the marker.
	id := fileID{sequence: sequence, marker: rand.Uint64()}
	path := filepath.Join(l.directory, id.formatName())
	created, err := l.options.FS.CreateFile(path)
	if err != nil {
		return nil, err
	}
	file := &logFile{File: created, id: id, path: path, createdAt: createdAt}
	l.addFile(file)
	if err := l.options.FS.SyncDirectory(l.directory); err != nil {
		l.releaseFile(file)
		return nil, err
	}
	return file, nil
}

// writeBatch writes and syncs the records at the end of file, and returns their total size.
func writeBatch(file *logFile, pending *batch) (int64, error) {
	offset := file.size
	for index, added := range pending.records {
		added.file = file
		added.offset = offset
		added.startsBatch = index == 0
		offset += added.getRecordSize()
	}
	return offset - file.size, file.WriteDurably(pending.encodeRecords(), file.size)
}

// encodeRecords returns the header and the body of each record.
func (b *batch) encodeRecords() [][]byte {
	buffers := make([][]byte, 0, 2*len(b.records))
	for index, encoded := range b.records {
		buffers = append(buffers, encoded.encodeHeader(encoded.file.id.marker), b.bodies[index])
	}
	return buffers
}
