package hlsupload

import (
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/metadata"
)

// etcd returns to its state during the first run, the window is lost, and the servers start again.
func TestRestoredRecordGivesItsSectionOnlyToItsOwnRun(t *testing.T) {
	a, b := encodeRun(t, 'a', true), encodeRun(t, 'b', true)
	const backupAt, restoreAt = 3 * time.Second, 17 * time.Second
	for expected, processes := range map[string][]process{
		"a0 a1 a2 a3 a4 a5 a6 a7 a8 a9 a10 a11": {{encodedRun: a, fileCount: 12}},
		"a0 a1 a2 b0 b1 b2 b3 b4":               {{encodedRun: a, fileCount: 3}, {encodedRun: b, startAt: 6500 * time.Millisecond, fileCount: 12}},
	} {
		cluster := &fakeCluster{}
		synctest.Test(t, func(*testing.T) {
			before, after := newTestServer(cluster), newTestServer(cluster)
			var requests sync.WaitGroup
			for _, source := range processes {
				for _, request := range source.listRequests() {
					server := before
					if request.sentAt > restoreAt {
						server = after
					}
					requests.Go(func() { time.Sleep(request.sentAt); server.putRequest(request) })
				}
			}
			var backup metadata.EncoderRecord
			time.Sleep(backupAt)
			cluster.changeState(func() { backup = cluster.encoder })
			time.Sleep(restoreAt - backupAt)
			cluster.changeState(func() {
				cluster.encoder, cluster.lostCount = backup, len(cluster.saved)
				cluster.encoder.NumberFloor++
				cluster.endBroadcast()
			})
			requests.Wait()
		})
		if actual := strings.Join(labelSaved(cluster, []encodedRun{a, b}), " "); actual != expected {
			t.Errorf("saved %q, expected %q", actual, expected)
		}
	}
}

// The run starts while etcd is fenced. A restore excuses the loss of its waiting files, like any restart of their server.
func TestRunThatStartsDuringAFenceLosesOnlyTheFilesBeforeTheRestore(t *testing.T) {
	const restoreAt = 7 * time.Second
	for _, isMP4 := range []bool{false, true} {
		for _, runName := range []int{0, 1} {
			cluster, source := &fakeCluster{}, process{encodedRun: encodeRun(t, 'a', isMP4), fileCount: 8, runName: runName}
			synctest.Test(t, func(t *testing.T) {
				var latest atomic.Pointer[Service]
				before, after := newTestServer(cluster), newTestServer(cluster)
				before.options.Latest, before.options.Metadata = &latest, fencedCluster{fakeCluster: cluster}
				var requests sync.WaitGroup
				for _, request := range source.listRequests() {
					requests.Go(func() {
						time.Sleep(request.sentAt)
						if request.sentAt > restoreAt {
							after.putRequest(request)
						} else if status := before.putRequest(request); strings.HasSuffix(request.name, source.extension) && status < http.StatusBadRequest {
							t.Errorf("status of %s = %d, expected a rejection", request.name, status)
						}
					})
				}
				time.Sleep(restoreAt)
				latest.Store(after.Service)
				requests.Wait()
			})
			if actual, expected := strings.Join(labelSaved(cluster, []encodedRun{source.encodedRun}), " "), "a3 a4 a5 a6 a7"; actual != expected {
				t.Errorf("%s, run name %d: saved %q, expected %q", source.extension, runName, actual, expected)
			}
		}
	}
}
