package e2e

import (
	"context"
	"flag"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/chromedp"

	"bitlark.example/bitlark/internal/media/mediatest"
	"bitlark.example/bitlark/third_party/hlsjs"
)

var screenshotDirectory = flag.String("screenshots", "", "directory for the screenshots of browser tests; default: discard them")

// stockPlayerPage plays ?source= with default settings, in hls.js or in the browser's own player.
const stockPlayerPage = `<!doctype html><video muted autoplay crossorigin controls></video><script src="/hls.min.js"></script><script>
const query = new URLSearchParams(location.search), video = document.querySelector("video");
if (query.has("native")) {
  video.src = query.get("source");
} else {
  const hls = window.hls = new Hls();
  hls.on(Hls.Events.ERROR, (_, error) => (window.errors ??= []).push(error.details + (error.fatal ? " (fatal)" : "")));
  hls.loadSource(query.get("source"));
  hls.attachMedia(video);
}</script>`

// playbackMeterScript sums the advances of the video's time, except seeks, and counts reloads.
const playbackMeterScript = `{
  const video = document.querySelector("video");
  let previousTime = video.currentTime;
  window.meter = {playedSeconds: 0, reloadCount: 0};
  video.addEventListener("emptied", () => meter.reloadCount += meter.playedSeconds > 0 ? 1 : 0);
  video.addEventListener("seeking", () => previousTime = video.currentTime);
  video.addEventListener("timeupdate", () => {
    meter.playedSeconds += Math.max(video.currentTime - previousTime, 0);
    previousTime = video.currentTime;
  });
}`

// startBrowser runs headless Chromium until the test ends.
func startBrowser(t *testing.T, extraOptions ...chromedp.ExecAllocatorOption) context.Context {
	t.Helper()
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(mediatest.RequireProgram(t, "chromium")),
		chromedp.DisableGPU, chromedp.WindowSize(1000, 800), chromedp.Flag("disable-component-update", true), chromedp.WSURLReadTimeout(progressTimeout))
	allocator, stopAllocator := chromedp.NewExecAllocator(context.Background(), append(options, extraOptions...)...)
	t.Cleanup(stopAllocator)
	browser, stopBrowser := chromedp.NewContext(allocator)
	t.Cleanup(stopBrowser)
	if err := chromedp.Do(browser); err != nil {
		t.Fatal(err)
	}
	return browser
}

// browserWindow is one page in a window of its own.
type browserWindow struct {
	t   testing.TB
	ctx context.Context
}

func openWindow(t *testing.T, browser context.Context, pageURL string) *browserWindow {
	t.Helper()
	ctx, closeWindow := chromedp.NewContext(browser)
	t.Cleanup(closeWindow)
	if err := chromedp.Do(ctx, chromedp.Navigate(pageURL)); err != nil {
		t.Fatal(err)
	}
	return &browserWindow{t: t, ctx: ctx}
}

func runInWindow[T any](window *browserWindow, action chromedp.Action[T]) T {
	window.t.Helper()
	ctx, cancel := context.WithTimeout(window.ctx, progressTimeout)
	defer cancel()
	result, err := chromedp.Run(ctx, action)
	if err != nil {
		window.t.Fatal(err)
	}
	return result
}

func (w *browserWindow) readText(selector string) string {
	w.t.Helper()
	return runInWindow(w, chromedp.Evaluate[string](`document.querySelector("`+selector+`").textContent`))
}

func (w *browserWindow) saveScreenshot(name string) {
	w.t.Helper()
	if *screenshotDirectory == "" {
		return
	}
	if err := os.WriteFile(filepath.Join(*screenshotDirectory, name+".png"), runInWindow(w, chromedp.CaptureScreenshot()), 0o644); err != nil {
		w.t.Fatal(err)
	}
}

// browserPlayer is a window with a video element.
type browserPlayer struct{ *browserWindow }

func openBrowserPlayer(t *testing.T, browser context.Context, pageURL string) browserPlayer {
	t.Helper()
	window := openWindow(t, browser, pageURL)
	runInWindow(window, chromedp.Evaluate[chromedp.Void](playbackMeterScript))
	return browserPlayer{window}
}

func (p browserPlayer) getPlayedTime() time.Duration {
	return time.Duration(runInWindow(p.browserWindow, chromedp.Evaluate[float64]("meter.playedSeconds")) * float64(time.Second))
}

func (p browserPlayer) getReloadCount() int {
	return runInWindow(p.browserWindow, chromedp.Evaluate[int]("meter.reloadCount"))
}

func (p browserPlayer) describeState() string {
	return runInWindow(p.browserWindow, chromedp.Evaluate[string](`((video) => JSON.stringify({time: video.currentTime, `+
		`error: video.error?.message, errors: window.errors, text: document.body.innerText}))(document.querySelector("video"))`))
}

// serveStockPlayer returns the URL of stockPlayerPage for source, on an origin of its own.
func serveStockPlayer(t *testing.T, source string) string {
	mux := http.NewServeMux()
	mux.Handle("/hls.min.js", http.FileServerFS(hlsjs.Files))
	mux.HandleFunc("/{$}", func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, stockPlayerPage) })
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server.URL + "/?source=" + url.QueryEscape(source)
}

// callInWindow runs one command of the DevTools protocol.
func callInWindow[Parameters, Result any](window *browserWindow, command cdp.Command[Parameters, Result], parameters Parameters) {
	window.t.Helper()
	runInWindow(window, func(ctx context.Context, target *chromedp.Target) (Result, error) {
		return cdp.Call(ctx, target, command, parameters)
	})
}

func (w *browserWindow) runScript(script string) {
	w.t.Helper()
	runInWindow(w, chromedp.Evaluate[chromedp.Void](script))
}
