package jsonfile

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func listSampleRecords() []string { return []string{"first", "second\nline", "third record"} }

func encodeSample(t testing.TB) []byte {
	content, err := encodeLines(listSampleRecords()...)
	if err != nil {
		t.Fatal(err)
	}
	return content
}

func TestTornTailLosesOnlyItsOwnRecord(t *testing.T) {
	content := encodeSample(t)
	for length := range content {
		expected := listSampleRecords()[:bytes.Count(content[:length], []byte("\n"))]
		if actual, damagedCount := decodeLines[string](content[:length]); damagedCount > 0 || !slices.Equal(actual, expected) {
			t.Errorf("records of %d bytes = %q with %d damaged lines, expected %q", length, actual, damagedCount, expected)
		}
	}
	clear(content[len(content)-10 : len(content)-4])
	if actual, damagedCount := decodeLines[string](content); damagedCount > 0 || len(actual) != 2 {
		t.Errorf("records with a hole in the last = %q with %d damaged lines, expected the first two", actual, damagedCount)
	}
}

func TestNoFlippedBitLosesARecordSilently(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state.log")
	for bit := range 8 * len(encodeSample(t)) {
		content := encodeSample(t)
		content[bit/8] ^= 1 << (bit % 8)
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
		actual, err := ReadLog[string](path)
		if len(actual) == 0 || errors.Is(err, ErrDamaged) == slices.Equal(actual, listSampleRecords()) {
			t.Errorf("ReadLog with bit %d flipped = %q, %v; expected all records, or the others with ErrDamaged", bit, actual, err)
		}
	}
}

func TestSnapshotFollowsAStartAFailureAndGrowth(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state.log")
	log, large := NewLog[string](path), strings.Repeat("x", minCompactionBytes)
	buildSnapshot := func() []string { return []string{"snapshot"} }
	checkWrite := func(change string, expected ...string) {
		t.Helper()
		writeErr := log.WriteChange(change, buildSnapshot)
		if actual, err := ReadLog[string](path); writeErr != nil || err != nil || !slices.Equal(actual, expected) {
			t.Fatalf("records = %.20q, %v, expected %.20q", actual, errors.Join(writeErr, err), expected)
		}
	}
	checkWrite("a", "snapshot")
	checkWrite("b", "snapshot", "b")
	checkWrite(large, "snapshot", "b", large)
	checkWrite("c", "snapshot")
	if err := os.Remove(path); err != nil || log.WriteChange("d", buildSnapshot) == nil {
		t.Fatalf("WriteChange after the file's removal (%v) = nil, expected an error", err)
	}
	checkWrite("e", "snapshot")
}

// FuzzDecodeLines inserts arbitrary lines between two copies of a valid log.
func FuzzDecodeLines(f *testing.F) {
	f.Add(encodeSample(f))
	f.Add([]byte("00000000 \n\x00\x00"))
	f.Fuzz(func(t *testing.T, inserted []byte) {
		content, expected := encodeSample(t), listSampleRecords()
		if actual, _ := decodeLines[string](slices.Concat(content, inserted)); !slices.Equal(actual[:len(expected)], expected) {
			t.Fatalf("records = %q, expected the prefix %q", actual, expected)
		}
		content = slices.Concat(content, inserted, []byte("\n"), content)
		actual, damagedCount := decodeLines[string](content)
		if !slices.Equal(actual[len(actual)-len(expected):], expected) || len(actual)+damagedCount != bytes.Count(content, []byte("\n")) {
			t.Fatalf("records = %q with %d damaged lines, expected the suffix %q and a result for each line", actual, damagedCount, expected)
		}
	})
}
