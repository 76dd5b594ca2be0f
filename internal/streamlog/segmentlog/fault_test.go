package segmentlog_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"bitlark.example/bitlark/internal/streamlog/segmentlog"
	"bitlark.example/bitlark/internal/streamlog/segmentlog/memfs"
)

func TestFlippedBitLosesOnlyItsEntry(t *testing.T) {
	original := memfs.New()
	entries := []segmentlog.Entry{makeEntry(1, 20), makeEntry(2, 0), makeEntry(3, 20), makeEntry(4, 20)}
	appendEntries(t, openMemoryLog(t, original), entries...)

	for bitIndex := range 8 * original.GetUsedBytes() {
		disk := original.CloneDurable()
		running := openMemoryLog(t, disk)
		disk.FlipBit(bitIndex)
		for _, log := range []*segmentlog.Log{running, openMemoryLog(t, disk.CloneDurable())} {
			var lost []segmentlog.Entry
			for _, expected := range entries {
				actual, err := log.ReadEntry(expected.Key)
				if errors.Is(err, segmentlog.ErrCorrupt) || errors.Is(err, segmentlog.ErrNotFound) {
					lost = append(lost, expected)
				} else if !isSameEntry(actual, expected) {
					t.Fatalf("bit %d: Read(%v) returned other content or error %v", bitIndex, expected.Key, err)
				}
			}
			if len(lost) != 1 || log.GetDamageCount() != 1 {
				t.Fatalf("bit %d: %d entries lost and damage count %d, expected 1 and 1",
					bitIndex, len(lost), log.GetDamageCount())
			}
			appendEntries(t, log, lost...)
			assertEntries(t, log, entries...)
		}
	}
}

func TestRecordInsideBodyIsNeverRecovered(t *testing.T) {
	// The body is a valid log file, and is larger than one chunk of the marker search.
	carrier := makeEntry(1, 600_000)
	carrier.Body = append(readGoldenFile(t), carrier.Body...)
	disk := memfs.New()
	appendEntries(t, openMemoryLog(t, disk), carrier, makeEntry(2, 10))
	disk.FlipBit(0)
	assertEntries(t, openMemoryLog(t, disk.SimulatePowerLoss(nil)), makeEntry(2, 10))
}

func TestFullDiskKeepsEntriesAndRecovers(t *testing.T) {
	disk := memfs.New()
	disk.SetCapacity(2500)
	log := openMemoryLog(t, disk)
	appendEntries(t, log, makeEntry(1, 1000), makeEntry(2, 1000))
	usedBytes := disk.GetUsedBytes()
	for range 10 {
		assertError(t, log.AppendEntries(makeEntry(3, 1000)), syscall.ENOSPC)
	}
	if names, _ := disk.ListFiles(memoryDirectory); len(names) != 1 || disk.GetUsedBytes() != usedBytes {
		t.Fatalf("failed appends left files %v with %d bytes, expected 1 file with %d", names, disk.GetUsedBytes(), usedBytes)
	}
	assertEntries(t, log, makeEntry(1, 1000), makeEntry(2, 1000))
	assertEntries(t, openMemoryLog(t, disk.CloneDurable()), makeEntry(1, 1000), makeEntry(2, 1000))

	log.DeleteEntry(makeEntry(1, 0).Key)
	log.DeleteEntry(makeEntry(2, 0).Key)
	log.WaitForRemovals()
	appendEntries(t, log, makeEntry(3, 1000))
	assertEntries(t, openMemoryLog(t, disk.SimulatePowerLoss(nil)), makeEntry(3, 1000))
}

func failOperation(disk *memfs.FS, failed memfs.Operation) {
	disk.SetFault(func(operation memfs.Operation, _ string) error {
		if operation == failed {
			return syscall.EIO
		}
		return nil
	})
}

func TestFailedSyncIsNotRecoveredFromPageCache(t *testing.T) {
	disk := memfs.New()
	log := openMemoryLog(t, disk)
	appendEntries(t, log, makeEntry(1, 100))
	failOperation(disk, memfs.OperationSync)
	assertError(t, log.AppendEntries(makeEntry(2, 100)), syscall.EIO)
	disk.SetFault(nil)
	appendEntries(t, log, makeEntry(3, 100))
	assertEntries(t, log, makeEntry(1, 100), makeEntry(3, 100))
	assertEntries(t, openMemoryLog(t, disk.SimulateRestart()), makeEntry(1, 100), makeEntry(3, 100))
}

func TestOpenMakesUnsyncedEntriesDurable(t *testing.T) {
	disk := memfs.New()
	var restarted *memfs.FS
	disk.SetFault(func(operation memfs.Operation, _ string) error {
		if operation == memfs.OperationSync {
			restarted = disk.SimulateRestart()
		}
		return nil
	})
	assertError(t, openMemoryLog(t, disk).AppendEntries(makeEntry(1, 100)), memfs.ErrCrashed)
	assertEntries(t, openMemoryLog(t, restarted), makeEntry(1, 100))
	assertEntries(t, openMemoryLog(t, restarted.SimulatePowerLoss(nil)), makeEntry(1, 100))
}

func TestReadErrorDuringOpenRemovesNothing(t *testing.T) {
	disk := memfs.New()
	appendEntries(t, openMemoryLog(t, disk), makeEntry(1, 100))
	disk = disk.SimulateRestart()
	failOperation(disk, memfs.OperationRead)
	_, err := segmentlog.Open(memoryDirectory, segmentlog.Options{FS: disk})
	assertError(t, err, syscall.EIO)
	disk.SetFault(nil)
	assertEntries(t, openMemoryLog(t, disk), makeEntry(1, 100))
}

// crashModel tracks the contents that each key may have.
type crashModel struct {
	// confirmed keys must be readable, with the confirmed content or one from a later failed AppendEntries.
	confirmed map[segmentlog.Key][]segmentlog.Entry
	attempted map[segmentlog.Key][]segmentlog.Entry
}

func (m crashModel) applyRandomOperation(log *segmentlog.Log, random *rand.Rand) {
	const keyCount = 12
	if random.IntN(5) == 0 {
		key := makeEntry(random.Uint64N(keyCount), 0).Key
		log.DeleteEntry(key)
		log.WaitForRemovals()
		delete(m.confirmed, key)
		return
	}
	var entries []segmentlog.Entry
	for range 1 + random.IntN(3) {
		entries = append(entries, makeEntry(random.Uint64N(keyCount), random.IntN(200)))
	}
	err := log.AppendEntries(entries...)
	for _, entry := range entries {
		m.attempted[entry.Key] = append(m.attempted[entry.Key], entry)
		if err == nil {
			m.confirmed[entry.Key] = []segmentlog.Entry{entry}
		} else if m.confirmed[entry.Key] != nil {
			m.confirmed[entry.Key] = append(m.confirmed[entry.Key], entry)
		}
	}
}

func (m crashModel) assertRecovered(t *testing.T, log *segmentlog.Log, seed uint64) {
	t.Helper()
	assertOneOf := func(key segmentlog.Key, allowed []segmentlog.Entry) {
		actual, err := log.ReadEntry(key)
		if !slices.ContainsFunc(allowed, func(entry segmentlog.Entry) bool { return isSameEntry(entry, actual) }) {
			t.Fatalf("seed %d: Read(%v) returned none of the %d allowed contents, error %v", seed, key, len(allowed), err)
		}
	}
	for key, allowed := range m.confirmed {
		assertOneOf(key, allowed)
	}
	for _, listed := range log.ListEntries() {
		assertOneOf(listed.Key, m.attempted[listed.Key])
	}
}

func TestConfirmedEntriesSurviveRandomCrashes(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		model := crashModel{map[segmentlog.Key][]segmentlog.Entry{}, map[segmentlog.Key][]segmentlog.Entry{}}
		nextDisk := memfs.New()
		for range 8 {
			disk := nextDisk
			log := openLog(t, memoryDirectory, segmentlog.Options{FS: disk, MaxFileBytes: 1000})
			model.assertRecovered(t, log, seed)
			disk.SetFault(func(operation memfs.Operation, _ string) error {
				switch draw := random.IntN(100); {
				case nextDisk != disk:
				case draw < 4:
					nextDisk = disk.SimulatePowerLoss(random)
				case draw < 6:
					nextDisk = disk.SimulateRestart()
				case draw < 10:
					return syscall.EIO
				}
				return nil
			})
			for nextDisk == disk {
				model.applyRandomOperation(log, random)
			}
		}
	}
}
