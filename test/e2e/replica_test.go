package e2e

import (
	"fmt"
	"net/http"
	"syscall"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/testkit/testcluster"
)

// TestViewersOutliveTheSourceOfTheirReplica fails the first replica of a region, from which the
// other servers of that region copy. Their viewers must not notice.
func TestViewersOutliveTheSourceOfTheirReplica(t *testing.T) {
	for name, signal := range map[string]syscall.Signal{"killed": syscall.SIGKILL, "paused": syscall.SIGSTOP} {
		t.Run(name, func(t *testing.T) {
			c := testcluster.Start(t, testcluster.Options{Regions: 3, ServersPerRegion: 2})
			broadcast := startBroadcast(t, c, "chain", broadcastOptions{})
			status := c.GetStream(broadcast.Stream)
			var region string
			for index := range 3 {
				if candidate := fmt.Sprint("region-", index); candidate != c.GetNode(status.Owner).Region && candidate != c.GetNode(status.Backup).Region {
					region = candidate
				}
			}
			servers := c.ListNodes(cluster.RoleServer, region)
			source, subscriber := servers[0], servers[1]
			for _, server := range servers {
				// A server hosts a join that has been redirected, instead of sending it to the existing replica.
				waitForStatus(t, http.StatusOK, http.MethodGet, server.URL+"/v1/streams/"+broadcast.Stream+"/live?hops=1", "", "")
			}
			startViewer(t, []string{source.URL}, broadcast.Stream, region).waitForMore(t, 2)
			viewer := startViewer(t, []string{subscriber.URL}, broadcast.Stream, region)
			viewer.waitForMore(t, 2)
			if readNodeMetric(t, source, "bitlark_replica_copy_bits_per_second") == 0 {
				t.Fatalf("server %s has no subscriber, expected %s", source.ID, subscriber.ID)
			}

			deliveryCount := len(viewer.listEvents())
			c.SignalNode(source.ID, signal)
			if signal == syscall.SIGSTOP {
				defer c.SignalNode(source.ID, syscall.SIGCONT)
			}
			viewer.waitForMore(t, 12)

			deliveries := viewer.listEvents()[deliveryCount-1:]
			var longestInterval time.Duration
			for index, delivery := range deliveries[1:] {
				longestInterval = max(longestInterval, delivery.ReceivedAt.Sub(deliveries[index].ReceivedAt))
				if delivery.Server != subscriber.ID {
					t.Errorf("segment %d came from server %s, expected %s", delivery.Number, delivery.Server, subscriber.ID)
				}
			}
			t.Logf("longest interval between 500 ms segments: %v", longestInterval)
			viewer.checkNoSkipOrRetry(t, broadcast)
			if readNodeMetric(t, subscriber, "bitlark_replica_source_failures_total") == 0 {
				t.Errorf("server %s replaced no source", subscriber.ID)
			}
		})
	}
}
