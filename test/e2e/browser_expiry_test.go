package e2e

import (
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"bitlark.example/bitlark/internal/testkit/testcluster"
)

// Two backlogs of 200 s stand in for a long pause, because the rewind playlist lists at most 290 s.
func TestWatchPageContinuesWithTheOldestVideoAfterItsPositionExpires(t *testing.T) {
	t.Parallel()
	browser := startBrowser(t)
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	segments := encodeBrowserSegments(t, 404, "64x36", "-c:a", "aac", "-ar", "8000", "-threads", "1", "-filter_complex_threads", "1")
	continueBroadcast := startSegmentBroadcast(t, c, "show", segments[:100], 100)
	pages := make(map[string]browserPlayer)
	for _, action := range []string{"play", "rewind"} {
		page := openBrowserPlayer(t, browser, c.DirectoryURLs[0]+"/watch/show")
		page.waitForText("#status", "Waiting for the broadcaster")
		page.runScript(`document.querySelector("video").pause()`)
		page.waitForText("#status", "Paused")
		page.runScript(`for (let index = 0; index < 7; index++) document.querySelector("#rewind").click()`)
		page.checkPausedAt(0)
		if notice := page.readText("#notice"); notice != "" {
			t.Errorf("notice at the start of the broadcast = %q, expected none", notice)
		}
		pages[action] = page
	}
	continueBroadcast(segments[100:200], 100)
	for _, page := range pages {
		page.waitForLatency(395, 405)
		page.checkPausedAt(0)
	}

	pages["play"].runScript(`void document.querySelector("video").play()`)
	// The playlist of this join slides past its start before the page requests a segment.
	pages["rewind"].runScript(`{
		const sendRequest = window.fetch;
		window.fetch = async (url, options) => {
			if (String(url).endsWith(".ts") && !window.releaseRequest) {
				await new Promise((resolve) => window.releaseRequest = resolve);
			}
			return sendRequest(url, options);
		};
		document.querySelector("#rewind").click();
	}`)
	runInWindow(pages["rewind"].browserWindow, chromedp.Poll[bool](`Boolean(window.releaseRequest)`))
	continueBroadcast(segments[200:202], 2)
	pages["rewind"].runScript("releaseRequest()")
	pages["rewind"].waitForText("#status", "Paused")
	for action, page := range pages {
		t.Run(action, func(t *testing.T) {
			window := &browserWindow{t: t, ctx: page.ctx}
			window.waitForText("#notice", "That position is no longer stored")
			window.waitForLatency(240, 300)
		})
	}
	waitForPlayback(t, "oldest video", map[string]videoPlayer{"watch page": pages["play"]}, 4*time.Second)
}

func TestWatchPageDoesNotSeekBackFromTheEndOfThePlaylist(t *testing.T) {
	t.Parallel()
	browser := startBrowser(t)
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	startSegmentBroadcast(t, c, "show", encodeBrowserSegments(t, 20, "64x36", "-c:a", "aac")[:8], 8)
	for _, name := range []string{"live", "paused once"} {
		page := openBrowserPlayer(t, browser, c.DirectoryURLs[0]+"/watch/show")
		page.waitForText("#status", "Waiting for the broadcaster")
		if name != "live" {
			page.runScript(`document.querySelector("video").pause()`)
			page.waitForText("#status", "Paused")
			page.runScript(`void document.querySelector("video").play()`)
			page.waitForText("#status", "Waiting for the broadcaster")
		}
		position := runInWindow(page.browserWindow, chromedp.Evaluate[float64](`document.querySelector("video").currentTime`))
		page.runScript(`{
			const sendRequest = window.fetch;
			window.responseCount = 0;
			window.fetch = (...parameters) => sendRequest(...parameters).finally(() => responseCount++);
		}`)
		runInWindow(page.browserWindow, chromedp.Poll[bool](`responseCount > 1`))
		if distance := runInWindow(page.browserWindow, chromedp.Evaluate[float64](`document.querySelector("video").currentTime`)) - position; distance < 0 {
			t.Errorf("%s: two responses without a segment have moved the position by %.1f s, expected no backward seek", name, distance)
		}
	}
}
