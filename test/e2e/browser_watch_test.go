package e2e

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/access"
	"bitlark.example/bitlark/internal/access/accesstest"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/playback/web"
	"bitlark.example/bitlark/internal/publish/demo"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
	"bitlark.example/bitlark/internal/timing"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

func (w *browserWindow) waitForText(selector, expected string) {
	w.t.Helper()
	testwait.WaitUntil(w.t, progressTimeout, func() error {
		if actual := w.readText(selector); !strings.Contains(actual, expected) {
			return fmt.Errorf("%s shows %q, expected %q", selector, actual, expected)
		}
		return nil
	})
}

// waitForLatency returns the server that the watch page names, once the page is between
// minSeconds and maxSeconds behind live.
func (w *browserWindow) waitForLatency(minSeconds, maxSeconds int) (server string) {
	w.t.Helper()
	pattern := regexp.MustCompile(`^Server (\S+) · (\d+)\.\d s behind`)
	testwait.WaitUntil(w.t, progressTimeout, func() error {
		details := w.readText("#details")
		if match := pattern.FindStringSubmatch(details); match != nil {
			if seconds, _ := strconv.Atoi(match[2]); seconds >= minSeconds && seconds <= maxSeconds {
				server = match[1]
				return nil
			}
		}
		return fmt.Errorf("the page shows %q, expected %d to %d s", details, minSeconds, maxSeconds)
	})
	return server
}

// startDemoWithHistory publishes historyCount segments at once, and later ones in real time.
func startDemoWithHistory(t *testing.T, c *testcluster.Cluster, stream string, historyCount int) {
	publisher, err := client.NewPublisher(client.PublisherOptions{URLs: c.DirectoryURLs, Stream: stream, Key: c.CreateKey(stream)})
	if err != nil {
		t.Fatal(err)
	}
	peertest.StartService(t, func(ctx context.Context) error {
		dueAt := time.Now().Add(-time.Duration(historyCount) * demo.SegmentDuration)
		err := demo.GenerateParts(media.JoinParts(func(segment media.Segment) error {
			if dueAt = dueAt.Add(segment.Duration); !timing.SleepFor(ctx, time.Until(dueAt)) {
				return io.EOF
			}
			_, err := publisher.PublishSegment(ctx, client.Segment{Body: segment.Body, Duration: segment.Duration, ContentType: media.ContentTypeMPEGTS})
			return err
		}))
		if ctx.Err() != nil {
			err = nil
		}
		return err
	})
}

func TestWatchPageWaitsRewindsAndRecovers(t *testing.T) {
	browser := startBrowser(t)
	c := testcluster.Start(t, testcluster.Options{})
	page := openBrowserPlayer(t, browser, c.DirectoryURLs[1]+"/watch/show")
	players := map[string]videoPlayer{"watch page": page}
	page.waitForText("#status", "The stream is offline")
	page.saveScreenshot("page-1-offline")

	startDemoWithHistory(t, c, "show", 30)
	page.waitForText("#status", "Live")
	waitForPlayback(t, "start of the broadcast", players, 2*time.Second)
	page.waitForLatency(0, 8)

	runInWindow(page.browserWindow, chromedp.Click("#rewind"))
	page.waitForText("#status", "Rewound")
	waitForPlayback(t, "rewind", players, 2*time.Second)
	page.waitForLatency(30, 50)
	page.saveScreenshot("page-2-rewound")

	// The page joins again through another directory node.
	c.KillNode(c.ListNodes("directory", "region-1")[0].ID)
	runInWindow(page.browserWindow, chromedp.Click("#live"))
	page.waitForText("#status", "Live")
	waitForPlayback(t, "return to live", players, 2*time.Second)

	pausedServer := page.waitForLatency(0, 8)
	c.SignalNode(pausedServer, syscall.SIGSTOP)
	waitForPlayback(t, "server pause", players, 10*time.Second)
	if server := page.waitForLatency(0, 8); server == pausedServer {
		t.Errorf("the page still names the paused server %s", server)
	}
	page.saveScreenshot("page-3-server-pause")
}

// The server is a fake, because a real directory node holds each refused join for 8 s.
func TestWatchPageHonorsRetryHint(t *testing.T) {
	const retryAfter = 3 * time.Second
	var joins eventLog[time.Time]
	mux := accesstest.NewMux()
	web.RegisterRoutes(mux, cluster.Member{}, cluster.NewRoster(nil))
	mux.HandleFunc(api.RouteLive, access.ClassViewer, func(writer http.ResponseWriter, _ *http.Request) {
		joins.appendEvent(time.Now())
		api.WriteError(writer, api.NewProblem(http.StatusServiceUnavailable, api.ProblemNoCapacity, "full").WithRetryAfter(retryAfter))
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	page := openWindow(t, startBrowser(t), server.URL+"/watch/show")
	page.waitForText("#status", "retrying in 3 s")
	joins.waitForMore(t, 1)
	if times := joins.listEvents(); times[1].Sub(times[0]) < retryAfter {
		t.Errorf("the page joined again after %v, expected at least %v", times[1].Sub(times[0]), retryAfter)
	}
}
