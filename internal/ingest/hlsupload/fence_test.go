package hlsupload

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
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

func TestRunThatStartsInAFenceIsNotRefusedForItsRate(t *testing.T) {
	countRefusals := func(fenceDuration time.Duration) int32 {
		var refusalCount atomic.Int32
		synctest.Test(t, func(*testing.T) {
			cluster := &fakeCluster{}
			server := newTestServer(cluster)
			server.options.Metadata = fencedCluster{cluster, time.Now().Add(fenceDuration)}
			var uploads sync.WaitGroup
			for index := range 120 {
				uploads.Go(func() {
					if server.putFile(fmt.Sprintf("index%d.ts", index), fmt.Sprint("file ", index)) == http.StatusTooManyRequests {
						refusalCount.Add(1)
					}
				})
				playlist := fmt.Sprintf("#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:%d\n#EXTINF:2.0,\nindex%[1]d.ts\n", index)
				uploads.Go(func() { server.putFile("index.m3u8", playlist) })
				time.Sleep(2 * time.Second)
			}
			uploads.Wait()
			time.Sleep(time.Hour) // The service forgets the encoder.
		})
		return refusalCount.Load()
	}
	if refusalCount := countRefusals(0); refusalCount > 0 {
		t.Fatalf("%d files got 429 without a fence, expected none", refusalCount)
	}
	if refusalCount := countRefusals(200 * time.Second); refusalCount > 0 {
		t.Errorf("%d files of a run that never restarted got 429, expected none", refusalCount)
	}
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
