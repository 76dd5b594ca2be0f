package node

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"bitlark.example/bitlark/internal/jsonfile"
	"bitlark.example/bitlark/internal/metadata"
)

func TestNoFlippedBitChangesThePosition(t *testing.T) {
	path := filepath.Join(t.TempDir(), positionFileName)
	expected := metadata.Position{
		Generation: metadata.Generation{ID: "first"}, Revision: 70, Checkpoint: metadata.Checkpoint{Writer: metadata.Writer{ID: 123456789}, Revision: 69},
	}
	writeErr := jsonfile.WriteValue(path, expected)
	intact, readErr := os.ReadFile(path)
	withoutChecksum, err := json.Marshal(expected)
	if err := errors.Join(writeErr, readErr, err); err != nil {
		t.Fatal(err)
	}
	readContent := func(content []byte) metadata.Position {
		writeErr := os.WriteFile(path, content, 0o600)
		position, err := readState[metadata.Position](path)
		if err := errors.Join(writeErr, err); err != nil {
			t.Fatal(err)
		}
		return position
	}
	for _, content := range [][]byte{intact, withoutChecksum} {
		if actual := readContent(content); actual != expected {
			t.Errorf("position in %q = %+v, expected %+v", content, actual, expected)
		}
	}
	for bit := range 8 * len(intact) {
		damaged := bytes.Clone(intact)
		damaged[bit/8] ^= 1 << (bit % 8)
		if actual := readContent(damaged); actual != (metadata.Position{}) {
			t.Fatalf("position in %q = %+v, expected none", damaged, actual)
		}
	}
}
