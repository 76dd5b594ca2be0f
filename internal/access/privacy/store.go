package privacy

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"path/filepath"
	"time"

	"bitlark.example/bitlark/internal/jsonfile"
	"bitlark.example/bitlark/internal/timing"
)

const (
	fileName      = "private-streams.json"
	storeInterval = 250 * time.Millisecond
)

// readDeclarations treats a damaged file as a lost disk: the other nodes have the declarations.
func readDeclarations(dataDirectory string, logger *slog.Logger) (declarationTable, error) {
	declarations := make(declarationTable)
	if dataDirectory == "" {
		return declarations, nil
	}
	stored, err := jsonfile.ReadValue[declarationTable](filepath.Join(dataDirectory, fileName))
	if errors.Is(err, jsonfile.ErrDamaged) {
		logger.Error("the stored list of private streams is ignored", "error", err)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("data-dir: read %s: %w", fileName, err)
	}
	maps.Copy(declarations, stored)
	declarations.addNewestSecrets()
	return declarations, nil
}

// Run follows the roster and stores each change of the declarations, until ctx ends.
func (p *Policy) Run(ctx context.Context) error {
	var stored declarationTable
	for isRunning, wasFailing := true, false; isRunning; isRunning = timing.WaitForTick(ctx, storeInterval) {
		declarations := p.getRules().declarations
		if p.options.DataDirectory == "" || (stored != nil && maps.Equal(stored, declarations)) {
			continue
		}
		err := jsonfile.WriteValue(filepath.Join(p.options.DataDirectory, fileName), declarations)
		if err == nil {
			stored = declarations
		} else if !wasFailing {
			p.options.Logger.Error("the list of private streams cannot be stored in data-dir", "error", err)
		}
		wasFailing = err != nil
	}
	return nil
}
