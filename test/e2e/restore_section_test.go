package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptrace"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

// ffmpeg sends init.mp4 once. A restore closes the connection of that request, and starts the node again within its process.
func TestInitializationSectionWaitsAcrossARestore(t *testing.T) {
	// The section exceeds what a node reads together with the headers. ffmpeg sends it seconds after them.
	section, fragment := "\x00\x00\x80\x00moov"+strings.Repeat("s", 0x8000-8), "\x00\x00\x00\x08moof"
	for name, entryID := range map[string]string{"server": "server-0-0", "directory node without servers": "directory-0-0"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, backupPath := testcluster.Start(t, testcluster.Options{Regions: 1}), filepath.Join(t.TempDir(), "backup.json")
			entryURL, runURLs := c.GetNode(entryID).URL, make(map[string]string)
			for _, stream := range []string{"cached-key", "uncached-key"} {
				runURLs[stream] = fmt.Sprintf("%s/ingest/%s/%s/1/", entryURL, stream, c.CreateKey(stream))
			}
			if status, _, err := requestStatus(t.Context(), http.MethodDelete, runURLs["cached-key"]+"index0.m4s", "", nil); status != http.StatusNoContent {
				t.Fatalf("status of DELETE = %d with error %v, expected 204", status, err)
			}
			c.RunCommand("etcd", "backup", backupPath)
			var stoppedIDs []string
			if entryID == "directory-0-0" {
				stoppedIDs = c.ListIDs(cluster.RoleServer)
			}
			for _, id := range append(stoppedIDs, "metadata-0") {
				c.KillNode(id)
			}
			c.WipeDisk("metadata-0")
			c.RestartNodes("metadata-0")
			waitForLog := func(message string, expectedCount int) {
				testwait.WaitUntil(t, progressTimeout, func() error {
					if count := strings.Count(c.ReadLog(entryID), message); count < expectedCount {
						return fmt.Errorf("%s has logged %q %d times, expected %d", entryID, message, count, expectedCount)
					}
					return nil
				})
			}
			waitForLog(historyLostMessage, 1)

			ctx, cancel := context.WithCancel(t.Context())
			var requests sync.WaitGroup
			defer requests.Wait()
			defer cancel()
			for _, runURL := range runURLs {
				written, markWritten := context.WithCancel(ctx)
				traced := httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{WroteRequest: func(httptrace.WroteRequestInfo) { markWritten() }})
				requests.Go(func() {
					defer markWritten()
					_, _, _ = requestStatus(traced, http.MethodPut, runURL+"init.mp4", "", []byte(section)) // ffmpeg reads no response.
				})
				<-written.Done()
			}
			c.RunCommand("etcd", "restore", backupPath)
			c.RestartNodes(stoppedIDs...)
			waitForLog("node started", 2)

			for stream, runURL := range runURLs {
				var saved struct{ Number uint64 }
				testwait.WaitUntil(t, progressTimeout, func() error {
					status, body, err := requestStatus(t.Context(), http.MethodPut, runURL+"index0.m4s", "", []byte(fragment))
					if status/100 != 2 {
						return fmt.Errorf("stream %s: status of index0.m4s = %d with body %q and error %v, expected 2xx", stream, status, body, err) //nolint:errorlint // err may be nil.
					}
					return json.Unmarshal(body, &saved)
				})
				if _, body := fetchURL(t, fmt.Sprintf("%s/v1/streams/%s/segments/%d", entryURL, stream, saved.Number)); body != section+fragment {
					t.Errorf("stream %s: segment %d is %.40q, expected its section and %q", stream, saved.Number, body, fragment)
				}
			}
		})
	}
}
