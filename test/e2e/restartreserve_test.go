package e2e

import (
	"errors"
	"testing"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

func TestServerWithAnEmptyDiskAdmitsNewViewersOnlyIfADirectoryNodeRemembersIt(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Regions: 1, ServersPerRegion: 3})
	const remembered, forgotten, freeGauge = "server-0-1", "server-0-2", "bitlark_delivery_free_bps"
	restartWithEmptyDisk := func(id string, others ...string) {
		c.KillNode(id)
		c.WipeDisk(id)
		for _, other := range others {
			c.KillNode(other)
		}
		c.RestartNodes(append(others, id)...)
	}
	restartWithEmptyDisk(remembered)
	testwait.WaitUntil(t, progressTimeout/2, func() error {
		if readNodeMetric(t, c.GetNode(remembered), freeGauge) == 0 {
			return errors.New("a server that has had no viewer has no capacity for new ones")
		}
		return nil
	})
	restartWithEmptyDisk(forgotten, c.ListIDs(cluster.RoleDirectory)...)
	if actual := readNodeMetric(t, c.GetNode(forgotten), freeGauge); actual != 0 {
		t.Errorf("%s = %v although no node knows the server's former viewers, expected 0", freeGauge, actual)
	}
}
