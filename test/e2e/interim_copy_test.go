package e2e

import (
	"fmt"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

func TestWindowOutlastsTheLossOfBothHoldersInTurnWithoutEtcd(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	broadcast := startBroadcast(t, c, "chess", broadcastOptions{Interval: 100 * time.Millisecond})
	broadcast.waitForMore(t, 20)
	broadcast.Stop()
	holders, saved, metadataIDs := c.GetStream("chess"), broadcast.listEvents(), c.ListIDs(cluster.RoleMetadata)
	for _, id := range append(metadataIDs, holders.Owner) {
		c.KillNode(id)
	}
	lostAt := time.Now()
	testwait.WaitUntil(t, time.Minute, func() error {
		for _, node := range c.ListNodes(cluster.RoleServer, cluster.AllRegions) {
			if node.ID != holders.Owner && node.ID != holders.Backup && int(readNodeMetric(t, node, "bitlark_segmentlog_appended_entries_total")) >= len(saved) {
				return nil
			}
		}
		return fmt.Errorf("no third server has stored the %d segments", len(saved))
	})
	t.Logf("two copies again after %v", time.Since(lostAt))
	c.KillNode(holders.Backup)
	c.RestartNodes(metadataIDs...)
	checkWindow(t, c.DirectoryURLs[0], "chess", saved)
}
