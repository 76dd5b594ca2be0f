package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

func signInToDashboard(window *browserWindow, token string) {
	runInWindow(window, chromedp.Evaluate[chromedp.Void](fmt.Sprintf(
		`document.querySelector("#token").value = %q; document.querySelector("#sign-in button").click()`, token)))
}

// waitForMatch waits until the visible text of the dashboard's selector matches pattern.
func waitForMatch(window *browserWindow, selector, pattern string) {
	window.t.Helper()
	testwait.WaitUntil(window.t, progressTimeout, func() error {
		text := runInWindow(window, chromedp.Evaluate[string](fmt.Sprintf(
			`[...document.querySelectorAll(%q)].filter((element) => element.checkVisibility()).map((element) => element.innerText).join(" ")`, selector)))
		if text = strings.Join(strings.Fields(text), " "); !regexp.MustCompile(pattern).MatchString(text) {
			return fmt.Errorf("%s shows %q, expected %q", selector, text, pattern)
		}
		return nil
	})
}

func TestDashboardShowsARaidAndAFailover(t *testing.T) {
	browser := startBrowser(t)
	// Each server admits about 20 viewers, so 60 viewers need most of them.
	c := testcluster.Start(t, testcluster.Options{ServerCapacityMbps: 25})
	startBroadcast(t, c, "raided", broadcastOptions{Interval: time.Second})
	startBroadcast(t, c, "small", broadcastOptions{})
	startViewer(t, c.DirectoryURLs, "small", "").waitForMore(t, 1)
	for _, route := range []string{"GET status", "GET servers/server-0-0", "POST servers/server-0-0/drain", "DELETE nodes/server-0-0"} {
		method, path, _ := strings.Cut(route, " ")
		if status, _, err := requestStatus(t.Context(), method, c.DirectoryURLs[0]+"/v1/admin/"+path, "wrong", nil); status != http.StatusUnauthorized {
			t.Errorf("%s with a wrong token = %d %v, expected 401", route, status, err)
		}
	}
	window := openWindow(t, browser, c.DirectoryURLs[1]+"/dashboard")
	signInToDashboard(window, "wrong")
	waitForMatch(window, "#notice", "not valid")
	signInToDashboard(window, c.AdminToken)
	waitForMatch(window, "#stream-rows", `^small 1 \d raided 0 2$`)

	c.CheckCommandFails("offline", "raid", "unknown", "--ramp=0s", "--viewers=2")
	raid := c.NewCommand("raid", "raided", "--viewers=60", "--ramp=4s", "--regions=region-0,region-1")
	if err := raid.Start(); err != nil {
		t.Fatal(err)
	}
	waitForMatch(window, "#stream-rows", `^raided 60 4 small 1 \d$`)
	waitForMatch(window, "#stream-chart", `^peak 60 viewers peak 4 replicas`)
	waitForMatch(window, ".server.holder", `^(server-\d-\d \d+ viewers (owner|backup|replica): [1-9]\d* ?){4}$`)
	waitForMatch(window, "#totals", `^Viewers 61 Load \d\d% .* Lag, last 8 s [1-9]\d* ms`)
	waitForMatch(window, "#link-rows", `^(region-\d to region-\d ([\d.]+ ){5}no limit ?){2}$`)
	waitForMatch(window, "#regions", `(could not lose this region: it needs \d.*){2}`)
	window.saveScreenshot("dashboard-raid")

	owner := c.GetStream("raided").Owner
	c.KillNode(owner)
	waitForMatch(window, "#regions", owner+" (silent|down)")
	waitForMatch(window, "#totals", `Failovers [1-9]`)
	runInWindow(window, chromedp.Evaluate[chromedp.Void](`document.querySelector("[data-stream=small] button").click()`))
	waitForMatch(window, "#stream-title", `^small$`)
	window.saveScreenshot("dashboard-failover")

	if err := errors.Join(raid.Process.Signal(os.Interrupt), raid.Wait()); err != nil {
		t.Errorf("bitlark raid: %v", err)
	}
	waitForMatch(window, "#stream-rows", `raided 0 `)
	c.KillNode("directory-1-0")
	waitForMatch(window, "#notice", "does not answer")
}
