package segmentlog_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"bitlark.example/bitlark/internal/streamlog/segmentlog"
	"bitlark.example/bitlark/internal/streamlog/segmentlog/memfs"
)

// The golden file was encoded from the table in doc.go, independently of this package.
// It never changes: a new format gets a new version and a new file.
const (
	goldenFileName = "0000000000000001-0123456789abcdef.v1.log"
	goldenMarker   = 0x0123456789abcdef
)

func listGoldenEntries() []segmentlog.Entry {
	return []segmentlog.Entry{
		{Key: segmentlog.Key{Stream: "alpha", Epoch: 1, Number: 17}, Metadata: []byte("first"), Body: []byte("segment 17")},
		{Key: segmentlog.Key{Stream: "alpha", Epoch: 2, Number: 0}, Metadata: []byte("seal")},
		{Key: segmentlog.Key{Stream: "beta", Epoch: 1 << 40, Number: 1 << 50}, Body: []byte{0, 1, 254, 255}},
	}
}

func readGoldenFile(t testing.TB) []byte {
	t.Helper()
	content, err := os.ReadFile(filepath.Join("testdata", goldenFileName))
	assertError(t, err, nil)
	return content
}

func makeDiskWithFile(t testing.TB, name string, content []byte) *memfs.FS {
	t.Helper()
	disk := memfs.New()
	file, err := disk.CreateFile(filepath.Join(memoryDirectory, name))
	assertError(t, err, nil)
	err = file.WriteDurably([][]byte{content}, 0)
	assertError(t, err, nil)
	return disk
}

func TestFormat1IsReadable(t *testing.T) {
	assertEntries(t, openMemoryLog(t, makeDiskWithFile(t, goldenFileName, readGoldenFile(t))), listGoldenEntries()...)
}

func TestAppendWritesFormat1(t *testing.T) {
	directory := t.TempDir()
	log := openLog(t, directory, segmentlog.Options{})
	entries := listGoldenEntries()
	assertError(t, errors.Join(log.AppendEntries(entries[:2]...), log.AppendEntries(entries[2])), nil)

	paths, err := filepath.Glob(filepath.Join(directory, "0000000000000001-*.v1.log"))
	if err != nil || len(paths) != 1 {
		t.Fatalf("log files = %v with error %v, expected one", paths, err)
	}
	marker, err := strconv.ParseUint(filepath.Base(paths[0])[17:33], 16, 64)
	assertError(t, err, nil)
	actual, err := os.ReadFile(paths[0])
	assertError(t, err, nil)
	expected := bytes.ReplaceAll(readGoldenFile(t),
		binary.LittleEndian.AppendUint64(nil, goldenMarker), binary.LittleEndian.AppendUint64(nil, marker))
	if !bytes.Equal(actual, expected) {
		t.Fatalf("file content = %x, expected %x", actual, expected)
	}
}

func TestUnknownVersionIsRefusedAndKept(t *testing.T) {
	disk := makeDiskWithFile(t, "0000000000000001-0123456789abcdef.v2.log", []byte("future"))
	_, err := segmentlog.Open(memoryDirectory, segmentlog.Options{FS: disk})
	assertError(t, err, segmentlog.ErrUnsupportedVersion)
	if disk.GetUsedBytes() == 0 {
		t.Fatal("Open removed the file of version 2")
	}
}

// FuzzRecovery overwrites and truncates the golden file. Recovery must succeed, return only
// original content, keep every untouched record, and leave the log writable.
func FuzzRecovery(f *testing.F) {
	golden := readGoldenFile(f)
	f.Add(uint16(0), []byte{}, uint16(len(golden)))
	f.Add(uint16(32), []byte{255, 255, 255, 255, 255, 255, 255, 255}, uint16(len(golden)))
	f.Add(uint16(50), make([]byte, 30), uint16(len(golden)-1))
	f.Fuzz(func(t *testing.T, patchOffset uint16, patch []byte, size uint16) {
		content := bytes.Clone(golden[:min(int(size), len(golden))])
		copy(content[min(int(patchOffset), len(content)):], patch)
		log := openMemoryLog(t, makeDiskWithFile(t, goldenFileName, content))

		start := 0
		for _, expected := range listGoldenEntries() {
			end := start + 42 + len(expected.Stream) + len(expected.Metadata) + len(expected.Body)
			untouched := end <= len(content) && bytes.Equal(content[start:end], golden[start:end])
			actual, err := log.ReadEntry(expected.Key)
			if (untouched || err == nil) && !isSameEntry(actual, expected) {
				t.Fatalf("Read(%v) returned other content or error %v; untouched = %t", expected.Key, err, untouched)
			}
			start = end
		}
		appendEntries(t, log, makeEntry(1, 10))
	})
}
