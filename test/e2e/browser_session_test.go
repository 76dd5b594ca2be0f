package e2e

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/chromedp"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/media/mediatest"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
	"bitlark.example/bitlark/internal/timing"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

// encodeBrowserSegments returns 2 s segments. The luma of their top left corner is 16 plus twice the time in seconds.
func encodeBrowserSegments(t *testing.T, seconds int, size string, outputArguments ...string) (segments []media.Segment) {
	t.Helper()
	file := mediatest.RunFFmpeg(t, nil, append(buildBrowserVideoArguments(seconds, size, outputArguments...), "-f", "mpegts", "-")...)
	if err := media.CutMPEGTS(bytes.NewReader(file), 2*time.Second, media.JoinParts(func(segment media.Segment) error {
		segment.Body = bytes.Clone(segment.Body)
		segments = append(segments, segment)
		return nil
	}), func(message string) { t.Log(message) }); err != nil {
		t.Fatal(err)
	}
	return segments
}

func buildBrowserVideoArguments(seconds int, size string, outputArguments ...string) []string {
	graph := "testsrc2=s=" + size + "[pattern];nullsrc=s=32x32,format=yuv420p,geq=lum=16+2*T:cb=128:cr=128[clock];[pattern][clock]overlay;sine=r=48000"
	return append([]string{"-v", "error", "-filter_complex", graph, "-t", strconv.Itoa(seconds), "-c:v", "libx264", "-preset", "veryfast", "-g", "50", "-sc_threshold", "0"}, outputArguments...)
}

// startSegmentBroadcast publishes historyCount of segments before it returns, and the others in real
// time. It does not end the broadcast. continueBroadcast publishes more segments in the same way, after the earlier ones.
func startSegmentBroadcast(t *testing.T, c *testcluster.Cluster, stream string, segments []media.Segment, historyCount int) (continueBroadcast func([]media.Segment, int)) {
	publisher, err := client.NewPublisher(client.PublisherOptions{URLs: c.DirectoryURLs, Stream: stream, Key: c.CreateKey(stream)})
	if err != nil {
		t.Fatal(err)
	}
	publishSegments := func(ctx context.Context, segments []media.Segment, dueAt time.Time) error {
		for _, segment := range segments {
			dueAt = dueAt.Add(segment.Duration)
			if !timing.SleepFor(ctx, time.Until(dueAt)) {
				break
			}
			if _, err := publisher.PublishSegment(ctx, client.Segment{Body: segment.Body, Duration: segment.Duration, ContentType: media.ContentTypeMPEGTS}); err != nil && ctx.Err() == nil {
				return err
			}
		}
		return nil
	}
	var publishing sync.Mutex // A Publisher is not safe for concurrent use.
	continueBroadcast = func(segments []media.Segment, historyCount int) {
		publishing.Lock()
		if err := publishSegments(t.Context(), segments[:historyCount], time.Time{}); err != nil {
			t.Fatal(err)
		}
		peertest.StartService(t, func(ctx context.Context) error {
			defer publishing.Unlock()
			return publishSegments(ctx, segments[historyCount:], time.Now())
		})
	}
	continueBroadcast(segments, historyCount)
	return continueBroadcast
}

// frameTimeExpression is the time in seconds that the visible frame of encodeBrowserSegments encodes.
const frameTimeExpression = `(() => {
	const context = new OffscreenCanvas(16, 16).getContext("2d");
	context.drawImage(document.querySelector("video"), 0, 0);
	return context.getImageData(8, 8, 1, 1).data[1] * 219 / 255 / 2;
})()`

func (w *browserWindow) readFrameTime() float64 {
	return runInWindow(w, chromedp.Evaluate[float64](frameTimeExpression))
}

func (w *browserWindow) checkPausedAt(expectedSeconds float64) {
	w.t.Helper()
	runInWindow(w, chromedp.Poll[bool](`document.querySelector("video").readyState >= 3`))
	w.waitForText("#status", "Paused")
	testwait.WaitUntil(w.t, progressTimeout, func() error {
		if actual := w.readFrameTime(); math.Abs(actual-expectedSeconds) > 1 {
			return fmt.Errorf("the page is paused at %.1f s, expected %.1f s", actual, expectedSeconds)
		}
		return nil
	})
}

func TestWatchPageFollowsRaidsWithOneSlot(t *testing.T) {
	browser := startBrowser(t)
	secretPath := writeTestFile(t, filepath.Join(t.TempDir(), "secret"), "the-playback-secret")
	c := testcluster.Start(t, testcluster.Options{DirectoryFlags: []string{"--private-streams=paid-*", "--playback-secret-file=" + secretPath}})
	for _, stream := range []string{"show", "paid-event", "other"} {
		startDemoWithHistory(t, c, stream, 4)
	}
	page := openBrowserPlayer(t, browser, c.GetNode("server-0-0").URL+"/watch/show")
	checkPlayback := func(stream string) {
		t.Helper()
		page.waitForText("h1", stream)
		page.waitForText("#status", "Live")
		if slotCount := sumServerMetric(t, c, "bitlark_delivery_viewers"); slotCount != 1 {
			t.Errorf("the viewer of %s holds %d slots, expected 1", stream, slotCount)
		}
		// The duration exceeds the buffer, so the page must load segments.
		waitForPlayback(t, stream, map[string]videoPlayer{"watch page": page}, 7*time.Second)
	}
	page.waitForText("#status", "Live")
	announceRaid(t, c, "show", "paid-event", time.Second)
	page.waitForText("#notice", "paid-event has not admitted you")
	checkPlayback("show")

	announceRaid(t, c, "show", "other", 4*time.Second)
	page.waitForText("#notice", "Switching to other in")
	page.saveScreenshot("page-raid")
	checkPlayback("other")
	if path := runInWindow(page.browserWindow, chromedp.Evaluate[string]("location.pathname")); path != "/watch/other" {
		t.Errorf("path after the raid = %s, expected /watch/other", path)
	}

	if err := chromedp.Cancel(page.ctx); err != nil {
		t.Fatal(err)
	}
	testwait.WaitUntil(t, 5*time.Second, func() error { // Without a leave, the slot lasts 8 s or more.
		if slotCount := sumServerMetric(t, c, "bitlark_delivery_viewers"); slotCount != 0 {
			return fmt.Errorf("the closed page holds %d slots", slotCount)
		}
		return nil
	})
}

func TestWatchPageKeepsPositionAndPause(t *testing.T) {
	browser := startBrowser(t)
	c := testcluster.Start(t, testcluster.Options{})
	startSegmentBroadcast(t, c, "show", encodeBrowserSegments(t, 108, "160x90", "-c:a", "aac"), 38)
	page := openWindow(t, browser, c.DirectoryURLs[0]+"/watch/show")
	page.waitForText("#status", "Live")
	runInWindow(page, chromedp.Poll[bool](`document.querySelector("video").currentTime > 4`))
	page.runScript(`document.querySelector("video").currentTime = 0.5`)
	page.waitForText("#status", "Rewound")
	page.runScript(`document.querySelector("video").pause()`)
	page.waitForText("#status", "Paused")
	pausedAt := page.readFrameTime()

	t.Log("Two presses add up, and need no directory node.")
	c.SignalNode("directory-0-0", syscall.SIGSTOP)
	page.runScript(`document.querySelector("#rewind").click(); document.querySelector("#rewind").click()`)
	page.checkPausedAt(pausedAt - 60)

	t.Log("A network outage changes neither the position nor the pause.")
	callInWindow(page, network.SetBlockedURLs, network.SetBlockedURLsParams{URLPatterns: []*network.BlockPattern{{URLPattern: "*://*:*/*", Block: true}}})
	page.waitForText("#status", "Reconnecting")
	callInWindow(page, network.SetBlockedURLs, network.SetBlockedURLsParams{URLPatterns: []*network.BlockPattern{{URLPattern: "*://*:*/*"}}})
	page.checkPausedAt(pausedAt - 60)
	page.runScript(`void document.querySelector("video").play()`)
	page.waitForText("#status", "Rewound")
	page.waitForLatency(60, 108)
}

func TestWatchPageWaitsForASilentBroadcaster(t *testing.T) {
	t.Parallel()
	browser := startBrowser(t)
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	segments := encodeBrowserSegments(t, 60, "160x90", "-c:a", "aac")
	continueBroadcast := startSegmentBroadcast(t, c, "show", segments[:3], 3)
	page := openBrowserPlayer(t, browser, c.DirectoryURLs[0]+"/watch/show")
	page.waitForText("#status", "Waiting for the broadcaster")
	playedTime := page.getPlayedTime()
	time.Sleep(18 * time.Second) // Exceeds the page's stall timeout.
	if status := page.readText("#status"); status != "Waiting for the broadcaster" || page.getPlayedTime() > playedTime+time.Second {
		t.Fatalf("the page shows %q and has played %v during the silence", status, page.getPlayedTime()-playedTime)
	}
	continueBroadcast(segments[3:], 12)
	page.waitForText("#status", "Live")
	waitForPlayback(t, "backlog", map[string]videoPlayer{"watch page": page}, 3*time.Second)
	page.waitForLatency(0, 8)
}

func TestWatchPageReportsAudioThatItCannotPlay(t *testing.T) {
	browser := startBrowser(t)
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	for stream, arguments := range map[string][]string{
		"opus": {"-c:a", "libopus"}, "ac3": {"-c:a", "ac3"}, "aac-surround": {"-c:a", "aac", "-ac", "6"},
		"aac-side-surround": {"-c:a", "aac", "-channel_layout", "5.1(side)"},
	} {
		t.Run(stream, func(t *testing.T) {
			startSegmentBroadcast(t, c, stream, encodeBrowserSegments(t, 30, "160x90", arguments...), 3)
			page := openWindow(t, browser, c.DirectoryURLs[0]+"/watch/"+stream)
			testwait.WaitUntil(t, progressTimeout, func() error {
				state := runInWindow(page, chromedp.Evaluate[[2]bool](
					`[document.querySelector("video").webkitAudioDecodedByteCount > 0, /No sound|cannot decode/.test(document.body.innerText)]`))
				if hasSound, hasWarning := state[0], state[1]; hasSound == hasWarning {
					return fmt.Errorf("hasSound = %t, and the page shows %q", hasSound, page.readText("main"))
				}
				return nil
			})
			t.Log(page.readText("#status"), page.readText("#notice"))
		})
	}
}
