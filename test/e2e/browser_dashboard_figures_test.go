package e2e

import (
	"testing"

	"github.com/chromedp/chromedp"

	"bitlark.example/bitlark/internal/testkit/testcluster"
)

func TestDashboardKeepsTheFailoversOfSilentAndRestartedServers(t *testing.T) {
	t.Parallel()
	const script = `import("/assets/dashboard-history.js").then(({ ClusterHistory }) => {
		const history = new ClusterHistory();
		[["serving", "a", 2], ["silent", undefined, 0], ["serving", "a", 3], ["serving", "b", 0], ["serving", "b", 1], ["serving", "c", 1]]
			.forEach(([state, started_at, failover_total], index) => history.addStatus({
				time: new Date(1000 * index).toISOString(), top_streams: [],
				regions: [{ directories: [], servers: [{ id: "server", state, started_at, failover_total }] }],
			}));
		return history.samples.map(({ failoverCount }) => failoverCount).join();
	})`
	const expected = "2,2,3,3,4,5"
	if actual := runInWindow(openModulePage(t), chromedp.Evaluate[string](script, chromedp.EvalAwaitPromise)); actual != expected {
		t.Errorf("failover counts = %s, expected %s", actual, expected)
	}
}

func TestDashboardWarnsOnlyOfCurrentUploadProblems(t *testing.T) {
	t.Parallel()
	const script = `import("/assets/dashboard-warnings.js").then(({ listWarnings }) => listWarnings({ regions: [], troubled_streams: [
		{ name: "dropping", dropped_upload_count: 1, rejected_upload_count: 1, last_drop_age_seconds: 2, last_rejection: { age_seconds: 90 } },
		{ name: "rejected", dropped_upload_count: 0, rejected_upload_count: 1, last_rejection: { age_seconds: 2 } },
		{ name: "recovered", dropped_upload_count: 1, rejected_upload_count: 1, last_drop_age_seconds: 20, last_rejection: { age_seconds: 20 } },
		{ name: "late", dropped_upload_count: 1, rejected_upload_count: 0, last_drop_age_seconds: 20, overdue: true },
	] }).join("; "))`
	const expected = "dropping, rejected: uploads were dropped or rejected; late: the next segment is late"
	if actual := runInWindow(openModulePage(t), chromedp.Evaluate[string](script, chromedp.EvalAwaitPromise)); actual != expected {
		t.Errorf("warnings = %q, expected %q", actual, expected)
	}
}

func TestDashboardCountsServersAsReplicasAndRanksLiveStreamsFirst(t *testing.T) {
	t.Parallel()
	ladder := []ladderRung{encodeRung(t, 6, 72, 300_000), encodeRung(t, 6, 36, 200_000)}
	browser := startBrowser(t)
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	window := openWindow(t, browser, c.DirectoryURLs[0]+"/dashboard")
	signInToDashboard(window, c.AdminToken)
	segments := encodeBrowserSegments(t, 8, "64x36", "-c:a", "aac")
	publisher := publishVideo(t, c, "ended", c.CreateKey("ended"), segments[:1])
	startLadderBroadcast(t, c, "ladder", ladder...)
	waitForMatch(window, "#stream-rows", `^ended 0 2 ladder 0 2$`)
	requireNoError(t, publisher.Close(t.Context()))
	waitForMatch(window, "#stream-rows", `^ladder 0 2 ended \(not live\) 0 2$`)
	waitForMatch(window, "#warnings", `ladder: the next segment is late`)
}
