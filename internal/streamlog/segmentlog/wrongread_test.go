package segmentlog_test

import (
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/streamlog/segmentlog"
	"bitlark.example/bitlark/internal/streamlog/segmentlog/memfs"
)

// zeroingFS returns zeros for each read while isFaulty is true, and afterwards until the file's pages are evicted.
type zeroingFS struct {
	*memfs.FS
	isFaulty atomic.Bool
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
	if f.hasCachedZeros = f.hasCachedZeros || f.disk.isFaulty.Load(); f.hasCachedZeros {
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
	disk.isFaulty.Store(true)
	_, err := log.ReadEntry(stored.Key)
	assertError(t, err, segmentlog.ErrCorrupt)
	disk.isFaulty.Store(false)
	assertEntries(t, log, stored)
}

func TestWrongBytesDuringRecoveryDeleteNoFile(t *testing.T) {
	stored := makeEntry(1, 100)
	disk := newZeroingFS(t, stored)
	disk.isFaulty.Store(true)
	openLog(t, memoryDirectory, segmentlog.Options{FS: disk})
	assertEntries(t, openMemoryLog(t, disk.SimulateRestart()), stored)
}

const testRetention = 315 * time.Second

func TestRescanFindsEntriesAfterWrongBytesOfAnyDuration(t *testing.T) {
	for _, faultDuration := range []time.Duration{time.Millisecond, 20 * time.Second, testRetention - time.Second} {
		synctest.Test(t, func(t *testing.T) {
			disk := newZeroingFS(t, makeEntry(1, 100))
			disk.isFaulty.Store(true)
			log := openLog(t, memoryDirectory, segmentlog.Options{FS: disk})
			time.AfterFunc(faultDuration, func() { disk.isFaulty.Store(false) })
			startedAt := time.Now()
			assertError(t, log.RescanDamagedFiles(t.Context(), testRetention), segmentlog.ErrEntriesReadable)
			if elapsed := time.Since(startedAt); elapsed > 2*faultDuration+time.Second {
				t.Fatalf("the rescan took %v after a fault of %v", elapsed, faultDuration)
			}
		})
	}
}

func TestFileWithLastingDamageIsRemovedAfterTheRetention(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := memfs.New()
		appendEntries(t, openMemoryLog(t, disk), makeEntry(1, 100))
		disk = disk.SimulateRestart()
		disk.FlipBit(0)
		log := openMemoryLog(t, disk)
		assertError(t, log.RescanDamagedFiles(t.Context(), testRetention), nil)
		if usedBytes := disk.GetUsedBytes(); usedBytes != 0 {
			t.Fatalf("the log has %d bytes, expected 0", usedBytes)
		}
	})
}

func TestInterruptedWriteHidesNoEntry(t *testing.T) {
	disk := memfs.New()
	log := openMemoryLog(t, disk)
	appendEntries(t, log, makeEntry(1, 100))
	disk.SetCapacity(disk.GetUsedBytes() + 500)
	failOperation(disk, memfs.OperationTruncate)
	assertError(t, log.AppendEntries(makeEntry(2, 1000)), syscall.ENOSPC)
	reopened := openMemoryLog(t, disk.SimulateRestart())
	if reopened.GetDamageCount() != 1 || reopened.MayLackEntries() {
		t.Fatalf("damage count = %d and MayLackEntries = %t, expected 1 and false", reopened.GetDamageCount(), reopened.MayLackEntries())
	}
}
