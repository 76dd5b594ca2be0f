package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"

	"bitlark.example/bitlark/internal/jsonfile"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/timing"
)

// A server keeps its metadata.Position in data-dir, so that it detects an etcd that was emptied
// or rolled back while it was stopped. See journal/etcd-rollback.md.
const (
	positionFileName     = "etcd-position.json"
	positionSaveInterval = metadata.LeaseRenewalInterval
)

// readPosition returns the zero Position for a new data-dir. So it does for a damaged file, which
// is no worse than a lost disk.
func readPosition(path string) (position metadata.Position, err error) {
	content, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return position, fmt.Errorf("data-dir: %w", err)
	}
	if json.Unmarshal(content, &position) != nil {
		position = metadata.Position{}
	}
	return position, nil
}

// savePositions writes the position whenever it has changed, and a last time when ctx ends.
func savePositions(ctx context.Context, path string, getPosition func() metadata.Position, logger *slog.Logger) {
	var saved metadata.Position
	saveChange := func() {
		if current := getPosition(); current != saved {
			if err := jsonfile.WriteValue(path, current); err != nil {
				logger.Warn("etcd position not saved", "error", err)
				return
			}
			saved = current
		}
	}
	defer saveChange()
	for ok := true; ok; ok = timing.SleepFor(ctx, positionSaveInterval) {
		saveChange()
	}
}
