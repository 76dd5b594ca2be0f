package segmentlog_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/ingest/segmentlog"
	"bitlark.example/bitlark/internal/ingest/segmentlog/memfs"
	"bitlark.example/bitlark/internal/knownissue"
)

const scrubReadTime = 100 * time.Millisecond

// scrubDamagedLog scrubs entryCount entries for a minute. The last one is damaged, and each read takes scrubReadTime.
func scrubDamagedLog(t *testing.T, entryCount uint64) (readCount int, isDamageReported bool) {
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
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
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
	if readCount, isDamageReported := scrubDamagedLog(t, 10); readCount != 20 || !isDamageReported {
		t.Errorf("%d reads, damage reported: %t; expected two reads of each of 10 entries, and true", readCount, isDamageReported)
	}
}

func TestScrubFindsDamageInTimeInALogOfAnySize(t *testing.T) {
	readCount, isDamageReported := scrubDamagedLog(t, 100)
	if readTime := time.Duration(readCount) * scrubReadTime; readTime == 0 || readTime > time.Minute/10 {
		t.Fatalf("the reads took %v of a minute, expected up to a tenth", readTime)
	}
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if !isDamageReported {
			t.Error("the damage was not reported within a minute")
		}
	})
}
