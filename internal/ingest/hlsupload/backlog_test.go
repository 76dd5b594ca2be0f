package hlsupload

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/ingest"
)

// uploadDuringOutage sends files with chunked bodies, in runs of runFileCount, and expects all to be saved in order.
func uploadDuringOutage(t *testing.T, server testServer, cluster *fakeCluster, fileCount, runFileCount int, interval time.Duration) {
	t.Helper()
	var requests sync.WaitGroup
	var expected []string
	for index := range fileCount {
		path := fmt.Sprintf("/ingest/show/key/%d/index%d.ts", 1+index/runFileCount, index%runFileCount)
		expected = append(expected, fmt.Sprint(index))
		requests.Go(func() { server.sendRequest(http.MethodPut, path, io.MultiReader(strings.NewReader(fmt.Sprint(index)))) })
		time.Sleep(interval)
	}
	requests.Wait()
	if server.WaitForFiles(t.Context()); !slices.Equal(cluster.bodies, expected) {
		t.Errorf("saved %d files, %.100q, expected %d in order", len(cluster.bodies), cluster.describeSaved(), fileCount)
	}
}

func TestHeldFilesDoNotCountAgainstTheRequestLimitsOfAStream(t *testing.T) {
	for _, isKeyVerified := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			cluster, returnsAt := &fakeCluster{}, time.Now().Add(70*time.Second)
			server := newTestServer(cluster)
			if isKeyVerified {
				server.options.Metadata = fencedCluster{cluster, returnsAt}
			} else {
				cluster.etcdReturnsAt = returnsAt
			}
			uploadDuringOutage(t, server, cluster, 300, 300, 170*time.Millisecond)
		})
	}
}

// hangingKeyCluster blocks the key checks that start during the outage until their timeout, except each third one.
type hangingKeyCluster struct {
	*fakeCluster
	checkCount *atomic.Int64
}

func (c hangingKeyCluster) VerifyKey(ctx context.Context, stream, key string) error {
	err := c.fakeCluster.VerifyKey(ctx, stream, key)
	if err != nil && c.checkCount.Add(1)%3 != 0 {
		<-ctx.Done()
	}
	return err
}

func TestFilesWithAnUnverifiedKeyKeepTheirOrderAcrossRuns(t *testing.T) {
	for outageSeconds := 35; outageSeconds < 45; outageSeconds++ {
		synctest.Test(t, func(t *testing.T) {
			cluster := &fakeCluster{etcdReturnsAt: time.Now().Add(time.Duration(outageSeconds) * time.Second)}
			server := newTestServer(cluster)
			server.options.Metadata = hangingKeyCluster{cluster, new(atomic.Int64)}
			uploadDuringOutage(t, server, cluster, 24, 8, 2100*time.Millisecond)
		})
	}
}

// slowIngest takes 600 ms for each file, as an owner does that limits the rate of a backlog.
type slowIngest struct{ *fakeCluster }

func (s slowIngest) UploadSegment(ctx context.Context, upload ingest.Upload) (ingest.Result, error) {
	time.Sleep(600 * time.Millisecond)
	return s.fakeCluster.UploadSegment(ctx, upload)
}

// A directory node sends an unanswered file to another server, where it overtakes the backlog.
func TestKeyWaitCountsAgainstTheResponseTimeOfAFileBehindABacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fileCount = 80
		cluster := &fakeCluster{etcdReturnsAt: time.Now().Add(70 * time.Second)}
		server := newTestServer(cluster)
		server.options.Ingest = slowIngest{cluster}
		var requests sync.WaitGroup
		var expected []string
		for index := range fileCount {
			expected = append(expected, fmt.Sprint(index))
			requests.Go(func() {
				startedAt := time.Now()
				server.putFile(fmt.Sprintf("index%d.ts", index), fmt.Sprint(index))
				if responseTime := time.Since(startedAt); responseTime > saveTimeout+time.Second {
					t.Errorf("file %d got its response after %v, expected at most %v", index, responseTime, saveTimeout+time.Second)
				}
			})
			time.Sleep(1010 * time.Millisecond)
		}
		requests.Wait()
		if server.WaitForFiles(t.Context()); !slices.Equal(cluster.bodies, expected) {
			t.Errorf("saved %q, expected %d files in order", cluster.describeSaved(), fileCount)
		}
	})
}
