package e2e

import (
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"bitlark.example/bitlark/internal/testkit/testcluster"
)

func TestWatchPageThatRejoinsAfterItsSourceEndsFollowsOnlyACurrentRaid(t *testing.T) {
	t.Parallel()
	browser := startBrowser(t)
	c := testcluster.Start(t, testcluster.Options{Regions: 1, ServersPerRegion: 3})
	startDemoWithHistory(t, c, "other", 4)
	segments := encodeBrowserSegments(t, 8, "160x90", "-c:a", "aac")
	for _, stream := range []string{"announced", "removed"} {
		publisher := publishVideo(t, c, stream, c.CreateKey(stream), segments)
		page := openWindow(t, browser, c.DirectoryURLs[0]+"/watch/"+stream)
		page.waitForText("#details", "Server")
		announceRaid(t, c, stream, "other", time.Minute)
		page.waitForText("#notice", "Switching to other")
		page.setBlocked(true)
		page.waitForText("#status", "Reconnecting")
		requireNoError(t, publisher.Close(t.Context()))
		if stream == "removed" {
			c.RunCommand("takedown", stream)
		}
		waitForStatus(t, http.StatusNotFound, http.MethodGet, c.DirectoryURLs[0]+"/hls/"+stream+"/index.m3u8", "", "")
		page.setBlocked(false)
		if stream == "announced" {
			page.waitForText("h1", "other")
		} else {
			page.waitForText("#status", "The stream is offline")
			page.waitForText("h1", stream)
		}
	}
}

func TestWatchPageSeeksWithKeysAndDoesNotBlameTheBroadcasterForHungServers(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	startSegmentBroadcast(t, c, "show", encodeBrowserSegments(t, 30, "64x36", "-c:a", "aac"), 15)
	page := openWindow(t, startBrowser(t), c.DirectoryURLs[0]+"/watch/show")
	page.waitForText("#status", "Waiting for the broadcaster")
	page.runScript(`document.querySelector("video").pause()`)
	page.waitForText("#status", "Paused")
	page.runScript(`document.querySelector("video").focus()`)
	runInWindow(page, chromedp.KeyEvent(kb.Home))
	page.checkPausedAt(0)
	runInWindow(page, chromedp.KeyEvent(kb.End))
	page.waitForText("#status", "Waiting for the broadcaster")

	for _, id := range []string{"server-0-0", "server-0-1"} {
		c.SignalNode(id, syscall.SIGSTOP)
	}
	page.waitForText("#status", "The server does not answer")
}
