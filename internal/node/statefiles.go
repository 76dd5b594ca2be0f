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

	"bitlark.example/bitlark/internal/jsonfile"
	"bitlark.example/bitlark/internal/notify"
	"bitlark.example/bitlark/internal/timing"
)

// With these files in data-dir, a server detects and outlasts an etcd that was emptied or rolled back
// while it was stopped. See journal/etcd-rollback.md.
const (
	positionFileName        = "etcd-position.json"
	heldStreamsFileName     = "held-streams.log"
	keyTableFileName        = "key-table.log"
	retainedHistoryFileName = "retained-history.json"
	stateSaveInterval       = 500 * time.Millisecond
)

// readState returns the zero State for a new data-dir. So it does for a damaged file, which is no
// worse than a lost disk.
func readState[State any](path string) (state State, err error) {
	state, err = jsonfile.ReadValue[State](path)
	return state, filterReadError(err)
}

// filterReadError returns nil if err indicates an absent or a damaged state file.
func filterReadError(err error) error {
	if errors.Is(err, jsonfile.ErrDamaged) {
		slog.Warn("state file ignored", "error", err)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("data-dir: %w", err)
	}
	return nil
}

// writeReporter logs the failed writes of one state file, at most once a minute.
type writeReporter struct {
	path       string
	logger     *slog.Logger
	failureLog rate.Sometimes
}

func newWriteReporter(path string, logger *slog.Logger) *writeReporter {
	return &writeReporter{path: path, logger: logger, failureLog: rate.Sometimes{Interval: time.Minute}}
}

func (r *writeReporter) reportFailure(err error) error {
	r.failureLog.Do(func() { r.logger.Warn("state file not saved", "path", r.path, "error", err) })
	return fmt.Errorf("save %s: %w", r.path, err)
}

// savePeriodically calls saveState every stateSaveInterval, and a last time when ctx ends. saveState logs its failure.
func savePeriodically(ctx context.Context, requests <-chan struct{}, saveState func() error) error {
	for ctx.Err() == nil {
		_ = saveState()
		_ = timing.WaitForChange(ctx, requests, timing.GetTimeUntilTick(stateSaveInterval))
	}
	_ = saveState()
	return nil
}

// stateFile keeps a copy of a changing state on disk.
type stateFile[State any] struct {
	*writeReporter
	getState func() State
	// writeState makes a result of getState, or a later state, durable.
	writeState     func(State) error
	writeRequested chan struct{}

	mu    sync.Mutex // Serializes the writes.
	saved atomic.Pointer[State]
	// nextWrite is closed and replaced after each change of saved.
	nextWrite atomic.Pointer[chan struct{}]
}

// newStateFile returns a file that each write replaces.
func newStateFile[State any](path string, getState func() State, logger *slog.Logger) *stateFile[State] {
	file := &stateFile[State]{
		writeReporter: newWriteReporter(path, logger), getState: getState, writeRequested: make(chan struct{}, 1),
		writeState: func(state State) error { return jsonfile.WriteValue(path, state) },
	}
	file.nextWrite.Store(new(make(chan struct{})))
	return file
}

// saveChanges writes the state whenever it has changed, and a last time when ctx ends.
func (f *stateFile[State]) saveChanges(ctx context.Context) error {
	return savePeriodically(ctx, f.writeRequested, func() error {
		return f.saveUnless(func(saved State) bool { return reflect.DeepEqual(saved, f.getState()) })
	})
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
	if err := f.writeState(current); err != nil {
		return f.reportFailure(err)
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
		notify.SendSignal(f.writeRequested)
		select {
		case <-nextWrite:
		case <-ctx.Done():
			return fmt.Errorf("wait for a write of %s: %w", f.path, ctx.Err())
		}
	}
}
