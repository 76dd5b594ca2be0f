package e2e

import (
	"fmt"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

func countServingReplicas(c *testcluster.Cluster, stream string) (replicaCount int) {
	status := c.GetStream(stream)
	for _, replica := range status.Replicas {
		if replica.ViewerCount > 0 || (replica.Server != status.Owner && replica.Server != status.Backup) {
			replicaCount++
		}
	}
	return replicaCount
}

func TestReplicasFollowTheAudience(t *testing.T) {
	// Each server has room for 17 viewers, so 60 viewers of one region need 4 servers and must spill.
	c := testcluster.Start(t, testcluster.Options{Regions: 2, ServersPerRegion: 3, ServerCapacityMbps: 20})
	broadcast := startBroadcast(t, c, "raided", broadcastOptions{Interval: time.Second})
	viewers := make([]*testViewer, 60)
	for index := range viewers {
		viewers[index] = startViewer(t, c.DirectoryURLs, "raided", "region-1")
	}
	testwait.WaitUntil(t, progressTimeout, func() error {
		for index, viewer := range viewers {
			if count := len(viewer.listEvents()); count < 3 {
				return fmt.Errorf("viewer %d has %d deliveries, expected 3", index, count)
			}
		}
		return nil
	})
	if count := countServingReplicas(c, "raided"); count < 4 {
		t.Errorf("%d replicas serve 60 viewers, expected at least 4", count)
	}
	for _, viewer := range viewers {
		viewer.Stop()
		if skippedCount := viewer.checkDeliveries(t, broadcast); skippedCount != 0 {
			t.Errorf("viewer skipped %d segments without a fault", skippedCount)
		}
		if err := viewer.Viewer.Close(t.Context()); err != nil {
			t.Error(err)
		}
	}
	testwait.WaitUntil(t, time.Minute, func() error {
		if count := countServingReplicas(c, "raided"); count > 0 {
			return fmt.Errorf("%d replicas remain without viewers", count)
		}
		return nil
	})
}
