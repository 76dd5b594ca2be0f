package segmentlog_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/streamlog/segmentlog"
	"bitlark.example/bitlark/internal/streamlog/segmentlog/memfs"
	"bitlark.example/bitlark/internal/timing"
)

const scrubReadTime = 100 * time.Millisecond

// scrubDamagedLog scrubs entryCount entries for duration. The last one is damaged, and each read takes scrubReadTime.
func scrubDamagedLog(t *testing.T, entryCount uint64, duration time.Duration) (readCount int, isDamageReported bool) {
	return scrubBesideCommits(t, entryCount, duration, 0)
}

// scrubBesideCommits is scrubDamagedLog on a disk that commits for commitShare of each second.
func scrubBesideCommits(t *testing.T, entryCount uint64, duration time.Duration, commitShare float64) (readCount int, isDamageReported bool) {
	return scrubBesidePeriodicCommits(t, entryCount, duration, commitShare, time.Second)
}

// scrubBesidePeriodicCommits is scrubBesideCommits with period instead of a second.
func scrubBesidePeriodicCommits(
	t *testing.T, entryCount uint64, duration time.Duration, commitShare float64, period time.Duration,
) (readCount int, isDamageReported bool) {
	commitTime := time.Duration(commitShare * float64(period))
	synctest.Test(t, func(t *testing.T) {
		disk := memfs.New()
		log := openMemoryLog(t, disk)
		for number := range entryCount {
			appendEntries(t, log, makeEntry(number, 100))
		}
		disk.FlipBit(disk.GetUsedBytes()*8 - 1)
		disk.SetFault(func(operation memfs.Operation, _ string) error {
			switch operation {
			case memfs.OperationRead:
				time.Sleep(scrubReadTime)
			case memfs.OperationSync:
				time.Sleep(commitTime)
			}
			return nil
		})
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		var writers sync.WaitGroup
		defer writers.Wait()
		for writer := range uint64(2 * commitShare) { // Two writers leave no instant without a commit.
			writers.Go(func() {
				for ok := true; ok; ok = timing.SleepFor(ctx, period-commitTime) {
					appendEntries(t, log, makeEntry(entryCount+writer, 100))
				}
			})
		}
		log.ScrubEntries(ctx, func(key segmentlog.Key, err error) {
			if readCount++; key.Number == entryCount-1 {
				isDamageReported = errors.Is(err, segmentlog.ErrCorrupt)
			} else if err != nil {
				t.Errorf("read of %v = %v, expected nil", key, err)
			}
		})
	})
	return readCount, isDamageReported
}

func TestScrubReportsOnlyTheDamagedEntry(t *testing.T) {
	if readCount, isDamageReported := scrubDamagedLog(t, 10, time.Minute); readCount != 20 || !isDamageReported {
		t.Errorf("%d reads, damage reported: %t; expected two reads of each of 10 entries, and true", readCount, isDamageReported)
	}
}

func TestScrubOfABusyDiskFindsDamageWithATenthOfTheDiskTime(t *testing.T) {
	if readCount, _ := scrubBesideCommits(t, 100, time.Minute, 1); readCount == 0 || time.Duration(readCount)*scrubReadTime > time.Minute/10 {
		t.Errorf("%d reads of %v in a minute, expected up to a tenth of it", readCount, scrubReadTime)
	}
	if _, isDamageReported := scrubBesideCommits(t, 100, 25*time.Second+10*100*scrubReadTime, 1); !isDamageReported {
		t.Error("the damage was not reported within one pass")
	}
}

func TestPrioritizedStreamPreemptsAPassOfTheScrub(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, urgent := openMemoryLog(t, memfs.New()), makeEntry(10, 100)
		for number := range uint64(10) {
			appendEntries(t, log, makeEntry(number, 100))
		}
		urgent.Stream = "urgent"
		appendEntries(t, log, urgent)
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		var keys []segmentlog.Key
		log.ScrubEntries(ctx, func(key segmentlog.Key, _ error) {
			if keys = append(keys, key); len(keys) == 2 {
				log.PrioritizeScrub(urgent.Stream)
			}
		})
		if len(keys) != 12 || keys[2] != urgent.Key {
			t.Errorf("read keys = %v, expected a whole pass with %v inserted as the third", keys, urgent.Key)
		}
	})
}

// The disk reads 100 entries in 10 s, and the first pass starts after 25 s.
func TestScrubFindsDamageInTimeIfTheDiskCanReadTheLog(t *testing.T) {
	for _, test := range []struct {
		entryCount  uint64
		commitShare float64
	}{{100, 0}, {340, 0}, {100, 0.5}} {
		if _, isDamageReported := scrubBesideCommits(t, test.entryCount, time.Minute, test.commitShare); !isDamageReported {
			t.Errorf("%+v: the damage was not reported within a minute", test)
		}
	}
}

// The disk always commits, but reads in parallel, so each commit takes 10 ms.
func TestScrubFindsDamageInTimeBesideFastCommits(t *testing.T) {
	if _, isDamageReported := scrubBesidePeriodicCommits(t, 100, time.Minute, 1, 10*time.Millisecond); !isDamageReported {
		t.Error("the damage was not reported within a minute")
	}
}

func TestScrubReadsSmallEntriesTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const entryCount, damagedNumber, deletedNumber = 1000, 500, 700
		disk, readCount := memfs.New(), 0
		log := openMemoryLog(t, disk)
		for number := range uint64(entryCount) {
			if appendEntries(t, log, makeEntry(number, 100)); number == damagedNumber {
				disk.FlipBit(disk.GetUsedBytes()*8 - 1)
			}
		}
		disk.SetFault(func(operation memfs.Operation, _ string) error {
			if operation == memfs.OperationRead {
				readCount++
			}
			return nil
		})
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		reportCount := 0
		log.ScrubEntries(ctx, func(key segmentlog.Key, err error) {
			if reportCount++; errors.Is(err, segmentlog.ErrCorrupt) != (key.Number == damagedNumber) || key.Number == deletedNumber {
				t.Errorf("read of %v = %v, expected damage only at %d, and no report of %d", key, err, damagedNumber, deletedNumber)
			}
			if key.Number == deletedNumber-1 {
				log.DeleteEntry(makeEntry(deletedNumber, 0).Key)
			}
		})
		if reportCount != entryCount-1 || readCount > 10 {
			t.Errorf("%d reports after %d reads, expected %d after at most 10", reportCount, readCount, entryCount-1)
		}
	})
}
