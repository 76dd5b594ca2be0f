package e2e

import (
	"fmt"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/testkit/testcluster"
)

func TestPlayersContinueAtTheJumpAfterARestartOfBothHolders(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Regions: 3})
	startHLSEncoder(t, c.DirectoryURLs[0], "show", c.CreateKey("show"))
	waitForLiveStream(t, c, "show")
	status := c.GetStream("show")
	var entryURL string // That of a region without a holder, because these players stop with their server.
	for index, directoryURL := range c.DirectoryURLs {
		if region := fmt.Sprint("region-", index); region != c.GetNode(status.Owner).Region && region != c.GetNode(status.Backup).Region {
			entryURL = directoryURL + "/hls/show/index.m3u8"
		}
	}
	players := startStockPlayers(t, entryURL)
	waitForPlayback(t, "join", players, time.Second)

	c.KillNode(status.Owner)
	c.KillNode(status.Backup)
	c.RestartNodes(status.Owner, status.Backup)
	waitForPlayback(t, "jump", players, 10*time.Second) // No player buffers as much.
}
