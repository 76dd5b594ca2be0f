package node

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"

	"bitlark.example/bitlark/internal/jsonfile"
	"bitlark.example/bitlark/internal/metadata"
)

// readKeyTable returns metadata.Options.KeyTable. A damaged file keeps its intact entries and loses its cursor, so
// the server lists the table again.
func readKeyTable(dataDirectory string) ([]metadata.KeyTableRecord, error) {
	records, err := jsonfile.ReadLog[metadata.KeyTableRecord](filepath.Join(dataDirectory, keyTableFileName))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return readLegacyKeyTable(dataDirectory)
	case errors.Is(err, jsonfile.ErrDamaged):
		slog.Warn("state file partly ignored", "error", err)
		return append(records, metadata.KeyTableRecord{}), nil
	case err != nil:
		return nil, fmt.Errorf("data-dir: %w", err)
	}
	return records, nil
}

// newKeyTableFile returns the file of table. Its state is the change count that the disk has.
func newKeyTableFile(dataDirectory string, table *metadata.KeyTable, logger *slog.Logger) *stateFile[uint64] {
	file := newStateFile(filepath.Join(dataDirectory, keyTableFileName), table.GetChangeCount, logger)
	log := jsonfile.NewLog[metadata.KeyTableRecord](file.path, listLegacyKeyTablePaths(dataDirectory)...)
	file.writeState = func(uint64) error { return log.WriteChange(table.TakeChanges(), table.BuildSnapshot) }
	return file
}
