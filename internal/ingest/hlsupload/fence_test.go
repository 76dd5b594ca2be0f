package hlsupload

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/metadata"
)

// fencedCluster verifies keys and answers reads, but refuses each write until restoredAt.
type fencedCluster struct {
	*fakeCluster
	restoredAt time.Time
}

func (f fencedCluster) SwapEncoder(ctx context.Context, stream string, record metadata.EncoderRecord) (metadata.EncoderRecord, error) {
	if time.Now().Before(f.restoredAt) {
		return metadata.EncoderRecord{}, errOutage
	}
	return f.fakeCluster.SwapEncoder(ctx, stream, record)
}

// overdueContext is past its deadline, but its timer has not fired yet.
type overdueContext struct{ context.Context }

func (overdueContext) Deadline() (time.Time, bool) { return time.Now().Add(-time.Millisecond), true }

func TestRequestPastItsDeadlineIsNotRefusedForItsRate(t *testing.T) {
	source := newTestServer(&fakeCluster{}).useEncoder("show", "key").openRun(1)
	assertNoRateRefusal := func(ctx context.Context, t testing.TB) {
		if _, err := source.swapRecord(ctx, metadata.EncoderRecord{}); hasProblemType(err, api.ProblemRateExceeded) {
			t.Errorf("swapRecord = %v, expected no rate refusal of the run's first write", err)
		}
	}
	expired, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	assertNoRateRefusal(expired, t)
	assertNoRateRefusal(overdueContext{t.Context()}, t)
}

// hangingCluster answers no write.
type hangingCluster struct{ *fakeCluster }

func (hangingCluster) SwapEncoder(ctx context.Context, _ string, _ metadata.EncoderRecord) (metadata.EncoderRecord, error) {
	<-ctx.Done()
	return metadata.EncoderRecord{}, ctx.Err()
}

func TestOnlyRefusedWritesAreExemptFromTheRateLimit(t *testing.T) {
	const burstWriteCount = recordBurstBytes / minRecordBytes
	synctest.Test(t, func(t *testing.T) {
		cluster := &fakeCluster{}
		for name, etcd := range map[string]Metadata{"answered": cluster, "timed-out": hangingCluster{cluster}} {
			server := newTestServer(cluster)
			source := server.useEncoder("show", "key").openRun(1)
			countAdmittedWrites := func(store Metadata) (writeCount int) {
				server.options.Metadata = store
				for range 2 * burstWriteCount {
					ctx, cancel := context.WithTimeout(t.Context(), time.Microsecond)
					if _, err := source.swapRecord(ctx, metadata.EncoderRecord{}); !hasProblemType(err, api.ProblemRateExceeded) {
						writeCount++
					}
					cancel()
				}
				return writeCount
			}
			if writeCount := countAdmittedWrites(fencedCluster{cluster, time.Now().Add(time.Hour)}); writeCount != 2*burstWriteCount {
				t.Errorf("the limit admitted %d refused writes, expected %d", writeCount, 2*burstWriteCount)
			}
			if writeCount := countAdmittedWrites(etcd); writeCount != burstWriteCount {
				t.Errorf("the limit then admitted %d %s writes, expected %d", writeCount, name, burstWriteCount)
			}
		}
	})
}
