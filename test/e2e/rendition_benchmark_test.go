package e2e

import (
	"context"
	"flag"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"golang.org/x/time/rate"

	"bitlark.example/bitlark/internal/testkit/testcluster"
)

var (
	adaptationDuration = flag.Duration("adaptation-duration", 0, "time at 3 Mbit/s in TestMeasureAdaptation; 0 skips it")
	adaptationUsesTCP  = flag.Bool("adaptation-tcp", false, "shape the link of TestMeasureAdaptation in the kernel, with a round trip of 50 ms and a queue that drops; needs root")
)

const (
	// shapedLinkReadBytes is the size of one read, and shapedLinkBufferBytes that of a connection's receive buffer.
	// A buffer below the MSS of loopback would limit the rate.
	shapedLinkReadBytes   = 3000
	shapedLinkBufferBytes = 192 << 10
	// linkChangeDuration is the length of each phase that follows a change of the link. hls.js weights its estimate by download
	// time, so it needs about a minute to notice a fast link.
	linkChangeDuration = 90 * time.Second
)

// shapedConn reads at the rate that it shares with the other connections of its link.
type shapedConn struct {
	net.Conn
	link *rate.Limiter
}

func (c shapedConn) Read(buffer []byte) (int, error) {
	length, err := c.Conn.Read(buffer[:min(len(buffer), shapedLinkReadBytes)])
	_ = c.link.WaitN(context.Background(), length) // length is within the burst.
	return length, err
}

// startShapedLink returns the option that puts a browser's downloads from all nodes behind one link, and the setter of its rate.
func startShapedLink(t *testing.T, c *testcluster.Cluster) (option chromedp.ExecAllocatorOption, setMbps func(float64)) {
	link := rate.NewLimiter(rate.Inf, 10*shapedLinkReadBytes)
	var rules []string
	for _, id := range c.ListIDs("server", "directory") {
		address := strings.TrimPrefix(c.GetNode(id).URL, "http://")
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		relayConnections(t, listener, func() (net.Conn, error) {
			dialed, err := net.Dial("tcp", address)
			if err != nil {
				return nil, err
			}
			return shapedConn{dialed, link}, dialed.(*net.TCPConn).SetReadBuffer(shapedLinkBufferBytes)
		})
		rules = append(rules, fmt.Sprintf("MAP %s %s", address, listener.Addr()))
	}
	return chromedp.Flag("host-resolver-rules", strings.Join(rules, ",")), func(mbps float64) { link.SetLimit(rate.Limit(mbps * 1e6 / 8)) }
}

// freezeMeterScript sums the pauses of over 200 ms between two frames, and lists each change of the height with its second.
const freezeMeterScript = `{
  const video = document.querySelector("video");
  let shownAt = 0, frozenTime = 0, startedAt = performance.now(), changes = [], height = 0;
  const addPause = (now) => frozenTime += shownAt && now - shownAt > 200 ? now - shownAt : 0;
  const observeFrame = () => {
    const now = performance.now();
    addPause(now);
    shownAt = now;
    if (video.videoHeight !== height) changes.push((height = video.videoHeight) + "p at " + ((now - startedAt) / 1000).toFixed(1) + " s");
    video.requestVideoFrameCallback(observeFrame);
  };
  video.requestVideoFrameCallback(observeFrame);
  window.takeFreezeReport = () => {
    const now = performance.now();
    addPause(now);
    const report = (shownAt ? "frozen for " + (frozenTime / 1000).toFixed(2) + " s" : "no frame") + ", ends at " + height + "p; " + changes.join(", ") +
      (window.hls ? "; estimate " + Math.round(hls.bandwidthEstimate) + " bit/s for " + hls.levels.map(({bitrate}) => bitrate) : "");
    [shownAt, frozenTime, startedAt, changes] = [shownAt && now, 0, now, []];
    return report;
  };
}`

// TestMeasureAdaptation is a benchmark. Each player joins renditions of 6, 2.5 and 0.8 Mbit/s on a link of 3 Mbit/s, which then changes.
func TestMeasureAdaptation(t *testing.T) {
	if *adaptationDuration == 0 {
		t.Skip("needs -adaptation-duration")
	}
	phases := []struct {
		mbps     float64
		duration time.Duration
	}{{3, *adaptationDuration}, {12, linkChangeDuration}, {3, linkChangeDuration}}
	seconds := int((*adaptationDuration + 2*linkChangeDuration + 30*time.Second).Seconds())
	ladder := []ladderRung{encodeRung(t, seconds, 360, 6e6), encodeRung(t, seconds, 270, 2.5e6), encodeRung(t, seconds, 180, 0.8e6)}
	for name, entry := range map[string]string{"hls.js": "/hls/show/index.m3u8", "hls.js-low-latency": "/hls/show/low-latency.m3u8", "page": "/watch/show"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, testcluster.Options{})
			link, setMbps := startShapedLink(t, c)
			if *adaptationUsesTCP {
				shaped := startViewerLink(t, listNodeAddresses(c), 0)
				link, setMbps = shaped.route, shaped.setRate
			}
			browser, pageURL := startBrowser(t, link), c.DirectoryURLs[1]+entry
			if name != "page" {
				pageURL = serveStockPlayer(t, pageURL)
			}
			startLadderBroadcast(t, c, "show", ladder...)
			time.Sleep(8 * time.Second) // An HLS player starts with three segments.
			setMbps(phases[0].mbps)
			player := openBrowserPlayer(t, browser, pageURL)
			player.runScript(freezeMeterScript)
			for _, phase := range phases {
				setMbps(phase.mbps)
				time.Sleep(phase.duration)
				t.Logf("%v at %v Mbit/s: %s", phase.duration, phase.mbps, runInWindow(player.browserWindow, chromedp.Evaluate[string]("takeFreezeReport()")))
			}
			t.Log(player.describeState())
		})
	}
}
