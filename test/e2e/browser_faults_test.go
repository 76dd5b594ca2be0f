package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/chromedp"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/access"
	"bitlark.example/bitlark/internal/access/accesstest"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/playback/web"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

func (w *browserWindow) pauseLiveVideo() {
	w.t.Helper()
	w.waitForText("#status", "Live")
	w.runScript(`document.querySelector("video").pause()`)
	w.waitForText("#status", "Paused")
}

func (w *browserWindow) setOffline(isOffline bool) {
	callInWindow(w, network.OverrideNetworkState, network.OverrideNetworkStateParams{Offline: isOffline, DownloadThroughput: -1, UploadThroughput: -1})
}

func (w *browserWindow) setBlocked(isBlocked bool) {
	callInWindow(w, network.SetBlockedURLs, network.SetBlockedURLsParams{
		URLPatterns: []*network.BlockPattern{{URLPattern: "http://*:*/*", Block: isBlocked}},
	})
}

// publishVideo starts a broadcast with segments, all at once.
func publishVideo(t *testing.T, c *testcluster.Cluster, stream, key string, segments []media.Segment) *client.Publisher {
	t.Helper()
	publisher, err := client.NewPublisher(client.PublisherOptions{URLs: c.DirectoryURLs, Stream: stream, Key: key})
	requireNoError(t, err)
	for _, segment := range segments {
		_, err := publisher.PublishSegment(t.Context(), client.Segment{Body: segment.Body, Duration: segment.Duration, ContentType: media.ContentTypeMPEGTS})
		requireNoError(t, err)
	}
	return publisher
}

// waitForEndList returns once the server that the page uses has closed its playlist, and the page has had the time for a reload.
func waitForEndList(t *testing.T, c *testcluster.Cluster, stream string) {
	t.Helper()
	playlistURL := openMediaPlaylist(t, c.DirectoryURLs[0]+"/hls/"+stream+"/rewind.m3u8")
	testwait.WaitUntil(t, progressTimeout, func() error {
		if _, playlist := fetchURL(t, playlistURL); !strings.Contains(playlist, "#EXT-X-ENDLIST") {
			return fmt.Errorf("the playlist of %s is still open:\n%s", stream, playlist)
		}
		return nil
	})
	time.Sleep(5 * time.Second)
}

func TestWatchPageFollowsItsStreamAfterTheEndOfThePlaylist(t *testing.T) {
	t.Parallel()
	browser := startBrowser(t)
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	startDemoWithHistory(t, c, "other", 4)
	segments := encodeBrowserSegments(t, 20, "160x90", "-c:a", "aac")
	pages, keys := make(map[string]*browserWindow), make(map[string]string)
	for _, stream := range []string{"removed", "ended", "returning"} {
		keys[stream] = c.CreateKey(stream)
		publisher := publishVideo(t, c, stream, keys[stream], segments[:7])
		pages[stream] = openWindow(t, browser, c.DirectoryURLs[0]+"/watch/"+stream)
		if stream == "ended" {
			pages[stream].waitForText("#status", "Waiting for the broadcaster")
		} else {
			pages[stream].waitForText("#details", "Server")
			// A video that has not started is paused already, so the page would not notice the call.
			runInWindow(pages[stream], chromedp.Poll[bool](`!document.querySelector("video").paused`, chromedp.WithPollingTimeout(progressTimeout)))
			pages[stream].runScript(`document.querySelector("video").pause()`)
			pages[stream].waitForText("#status", "Paused")
		}
		requireNoError(t, publisher.Close(t.Context()))
	}
	waitForEndList(t, c, "returning")

	c.RunCommand("takedown", "removed")
	pages["removed"].waitForText("#status", "The stream is offline")

	publishVideo(t, c, "returning", keys["returning"], segments[7:])
	announceRaid(t, c, "returning", "other", time.Second)
	pages["returning"].waitForText("h1", "other")

	testwait.WaitUntil(t, progressTimeout, func() error {
		if slotCount := sumServerMetric(t, c, "bitlark_delivery_viewers"); slotCount != 1 {
			return fmt.Errorf("%d slots are held, expected only that of the page that plays", slotCount)
		}
		return nil
	})
}

func TestWatchPagePlaysTheBufferOfAnEndedBroadcastWhileOffline(t *testing.T) {
	t.Parallel()
	browser := startBrowser(t, chromedp.Flag("host-resolver-rules", "MAP cluster.test 127.0.0.1"), chromedp.Flag("no-proxy-server", true))
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	publisher := publishVideo(t, c, "show", c.CreateKey("show"), encodeBrowserSegments(t, 30, "64x36", "-c:a", "aac"))
	page := openBrowserPlayer(t, browser, strings.Replace(c.DirectoryURLs[0], "127.0.0.1", "cluster.test", 1)+"/watch/show")
	page.waitForText("#status", "Waiting for the broadcaster")
	page.runScript(`window.video = document.querySelector("video"); video.pause()`)
	page.waitForText("#status", "Paused")
	page.runScript(`document.querySelector("#rewind").click()`)
	page.checkPausedAt(0)
	requireNoError(t, publisher.Close(t.Context()))
	waitForEndList(t, c, "show")

	page.setOffline(true)
	page.setBlocked(true)
	page.runScript(`void video.play()`)
	waitForPlayback(t, "offline", map[string]videoPlayer{"watch page": page}, 10*time.Second)

	page.runScript(`video.pause()`)
	c.RunCommand("takedown", "show")
	page.setBlocked(false)
	page.setOffline(false)
	page.waitForText("#status", "The stream is offline")
}

func TestWatchPageFollowsARaidAfterItsServerFails(t *testing.T) {
	t.Parallel()
	browser := startBrowser(t)
	c := testcluster.Start(t, testcluster.Options{Regions: 1, ServersPerRegion: 3})
	startDemoWithHistory(t, c, "show", 4)
	startDemoWithHistory(t, c, "other", 4)
	page := openWindow(t, browser, c.DirectoryURLs[0]+"/watch/show")
	page.waitForText("#status", "Live")
	// The first request for the target fails as it does at a server that has just crashed.
	page.runScript(`{
		const sendRequest = window.fetch;
		window.fetch = (url, options) => !window.hasFailed && String(url).includes("/streams/other/live") && (window.hasFailed = true)
			? Promise.reject(new TypeError("Failed to fetch")) : sendRequest(url, options);
	}`)
	announceRaid(t, c, "show", "other", 3*time.Second)
	runInWindow(page, chromedp.Poll[bool]("window.hasFailed"))
	page.waitForText("h1", "other")
}

// A machine without a LAN reports that it is offline, and still reaches a cluster on loopback.
func TestWatchPageLeavesACrashedServerWhileTheBrowserReportsOffline(t *testing.T) {
	t.Parallel()
	browser := startBrowser(t)
	c := testcluster.Start(t, testcluster.Options{Regions: 1, ServersPerRegion: 3})
	startDemoWithHistory(t, c, "show", 4)
	page := openBrowserPlayer(t, browser, c.DirectoryURLs[0]+"/watch/show")
	callInWindow(page.browserWindow, network.OverrideNetworkState, network.OverrideNetworkStateParams{Offline: true, DownloadThroughput: -1, UploadThroughput: -1})
	runInWindow(page.browserWindow, chromedp.Poll[bool](`!navigator.onLine`))
	page.waitForText("#status", "Live")
	crashedServer := page.waitForLatency(0, 8)
	c.KillNode(crashedServer)
	waitForPlayback(t, "server crash", map[string]videoPlayer{"watch page": page}, 10*time.Second)
	if server := page.waitForLatency(0, 8); server == crashedServer {
		t.Errorf("the page still names the crashed server %s", server)
	}
}

func TestWatchPageOfARemoteClusterPlaysItsBufferWhileOffline(t *testing.T) {
	t.Parallel()
	for name, hasPendingReload := range map[string]bool{"requests fail": false, "the pending reload times out": true} {
		t.Run(name, func(t *testing.T) { testPlaybackWhileOffline(t, hasPendingReload) })
	}
}

func testPlaybackWhileOffline(t *testing.T, hasPendingReload bool) {
	t.Parallel()
	browser := startBrowser(t, chromedp.Flag("host-resolver-rules", "MAP cluster.test 127.0.0.1"), chromedp.Flag("no-proxy-server", true))
	c := testcluster.Start(t, testcluster.Options{Regions: 1, ServersPerRegion: 3})
	startDemoWithHistory(t, c, "show", 4)
	page := openBrowserPlayer(t, browser, strings.Replace(c.DirectoryURLs[0], "127.0.0.1", "cluster.test", 1)+"/watch/show")
	page.waitForText("#status", "Live")
	page.runScript(`window.video = document.querySelector("video"); video.pause()`)
	runInWindow(page.browserWindow, chromedp.Poll[bool](`video.buffered.end(video.buffered.length - 1) > video.currentTime + 12`))
	page.setOffline(true)
	if hasPendingReload { // A link that goes down fails no request in flight.
		page.runScript(`{
			const sendRequest = window.fetch;
			window.fetch = (_, { signal }) => new Promise((_, reject) => {
				window.fetch = sendRequest;
				window.hasLostRequest = true;
				signal.addEventListener("abort", () => reject(signal.reason));
			});
		}`)
		runInWindow(page.browserWindow, chromedp.Poll[bool]("window.hasLostRequest"))
	}
	page.setBlocked(true)
	page.runScript(`void video.play()`)
	waitForPlayback(t, "offline", map[string]videoPlayer{"watch page": page}, 10*time.Second)
	page.setBlocked(false)
	page.setOffline(false)
	waitForPlayback(t, "online again", map[string]videoPlayer{"watch page": page}, 10*time.Second)
}

func TestPausedWatchPageStaysWhereItSwitched(t *testing.T) {
	t.Parallel()
	browser := startBrowser(t)
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	startDemoWithHistory(t, c, "show", 4)
	segments := encodeBrowserSegments(t, 60, "160x90", "-c:a", "aac")
	continueBroadcast := startSegmentBroadcast(t, c, "other", segments[:4], 4)
	page := openWindow(t, browser, c.DirectoryURLs[0]+"/watch/show")
	page.pauseLiveVideo()
	announceRaid(t, c, "show", "other", 0)
	page.waitForText("h1", "other")
	page.checkPausedAt(6)

	continueBroadcast(segments[4:], 10)
	page.waitForLatency(22, 60)
	page.checkPausedAt(6)
	page.runScript(`document.querySelector("#live").focus()`)
	runInWindow(page, chromedp.KeyEvent("\r"))
	page.waitForText("#status", "Live")
	if focused := runInWindow(page, chromedp.Evaluate[string]("document.activeElement.tagName")); focused == "BODY" {
		t.Error("Go live has moved the focus to the body, expected a control")
	}
}

func TestDashboardRejectsATokenOutsideASCIIAndFitsAPhone(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	stream := strings.Repeat("w", 64)
	startBroadcast(t, c, stream, broadcastOptions{})
	window := openWindow(t, startBrowser(t), c.DirectoryURLs[0]+"/dashboard")
	for _, token := range []string{"\u201c" + c.AdminToken + "\u201d", "wrong"} {
		signInToDashboard(window, token)
		waitForMatch(window, "#notice", "The admin token is not valid")
		if focused := runInWindow(window, chromedp.Evaluate[string]("document.activeElement.id")); focused != "token" {
			t.Errorf("focus after the token %q is on %q, expected the token's field", token, focused)
		}
	}
	signInToDashboard(window, c.AdminToken)
	waitForMatch(window, "#legend", stream)
	window.runScript(`document.querySelector("#legend").style.width = "320px"`)
	if width := runInWindow(window, chromedp.Evaluate[int](`document.querySelector("#legend").scrollWidth`)); width > 320 {
		t.Errorf("the legend needs %d px, expected at most 320", width)
	}
}

func TestWatchPageLeavesANodeThatKeepsRefusing(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	startDemoWithHistory(t, c, "show", 4)
	mux := accesstest.NewMux()
	web.RegisterRoutes(mux, cluster.Member{}, cluster.NewRoster([]cluster.Member{{ID: "other", Role: cluster.RoleDirectory, PublicURL: c.DirectoryURLs[0], Live: true}}))
	mux.HandleFunc(api.RouteLive, access.ClassViewer, func(writer http.ResponseWriter, _ *http.Request) {
		api.WriteError(writer, api.NewProblem(http.StatusServiceUnavailable, api.ProblemStaleReplica, "isolated").WithRetryAfter(time.Second))
	})
	isolated := httptest.NewServer(mux)
	t.Cleanup(isolated.Close)
	openWindow(t, startBrowser(t), isolated.URL+"/watch/show").waitForText("#status", "Live")
}

func TestWatchPagePlaysUpToAChangeOfTracksAndBeyond(t *testing.T) {
	t.Parallel()
	browser := startBrowser(t)
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	key := c.CreateKey("show")
	silent := encodeBrowserSegments(t, 14, "160x90", "-c:a", "ac3")                                    // Chromium plays no AC-3.
	audible := encodeBrowserSegments(t, 6, "160x90", "-c:a", "aac", "-bsf:a", `noise=drop=gt(n\,225)`) // The audio ends 1.2 s early.
	publisher := publishVideo(t, c, "show", key, silent)
	page := openBrowserPlayer(t, browser, c.DirectoryURLs[0]+"/watch/show")
	page.waitForText("#status", "Waiting for the broadcaster")
	page.runScript(`document.querySelector("video").pause()`)
	page.waitForText("#status", "Paused")
	page.runScript(`document.querySelector("#rewind").click()`)
	page.checkPausedAt(0)
	page.runScript(`new MutationObserver(() => window.hasFailed ||= /cannot decode|Reconnecting/.test(document.body.innerText)).observe(document.body, {childList: true, subtree: true})`)
	requireNoError(t, publisher.Close(t.Context()))
	requireNoError(t, publishVideo(t, c, "show", key, audible).Close(t.Context()))
	publishVideo(t, c, "show", key, silent)

	page.runScript(`meter.playedSeconds = 0; void document.querySelector("video").play()`)
	page.runScript(`{
		let bufferingSeconds = 0;
		setInterval(() => window.hasFailed ||= (bufferingSeconds = document.querySelector("#status").textContent === "Buffering" ? bufferingSeconds + 1 : 0) > 6, 1000);
	}`)
	runInWindow(page.browserWindow, chromedp.Poll[bool](`document.querySelector("video").webkitAudioDecodedByteCount > 0`, chromedp.WithPollingTimeout(progressTimeout)))
	// The notice of the first broadcast remains until the page's next refresh.
	runInWindow(page.browserWindow, chromedp.Poll[bool](`!document.querySelector("#notice").textContent.includes("No sound")`, chromedp.WithPollingTimeout(progressTimeout)))
	page.waitForText("#notice", "No sound")
	if hasFailed := runInWindow(page.browserWindow, chromedp.Evaluate[bool]("window.hasFailed === true")); hasFailed || page.getPlayedTime() < 15*time.Second {
		t.Errorf("the page has played %v of the 20 s before the second change; error or stall shown: %t", page.getPlayedTime(), hasFailed)
	}
}
