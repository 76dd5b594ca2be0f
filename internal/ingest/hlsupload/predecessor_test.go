package hlsupload

import (
	"context"
	"net/http"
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

// interruptingIngest blocks file 1, and then refuses it as after a forced failover.
type interruptingIngest struct{ orderingIngest }

func (i interruptingIngest) UploadSegment(ctx context.Context, upload ingest.Upload) (ingest.Result, error) {
	if upload.Index != 1 {
		return i.orderingIngest.UploadSegment(ctx, upload)
	}
	time.Sleep(3 * blockedDelay)
	return ingest.Result{}, api.NewProblem(http.StatusServiceUnavailable, api.ProblemBroadcastInterrupted, "planted")
}

func TestInterruptedPredecessorDoesNotCountAsBlocked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &fakeCluster{}
		server := newTestServer(cluster)
		server.options.Ingest = interruptingIngest{orderingIngest{cluster}}
		server.putFile("index0.ts", "0")
		server.putFile("index1.ts", "1")
		sentAt := time.Now()
		server.putFile("index2.ts", "2")
		if waitTime := time.Since(sentAt); cluster.describeSaved() != "0 2" || waitTime > reorderTimeout+predecessorPollInterval {
			t.Errorf("saved %q after %v, expected the files 0 and 2 after %v", cluster.describeSaved(), waitTime, reorderTimeout)
		}
	})
}
