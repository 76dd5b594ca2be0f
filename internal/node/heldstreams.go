package node

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"path/filepath"
	"reflect"
	"sync"

	"bitlark.example/bitlark/internal/jsonfile"
	"bitlark.example/bitlark/internal/streamlog/ownership"
)

// heldStreamChanges is a record of heldStreamsFileName. A nil value deletes its stream, and one without a Record keeps the previous Record.
type heldStreamChanges = map[string]*ownership.HeldStream

// heldStreamSource is the part of ingest.Service that has the held streams.
type heldStreamSource interface {
	AppendHeldStreams(heldStreams []ownership.HeldStream) []ownership.HeldStream
	GetHeldStream(stream string) (held ownership.HeldStream, isHeld bool)
}

// readHeldStreams ignores all of a damaged file, because an intact record may have had a successor.
func readHeldStreams(dataDirectory string) (heldStreams []ownership.HeldStream, err error) {
	records, err := jsonfile.ReadLog[heldStreamChanges](filepath.Join(dataDirectory, heldStreamsFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return readState[[]ownership.HeldStream](getLegacyHeldStreamsPath(dataDirectory))
	} else if err != nil {
		return nil, filterReadError(err)
	}
	latest := make(heldStreamChanges)
	for _, changes := range records {
		for stream, held := range changes {
			if previous := latest[stream]; held != nil && held.Record.Stream == "" && previous != nil {
				held.Record = previous.Record
			}
			latest[stream] = held
		}
	}
	for _, held := range latest {
		if held != nil {
			heldStreams = append(heldStreams, *held)
		}
	}
	return heldStreams, nil
}

// heldStreamsFile keeps the held streams on disk, and appends only those that have changed. It is safe for concurrent use.
type heldStreamsFile struct {
	*writeReporter
	source heldStreamSource

	writeMutex sync.Mutex         // Serializes the writes, and guards log, listed and isIntact.
	log        *jsonfile.Log[any] // Each record decodes as heldStreamChanges.
	// listed is the array that each saveAllStreams reuses.
	listed []ownership.HeldStream
	// isIntact is true if the last write has succeeded.
	isIntact bool

	mu sync.Mutex // Guards the fields below. A change of saved also requires writeMutex.
	// saved has what the disk has, without nil values.
	saved heldStreamChanges
	// requestedStreams wait for the next write.
	requestedStreams []string
}

func newHeldStreamsFile(dataDirectory string, source heldStreamSource, logger *slog.Logger) *heldStreamsFile {
	path := filepath.Join(dataDirectory, heldStreamsFileName)
	return &heldStreamsFile{
		writeReporter: newWriteReporter(path, logger), source: source, saved: make(heldStreamChanges),
		log: jsonfile.NewLog[any](path, getLegacyHeldStreamsPath(dataDirectory)),
	}
}

// saveRecord implements ingest.Options.SaveRecord. Concurrent calls share a write.
func (f *heldStreamsFile) saveRecord(stream string, epoch uint64) error {
	if !f.requestWrite(stream, epoch) {
		return nil
	}
	return f.writeRequestedStreams(stream, epoch)
}

// writeRequestedStreams is apart from saveRecord, whose usual call then needs no large stack frame.
func (f *heldStreamsFile) writeRequestedStreams(stream string, epoch uint64) error {
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	if !f.requestWrite(stream, epoch) {
		return nil
	}
	f.mu.Lock()
	streams := f.requestedStreams
	f.requestedStreams = nil
	f.mu.Unlock()
	changes := make(heldStreamChanges)
	for _, stream := range streams {
		changes[stream] = nil
		if held, isHeld := f.source.GetHeldStream(stream); isHeld {
			changes[stream] = &held
		}
	}
	return f.writeChanges(changes)
}

// requestWrite adds stream to the next write and returns true, unless the disk has epoch or a later one.
func (f *heldStreamsFile) requestWrite(stream string, epoch uint64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if saved := f.saved[stream]; saved != nil && saved.Record.Epoch >= epoch {
		return false
	}
	f.requestedStreams = append(f.requestedStreams, stream)
	return true
}

// saveChanges writes the changes of all streams periodically, and a last time when ctx ends.
func (f *heldStreamsFile) saveChanges(ctx context.Context) error {
	return savePeriodically(ctx, nil, f.saveAllStreams)
}

func (f *heldStreamsFile) saveAllStreams() error {
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	changes, savedCount := make(heldStreamChanges), 0
	f.listed = f.source.AppendHeldStreams(f.listed[:0])
	for index := range f.listed {
		held := &f.listed[index]
		saved := f.saved[held.Record.Stream]
		if saved != nil {
			savedCount++
		}
		if !isSameHeldStream(held, saved) {
			changes[held.Record.Stream] = held
		}
	}
	if savedCount != len(f.saved) {
		deleted := maps.Clone(f.saved)
		for index := range f.listed {
			delete(deleted, f.listed[index].Record.Stream)
		}
		for stream := range deleted {
			changes[stream] = nil
		}
	}
	return f.writeChanges(changes)
}

func isSameHeldStream(a, b *ownership.HeldStream) bool {
	if a == nil || b == nil {
		return a == b
	}
	return a.HeldProgress == b.HeldProgress && hasSameRecord(a, b)
}

func hasSameRecord(a, b *ownership.HeldStream) bool {
	return a.RecordVersion != 0 && a.RecordVersion == b.RecordVersion || reflect.DeepEqual(&a.Record, &b.Record)
}

// omitSavedRecords returns changes without the Records that the disk has. Each stream's window moves with every segment.
func (f *heldStreamsFile) omitSavedRecords(changes heldStreamChanges) map[string]any {
	encoded := make(map[string]any, len(changes))
	for stream, held := range changes {
		encoded[stream] = held
		if saved := f.saved[stream]; held != nil && saved != nil && hasSameRecord(held, saved) {
			encoded[stream] = &held.HeldProgress
		}
	}
	return encoded
}

// writeChanges omits those of changes that the disk has. It requires f.writeMutex.
func (f *heldStreamsFile) writeChanges(changes heldStreamChanges) error {
	maps.DeleteFunc(changes, func(stream string, held *ownership.HeldStream) bool { return isSameHeldStream(held, f.saved[stream]) })
	if len(changes) == 0 && f.isIntact {
		return nil
	}
	err := f.log.WriteChange(f.omitSavedRecords(changes), func() []any {
		// The first snapshot replaces the file of the previous process, whose streams f.saved lacks.
		snapshot := make(heldStreamChanges)
		for _, held := range f.source.AppendHeldStreams(nil) {
			snapshot[held.Record.Stream] = &held
		}
		changes = maps.Clone(snapshot)
		for stream := range f.saved {
			changes[stream] = snapshot[stream]
		}
		return []any{snapshot}
	})
	if f.isIntact = err == nil; err != nil {
		return f.reportFailure(err)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for stream, held := range changes {
		switch saved := f.saved[stream]; { // held may be an element of f.listed, so it is copied.
		case held == nil:
			delete(f.saved, stream)
		case saved == nil:
			f.saved[stream] = new(*held)
		default:
			*saved = *held
		}
	}
	return nil
}
