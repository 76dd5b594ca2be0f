package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"reflect"
	"time"

	"golang.org/x/time/rate"

	"bitlark.example/bitlark/internal/jsonfile"
	"bitlark.example/bitlark/internal/timing"
)

// With these files in data-dir, a server detects and outlasts an etcd that was emptied or rolled back
// while it was stopped. See journal/etcd-rollback.md.
const (
	positionFileName    = "etcd-position.json"
	heldStreamsFileName = "held-streams.json"
	takedownsFileName   = "takedowns.json"
	stateSaveInterval   = 500 * time.Millisecond
)

// readState returns the zero State for a new data-dir. So it does for a damaged file, which is no
// worse than a lost disk.
func readState[State any](path string) (state State, err error) {
	content, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return state, fmt.Errorf("data-dir: %w", err)
	}
	if json.Unmarshal(content, &state) != nil {
		state = *new(State)
	}
	return state, nil
}

// newStateSaver returns a service that writes the state whenever it has changed, and a last time when
// its context ends.
func newStateSaver[State any](path string, getState func() State, logger *slog.Logger) func(context.Context) error {
	return func(ctx context.Context) error {
		var saved *State
		failureLog := rate.Sometimes{Interval: time.Minute}
		saveChange := func() {
			if current := getState(); !reflect.DeepEqual(&current, saved) {
				if err := jsonfile.WriteValue(path, current); err != nil {
					failureLog.Do(func() { logger.Warn("state file not saved", "path", path, "error", err) })
					return
				}
				saved = &current
			}
		}
		defer saveChange()
		for ok := true; ok; ok = timing.WaitForTick(ctx, stateSaveInterval) {
			saveChange()
		}
		return nil
	}
}
