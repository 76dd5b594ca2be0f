package e2e

import (
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

// waitForNewFrames returns once each player has shown two seconds of frames that were captured after this call. They need clockReaderScript.
func waitForNewFrames(t *testing.T, phase string, players map[string]browserPlayer) {
	t.Helper()
	start := time.Now()
	for name, player := range players {
		player.takeClockAges()
		frameCount := 0
		testwait.WaitUntil(t, progressTimeout, func() error {
			time.Sleep(200 * time.Millisecond) // Limits the load of polling on the browser.
			for _, age := range player.takeClockAges() {
				if age < time.Since(start) {
					frameCount++
				}
			}
			if frameCount < 2*clockFrameRate {
				return fmt.Errorf("%s: %s has shown %d new frames, expected %d: %s", phase, name, frameCount, 2*clockFrameRate, player.describeState())
			}
			return nil
		})
		freezes, _ := player.takeInterruptions()
		t.Logf("%s: %s has frozen for %v ms", phase, name, freezes)
	}
}

func openClockPlayer(t *testing.T, browser context.Context, pageURL string) browserPlayer {
	t.Helper()
	player := openBrowserPlayer(t, browser, pageURL)
	player.runScript(clockReaderScript)
	return player
}

// The video has B-frames. The restart of both holders abandons a segment.
func TestWatchPageAndHLSJSPlayPartsThroughFaults(t *testing.T) {
	t.Parallel()
	browser := startBrowser(t)
	c := testcluster.Start(t, testcluster.Options{Regions: 1, ServersPerRegion: 4, Ingress: true})
	startClockEncoder(t, newIngressStream(t, c, "show").buildURL(c.RTMPURLs[0]), 2*time.Second, "-bf 2")
	waitForLiveStream(t, c, "show")
	page := openClockPlayer(t, browser, c.DirectoryURLs[0]+"/watch/show")
	stockURL := serveStockPlayer(t, c.DirectoryURLs[0]+"/hls/show/low-latency.m3u8")
	players := map[string]browserPlayer{"watch page": page, "hls.js": openClockPlayer(t, browser, stockURL)}
	waitForNewFrames(t, "join", players)
	page.waitForLatency(0, 1) // Whole segments cannot get below 2 s.

	crashedServers := waitForAudience(t, c, "show", len(players))
	c.KillNode(crashedServers[0])
	waitForNewFrames(t, "crash", players)
	c.RestartNodes(crashedServers[0])

	stream := c.GetStream("show")
	c.KillNode(stream.Owner)
	c.KillNode(stream.Backup)
	c.RestartNodes(stream.Owner, stream.Backup)
	requireNoError(t, chromedp.Cancel(players["hls.js"].ctx)) // It stops once each of its four servers has failed or refused.
	delete(players, "hls.js")
	waitForNewFrames(t, "restart of both holders", players)
	waitForNewFrames(t, "join after the restart", map[string]browserPlayer{"hls.js": openClockPlayer(t, browser, stockURL)})

	c.SignalNode(page.waitForLatency(0, 60), syscall.SIGSTOP)
	waitForNewFrames(t, "pause", players)
	if count := page.getReloadCount(); count != 0 {
		t.Errorf("the page has discarded its buffer %d times, expected 0", count)
	}
}

func TestWatchPagePlaysPartsOfOtherFormats(t *testing.T) {
	t.Parallel()
	browser := startBrowser(t)
	c := testcluster.Start(t, testcluster.Options{Regions: 1, Ingress: true})
	for stream, options := range map[string]string{"fmp4": "-c:a libopus", "mp3": "-c:a libmp3lame", "audio-only": "-filter_complex [0:v]nullsink;[1:a]arealtime", "video-only": "-an"} {
		t.Run(stream, func(t *testing.T) {
			t.Parallel()
			startClockOutput(t, 2*time.Second, options+" -flush_packets 1 -f mpegts "+newIngressStream(t, c, stream).buildURL(c.SRTURLs[0]))
			waitForLiveStream(t, c, stream)
			page := openBrowserPlayer(t, browser, c.DirectoryURLs[0]+"/watch/"+stream)
			page.waitForText("#status", "Live")
			waitForPlayback(t, "live", map[string]videoPlayer{"watch page": page}, 2*time.Second)
			page.waitForLatency(0, 1)
			page.pauseLiveVideo()
			page.setBlocked(true) // After a failure, a paused page continues its segment from the window.
			page.waitForText("#status", "Reconnecting")
			page.setBlocked(false)
			page.runScript(`void document.querySelector("video").play()`)
			waitForPlayback(t, "from the window", map[string]videoPlayer{"watch page": page}, 3*time.Second)
			hasSound := runInWindow(page.browserWindow, chromedp.Evaluate[bool](`document.querySelector("video").webkitAudioDecodedByteCount > 0`))
			if count := page.getReloadCount(); count != 0 || hasSound == (stream == "video-only") {
				t.Errorf("the page has discarded its buffer %d times, and hasSound is %t", count, hasSound)
			}
		})
	}
}

func TestWatchPageRenewsItsSignatureAndMakesAClip(t *testing.T) {
	t.Parallel()
	const secret, validity = "the-playback-secret", 8 * time.Second
	browser := startBrowser(t)
	flags := []string{"--private-streams=paid", "--playback-secret-file=" + writeTestFile(t, filepath.Join(t.TempDir(), "secret"), secret)}
	c := testcluster.Start(t, testcluster.Options{Regions: 1, DirectoryFlags: flags, ServerFlags: flags})
	startSegmentBroadcast(t, c, "paid", encodeBrowserSegments(t, 108, "64x36", "-c:a", "aac"), 34)
	page := openBrowserPlayer(t, browser, c.DirectoryURLs[0]+"/watch/paid")
	sendSignature := func(validity time.Duration) {
		signature, err := client.SignPlayback([]byte(secret), "paid", "user-7", time.Now().Add(validity))
		requireNoError(t, err)
		page.runScript(fmt.Sprintf(`postMessage({type: "bitlark-signature", signature: %q})`, signature))
	}
	page.waitForText("#status", "The stream is private")
	sendSignature(validity)
	page.waitForText("#status", "Live")
	runInWindow(page.browserWindow, chromedp.Click("#rewind")) // An HLS session has the signature in its path.
	page.waitForText("#status", "Rewound")
	reloadCount := page.getReloadCount()
	sendSignature(time.Hour)
	waitForPlayback(t, "renewed", map[string]videoPlayer{"watch page": page}, validity+2*time.Second)
	if count := page.getReloadCount() - reloadCount; count != 0 {
		t.Errorf("the renewal has interrupted playback %d times, expected 0", count)
	}

	runInWindow(page.browserWindow, chromedp.Click("#clip"))
	page.waitForText("#clip-link", "Open the clip")
	page.saveScreenshot("page-clip")
	response, playlist := fetchURL(t, runInWindow(page.browserWindow, chromedp.Evaluate[string](`document.querySelector("#clip-link").href`)))
	if count := strings.Count(playlist, "#EXTINF"); response.StatusCode != http.StatusOK || count < 15 || count > 17 {
		t.Errorf("the clip has status %d and %d segments, expected 200 and 15 to 17:\n%s", response.StatusCode, count, playlist)
	}
}
