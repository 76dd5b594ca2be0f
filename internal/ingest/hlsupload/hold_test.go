package hlsupload

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/ingest"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/timing"
)

func TestFilesOutlastAnOutageInWhichTheirKeyIsUnverified(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &fakeCluster{etcdReturnsAt: time.Now().Add(50300 * time.Millisecond)}
		server := newTestServer(cluster)
		var requests sync.WaitGroup
		for index := range 5 {
			requests.Go(func() {
				if status := server.putFile(fmt.Sprintf("index%d.ts", index), fmt.Sprint(index)); status != http.StatusServiceUnavailable {
					t.Errorf("status of file %d = %d, expected 503", index, status)
				}
			})
			time.Sleep(2100 * time.Millisecond)
		}
		requests.Wait()
		if server.WaitForFiles(t.Context()); cluster.describeSaved() != "0 1 2 3 4" {
			t.Errorf("saved %q, expected the files 0 to 4", cluster.describeSaved())
		}
	})
}

func TestHeldFilesAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &fakeCluster{}
		server := newTestServer(cluster)
		server.options.Metadata = fencedCluster{cluster, time.Now().Add(55 * time.Second)}
		const bodyBytes = 500_000
		fillHeldMemory(server, 5*bodyBytes/2)
		for index := range 4 {
			server.putFile(fmt.Sprintf("index%d.ts", index), strings.Repeat("a", bodyBytes-1))
		}
		if server.WaitForFiles(t.Context()); len(cluster.bodies) != 3 {
			t.Errorf("%d files are saved, expected the two that fit and the one that has waited under 15 s", len(cluster.bodies))
		}
	})
}

// stoppedIngest is the stream log of a server whose services have stopped.
type stoppedIngest struct{ *fakeCluster }

func (stoppedIngest) UploadSegment(context.Context, ingest.Upload) (ingest.Result, error) {
	return ingest.Result{}, errOutage
}

func TestFileContinuesWithTheServiceThatFollowsARestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var latest atomic.Pointer[Service]
		lost, restored := &fakeCluster{}, &fakeCluster{}
		lost.record.Revision = 100
		former := newTestServer(lost)
		former.options.Latest, former.options.Ingest = &latest, stoppedIngest{lost}
		latest.Store(former.Service)
		time.AfterFunc(5*time.Second, func() {
			options := newTestServer(restored).options
			options.Latest, options.Metrics = &latest, nil
			latest.Store(New(options))
		})
		if status := former.putFile("index0.ts", "a"); status != http.StatusCreated || restored.describeSaved() != "a" {
			t.Errorf("status = %d and saved = %q, expected 201 and the file", status, restored.describeSaved())
		}
		former.putFile("index.m3u8", formatEndedPlaylist(0))
		// removeBlockedIndexes may still write the record, so the read needs the lock.
		if record, _ := restored.GetEncoder(t.Context(), "show"); !record.HasEnded {
			t.Errorf("the restored record is %+v, expected the end of the run", record)
		}
	})
}

// slowWindowIngest answers each read of the window after 3 s, unless its context ends first.
type slowWindowIngest struct{ *fakeCluster }

func (slowWindowIngest) ListRenditionUploads(ctx context.Context, _, _ string) ([]metadata.EntryHeader, error) {
	timing.SleepFor(ctx, 3*time.Second)
	return nil, ctx.Err()
}

func TestExpiredFileDoesNotExtendTheDeadlinesOfOtherFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &fakeCluster{}
		server := newTestServer(cluster)
		server.options.Ingest = slowWindowIngest{cluster}
		var requests sync.WaitGroup
		for index := range 8 { // The run has no initialization section.
			time.Sleep(2 * time.Second)
			for variant := range 2 {
				requests.Go(func() {
					server.putFile(fmt.Sprintf("v%d/index%d.m4s", variant, index), formatBox("moof", "")+formatBox("mdat", "a"))
				})
			}
		}
		lastSentAt := time.Now()
		requests.Wait()
		synctest.Wait() // A file's goroutine ends after its response, and WaitForFiles would add a poll interval for it.
		if server.WaitForFiles(t.Context()); time.Since(lastSentAt) > saveTimeout {
			t.Errorf("the attempts ended %v after the last file, expected at most saveTimeout = %v", time.Since(lastSentAt), saveTimeout)
		}
	})
}
