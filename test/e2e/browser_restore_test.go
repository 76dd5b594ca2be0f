package e2e

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

// holdReloadsScript postpones the playlist requests of hls.js, as the timers of a background tab do, until sendHeldReloads is called.
const holdReloadsScript = `{
  const prototype = Hls.DefaultConfig.loader.prototype, load = prototype.load;
  window.heldReloads = [];
  prototype.load = function (context, ...rest) {
    const send = () => load.call(this, context, ...rest);
    context.type === "level" ? heldReloads.push(send) : send();
  };
  window.sendHeldReloads = () => { prototype.load = load; heldReloads.forEach((send) => send()); };
}`

// holdRequestsScript is holdReloadsScript for the watch page.
const holdRequestsScript = `{
  const sendRequest = window.fetch;
  window.heldReloads = [];
  window.fetch = (url, options) => new Promise((resolve) => heldReloads.push(() => resolve(sendRequest(url, options))));
  window.sendHeldReloads = () => { window.fetch = sendRequest; heldReloads.forEach((send) => send()); };
}`

// waitForFrame waits until player shows the frame of expectedSeconds of encodeBrowserSegments, or a later one.
func waitForFrame(t testing.TB, player browserPlayer, expectedSeconds float64, timeout time.Duration) {
	t.Helper()
	window := &browserWindow{t: t, ctx: player.ctx}
	testwait.WaitUntil(t, timeout, func() error {
		if seconds := window.readFrameTime(); seconds < expectedSeconds {
			return fmt.Errorf("the player shows the frame of %.1f s, expected that of %.0f s or later", seconds, expectedSeconds)
		}
		return nil
	})
}

// Each player loads one playlist before the restore and its next one after the numbers have jumped.
func TestBrowserPlayersDoNotHangAtTheJumpOfARestore(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	segments := encodeBrowserSegments(t, 28, "160x90", "-c:a", "aac")
	key, backupPath := c.CreateKey("show"), filepath.Join(t.TempDir(), "backup.json")
	c.RunCommand("etcd", "backup", backupPath)
	pageBrowser, stockBrowser, rewindBrowser := startBrowser(t), startBrowser(t), startBrowser(t)
	publisher := publishVideo(t, c, "show", key, segments[:7])
	page := openBrowserPlayer(t, pageBrowser, c.DirectoryURLs[0]+"/watch/show")
	stock := openBrowserPlayer(t, stockBrowser, serveStockPlayer(t, c.DirectoryURLs[0]+"/hls/show/index.m3u8"))
	rewinding := openBrowserPlayer(t, rewindBrowser, serveStockPlayer(t, c.DirectoryURLs[0]+"/hls/show/rewind.m3u8"))
	// The status is "Live" only during the last segment, which can end while the other windows open.
	runInWindow(page.browserWindow, chromedp.Poll[bool](`document.querySelector("video").currentTime > 0`))
	page.runScript(holdRequestsScript)
	runInWindow(page.browserWindow, chromedp.Poll[bool](`heldReloads.length > 0`))
	for _, player := range []browserPlayer{stock, rewinding} {
		runInWindow(player.browserWindow, chromedp.Poll[bool](`document.querySelector("video").currentTime > 0`))
		player.runScript(holdReloadsScript)
		runInWindow(player.browserWindow, chromedp.Poll[bool](`heldReloads.length > 0`))
	}
	requireNoError(t, publisher.Close(t.Context()))

	c.KillNode("metadata-0")
	c.WipeDisk("metadata-0")
	c.RestartNodes("metadata-0")
	members := c.ListIDs(cluster.RoleServer, cluster.RoleDirectory)
	waitForHistoryLostGaugeOf(t, c, members, 1)
	c.RunCommand("etcd", "restore", backupPath)
	waitForHistoryLostGaugeOf(t, c, members, 0)
	publishVideo(t, c, "show", key, segments[7:])

	page.runScript(`meter.playedSeconds = 0; sendHeldReloads()`)
	stock.runScript(`sendHeldReloads()`)
	rewinding.runScript(`sendHeldReloads()`)
	waitForFrame(t, page, 26, progressTimeout)
	waitForFrame(t, stock, 26, progressTimeout)
	waitForFrame(t, rewinding, 16, 5*time.Second)
}
