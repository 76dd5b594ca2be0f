package e2e

import (
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/testkit/knownissue"
	"bitlark.example/bitlark/internal/testkit/testcluster"
)

// ffmpeg and VLC send every playlist request to their first server, and stop if that refuses the connection.
func TestDrainOutlastsPlayersThatReturnToTheirFirstServer(t *testing.T) {
	t.Parallel()
	const drainTimeout = 40 * time.Second
	c := testcluster.Start(t, testcluster.Options{Regions: 1, ServersPerRegion: 3, ServerFlags: []string{"--drain-timeout=" + drainTimeout.String()}})
	startBroadcast(t, c, "chess", broadcastOptions{})
	playlistURL := openHLSSession(t, c.DirectoryURLs[0]+"/hls/chess/index.m3u8").playlistURL
	ids := c.ListIDs(cluster.RoleServer)
	firstServer := ids[slices.IndexFunc(ids, func(id string) bool { return strings.HasPrefix(playlistURL, c.GetNode(id).URL+"/") })]

	signaledAt := time.Now()
	c.SignalNode(firstServer, syscall.SIGTERM)
	var err error
	for err == nil && time.Since(signaledAt) < drainTimeout+progressTimeout {
		var status int
		if status, _, err = requestStatus(t.Context(), http.MethodGet, playlistURL, "", nil); err == nil && status != http.StatusOK && time.Since(signaledAt) < drainTimeout {
			t.Fatalf("the reload got status %d %v after SIGTERM, expected 200", status, time.Since(signaledAt))
		}
		time.Sleep(500 * time.Millisecond) // The player's reload interval.
	}
	if elapsed := time.Since(signaledAt); elapsed < drainTimeout {
		t.Fatalf("the reload failed %v after SIGTERM, expected an answer until drain-timeout of %v: %v", elapsed, drainTimeout, err)
	}
	c.WaitForExit(firstServer, progressTimeout)
	if log := c.ReadLog(firstServer); !strings.Contains(log, "the HLS players that still ask this server will stop") {
		t.Errorf("log of %s does not name the players:\n%s", firstServer, log)
	}
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if _, _, err := requestStatus(t.Context(), http.MethodGet, playlistURL, "", nil); err != nil {
			t.Errorf("the reload after drain-timeout failed: %v", err)
		}
	})
}
