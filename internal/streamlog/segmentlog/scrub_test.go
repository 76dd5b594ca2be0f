package segmentlog_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/streamlog/segmentlog"
	"bitlark.example/bitlark/internal/streamlog/segmentlog/memfs"
	"bitlark.example/bitlark/internal/testkit/knownissue"
)

const scrubReadTime = 100 * time.Millisecond

// scrubDamagedLog scrubs entryCount entries for duration. The last one is damaged, and each read takes scrubReadTime.
func scrubDamagedLog(t *testing.T, entryCount uint64, duration time.Duration) (readCount int, isDamageReported bool) {
	synctest.Test(t, func(t *testing.T) {
		disk := memfs.New()
		log := openMemoryLog(t, disk)
		for number := range entryCount {
			appendEntries(t, log, makeEntry(number, 100))
		}
		disk.FlipBit(disk.GetUsedBytes()*8 - 1)
		disk.SetFault(func(operation memfs.Operation, _ string) error {
			if operation == memfs.OperationRead {
				time.Sleep(scrubReadTime)
			}
			return nil
		})
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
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

func TestScrubOfALargeLogFindsDamageWithATenthOfTheDiskTime(t *testing.T) {
	if readCount, _ := scrubDamagedLog(t, 100, time.Minute); readCount == 0 || time.Duration(readCount)*scrubReadTime > time.Minute/10 {
		t.Errorf("%d reads of %v in a minute, expected up to a tenth of it", readCount, scrubReadTime)
	}
	if _, isDamageReported := scrubDamagedLog(t, 100, 25*time.Second+10*100*scrubReadTime); !isDamageReported {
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

// The disk reads the whole log in 10 s.
func TestScrubFindsDamageInTimeIfTheDiskCanReadTheLog(t *testing.T) {
	_, isDamageReported := scrubDamagedLog(t, 100, time.Minute)
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if !isDamageReported {
			t.Error("the damage was not reported within a minute")
		}
	})
}
