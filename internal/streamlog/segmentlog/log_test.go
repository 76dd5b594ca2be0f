package segmentlog_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/streamlog/segmentlog"
	"bitlark.example/bitlark/internal/streamlog/segmentlog/memfs"
)

const memoryDirectory = "/log"

func openLog(t testing.TB, directory string, options segmentlog.Options) *segmentlog.Log {
	t.Helper()
	log, err := segmentlog.Open(directory, options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { log.Close() })
	return log
}

func openMemoryLog(t testing.TB, disk *memfs.FS) *segmentlog.Log {
	t.Helper()
	return openLog(t, memoryDirectory, segmentlog.Options{FS: disk})
}

// makeEntry returns an entry whose body depends only on number and bodySize.
func makeEntry(number uint64, bodySize int) segmentlog.Entry {
	body := make([]byte, bodySize)
	_, _ = rand.NewChaCha8([32]byte{byte(number), byte(number >> 8)}).Read(body)
	return segmentlog.Entry{
		Key:      segmentlog.Key{Stream: "alpha", Epoch: 1, Number: number},
		Metadata: fmt.Appendf(nil, "metadata-%d", number),
		Body:     body,
	}
}

func appendEntries(t testing.TB, log *segmentlog.Log, entries ...segmentlog.Entry) {
	t.Helper()
	for _, entry := range entries {
		if err := log.AppendEntries(entry); err != nil {
			t.Fatal(err)
		}
	}
}

func isSameEntry(a, b segmentlog.Entry) bool {
	return a.Key == b.Key && bytes.Equal(a.Metadata, b.Metadata) && bytes.Equal(a.Body, b.Body)
}

// assertEntries checks that log holds exactly the expected entries, which are in ListEntries order.
func assertEntries(t testing.TB, log *segmentlog.Log, expected ...segmentlog.Entry) {
	t.Helper()
	listed := log.ListEntries()
	if len(listed) != len(expected) {
		t.Fatalf("ListEntries returned %d entries, expected %d", len(listed), len(expected))
	}
	for index, entry := range expected {
		if !isSameEntry(listed[index], segmentlog.Entry{Key: entry.Key, Metadata: entry.Metadata}) {
			t.Fatalf("List()[%d] = %v, expected %v without a body", index, listed[index], entry.Key)
		}
		if actual, err := log.ReadEntry(entry.Key); err != nil || !isSameEntry(actual, entry) {
			t.Fatalf("Read(%v) returned other content or error %v", entry.Key, err)
		}
	}
}

func assertError(t testing.TB, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("error = %v, expected %v", actual, expected)
	}
}

func TestEntriesSurviveReopenOnDisk(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "nested", "log")
	log := openLog(t, directory, segmentlog.Options{MaxFileBytes: 1000})
	expected := []segmentlog.Entry{makeEntry(1, 300_000), makeEntry(2, 0), makeEntry(3, 10)}
	appendEntries(t, log, makeEntry(3, 2000), expected[0], expected[1], expected[2])
	assertEntries(t, log, expected...)
	if err := errors.Join(log.Close(), os.WriteFile(filepath.Join(directory, "notes.txt"), nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	assertError(t, log.AppendEntries(expected[0]), segmentlog.ErrClosed)

	reopened := openLog(t, directory, segmentlog.Options{})
	assertEntries(t, reopened, expected...)
	_, err := reopened.ReadEntry(makeEntry(4, 0).Key)
	assertError(t, err, segmentlog.ErrNotFound)
	if actual := reopened.GetDamageCount(); actual != 0 {
		t.Fatalf("damage count = %d, expected 0", actual)
	}
}

func TestSecondOpenOfDirectoryIsRefused(t *testing.T) {
	directory := t.TempDir()
	log := openLog(t, directory, segmentlog.Options{})
	_, err := segmentlog.Open(directory, segmentlog.Options{})
	assertError(t, err, segmentlog.ErrLocked)
	assertError(t, log.Close(), nil)
	openLog(t, directory, segmentlog.Options{})
}

func TestInvalidEntryRejectsWholeAppend(t *testing.T) {
	log := openMemoryLog(t, memfs.New())
	for _, invalid := range []segmentlog.Entry{
		{},
		{Key: segmentlog.Key{Stream: string(make([]byte, segmentlog.MaxStreamBytes+1))}},
		{Key: segmentlog.Key{Stream: "alpha"}, Metadata: make([]byte, segmentlog.MaxMetadataBytes+1)},
	} {
		assertError(t, log.AppendEntries(makeEntry(1, 10), invalid), segmentlog.ErrInvalidEntry)
	}
	assertEntries(t, log)
}

func TestConcurrentAppendsShareOneSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := memfs.New()
		log := openMemoryLog(t, disk)
		var syncCount atomic.Int64
		disk.SetFault(func(operation memfs.Operation, _ string) error {
			if operation == memfs.OperationSync {
				syncCount.Add(1)
				time.Sleep(5 * time.Millisecond)
			}
			return nil
		})
		var expected []segmentlog.Entry
		var appenders sync.WaitGroup
		for number := range uint64(100) {
			entry := makeEntry(number, 100)
			expected = append(expected, entry)
			appenders.Go(func() {
				if err := log.AppendEntries(entry); err != nil {
					t.Error(err)
				}
			})
		}
		appenders.Wait()
		if actual := syncCount.Load(); actual > 2 {
			t.Fatalf("100 concurrent appends used %d syncs, expected at most 2", actual)
		}
		assertEntries(t, openMemoryLog(t, disk.SimulatePowerLoss(nil)), expected...)
	})
}

func TestExpiryFreesTheDisk(t *testing.T) {
	const windowEntryCount, bodySize, appendInterval = 150, 1000, 2 * time.Second
	for name, options := range map[string]segmentlog.Options{
		"rotation by age":  {},
		"rotation by size": {MaxFileBytes: 15 * bodySize, MaxFileAge: time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				disk := memfs.New()
				options.FS = disk
				log := openLog(t, memoryDirectory, options)
				for number := range uint64(4 * windowEntryCount) {
					appendEntries(t, log, makeEntry(number, bodySize))
					log.DeleteEntry(makeEntry(number-windowEntryCount, 0).Key)
					time.Sleep(appendInterval)
					if actual, limit := disk.GetUsedBytes(), int64(windowEntryCount*bodySize*6/5); actual > limit {
						t.Fatalf("disk holds %d bytes after entry %d, expected at most %d", actual, number, limit)
					}
				}
				for _, entry := range log.ListEntries() {
					log.DeleteEntry(entry.Key)
				}
				log.WaitForRemovals()
				if actual := disk.GetUsedBytes(); actual != 0 {
					t.Fatalf("disk holds %d bytes without entries, expected 0", actual)
				}
				appendEntries(t, log, makeEntry(1, 10))
				assertEntries(t, openMemoryLog(t, disk.SimulatePowerLoss(nil)), makeEntry(1, 10))
			})
		})
	}
}

func TestReadDuringFileRemovalIsNotDamage(t *testing.T) {
	disk := memfs.New()
	log := openMemoryLog(t, disk)
	entry := makeEntry(1, 100)
	appendEntries(t, log, entry)
	disk.SetFault(func(operation memfs.Operation, _ string) error {
		if operation == memfs.OperationRead {
			log.DeleteEntry(entry.Key)
			log.WaitForRemovals()
		}
		return nil
	})
	_, err := log.ReadEntry(entry.Key)
	assertError(t, err, segmentlog.ErrNotFound)
	if actual := log.GetDamageCount(); actual != 0 {
		t.Fatalf("damage count = %d, expected 0", actual)
	}
}
