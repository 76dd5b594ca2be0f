package e2e

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"bitlark.example/bitlark/internal/publish/demo"
	"bitlark.example/bitlark/internal/testkit/knownissue"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

// waitForPlayedTime waits until player has played more than duration since its start.
func waitForPlayedTime(t testing.TB, player videoPlayer, duration, timeout time.Duration) {
	t.Helper()
	testwait.WaitUntil(t, timeout, func() error {
		if actual := player.getPlayedTime(); actual <= duration {
			return fmt.Errorf("the player has played %v, expected over %v", actual, duration)
		}
		return nil
	})
}

// getNewestNumber returns the newest segment that a new HLS session at entryURL lists.
func getNewestNumber(t *testing.T, entryURL string) (number int) {
	t.Helper()
	_, playlist := fetchURL(t, openHLSSession(t, entryURL).playlistURL)
	uris := listPlaylistURIs(playlist)
	if _, err := fmt.Sscanf(uris[len(uris)-1], "%d.", &number); err != nil {
		t.Fatalf("no segment ends the playlist %s: %v", playlist, err)
	}
	return number
}

// The players are in region-1, and the holders in region-0.
func TestStockPlayersContinueAfterTheCrashOfTheirServer(t *testing.T) {
	t.Parallel()
	browser := startBrowser(t)
	c := testcluster.Start(t, testcluster.Options{ServersPerRegion: 3})
	startHLSEncoder(t, c.DirectoryURLs[0], "show", c.CreateKey("show"))
	waitForLiveStream(t, c, "show")
	entryURL := c.DirectoryURLs[1] + "/hls/show/index.m3u8"
	players := startStockPlayers(t, entryURL)
	players["Chromium"] = openBrowserPlayer(t, browser, serveStockPlayer(t, entryURL)+"&native")
	waitForPlayback(t, "join", players, time.Second)

	for _, server := range waitForAudience(t, c, "show", len(players)) {
		c.KillNode(server)
	}
	// No buffer has more than the whole broadcast up to the crash.
	savedDuration := time.Duration(getNewestNumber(t, c.DirectoryURLs[0]+"/hls/show/index.m3u8")) * 2 * time.Second
	deadline := time.Now().Add(20 * time.Second)
	for name, player := range players {
		t.Run(name, func(t *testing.T) {
			knownissue.ExpectFailure(t, func(t testing.TB) { waitForPlayedTime(t, player, savedDuration+time.Second, time.Until(deadline)) })
		})
	}
}

func TestPlainHLSJSLeavesAPausedServerInTime(t *testing.T) {
	t.Parallel()
	const findRequestScript = `performance.getEntriesByType("resource").find((entry) => entry.name.includes(%q))?.startTime`
	const findBackupRequestScript = `performance.getEntriesByType("resource").find(({name}) => name.includes("media.m3u8") && !name.startsWith(%q))?.startTime ?? 0`
	browser := startBrowser(t)
	c := testcluster.Start(t, testcluster.Options{})
	startDemoWithHistory(t, c, "show", 4)
	waitForLiveStream(t, c, "show")
	player := openBrowserPlayer(t, browser, serveStockPlayer(t, c.DirectoryURLs[1]+"/hls/show/index.m3u8"))
	player.runScript(`void Object.defineProperty(navigator, "onLine", {value: true})`) // It is false on a machine without a LAN.
	waitForPlayback(t, "join", map[string]videoPlayer{"hls.js": player}, demo.SegmentDuration)
	runInWindow(player.browserWindow, chromedp.Poll[float64](fmt.Sprintf(findRequestScript, "steering.json")))

	server := waitForAudience(t, c, "show", 1)[0]
	pausedAtMs := runInWindow(player.browserWindow, chromedp.Evaluate[float64]("performance.now()"))
	c.SignalNode(server, syscall.SIGSTOP)
	t.Cleanup(func() { c.KillNode(server) })
	var leftAtMs float64
	testwait.WaitUntil(t, 2*progressTimeout, func() error {
		time.Sleep(100 * time.Millisecond) // Limits the load of polling on the browser.
		if leftAtMs = runInWindow(player.browserWindow, chromedp.Evaluate[float64](fmt.Sprintf(findBackupRequestScript, c.GetNode(server).URL+"/"))); leftAtMs == 0 {
			return fmt.Errorf("hls.js has asked no backup server: %s", player.describeState())
		}
		return nil
	})
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if delay := time.Duration(leftAtMs-pausedAtMs) * time.Millisecond; delay > 6*time.Second {
			t.Errorf("hls.js asked a backup server %v after the pause, expected at most 6s", delay)
		}
	})
}

// startOldFMP4Broadcast starts a broadcast whose timestamps are those of one that has run for an hour.
func startOldFMP4Broadcast(t *testing.T, c *testcluster.Cluster, stream, key string) *externalProgram {
	t.Helper()
	encoder := startHLSEncoder(t, c.DirectoryURLs[0], stream, key, strings.Fields("-hls_segment_type fmp4 -output_ts_offset 3600 -hls_segment_options movflags=+frag_discont")...)
	waitForLiveStream(t, c, stream)
	return encoder
}

func TestGStreamerJoinsAnOldFMP4Broadcast(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	startOldFMP4Broadcast(t, c, "show", c.CreateKey("show"))
	entryURL := c.DirectoryURLs[0] + "/hls/show/index.m3u8"
	player, control := startGStreamer(t, "playbin", entryURL), startGStreamer(t, "playbin3", entryURL)
	waitForAudience(t, c, "show", 2)
	waitForPlayedTime(t, control, 4*time.Second, progressTimeout)
	knownissue.ExpectFailure(t, func(t testing.TB) { waitForPlayedTime(t, player, time.Second, 6*time.Second) })
}

func TestGStreamerContinuesAfterTheRestartOfAnFMP4Broadcast(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	key, entryURL := c.CreateKey("show"), c.DirectoryURLs[0]+"/hls/show/index.m3u8"
	encoder := startOldFMP4Broadcast(t, c, "show", key)
	player := startGStreamer(t, "playbin3", entryURL)
	waitForPlayedTime(t, player, time.Second, progressTimeout)

	_ = encoder.Signal(os.Interrupt)
	<-encoder.Exited
	lastNumber := getNewestNumber(t, c.DirectoryURLs[0]+"/hls/show/rewind.m3u8") + 1 // One upload may be in flight.
	startHLSEncoder(t, c.DirectoryURLs[0], "show", key, "-hls_segment_type", "fmp4")
	knownissue.ExpectFailure(t, func(t testing.TB) {
		waitForPlayedTime(t, player, time.Duration(lastNumber)*2*time.Second+time.Second, 20*time.Second)
	})
	if newestNumber := getNewestNumber(t, entryURL); newestNumber <= lastNumber {
		t.Errorf("the newest segment is %d after the restart, expected over %d", newestNumber, lastNumber)
	}
}
