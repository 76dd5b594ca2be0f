package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"

	"bitlark.example/bitlark/internal/access"
	"bitlark.example/bitlark/internal/access/accesstest"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/playback/web"
	"bitlark.example/bitlark/internal/testkit/testcluster"
)

// renderMeterScript records the milliseconds from the first change of each refresh to the end of its frame.
const renderMeterScript = `window.renderTimes = [];
document.querySelector("#totals").replaceChildren = function (...children) {
  const start = performance.now();
  Element.prototype.replaceChildren.apply(this, children);
  requestAnimationFrame(() => setTimeout(() => renderTimes.push(Math.round(performance.now() - start))));
}; undefined`

// buildLargeStatus has 1,200 servers, of which those that serve are at 80% load.
func buildLargeStatus() api.ClusterStatus {
	status := api.ClusterStatus{Time: time.Now(), LiveStreamCount: 60_000}
	for regionIndex := range 6 {
		region := api.RegionStatus{Name: fmt.Sprint("region-", regionIndex), Directories: []api.DirectoryStatus{{ID: fmt.Sprint("directory-", regionIndex), State: api.NodeServing}}}
		for index := range 200 {
			server := api.ServerStatus{ID: fmt.Sprintf("server-%d-%d", regionIndex, index), State: api.NodeDrained, CapacityBps: 10e9}
			if index < 195 {
				server.State, server.ReservedBps, server.ViewerCount = api.NodeServing, 8e9, 2000
			}
			region.Servers = append(region.Servers, server)
		}
		status.Regions = append(status.Regions, region)
	}
	for index := range 20 {
		status.TopStreams = append(status.TopStreams, api.StreamAudience{Stream: fmt.Sprint("stream-", index), ViewerCount: 1000 - index, ReplicaCount: 2, Live: true})
	}
	return status
}

func TestDashboardAt1200Servers(t *testing.T) {
	var polls eventLog[time.Time]
	mux := accesstest.NewMux()
	web.RegisterRoutes(mux, cluster.Member{}, cluster.NewRoster(nil))
	web.RegisterDashboard(mux)
	mux.HandleFunc(api.RouteClusterStatus, access.ClassPublic, func(writer http.ResponseWriter, _ *http.Request) {
		polls.appendEvent(time.Now())
		_ = json.NewEncoder(writer).Encode(buildLargeStatus())
	})
	mux.HandleFunc("GET /v1/admin/streams/{stream}", access.ClassPublic, func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = fmt.Fprint(writer, `{"owner": "server-0-150", "backup": "server-1-150", "replicas": [{"server": "server-0-150", "viewer_count": 7}]}`)
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	window := openWindow(t, startBrowser(t, chromedp.WindowSize(1280, 1100)), server.URL+"/dashboard")
	signInToDashboard(window, "token")
	waitForMatch(window, "#totals", `Load 80%`)
	waitForMatch(window, "#warnings", `^server-0-195, .* and 25 more: drained$`)
	waitForMatch(window, "#regions", `server-0-150 2,000 viewers owner: 7 server-0-195 drained`)
	window.saveScreenshot("dashboard-large")

	window.runScript(renderMeterScript)
	runInWindow(window, chromedp.Evaluate[chromedp.Void](`document.querySelector("[data-stream=stream-19] button").focus()`))
	polls.waitForMore(t, 2+*browserSampleCount)
	t.Log("milliseconds for each refresh:", runInWindow(window, chromedp.Evaluate[[]int]("renderTimes")))
	runInWindow(window, chromedp.KeyEvent("\r"))
	waitForMatch(window, "#stream-title", `^stream-19$`)

	window.runScript(`document.querySelector("#stream-name").value = "stream-59999"`)
	waitForMatch(window, "tr.selected", `^stream-59999 7 2$`)
	runInWindow(window, chromedp.SendKeys("#server-filter", "5-177"))
	waitForMatch(window, ".server", `^server-5-177 2,000 viewers$`)
	window.runScript(`document.querySelector(".server").click()`)
	waitForMatch(window, "#regions", `80% of 10,000 Mbit/s`)

	callInWindow(window, emulation.SetDeviceMetricsOverride, emulation.SetDeviceMetricsOverrideParams{Width: 360, Height: 1400, Mobile: true})
	window.saveScreenshot("dashboard-phone")
	if height := runInWindow(window, chromedp.Evaluate[int](`Math.min(...[...document.querySelectorAll("button, input")].map((control) => control.offsetHeight || 99))`)); height < 44 {
		t.Errorf("the lowest control on a phone has %d px, expected at least 44", height)
	}

	window.runScript(`window.fetch = () => new Promise(() => {}); undefined`)
	waitForMatch(window, "#notice", `^These figures are from`)
}

func TestDashboardWarnsOfOutages(t *testing.T) {
	t.Parallel()
	browser := startBrowser(t)
	c := testcluster.Start(t, testcluster.Options{})
	window := openWindow(t, browser, c.DirectoryURLs[0]+"/dashboard")
	signInToDashboard(window, c.AdminToken)
	waitForMatch(window, "#totals", `^Viewers 0`)
	for _, id := range append(c.ListIDs(cluster.RoleMetadata), "directory-1-0") {
		c.KillNode(id)
	}
	waitForMatch(window, "#warnings", `no contact with etcd.* region-1: no directory node answers`)
}
