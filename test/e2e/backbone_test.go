package e2e

import (
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"syscall"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

// relayTimeout covers several rounds of offers and of the planner's pages.
const relayTimeout = time.Minute

func waitForExplanation(t *testing.T, c *testcluster.Cluster, region, pattern string) {
	t.Helper()
	testwait.WaitUntil(t, relayTimeout, func() error {
		output, err := c.NewCommand("explain", "relayed", "--region="+region).CombinedOutput()
		if !regexp.MustCompile(pattern).Match(output) {
			return fmt.Errorf("bitlark explain printed %s, expected %q", output, pattern)
		}
		return err
	})
}

// The regions lie on a line. The owner is in region-0, and the backup in one of the next three.
func TestRegionPullsFromItsNeighborAndOutlastsIt(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Regions: 6, ServersPerRegion: 1, DirectoryFlags: []string{"--region-links=*=5000"}})
	broadcast := startBroadcast(t, c, "relayed", broadcastOptions{URLs: c.DirectoryURLs[:1]})
	waitForExplanation(t, c, "region-5", `owner server-0-0, .*\n\n.*\nregion-5 +0 +0 +0 +goes to server-5-0, which starts a replica\n$`)
	c.CheckCommandFails("expected one of region-0, region-1", "explain", "relayed", "--region=unknown")
	c.CheckCommandFails("offline", "explain", "unknown")

	startViewer(t, c.DirectoryURLs[4:5], "relayed", "region-4")
	viewer := startViewer(t, c.DirectoryURLs[5:], "relayed", "region-5")
	waitForExplanation(t, c, "region-5",
		`which has the stream\n\n.*\nserver-5-0 +region-5 +1 +first-viewer +\w+s +server-4-0 in region-4 +2 +current\n$`)
	testwait.WaitUntil(t, progressTimeout, func() error { return checkLinkTraffic(t, c) })
	metrics := waitForStatus(t, http.StatusOK, http.MethodGet, c.GetNode("server-4-0").URL+"/metrics", "", "")
	if pattern := `peer_sent_bytes_total\{class="copy",from_region="region-4",to_region="region-5"\} [1-9]`; !regexp.MustCompile(pattern).Match(metrics) {
		t.Errorf("the metrics of server-4-0 lack %q", pattern)
	}

	for _, id := range []string{"server-4-0", "directory-4-0"} {
		c.SignalNode(id, syscall.SIGSTOP)
		defer c.SignalNode(id, syscall.SIGCONT)
	}
	waitForExplanation(t, c, "region-5", `server-5-0 +region-5 +1 +first-viewer +\w+s +server-[0-3]-0 in region-[0-3] +1 +current`)
	checkViewersContinue(t, broadcast, viewer)
}

// checkLinkTraffic expects saves from the owner's region and copies from the relay's.
func checkLinkTraffic(t *testing.T, c *testcluster.Cluster) error {
	status, err := c.Admin.GetClusterStatus(t.Context())
	if err != nil {
		return err
	}
	for index, class := range map[int]api.TrafficClass{0: api.TrafficSave, 4: api.TrafficCopy} {
		region := status.Regions[index]
		if !region.Loss.IsCovered || !slices.ContainsFunc(region.Links, func(link api.LinkStatus) bool { return link.SentBps[class] > 0 && link.CapacityBps == 5e9 }) {
			return fmt.Errorf("%s has the links %+v and %+v, expected class %s on a link of 5 Gbit/s, and a covered loss", region.Name, region.Links, region.Loss, class)
		}
	}
	return nil
}
