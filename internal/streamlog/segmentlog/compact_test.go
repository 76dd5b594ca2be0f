package segmentlog_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/streamlog/segmentlog"
	"bitlark.example/bitlark/internal/streamlog/segmentlog/memfs"
)

const (
	largeBodyBytes = 4 << 20
	// compactionTime covers two intervals of the compaction, and no second attempt.
	compactionTime = 31 * time.Second
)

// newSparseLog returns a log whose first file has the kept entries but the last, and deleted ones of three times their size.
func newSparseLog(t *testing.T, disk *memfs.FS) (log *segmentlog.Log, kept []segmentlog.Entry) {
	log = openMemoryLog(t, disk)
	kept = []segmentlog.Entry{makeEntry(1, 100), makeEntry(2, 1<<20), makeEntry(3, 100), makeEntry(4, 100)}
	kept[2].Metadata = makeEntry(3, 5000).Body
	deleted := makeEntry(9, largeBodyBytes)
	appendEntries(t, log, makeEntry(1, 50), kept[0], deleted, kept[1], kept[2])
	time.Sleep(time.Minute)
	appendEntries(t, log, kept[3])
	log.DeleteEntry(deleted.Key)
	return log, kept
}

func runScrub(t *testing.T, log *segmentlog.Log, duration time.Duration) {
	ctx, cancel := context.WithTimeout(t.Context(), duration)
	defer cancel()
	log.ScrubEntries(ctx, func(segmentlog.Key, error) {})
}

func assertReadable(t *testing.T, log *segmentlog.Log, entries []segmentlog.Entry) {
	t.Helper()
	for _, expected := range entries {
		if actual, err := log.ReadEntry(expected.Key); err != nil || !isSameEntry(actual, expected) {
			t.Errorf("ReadEntry(%v) returns another entry, or %v", expected.Key, err)
		}
	}
}

// assertKeptEntries ignores the deleted entry, which may appear after an Open.
func assertKeptEntries(t *testing.T, disk *memfs.FS, kept []segmentlog.Entry) {
	t.Helper()
	log := openMemoryLog(t, disk)
	log.DeleteEntry(makeEntry(9, 0).Key)
	assertEntries(t, log, kept...)
	if log.HasConfirmedDamage() {
		t.Error("recovery has found confirmed damage, expected at most a torn write")
	}
}

func TestLongLivedEntryDoesNotRetainItsFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := memfs.New()
		log, kept := newSparseLog(t, disk)
		if runScrub(t, log, compactionTime/2); disk.GetUsedBytes() < largeBodyBytes {
			t.Error("a file was compacted while its other entries may still expire in order")
		}
		if runScrub(t, log, compactionTime); disk.GetUsedBytes() > 1<<20+6000 {
			t.Errorf("the log has %d bytes, expected only those of its entries", disk.GetUsedBytes())
		}
		assertReadable(t, log, kept)
		assertKeptEntries(t, disk.CloneDurable(), kept)
	})
}

func TestCompactionLosesNoEntryAtAnyFault(t *testing.T) {
	for faultIndex, hasFaulted := 0, true; hasFaulted; faultIndex++ {
		for _, isPowerLoss := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				disk := memfs.New()
				log, kept := newSparseLog(t, disk)
				operationCount, survivor := 0, disk
				disk.SetFault(func(operation memfs.Operation, _ string) error {
					if operation == memfs.OperationRead {
						return nil
					} else if operationCount++; operationCount != faultIndex+1 {
						return nil
					} else if isPowerLoss {
						survivor = disk.SimulatePowerLoss(rand.New(rand.NewPCG(uint64(faultIndex), 0)))
					}
					return errors.New("injected fault")
				})
				runScrub(t, log, compactionTime)
				if hasFaulted = operationCount > faultIndex; survivor == disk {
					assertReadable(t, log, kept)
					survivor = disk.CloneDurable()
				}
				assertKeptEntries(t, survivor, kept)
			})
		}
	}
}

func TestCompactionKeepsAConcurrentReplacementAndDeletion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := memfs.New()
		log, kept := newSparseLog(t, disk)
		kept[0] = makeEntry(1, 200)
		disk.SetFault(func(operation memfs.Operation, _ string) error {
			if operation == memfs.OperationCreate {
				disk.SetFault(nil)
				appendEntries(t, log, kept[0])
				log.DeleteEntry(kept[2].Key)
			}
			return nil
		})
		runScrub(t, log, compactionTime)
		assertEntries(t, log, kept[0], kept[1], kept[3])
		assertKeptEntries(t, disk.CloneDurable(), kept)
	})
}
