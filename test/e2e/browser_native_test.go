package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"bitlark.example/bitlark/internal/testcluster"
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
