package segmentlog

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

const (
	defaultMaxFileBytes = 256 << 20
	defaultMaxFileAge   = 30 * time.Second
)

// Options configures a Log. The zero value selects the defaults.
type Options struct {
	// FS defaults to the file system of the operating system.
	FS FS
	// MaxFileBytes (default 256 MiB) and MaxFileAge (default 30 s) end the appends to a file.
	// They bound how long a deleted entry occupies the disk.
	MaxFileBytes int64
	MaxFileAge   time.Duration
	Logger       *slog.Logger
	Metrics      prometheus.Registerer
}

// Log is a durable map from Key to Entry. It is safe for concurrent use.
type Log struct {
	directory string
	options   Options
	lock      io.Closer
	metrics   metrics
	// fileChanges has the removals and compactions. Each starts with mu held and closed false.
	fileChanges sync.WaitGroup

	damagedFiles []damagedFile // Constant after Open. Each has a reference that RescanDamagedFiles releases.

	scrubRequests chan struct{} // Wakes ScrubEntries after a change of urgentStreams.

	// Owned by the AppendEntries call that set committing.
	lastSequence uint64

	mu          sync.Mutex // Guards the fields below, and is never held during I/O.
	commitEnded *sync.Cond
	records     map[Key]*record
	files       map[*logFile]struct{}
	activeFile  *logFile // Receives the next batch. It is nil if that batch needs a new file.
	nextBatch   *batch
	committing  bool
	damageCount int
	closed      bool
	// commitStartedAt is the start of the newest commit, and lastCommitTime the duration of the newest one that has ended.
	commitStartedAt time.Time
	lastCommitTime  time.Duration
	// urgentStreams has the arguments of PrioritizeScrub that the scrub has not begun.
	urgentStreams map[string]bool
}

type logFile struct {
	File
	id        fileID
	path      string
	createdAt time.Time
	// Guarded by Log.mu.
	size, indexedBytes int64
	// referenceCount is the number of indexed records, plus one during a commit, a compaction, a recovery or a rescan.
	referenceCount int
}

type record struct {
	recordHeader
	file    *logFile
	offset  int64
	damaged bool // Guarded by Log.mu.
	// isUnsynced is Entry.IsUnsynced.
	isUnsynced bool
}

// Open locks directory, creating it if necessary, and indexes the entries in it.
func Open(directory string, options Options) (*Log, error) {
	options.FS = cmp.Or[FS](options.FS, osFS{})
	options.MaxFileBytes = cmp.Or(options.MaxFileBytes, defaultMaxFileBytes)
	options.MaxFileAge = cmp.Or(options.MaxFileAge, defaultMaxFileAge)
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	if err := options.FS.CreateDirectory(directory); err != nil {
		return nil, fmt.Errorf("create segment log directory %s: %w", directory, err)
	}
	lock, err := options.FS.LockDirectory(directory)
	if err != nil {
		return nil, fmt.Errorf("lock segment log directory %s: %w", directory, err)
	}
	l := &Log{
		directory: directory,
		options:   options,
		lock:      lock,
		metrics:   newMetrics(options.Metrics),
		records:   make(map[Key]*record),
		files:     make(map[*logFile]struct{}),

		scrubRequests: make(chan struct{}, 1),
		urgentStreams: make(map[string]bool),
	}
	l.commitEnded = sync.NewCond(&l.mu)
	if err := l.recoverFiles(); err != nil {
		return nil, errors.Join(fmt.Errorf("recover segment log %s: %w", directory, err), l.Close())
	}
	return l, nil
}

// ReadEntry returns the entry with key, or ErrNotFound, ErrCorrupt or the disk's error. The caller owns the slices.
func (l *Log) ReadEntry(key Key) (Entry, error) { return l.readEntryInto(nil, key) }

// readEntryInto is ReadEntry with the body in buffer, if that has the capacity for the record.
func (l *Log) readEntryInto(buffer []byte, key Key) (Entry, error) {
	var failed *record
	var readErr error
	for {
		l.mu.Lock()
		current, closed := l.records[key], l.closed
		l.mu.Unlock()
		switch {
		case closed:
			return Entry{}, ErrClosed
		case current == nil:
			return Entry{}, fmt.Errorf("read %v: %w", key, ErrNotFound)
		case current == failed:
			// The record is still indexed, so the cause was not the removal of its file.
			if errors.Is(readErr, errChecksumMismatch) || errors.Is(readErr, io.EOF) {
				l.markDamaged(current)
				current.file.EvictPages() // The disk may return the right bytes next time.
				readErr = fmt.Errorf("%w: %w", ErrCorrupt, readErr)
			}
			return Entry{}, fmt.Errorf("read %v at offset %d of %s: %w", key, current.offset, current.file.path, readErr)
		}
		header, body, err := current.readBody(buffer)
		if err == nil {
			return Entry{Key: key, Metadata: bytes.Clone(header.metadata), Body: body}, nil
		}
		failed, readErr = current, err
	}
}

var errChecksumMismatch = errors.New("checksum mismatch")

func (r *record) getEndOffset() int64 { return r.offset + r.getRecordSize() }

// readBody also returns the header with its metadata.
func (r *record) readBody(buffer []byte) (recordHeader, []byte, error) {
	size := r.getRecordSize()
	if int64(cap(buffer)) < size {
		buffer = make([]byte, size)
	}
	encoded := buffer[:size]
	if _, err := r.file.ReadAt(encoded, r.offset); err != nil {
		return recordHeader{}, nil, err
	}
	return r.extractBody(encoded)
}

// extractBody also compares the stored header, so that damage there is repaired before a restart
// depends on it.
func (r *record) extractBody(encoded []byte) (recordHeader, []byte, error) {
	header, isIntact := r.restoreMetadata(encoded)
	body, headerMatches := bytes.CutPrefix(encoded, header.encodeHeader(r.file.id.marker))
	if !isIntact || !headerMatches || computeChecksum(body) != r.bodyChecksum {
		return recordHeader{}, nil, errChecksumMismatch
	}
	return header, body, nil
}

// isIndexed reports whether listed has been neither deleted nor replaced, in a Log that is open.
func (l *Log) isIndexed(listed *record) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return !l.closed && l.records[listed.key] == listed
}

func (l *Log) markDamaged(damaged *record) {
	l.mu.Lock()
	alreadyCounted := damaged.damaged
	damaged.damaged = true
	l.mu.Unlock()
	if !alreadyCounted {
		l.countDamage(damaged.file, damaged.offset)
	}
}

func (l *Log) countDamage(file *logFile, offset int64) {
	l.mu.Lock()
	l.damageCount++
	l.mu.Unlock()
	l.metrics.damagedRecords.Inc()
	l.options.Logger.Warn("segment log record is damaged or incomplete", "path", file.path, "offset", offset)
}

// GetDamageCount returns the number of damaged records that Open and ReadEntry have found. Adjacent
// damaged headers count once. An AppendEntries that a crash interrupted counts too, because recovery
// cannot distinguish it from damage to the last confirmed records.
func (l *Log) GetDamageCount() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.damageCount
}

// ListEntries returns all entries without bodies, ascending by stream, epoch and number. ReadEntry can still
// return ErrCorrupt for a listed entry. The list is for the start: an entry that was appended or compacted since Open lacks
// metadata of over 1 KiB.
func (l *Log) ListEntries() []Entry {
	l.mu.Lock()
	entries := make([]Entry, 0, len(l.records))
	for key, indexed := range l.records {
		entries = append(entries, Entry{
			Key: key, Metadata: bytes.Clone(indexed.metadata), IsUnsynced: indexed.isUnsynced, PrecedesDamage: l.precedesDamage(indexed),
		})
	}
	l.mu.Unlock()
	slices.SortFunc(entries, func(a, b Entry) int {
		return cmp.Or(cmp.Compare(a.Stream, b.Stream), cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Number, b.Number))
	})
	return entries
}

// DeleteEntry removes the entry with key, and then in the background its file if no other entry remains
// in it. It never waits for the disk, and is not durable: the entry, or one that it replaced, may
// appear after the next Open.
func (l *Log) DeleteEntry(key Key) {
	l.mu.Lock()
	defer l.mu.Unlock()
	deleted := l.records[key]
	delete(l.records, key)
	if deleted == nil {
		return
	}
	deleted.file.indexedBytes -= deleted.getRecordSize()
	if l.dropReference(deleted.file) {
		l.fileChanges.Go(func() { l.removeFile(deleted.file) })
	}
}

// indexRecords makes durable records readable and releases the records that they replace. Unless originals is nil,
// each record is a copy of the one at its index there, and is omitted if that has been deleted or replaced.
func (l *Log) indexRecords(records, originals []*record) {
	var replacedFiles []*logFile
	l.mu.Lock()
	for index, added := range records {
		replaced := l.records[added.key]
		if originals != nil && replaced != originals[index] {
			continue
		}
		if replaced != nil {
			replaced.file.indexedBytes -= replaced.getRecordSize()
			replacedFiles = append(replacedFiles, replaced.file)
		}
		l.records[added.key] = added
		added.file.referenceCount++
		added.file.indexedBytes += added.getRecordSize()
	}
	l.mu.Unlock()
	for _, file := range replacedFiles {
		l.releaseFile(file)
	}
}

// addFile registers file with one reference, which the caller releases.
func (l *Log) addFile(file *logFile) {
	l.mu.Lock()
	defer l.mu.Unlock()
	file.referenceCount = 1
	l.files[file] = struct{}{}
	l.metrics.files.Inc()
	l.metrics.diskBytes.Add(float64(file.size))
}

// releaseFile ends one reference to file, and removes file after the last one.
func (l *Log) releaseFile(file *logFile) {
	l.mu.Lock()
	isUnused := l.dropReference(file)
	l.mu.Unlock()
	if isUnused {
		l.removeFile(file)
	}
}

// dropReference reports whether the caller must remove file. It requires l.mu.
func (l *Log) dropReference(file *logFile) bool {
	file.referenceCount--
	if file.referenceCount > 0 || l.closed {
		return false
	}
	delete(l.files, file)
	if l.activeFile == file {
		l.activeFile = nil
	}
	l.metrics.files.Dec()
	l.metrics.diskBytes.Sub(float64(file.size))
	return true
}

func (l *Log) removeFile(file *logFile) {
	if err := errors.Join(file.Close(), l.options.FS.RemoveFile(file.path)); err != nil {
		l.options.Logger.Warn("segment log file remains until the next start", "path", file.path, "error", err)
	}
}

// Close waits for the commit and the file changes in progress, then releases the files and the lock.
func (l *Log) Close() error {
	l.mu.Lock()
	l.closed = true
	for l.committing {
		l.commitEnded.Wait()
	}
	l.mu.Unlock()
	l.fileChanges.Wait()
	l.mu.Lock()
	files := l.files
	l.files = nil
	l.mu.Unlock()
	if files == nil {
		return nil
	}
	var err error
	for file := range files {
		err = errors.Join(err, file.Close())
	}
	return errors.Join(err, l.lock.Close())
}
