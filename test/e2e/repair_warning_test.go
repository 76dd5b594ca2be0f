package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

func TestStatusWarnsWhileAWindowIsTooLargeForATimelyRepair(t *testing.T) {
	t.Parallel()
	const warningSeconds = 40
	c := testcluster.Start(t, testcluster.Options{Regions: 1, ServerCapacityMbps: 1})
	waitForWarning := func(expected bool) {
		t.Helper()
		testwait.WaitUntil(t, progressTimeout, func() error {
			for _, server := range c.ListNodes(cluster.RoleServer, cluster.AllRegions) {
				if seconds := readNodeMetric(t, server, "bitlark_node_repair_estimate_seconds"); (seconds > warningSeconds) != expected {
					return fmt.Errorf("repair estimate of %s = %g s, expected above %d s: %t", server.ID, seconds, warningSeconds, expected)
				}
			}
			if status := c.RunCommand("status"); strings.Contains(status, "a repair after the loss of one partner needs over 40s") != expected {
				return fmt.Errorf("expected the repair warning: %t, in:\n%s", expected, status)
			}
			return nil
		})
	}
	waitForUploadStatus(t, c, http.StatusCreated, "small", c.CreateKey("small"), "first", 0)
	waitForWarning(false)
	key := c.CreateKey("large")
	for index := range 6 { // 6 MB take 48 s at 1 Mbit/s.
		url := fmt.Sprintf("%s/v1/streams/large/broadcasts/first/segments/%d", c.DirectoryURLs[0], index)
		waitForStatus(t, http.StatusCreated, http.MethodPut, url, key, strings.Repeat("x", 1e6))
	}
	waitForWarning(true)
	c.RunCommand("takedown", "large")
	waitForWarning(false)
}
