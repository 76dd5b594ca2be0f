package node

import (
	"errors"
	"path/filepath"

	"bitlark.example/bitlark/internal/metadata"
)

// 61c0118 and earlier releases have rewritten a JSON file for each change. A server reads such a file if it lacks
// the log that replaces it. The first write of that log deletes the file.

func getLegacyHeldStreamsPath(dataDirectory string) string {
	return filepath.Join(dataDirectory, "held-streams.json")
}

// listLegacyKeyTablePaths returns the path of the keys, and that of the takedowns.
func listLegacyKeyTablePaths(dataDirectory string) []string {
	return []string{filepath.Join(dataDirectory, "replaced-keys.json"), filepath.Join(dataDirectory, "takedowns.json")}
}

// readLegacyKeyTable returns a table without a cursor, because a server had only a share of the keys.
func readLegacyKeyTable(dataDirectory string) ([]metadata.KeyTableRecord, error) {
	paths := listLegacyKeyTablePaths(dataDirectory)
	keys, keyErr := readState[map[string]metadata.StreamKey](paths[0])
	takedowns, takedownErr := readState[map[string]metadata.Takedown](paths[1])
	return []metadata.KeyTableRecord{{Entries: metadata.BuildKeyEntries(keys, takedowns)}}, errors.Join(keyErr, takedownErr)
}
