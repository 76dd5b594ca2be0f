package segmentlog_test

import (
	"syscall"
	"testing"

	"bitlark.example/bitlark/internal/streamlog/segmentlog"
	"bitlark.example/bitlark/internal/streamlog/segmentlog/memfs"
)

// restartAfterFailedSync returns a disk on which entries 2 and 3 are readable, but only entry 1 is durable.
func restartAfterFailedSync(t *testing.T) *memfs.FS {
	disk := memfs.New()
	log := openMemoryLog(t, disk)
	appendEntries(t, log, makeEntry(1, 100))
	disk.SetFault(func(operation memfs.Operation, _ string) error {
		if operation == memfs.OperationSync || operation == memfs.OperationTruncate {
			return syscall.EIO
		}
		return nil
	})
	assertError(t, log.AppendEntries(makeEntry(2, 100), makeEntry(3, 100)), syscall.EIO)
	return disk.SimulateRestart()
}

func TestOpenMakesTheEntriesOfAFailedSyncDurable(t *testing.T) {
	disk, expected := restartAfterFailedSync(t), []segmentlog.Entry{makeEntry(1, 100), makeEntry(2, 100), makeEntry(3, 100)}
	assertEntries(t, openMemoryLog(t, disk), expected...)
	assertEntries(t, openMemoryLog(t, disk.SimulatePowerLoss(nil)), expected...)
}

func TestOpenReportsTheEntriesThatAFullDiskLeavesUnsynced(t *testing.T) {
	disk := restartAfterFailedSync(t)
	disk.SetFault(func(operation memfs.Operation, _ string) error {
		if operation == memfs.OperationWrite {
			return syscall.ENOSPC // As on a copy-on-write file system.
		}
		return nil
	})
	log := openMemoryLog(t, disk)
	assertEntries(t, log, makeEntry(1, 100), makeEntry(2, 100), makeEntry(3, 100))
	for _, entry := range log.ListEntries() {
		if expected := entry.Number > 1; entry.IsUnsynced != expected {
			t.Errorf("IsUnsynced of entry %d = %t, expected %t", entry.Number, entry.IsUnsynced, expected)
		}
	}
}
