package e2e

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"

	"bitlark.example/bitlark/internal/testkit/testcluster"
)

// The next broadcast has only one segment, so the session starts with two that the page has played.
func TestWatchPageDoesNotReplayThePreviousBroadcast(t *testing.T) {
	t.Parallel()
	browser := startBrowser(t)
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	key, segments := c.CreateKey("show"), encodeBrowserSegments(t, 12, "64x36", "-c:a", "aac")
	publisher := publishVideo(t, c, "show", key, segments[:3])
	page := openWindow(t, browser, c.DirectoryURLs[0]+"/watch/show")
	page.waitForText("#details", "Server")
	requireNoError(t, publisher.Close(t.Context()))
	page.waitForText("#status", "The stream is offline")
	page.recordFrameTimes()
	publishVideo(t, c, "show", key, segments[4:5])
	runInWindow(page, chromedp.Poll[bool](`frameTimes.some((seconds) => seconds > 8.5)`))
	if seconds := runInWindow(page, chromedp.Evaluate[float64](`Math.min(...frameTimes)`)); seconds < 7 {
		t.Errorf("the page showed the frame of %.1f s again, expected only those from 8 s", seconds)
	}
}

// After each underrun, Chromium waits for twice as much audio, and soon for more than one segment.
func TestWatchPagePlaysEachSegmentAfterRepeatedUnderruns(t *testing.T) {
	t.Parallel()
	browser := startBrowser(t)
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	segments := encodeBrowserSegments(t, 16, "64x36", "-c:a", "aac")
	continueBroadcast := startSegmentBroadcast(t, c, "show", segments[:1], 1)
	page := openBrowserPlayer(t, browser, c.DirectoryURLs[0]+"/watch/show")
	for index := 1; index <= 6; index++ {
		runInWindow(page.browserWindow, chromedp.Poll[bool](fmt.Sprintf(`((video) => video.currentTime > %d - 1 && video.readyState < 3)(document.querySelector("video"))`, 2*index)))
		continueBroadcast(segments[index:index+1], 1)
	}
	waitForFrame(t, page, 12.5, progressTimeout)
}
