package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"reflect"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"bitlark.example/bitlark/internal/ingest/ownership"
	"bitlark.example/bitlark/internal/jsonfile"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/timing"
)

// With these files in data-dir, a server detects and outlasts an etcd that was emptied or rolled back
// while it was stopped. See journal/etcd-rollback.md.
const (
	positionFileName        = "etcd-position.json"
	heldStreamsFileName     = "held-streams.json"
	takedownsFileName       = "takedowns.json"
	retainedKeysFileName    = "replaced-keys.json"
	retainedHistoryFileName = "retained-history.json"
	stateSaveInterval       = 500 * time.Millisecond
)

// endedPlaylistsFileName holds playback.EndedPlaylists.
const endedPlaylistsFileName = "ended-playlists.json"

// readState returns the zero State for a new data-dir. So it does for a damaged file, which is no
// worse than a lost disk.
func readState[State any](path string) (state State, err error) {
	state, err = jsonfile.ReadValue[State](path)
	if errors.Is(err, jsonfile.ErrDamaged) {
		slog.Warn("state file ignored", "error", err)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return state, fmt.Errorf("data-dir: %w", err)
	}
	return state, nil
}

// stateFile keeps a copy of a changing state on disk.
type stateFile[State any] struct {
	path       string
	getState   func() State
	logger     *slog.Logger
	failureLog rate.Sometimes

	mu    sync.Mutex // Serializes the writes.
	saved atomic.Pointer[State]
	// nextWrite is closed and replaced after each change of saved.
	nextWrite atomic.Pointer[chan struct{}]
}

func newStateFile[State any](path string, getState func() State, logger *slog.Logger) *stateFile[State] {
	file := &stateFile[State]{path: path, getState: getState, logger: logger, failureLog: rate.Sometimes{Interval: time.Minute}}
	file.nextWrite.Store(new(make(chan struct{})))
	return file
}

// saveChanges writes the state whenever it has changed, and a last time when ctx ends.
func (f *stateFile[State]) saveChanges(ctx context.Context) error {
	isCurrent := func(saved State) bool { return reflect.DeepEqual(saved, f.getState()) }
	defer func() { _ = f.saveUnless(isCurrent) }()
	for ok := true; ok; ok = timing.WaitForTick(ctx, stateSaveInterval) {
		_ = f.saveUnless(isCurrent) // The failure is logged, and the next tick tries again.
	}
	return nil
}

// saveUnless writes the state if isSufficient rejects the saved one. Concurrent calls share a write.
func (f *stateFile[State]) saveUnless(isSufficient func(saved State) bool) error {
	rejected := f.saved.Load()
	if rejected != nil && isSufficient(*rejected) {
		return nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if saved := f.saved.Load(); saved != rejected && isSufficient(*saved) {
		return nil
	}
	current := f.getState()
	if err := jsonfile.WriteValue(f.path, current); err != nil {
		f.failureLog.Do(func() { f.logger.Warn("state file not saved", "path", f.path, "error", err) })
		return fmt.Errorf("save %s: %w", f.path, err)
	}
	f.saved.Store(&current)
	close(*f.nextWrite.Swap(new(make(chan struct{}))))
	return nil
}

// waitUntilSaved returns nil once isSufficient accepts the state on disk. It leaves the write to saveChanges, so
// a stalled disk does not block it beyond the end of ctx.
func (f *stateFile[State]) waitUntilSaved(ctx context.Context, isSufficient func(saved State) bool) error {
	for {
		nextWrite := *f.nextWrite.Load()
		if saved := f.saved.Load(); saved != nil && isSufficient(*saved) {
			return nil
		}
		select {
		case <-nextWrite:
		case <-ctx.Done():
			return fmt.Errorf("wait for a write of %s: %w", f.path, ctx.Err())
		}
	}
}

// saveRetainedKeys keeps m.retainedKeysFile current. A restore discards the node's memory, so the last write then includes the keys in use.
func (m *member) saveRetainedKeys(ctx context.Context) error {
	fileContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	context.AfterFunc(ctx, func() {
		if errors.Is(context.Cause(ctx), metadata.ErrRestored) {
			m.metadata.RetainKeysInUse()
		}
		cancel()
	})
	return m.retainedKeysFile.saveChanges(fileContext)
}

// saveRecord implements ingest.Options.SaveRecord.
func (s *server) saveRecord(stream string, epoch uint64) error {
	return s.heldStreamsFile.saveUnless(func(saved []ownership.HeldStream) bool {
		for index := range saved {
			if record := &saved[index].Record; record.Stream == stream {
				return record.Epoch >= epoch
			}
		}
		return false
	})
}
