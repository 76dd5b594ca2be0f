package e2e

import (
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/access"
	"bitlark.example/bitlark/internal/access/accesstest"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/media/mediatest"
	"bitlark.example/bitlark/internal/playback/web"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/timing"
)

// The video element has the URL of another source when the first one opens.
func TestWatchPageRevokesOnlyTheURLOfTheSourceThatHasOpened(t *testing.T) {
	t.Parallel()
	const script = `import("/assets/media-buffer.js").then(async ({ MediaBuffer }) => {
		const video = document.createElement("video"), revokedURLs = [], first = new MediaBuffer(video), firstURL = video.src;
		URL.revokeObjectURL = (url) => revokedURLs.push(url === firstURL ? "first" : "second");
		Object.defineProperty(video, "src", { get: () => "blob:second" });
		await first.opened;
		return revokedURLs.join();
	})`
	if actual := runInWindow(openModulePage(t), chromedp.Evaluate[string](script, chromedp.EvalAwaitPromise)); actual != "first" {
		t.Errorf("revoked URLs = %q, expected first", actual)
	}
}

func TestWatchPageResumesWhenItsStreamIsPublicAgain(t *testing.T) {
	t.Parallel()
	browser := startBrowser(t)
	flags := []string{"--playback-secret-file=" + writeTestFile(t, filepath.Join(t.TempDir(), "secret"), "the-playback-secret")}
	c := testcluster.Start(t, testcluster.Options{Regions: 1, DirectoryFlags: flags, ServerFlags: flags})
	startSegmentBroadcast(t, c, "show", encodeBrowserSegments(t, 100, "64x36", "-c:a", "aac"), 20)
	live, paused := openWindow(t, browser, c.DirectoryURLs[0]+"/watch/show"), openWindow(t, browser, c.DirectoryURLs[0]+"/watch/show")
	paused.pauseLiveVideo()
	pausedAt := paused.readFrameTime()
	paused.runScript(`document.querySelector("#rewind").click()`)
	paused.checkPausedAt(pausedAt - 30)
	c.RunCommand("access", "show", "private")
	live.waitForText("#status", "The stream is private")
	paused.waitForText("#status", "The stream is private")
	c.RunCommand("access", "show", "public")
	live.waitForText("#status", "Live")
	paused.checkPausedAt(pausedAt - 30)
}

// The page polls once a second after the end of a broadcast, and shows its last frame for 10 of those polls.
func TestWatchPageRemovesItsFrameAndItsClipLinkAfterATakedown(t *testing.T) {
	t.Parallel()
	browser := startBrowser(t)
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	startSegmentBroadcast(t, c, "show", encodeBrowserSegments(t, 6, "64x36", "-c:a", "aac")[:3], 3)
	page := openWindow(t, browser, c.DirectoryURLs[0]+"/watch/show")
	page.waitForText("#status", "Waiting for the broadcaster")
	runInWindow(page, chromedp.Click("#clip"))
	page.waitForText("#clip-link", "Open the clip")
	page.runScript(`{
		const sendRequest = window.fetch;
		window.endedCount = 0;
		window.fetch = async (url, options) => {
			const response = await sendRequest(url, options);
			endedCount += response.status === 410 && /\/live\?/.test(url) && document.querySelector("video").readyState > 0;
			return response;
		};
	}`)
	c.RunCommand("takedown", "show")
	page.waitForText("#status", "The stream is offline")
	if count := runInWindow(page, chromedp.Evaluate[int]("endedCount")); count > 3 {
		t.Errorf("the page has kept its frame through %d responses with status 410, expected at most 3", count)
	}
	page.waitForText("#clip-link", "The clip is no longer available")
}

func TestWatchPageThatIsRewoundChangesToAudioAndReportsThat(t *testing.T) {
	t.Parallel()
	browser := startBrowser(t)
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	segments := encodeBrowserSegments(t, 12, "64x36", "-c:a", "aac")
	publisher := publishVideo(t, c, "show", c.CreateKey("show"), segments[:2])
	page := openWindow(t, browser, c.DirectoryURLs[0]+"/watch/show")
	page.waitForText("#status", "Waiting for the broadcaster")
	if notice := page.readText("#notice"); notice != "" {
		t.Errorf("notice with both tracks = %q, expected none", notice)
	}
	page.runScript(`document.querySelector("#rewind").click()`)
	page.waitForText("#status", "Rewound")
	runInWindow(page, chromedp.Poll[bool](`((video) => video.currentTime > 3 && video.readyState < 3)(document.querySelector("video"))`))

	// A seek to the end of the media never completes, and must not delay the change of the tracks.
	page.runScript(`{ const video = document.querySelector("video"); video.currentTime = video.duration }`)
	audio := mediatest.RunFFmpeg(t, nil, "-v", "error", "-f", "lavfi", "-i", "sine=r=48000", "-t", "2", "-c:a", "aac", "-f", "mpegts", "-")
	for range 3 {
		_, err := publisher.PublishSegment(t.Context(), client.Segment{
			Body: audio, Duration: 2 * time.Second, Discontinuity: true, ContentType: media.ContentTypeMPEGTS,
		})
		requireNoError(t, err)
	}
	page.waitForText("#notice", "Audio only")
}

func TestWatchPageAppliesTheChosenQualityToItsBufferWhileRewound(t *testing.T) {
	t.Parallel()
	ladder := []ladderRung{encodeRung(t, 60, 180, 400_000), encodeRung(t, 60, 90, 200_000)}
	browser := startBrowser(t)
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	startLadderBroadcast(t, c, "show", ladder...)
	page := openBrowserPlayer(t, browser, c.DirectoryURLs[0]+"/watch/show")
	waitForFrame(t, page, 3, progressTimeout)
	page.pauseLiveVideo()
	page.runScript(`document.querySelector("#rewind").click()`)
	page.checkPausedAt(0)
	page.waitForHeight(180)
	page.chooseQuality("90p")
	page.waitForHeight(90)
	page.checkPausedAt(0)
}

// The arrival of parts stops for 3.5 s, after which the page widens its buffer.
func TestWatchPageOffersToGoLiveWhileItIsDelayed(t *testing.T) {
	t.Parallel()
	rung := encodeRung(t, 90, 90, 200_000)
	browser := startBrowser(t)
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	startLadderBroadcast(t, c, "show", rung)
	page := openBrowserPlayer(t, browser, c.DirectoryURLs[0]+"/watch/show")
	waitForFrame(t, page, 3, progressTimeout)
	waitForMatch(page.browserWindow, "#status", "^Live$")
	page.runScript(`{
		const sendRequest = window.fetch;
		window.fetch = (...parameters) => {
			window.fetch = sendRequest;
			return new Promise((resolve) => setTimeout(resolve, 3500)).then(() => sendRequest(...parameters));
		};
	}`)
	waitForMatch(page.browserWindow, "#status, #live:enabled", "^Live, with a delay Go live$")
	runInWindow(page.browserWindow, chromedp.Click("#live"))
	page.waitForLatency(0, 1)
	waitForMatch(page.browserWindow, "#status, #live:enabled", "^Live$")
}

// The nodes are fakes. Each holds a request for 1.6 s, so a redirect and its answer exceed the silence timeout.
func TestWatchPageJoinsAStartingBroadcastThroughAHeldRedirect(t *testing.T) {
	t.Parallel()
	const holdTime = 1600 * time.Millisecond
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		timing.SleepFor(request.Context(), holdTime)
		writer.Header().Set("Access-Control-Allow-Origin", "*")
		writer.WriteHeader(http.StatusNoContent)
	}))
	t.Cleanup(server.Close)
	var hasStarted atomic.Bool
	mux := accesstest.NewMux()
	web.RegisterRoutes(mux, cluster.Member{}, cluster.NewRoster(nil))
	mux.HandleFunc(api.RouteLive, access.ClassViewer, func(writer http.ResponseWriter, request *http.Request) {
		if !hasStarted.Load() {
			writer.WriteHeader(http.StatusNotFound)
		} else if timing.SleepFor(request.Context(), holdTime) {
			http.Redirect(writer, request, server.URL+request.URL.RequestURI(), http.StatusTemporaryRedirect)
		}
	})
	directory := httptest.NewServer(mux)
	t.Cleanup(directory.Close)
	page := openWindow(t, startBrowser(t), directory.URL+"/watch/show")
	page.waitForText("#status", "The stream is offline")
	hasStarted.Store(true)
	page.waitForText("#status", "Waiting for the broadcaster")
}
