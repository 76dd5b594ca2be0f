package e2e

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/testkit/knownissue"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/timing"
)

var (
	latencyPhaseDuration    = flag.Duration("latency-duration", 6*time.Second, "playback time of each phase of TestPlayersPlayLowLatencyHLS")
	latencyKeyframeInterval = flag.Duration("latency-keyframes", 2*time.Second, "keyframe interval in TestPlayersPlayLowLatencyHLS")
)

// takePartCountScript counts the parts that the page has loaded since its last call.
const takePartCountScript = `((count) => (performance.clearResourceTimings(), count))(
  performance.getEntriesByType("resource").filter(({name}) => /\/\d+\.\d+\.(ts|m4s)/.test(name)).length)`

// The players are in region-1, and the ingress is in region-0. The test logs the time from the camera to the screen.
func TestPlayersPlayLowLatencyHLS(t *testing.T) {
	t.Parallel()
	browser := startBrowser(t)
	c := testcluster.Start(t, testcluster.Options{ServersPerRegion: 3, Ingress: true})
	target := newIngressStream(t, c, "show").buildURL(c.RTMPURLs[0])
	stopEncoder := startClockEncoder(t, target, *latencyKeyframeInterval)
	waitForLiveStream(t, c, "show")
	entryURL := c.DirectoryURLs[1] + "/hls/show/low-latency.m3u8"
	pageURLs := map[string]string{"hls.js": serveStockPlayer(t, entryURL)}
	for name := range libraryPlayerScripts {
		pageURLs[name] = serveLibraryPlayer(t, name, entryURL)
	}
	players := make(map[string]videoPlayer)
	for name, pageURL := range pageURLs {
		player := openBrowserPlayer(t, browser, pageURL)
		player.runScript(clockReaderScript + "void performance.setResourceTimingBufferSize(1e5)")
		players[name] = player
	}
	checkPhase := func(phase string) {
		waitForPlayback(t, phase+" (start)", players, 3*time.Second)
		for _, player := range players {
			player.(browserPlayer).takeClockAges()
			player.(browserPlayer).runScript("void " + takePartCountScript)
		}
		waitForPlayback(t, phase, players, *latencyPhaseDuration)
		for name, player := range players {
			partCount, ages := runInWindow(player.(browserPlayer).browserWindow, chromedp.Evaluate[int](takePartCountScript)), player.(browserPlayer).takeClockAges()
			if partCount == 0 || len(ages) == 0 {
				t.Fatalf("%s: %s has loaded %d parts and shown %d frames, expected both: %s", phase, name, partCount, len(ages), player.describeState())
			}
			t.Logf("%s: %s has a latency of %v, and %v at p99", phase, name, timing.GetQuantile(ages, 0.5), timing.GetQuantile(ages, 0.99))
		}
	}
	checkPhase("join")

	c.RunCommand("drain", waitForAudience(t, c, "show", len(players))[0])
	checkPhase("move")

	stopEncoder()
	startClockEncoder(t, target, *latencyKeyframeInterval)
	checkPhase("new broadcast")
}

// startVideoJS waits for the join, which must succeed although the hold-back ends several parts after a keyframe.
func startVideoJS(t *testing.T, ingressFlags ...string) browserPlayer {
	browser := startBrowser(t)
	c := testcluster.Start(t, testcluster.Options{Regions: 1, Ingress: true})
	if ids := c.ListIDs(cluster.RoleIngress); len(ingressFlags) > 0 {
		c.StopNodes(ids...)
		c.SetFlags(ids[0], ingressFlags...)
		c.RestartNodes(ids...)
	}
	startClockEncoder(t, newIngressStream(t, c, "show").buildURL(c.RTMPURLs[0]), 4*time.Second)
	waitForLiveStream(t, c, "show")
	player := openClockPlayer(t, browser, serveLibraryPlayer(t, "video.js", c.DirectoryURLs[0]+"/hls/show/low-latency.m3u8"))
	runInWindow(player.browserWindow, chromedp.Poll[bool](`((video) => Boolean(video.error) || video.getVideoPlaybackQuality().totalVideoFrames > 30)(document.querySelector("video"))`))
	message := runInWindow(player.browserWindow, chromedp.Evaluate[string](`document.querySelector("video").error?.message ?? ""`))
	if message != "" {
		t.Fatalf("the video has the error %q, expected none", message)
	}
	return player
}

// The transmultiplexer of video.js precedes each part of MPEG-TS without a keyframe with the previous part, which has none either.
func TestVideoJSPlaysLowLatencyHLSWithoutFreezes(t *testing.T) {
	t.Parallel()
	player := startVideoJS(t)
	knownissue.ExpectFailure(t, func(t testing.TB) {
		for start := time.Now(); time.Since(start) < progressTimeout; time.Sleep(time.Second) {
			if freezes, _ := player.takeInterruptions(); slices.ContainsFunc(freezes, func(milliseconds int) bool { return milliseconds > 1000 }) {
				t.Errorf("the video has frozen for %v ms, expected at most 1000", freezes)
				return
			}
		}
	})
}

// With MPEG-TS, the buffer has only the first two parts of each segment.
func TestVideoJSBuffersEveryPartOfFragmentedMP4(t *testing.T) {
	t.Parallel()
	player := startVideoJS(t, "--fragmented-mp4=true")
	runInWindow(player.browserWindow, chromedp.Poll[bool](
		`(({buffered}) => buffered.length > 0 && buffered.end(buffered.length - 1) - buffered.start(buffered.length - 1) > 6)(document.querySelector("video"))`))
}
