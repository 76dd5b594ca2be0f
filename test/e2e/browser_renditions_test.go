package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

func (p browserPlayer) waitForHeight(expected int) {
	p.t.Helper()
	testwait.WaitUntil(p.t, progressTimeout, func() error {
		if actual := runInWindow(p.browserWindow, chromedp.Evaluate[int](`document.querySelector("video").videoHeight`)); actual != expected {
			return fmt.Errorf("the video's height is %d, expected %d: %s", actual, expected, p.describeState())
		}
		return nil
	})
}

func (p browserPlayer) chooseQuality(name string) {
	p.runScript(fmt.Sprintf(`void Object.assign(document.querySelector("#quality"), {value: %q}).dispatchEvent(new Event("change"))`, name))
}

func TestWatchPageFollowsItsLinkAndItsQualityMenu(t *testing.T) {
	t.Parallel()
	ladder := []ladderRung{encodeRung(t, 150, 180, 2_000_000), encodeRung(t, 150, 90, 300_000)}
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	link, setMbps := startShapedLink(t, c)
	browser := startBrowser(t, link)
	startLadderBroadcast(t, c, "show", ladder...)
	page := openBrowserPlayer(t, browser, c.DirectoryURLs[0]+"/watch/show")
	page.waitForText("#quality", "Automatic (180p)")
	page.waitForHeight(180)
	setMbps(1)
	page.waitForHeight(90)
	setMbps(100)
	page.waitForHeight(180)
	page.chooseQuality("90p")
	page.waitForHeight(90)
	if count := page.getReloadCount(); count != 0 {
		t.Errorf("the switches have discarded the buffer %d times, expected 0", count)
	}
	page.chooseQuality("180p")
	runInWindow(page.browserWindow, chromedp.Click("#rewind"))
	page.waitForText("#status", "Rewound")
	page.waitForHeight(180)
	waitForPlayback(t, "rewound", map[string]videoPlayer{"watch page": page}, time.Second)
}

func TestWatchPageReportsASlowLink(t *testing.T) {
	t.Parallel()
	rung := encodeRung(t, 60, 90, 2_000_000)
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	link, setMbps := startShapedLink(t, c)
	browser := startBrowser(t, link)
	startLadderBroadcast(t, c, "show", rung)
	setMbps(1)
	page := openWindow(t, browser, c.DirectoryURLs[0]+"/watch/show")
	page.waitForText("#status", "Your connection is too slow")
	page.waitForText("#notice", "The broadcaster sends no lower quality")
	setMbps(100)
	page.waitForText("#status", "Live")
}
