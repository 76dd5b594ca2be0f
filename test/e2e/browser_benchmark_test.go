package e2e

import (
	"flag"
	"fmt"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"bitlark.example/bitlark/internal/lab/linksim"
	"bitlark.example/bitlark/internal/lab/workload"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

var (
	browserSampleCount = flag.Int("browser-samples", 0, "samples for each figure of the browser benchmarks; 0 skips them")
	browserNodeBinary  = flag.String("browser-node-binary", "", "bitlark binary whose watch page is measured; default: this tree's")
)

// frameMeterScript records the Unix time in milliseconds at which each source presents its first frame, and marks media events.
const frameMeterScript = `window.firstFrames = [];
addEventListener("loadstart", ({target}) => target.requestVideoFrameCallback(() => firstFrames.push(Date.now())), true);
for (const type of ["loadstart", "loadedmetadata", "seeking", "seeked", "loadeddata", "playing", "waiting"]) addEventListener(type, () => performance.mark(type), true);`

// emulateClientLink returns the option that puts a browser behind one link of 50 ms and 100 Mbit/s,
// with handshakes and slow start.
func emulateClientLink(t *testing.T, c *testcluster.Cluster) chromedp.ExecAllocatorOption {
	roundTrips := [][]time.Duration{{50*time.Millisecond - linksim.ClientRoundTrip}}
	emulator, err := linksim.New(linksim.Options{
		RoundTrips: roundTrips, InitialWindow: workload.NewDefaultAccess().InitialWindow,
		Self: linksim.Endpoint{Kind: linksim.KindServer, RateBps: linksim.ReferenceRateBps},
	})
	if err != nil {
		t.Fatal(err)
	}
	return routeBrowser(t, listNodeAddresses(c), func() (net.Listener, error) { return emulator.Listen("127.0.0.1:0") }, func(address string) (net.Conn, error) {
		return emulator.DialAs(t.Context(), linksim.Endpoint{Kind: linksim.KindClient, RateBps: linksim.ReferenceRateBps}, address)
	})
}

// waitForFirstFrame returns the time from start to the first frame of the next source.
func (w *browserWindow) waitForFirstFrame(start time.Time) (elapsed time.Duration) {
	time.Sleep(time.Until(start.Add(2 * time.Second))) // Polling would delay the page.
	testwait.WaitUntil(w.t, progressTimeout, func() error {
		if elapsed = time.UnixMilli(runInWindow(w, chromedp.Evaluate[int64]("firstFrames.at(-1) ?? 0"))).Sub(start); elapsed < 0 {
			return fmt.Errorf("no first frame since %v", start)
		}
		return nil
	})
	w.t.Log(runInWindow(w, chromedp.Evaluate[string](fmt.Sprintf(`((start) => performance.getEntries().filter((entry) => (entry.responseEnd ?? entry.startTime) > start).slice(0, 22).map((entry) =>
		[Math.round(entry.startTime - start), entry.responseEnd && Math.round(entry.responseEnd - start), entry.name.split("?")[0].split("/").pop()].join(" ")).join(", "))(%d - performance.timeOrigin)`, start.UnixMilli()))))
	return elapsed.Round(time.Millisecond)
}

// TestMeasureFirstFrame is a benchmark. Each sample uses a new browser and 720p at 3 Mbit/s.
func TestMeasureFirstFrame(t *testing.T) {
	if *browserSampleCount == 0 {
		t.Skip("needs -browser-samples")
	}
	c := testcluster.Start(t, testcluster.Options{BinaryPath: *browserNodeBinary})
	link := emulateClientLink(t, c)
	segments := encodeBrowserSegments(t, 30+20**browserSampleCount, "1280x720", "-b:v", "2800k", "-maxrate", "2800k", "-bufsize", "1400k", "-c:a", "aac")
	startSegmentBroadcast(t, c, "show", segments, 4)
	startSegmentBroadcast(t, c, "other", segments, 4)
	serverURL := c.GetNode(c.GetStream("show").Owner).URL
	for _, scenario := range []struct{ name, origin string }{{"directory", c.DirectoryURLs[0]}, {"server", serverURL}, {"raid", serverURL}} {
		var samples []time.Duration
		for range *browserSampleCount {
			t.Run(scenario.name, func(t *testing.T) {
				window := openWindow(t, startBrowser(t, link), "about:blank")
				callInWindow(window, page.AddScriptToEvaluateOnNewDocument, page.AddScriptToEvaluateOnNewDocumentParams{Source: frameMeterScript})
				time.Sleep(time.Second) // The browser finishes its own start.
				start := time.Now()
				runInWindow(window, chromedp.Navigate(scenario.origin+"/watch/show"))
				elapsed := window.waitForFirstFrame(start)
				if scenario.name == "raid" {
					const delay = 4 * time.Second
					start = time.Now().Add(delay)
					announceRaid(t, c, "show", "other", delay)
					elapsed = window.waitForFirstFrame(start)
				}
				samples = append(samples, elapsed)
			})
		}
		slices.Sort(samples)
		t.Logf("first frame, %s: %v", scenario.name, samples)
	}
}
