package e2e

import (
	"net/http"
	"testing"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/testkit/testcluster"
)

// No node has evidence of the rollback, so none fences etcd.
func TestUndetectedRollbackOfEtcdReusesNoNumber(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	key, ids := c.CreateKey("chess"), append(c.ListIDs(cluster.RoleServer, cluster.RoleDirectory), etcdID)
	image := c.CopyDisk(etcdID)
	lastNumber := publishTexts(t, c, "chess", key, "a")
	if lastNumber != 1 {
		t.Fatalf("first number of a new cluster = %d, expected 1", lastNumber)
	}
	for range 2 {
		for _, id := range ids {
			c.KillNode(id)
		}
		for _, id := range c.ListIDs(cluster.RoleServer) {
			c.WipeDisk(id)
		}
		c.ReplaceDisk(etcdID, image)
		c.RestartNodes(ids...)
		number := publishTexts(t, c, "chess", key, "b")
		if number <= lastNumber {
			t.Fatalf("number %d follows number %d", number, lastNumber)
		}
		checkSegmentStatus(t, c, "chess", number, http.StatusOK)
		lastNumber = number
	}
}
