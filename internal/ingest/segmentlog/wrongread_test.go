package segmentlog_test

import (
	"testing"

	"bitlark.example/bitlark/internal/ingest/segmentlog"
	"bitlark.example/bitlark/internal/ingest/segmentlog/memfs"
	"bitlark.example/bitlark/internal/knownissue"
)

// zeroingFS returns zeros for each read while isFaulty is true, and afterwards until the file's pages are evicted.
type zeroingFS struct {
	*memfs.FS
	isFaulty bool
}

type zeroingFile struct {
	segmentlog.File
	disk           *zeroingFS
	hasCachedZeros bool
}

func (f *zeroingFS) OpenFile(path string) (segmentlog.File, error) {
	opened, err := f.FS.OpenFile(path)
	return &zeroingFile{File: opened, disk: f}, err
}

func (f *zeroingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	byteCount, err := f.File.ReadAt(buffer, offset)
	if f.hasCachedZeros = f.hasCachedZeros || f.disk.isFaulty; f.hasCachedZeros {
		clear(buffer)
	}
	return byteCount, err
}

func (f *zeroingFile) EvictPages() { f.hasCachedZeros = false }

func newZeroingFS(t *testing.T, stored segmentlog.Entry) *zeroingFS {
	disk := memfs.New()
	appendEntries(t, openMemoryLog(t, disk), stored)
	return &zeroingFS{FS: disk.SimulateRestart()}
}

func TestWrongBytesOfAReadDoNotStayInThePageCache(t *testing.T) {
	stored := makeEntry(1, 100)
	disk := newZeroingFS(t, stored)
	log := openLog(t, memoryDirectory, segmentlog.Options{FS: disk})
	disk.isFaulty = true
	_, err := log.ReadEntry(stored.Key)
	assertError(t, err, segmentlog.ErrCorrupt)
	disk.isFaulty = false
	assertEntries(t, log, stored)
}

func TestWrongBytesDuringRecoveryDeleteNoFile(t *testing.T) {
	stored := makeEntry(1, 100)
	disk := newZeroingFS(t, stored)
	disk.isFaulty = true
	openLog(t, memoryDirectory, segmentlog.Options{FS: disk})
	reopened := openMemoryLog(t, disk.SimulateRestart())
	knownissue.ExpectFailure(t, func(t testing.TB) { assertEntries(t, reopened, stored) })
}
