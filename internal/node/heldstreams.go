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

// heldStreamChanges is a record of heldStreamsFileName. A nil value deletes its stream.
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
		maps.Copy(latest, changes)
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

	writeMutex sync.Mutex // Serializes the writes, and guards log, listed and isIntact.
	log        *jsonfile.Log[heldStreamChanges]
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
		log: jsonfile.NewLog[heldStreamChanges](path, getLegacyHeldStreamsPath(dataDirectory)),
	}
}

// saveRecord implements ingest.Options.SaveRecord. Concurrent calls share a write.
func (f *heldStreamsFile) saveRecord(stream string, epoch uint64) error {
	if !f.requestWrite(stream, epoch) {
		return nil
	}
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
	changes := make(heldStreamChanges, len(f.saved))
	for stream := range f.saved {
		changes[stream] = nil
	}
	f.listed = f.source.AppendHeldStreams(f.listed[:0])
	for index := range f.listed {
		changes[f.listed[index].Record.Stream] = &f.listed[index]
	}
	return f.writeChanges(changes)
}

// writeChanges omits those of changes that the disk has. It requires f.writeMutex.
func (f *heldStreamsFile) writeChanges(changes heldStreamChanges) error {
	maps.DeleteFunc(changes, func(stream string, held *ownership.HeldStream) bool { return reflect.DeepEqual(held, f.saved[stream]) })
	if len(changes) == 0 && f.isIntact {
		return nil
	}
	err := f.log.WriteChange(changes, func() []heldStreamChanges {
		// The first snapshot replaces the file of the previous process, whose streams f.saved lacks.
		snapshot := make(heldStreamChanges)
		for _, held := range f.source.AppendHeldStreams(nil) {
			snapshot[held.Record.Stream] = &held
		}
		changes = maps.Clone(snapshot)
		for stream := range f.saved {
			changes[stream] = snapshot[stream]
		}
		return []heldStreamChanges{snapshot}
	})
	if f.isIntact = err == nil; err != nil {
		return f.reportFailure(err)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for stream, held := range changes {
		if held == nil {
			delete(f.saved, stream)
		} else {
			f.saved[stream] = new(*held) // held may be an element of f.listed.
		}
	}
	return nil
}
