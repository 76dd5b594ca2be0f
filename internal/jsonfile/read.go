package jsonfile

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
)

// ErrDamaged indicates that a file differs from what was written to it.
var ErrDamaged = errors.New("the file is damaged")

// appendChecksum adds a line to content, which has no line break.
func appendChecksum(content []byte) []byte {
	return fmt.Appendf(content, "\ncrc32c %s\n", formatChecksum(content))
}

func formatChecksum(content []byte) string {
	return fmt.Sprintf("%08x", crc32.Checksum(content, crc32.MakeTable(crc32.Castagnoli)))
}

// ReadValue returns the value that WriteValue has stored at path, or the zero Value with an error.
// A file of 074a7c2 has no checksum.
func ReadValue[Value any](path string) (value Value, err error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return value, err
	}
	encoded, checksumLine, _ := bytes.Cut(content, []byte("\n"))
	if len(checksumLine) > 0 && !bytes.Equal(appendChecksum(bytes.Clone(encoded)), content) {
		return value, fmt.Errorf("%s: %w: its checksum differs", path, ErrDamaged)
	}
	if err := json.Unmarshal(encoded, &value); err != nil {
		return *new(Value), fmt.Errorf("%s: %w: %w", path, ErrDamaged, err)
	}
	return value, nil
}
