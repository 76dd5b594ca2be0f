package privacy

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/jsonfile"
	"bitlark.example/bitlark/internal/timing"
)

const (
	fileName      = "private-streams.json"
	storeInterval = 250 * time.Millisecond
)

func readDeclarations(dataDirectory string) (map[cluster.NodeID]cluster.PrivacySettings, error) {
	declarations := make(map[cluster.NodeID]cluster.PrivacySettings)
	if dataDirectory == "" {
		return declarations, nil
	}
	content, err := os.ReadFile(filepath.Join(dataDirectory, fileName))
	if err == nil {
		err = json.Unmarshal(content, &declarations)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("data-dir: read %s: %w", fileName, err)
	}
	return declarations, nil
}

// Run follows the roster and stores each change of the declarations, until ctx ends.
func (p *Policy) Run(ctx context.Context) error {
	defer p.probe.transport.CloseIdleConnections()
	var stored map[cluster.NodeID]cluster.PrivacySettings
	for isRunning, wasFailing := true, false; isRunning; isRunning = timing.WaitForTick(ctx, storeInterval) {
		restrictions := p.getRules().restrictions
		if p.options.DataDirectory == "" || (stored != nil && maps.Equal(stored, restrictions)) {
			continue
		}
		err := jsonfile.WriteValue(filepath.Join(p.options.DataDirectory, fileName), restrictions)
		if err == nil {
			stored = restrictions
		} else if !wasFailing {
			p.options.Logger.Error("the list of private streams cannot be stored in data-dir", "error", err)
		}
		wasFailing = err != nil
	}
	return nil
}
