package e2e

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/testkit/knownissue"
	"bitlark.example/bitlark/internal/testkit/testcluster"
)

// On a fast link, Chromium's own player fails about half of its starts unless its first reload of
// the playlist has a new segment.
func TestChromiumPlayerStartsEveryTime(t *testing.T) {
	const startCount = 6
	browser := startBrowser(t)
	c := testcluster.Start(t, testcluster.Options{})
	startDemoWithHistory(t, c, "show", 5)
	waitForLiveStream(t, c, "show")
	pageURL := serveStockPlayer(t, c.DirectoryURLs[1]+"/hls/show/index.m3u8") + "&native"
	for index := range startCount {
		player := openBrowserPlayer(t, browser, pageURL)
		waitForPlayback(t, fmt.Sprintf("start %d", index), map[string]videoPlayer{"Chromium": player}, time.Second)
		runInWindow(player.browserWindow, chromedp.Navigate("about:blank"))
	}
}

// silenceStartIndex is the number of segments that startSilentBroadcast publishes.
const silenceStartIndex = 8

// startSilentBroadcast returns once Chromium's own player has played the first silenceStartIndex of segments, and waits for more.
func startSilentBroadcast(t *testing.T, segments []media.Segment) (player browserPlayer, continueBroadcast func([]media.Segment, int)) {
	t.Helper()
	browser := startBrowser(t)
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	// The page loads first, because the player can fail if it starts during the silence.
	player = openBrowserPlayer(t, browser, serveStockPlayer(t, "")+"&native")
	continueBroadcast = startSegmentBroadcast(t, c, "show", segments[:silenceStartIndex], 3)
	player.runScript(fmt.Sprintf("void (video.src = %q)", c.DirectoryURLs[0]+"/hls/show/index.m3u8"))
	waitForFrame(t, player, 2*silenceStartIndex-1, progressTimeout)
	return player, continueBroadcast
}

// Chromium keeps only three new segments of a reload, and fails at an unmarked gap of over 2 s.
func TestChromiumPlayerContinuesAfterABacklog(t *testing.T) {
	t.Parallel()
	const backlogCount = 12
	segments := encodeBrowserSegments(t, 80, "160x90", "-c:a", "aac")
	player, continueBroadcast := startSilentBroadcast(t, segments)
	continueBroadcast(segments[silenceStartIndex:], backlogCount)
	waitForFrame(t, player, 2*(silenceStartIndex+backlogCount+1), progressTimeout)
}

// ffmpeg cuts such a segment if its input loses 24 s. No tag can mark a gap inside a segment.
func TestChromiumPlayerContinuesAfterAGapInsideASegment(t *testing.T) {
	t.Parallel()
	const resumeIndex = silenceStartIndex + 13
	segments := encodeBrowserSegments(t, 70, "160x90", "-c:a", "aac")
	player, continueBroadcast := startSilentBroadcast(t, segments)
	segments[resumeIndex].Body = slices.Concat(segments[silenceStartIndex].Body, segments[resumeIndex].Body)
	segments[resumeIndex].Duration = 28 * time.Second
	continueBroadcast(segments[resumeIndex:], 1)
	knownissue.ExpectFailure(t, func(t testing.TB) { waitForFrame(t, player, 2*resumeIndex, 12*time.Second) })
}
