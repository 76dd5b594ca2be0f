package hlsupload

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/ingest"
)

// orderingIngest refuses a file that awaits a missing predecessor, as an owner does.
type orderingIngest struct{ *fakeCluster }

func (o orderingIngest) UploadSegment(ctx context.Context, upload ingest.Upload) (ingest.Result, error) {
	o.mu.Lock()
	savedCount := uint64(len(o.bodies))
	o.mu.Unlock()
	if upload.Run.AwaitsPredecessor && upload.Index > savedCount {
		return ingest.Result{}, api.NewEarlyFileProblem(upload.Run.Name)
	}
	return o.fakeCluster.UploadSegment(ctx, upload)
}

// lateKeyCluster verifies no key before verifiedAt.
type lateKeyCluster struct {
	*fakeCluster
	verifiedAt time.Time
}

func (c lateKeyCluster) VerifyKey(context.Context, string, string) error {
	if time.Now().Before(c.verifiedAt) {
		return errOutage
	}
	return nil
}

func TestFileWaitsForAServerThatNoticesTheEndOfAnOutageLater(t *testing.T) {
	for _, isRestore := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			cluster, outageEnd := &fakeCluster{}, time.Now().Add(30*time.Second)
			late, early := newTestServer(cluster), newTestServer(cluster)
			late.options.Metadata, late.options.Ingest = lateKeyCluster{cluster, outageEnd.Add(6 * time.Second)}, orderingIngest{cluster}
			early.options.Metadata, early.options.Ingest = lateKeyCluster{cluster, outageEnd}, orderingIngest{cluster}
			late.putFile("index0.ts", "0")
			if isRestore { // The second file then has no wait of its own.
				time.Sleep(time.Until(outageEnd))
				var latest atomic.Pointer[Service]
				latest.Store(early.Service)
				inheritProcessState(&latest)
			}
			early.putFile("index1.ts", "1")
			late.WaitForFiles(t.Context())
			if early.WaitForFiles(t.Context()); cluster.describeSaved() != "0 1" {
				t.Errorf("with a restore = %v, saved %q, expected the files 0 and 1 in order", isRestore, cluster.describeSaved())
			}
		})
	}
}
