package e2e

import (
	"encoding/json"
	"fmt"
	"net/http/httptest"
	"testing"

	"github.com/chromedp/chromedp"

	"bitlark.example/bitlark/internal/access/accesstest"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/playback/web"
)

// openModulePage returns a window that can import the watch page's modules, and runs none of them.
func openModulePage(t *testing.T) *browserWindow {
	mux := accesstest.NewMux()
	web.RegisterRoutes(mux, cluster.Member{}, cluster.NewRoster(nil))
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return openWindow(t, startBrowser(t), server.URL+"/assets/watch.css")
}

// jitterScript plays 400 s of parts in virtual time. From second 60 to 180, the link holds all bytes for 1.5 s in every 10 s.
// It returns the stalled seconds and the latency at the end of each of four phases.
const jitterScript = `import("/assets/latency.js").then(({ LatencyController }) => {
	let now = 0, end = 0, stalledSeconds = 0;
	performance.now = () => now * 1000;
	const video = { currentTime: 0, playbackRate: 1 }, controller = new LatencyController(video), phases = [];
	for (let step = 1; step <= 40000; step++) {
		now = step / 100;
		const isHeld = step >= 6000 && step < 18000 && step % 1000 < 150, savedEnd = Math.floor(step / 40) * 0.4;
		if (!isHeld && savedEnd > end) controller.recordArrival(end, end = savedEnd, true);
		if (step % 10 === 0) controller.adjustPlayback(false);
		stalledSeconds += end > 0 && video.currentTime + 0.01 > end ? 0.01 : 0;
		video.currentTime = Math.min(video.currentTime + 0.01 * video.playbackRate, end);
		if ([5900, 6900, 17900, 40000].includes(step)) phases.push([stalledSeconds, now - video.currentTime]), stalledSeconds = 0;
	}
	return phases;
})`

func TestWatchPageWidensItsBufferOnABadLinkAndReturnsToLive(t *testing.T) {
	t.Parallel()
	actual := runInWindow(openModulePage(t), chromedp.Evaluate[[][2]float64](jitterScript, chromedp.EvalAwaitPromise))
	for index, expected := range []struct {
		name                                      string
		maxStalledSeconds, minLatency, maxLatency float64
	}{{"good link", 0.05, 0.5, 0.7}, {"first delay", 1.5, 1.5, 2.2}, {"further delays", 0, 1.5, 2.2}, {"good link again", 0, 0.5, 0.7}} {
		if stalledSeconds, latency := actual[index][0], actual[index][1]; stalledSeconds > expected.maxStalledSeconds || latency < expected.minLatency || latency > expected.maxLatency {
			t.Errorf("stalled for %.2f s, and the latency is %.2f s, expected %+v", stalledSeconds, latency, expected)
		}
	}
}

// The page flushes its demuxer at each such cut, so a wrong one would corrupt a frame.
func TestWatchPageCutsMPEGTSOnlyBetweenFrames(t *testing.T) {
	t.Parallel()
	const packetSize = 188
	segment := encodeBrowserSegments(t, 4, "320x180", "-c:a", "aac")[0].Body
	encoded, err := json.Marshal(segment)
	requireNoError(t, err)
	isCut := runInWindow(openModulePage(t), chromedp.Evaluate[[]bool](fmt.Sprintf(`import("/assets/framing.js").then(({ PacketScanner, findWholeFragments }) => {
		const bytes = Uint8Array.fromBase64(%s), scanner = new PacketScanner();
		for (let start = 0; start < 2000; start++) findWholeFragments(bytes.subarray(start, 2 * start)); // Other bytes must not make it throw or loop.
		return Array.from({ length: bytes.length / 188 }, (_, index) => scanner.scanPackets(bytes.subarray(188 * index, 188 * index + 188)));
	})`, encoded), chromedp.EvalAwaitPromise))
	cutCount := 0
	for index := range len(isCut) - 1 {
		if !isCut[index] {
			continue
		}
		if cutCount++; segment[(index+1)*packetSize+1]&0x40 == 0 {
			t.Errorf("the cut after packet %d precedes a packet that starts no payload unit", index)
		}
	}
	if cutCount < 45 {
		t.Errorf("50 video frames have %d cuts, expected at least 45", cutCount)
	}
}

func TestWatchPageReadsTheSegmentNumbersOfEveryRendition(t *testing.T) {
	t.Parallel()
	playlist := "#EXTM3U\n"
	for index, rendition := range []string{"", "180p", "audio"} {
		playlist += "#EXTINF:2.000,\n" + api.JoinSessionFile(rendition, fmt.Sprint(7+index, ".ts")) + "\n"
	}
	script := fmt.Sprintf(`import("/assets/playlist.js").then(({ parseSegments }) => parseSegments(%q).map(({ number }) => number).join())`, playlist)
	if actual := runInWindow(openModulePage(t), chromedp.Evaluate[string](script, chromedp.EvalAwaitPromise)); actual != "7,8,9" {
		t.Errorf("segment numbers of %q = %s, expected 7,8,9", playlist, actual)
	}
}
