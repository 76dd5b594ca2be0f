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
	// The playlist of this join slides past its start before hls.js requests a segment.
	pages["rewind"].runScript(`{
		const attachMedia = Hls.prototype.attachMedia;
		Hls.prototype.attachMedia = function (video) {
			window.heldPlayer = this;
			this.on(Hls.Events.LEVEL_UPDATED, (_, { details }) => details.fragmentStart > 0 && !this.media && attachMedia.call(this, video));
		};
		document.querySelector("#rewind").click();
	}`)
	runInWindow(pages["rewind"].browserWindow, chromedp.Poll[bool](`Boolean(window.heldPlayer?.latestLevelDetails)`))
	continueBroadcast(segments[200:202], 2)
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

// The last frames of a segment can lie after the end that hls.js assumes for it. Here that end is 0.5 s early.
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
		page.runScript(`{
			const video = document.querySelector("video"), trigger = Hls.prototype.trigger;
			window.seekDistances = [];
			Hls.prototype.trigger = function (event, data) {
				const result = trigger.call(this, event, data);
				if (event === Hls.Events.LEVEL_UPDATED) {
					const last = data.details.fragments.at(-1), position = video.currentTime;
					last.duration = position - 0.5 - last.start;
					queueMicrotask(() => seekDistances.push(video.currentTime - position));
				}
				return result;
			};
		}`)
		runInWindow(page.browserWindow, chromedp.Poll[bool](`seekDistances.length > 0`))
		if distance := runInWindow(page.browserWindow, chromedp.Evaluate[float64](`Math.min(...seekDistances)`)); distance < 0 {
			t.Errorf("%s: a reload has moved the position by %.1f s, expected no backward seek", name, distance)
		}
	}
}
