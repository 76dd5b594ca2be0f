package e2e

import (
	"net/http"
	"syscall"
	"testing"
	"time"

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

func TestPausedOwnerFinishesItsSegmentAfterARestartOfEtcd(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	u := &partUploader{t: t, testBroadcast: &testBroadcast{Stream: "chess", Key: c.CreateKey("chess")}, baseURL: c.DirectoryURLs[0], broadcastID: "a"}
	u.saveParts(true)
	viewer := startViewer(t, c.DirectoryURLs, "chess", "region-1")
	u.waitForDelivery(viewer)
	u.saveParts(false)
	holders := c.GetStream("chess")
	c.SignalNode(holders.Owner, syscall.SIGSTOP)
	c.KillNode(holders.Backup)
	c.KillNode(etcdID)
	c.RestartNodes(etcdID)
	time.Sleep(1500 * time.Millisecond) // The pause exceeds the timeout of a partner.
	c.SignalNode(holders.Owner, syscall.SIGCONT)
	u.saveParts(true)
	openNumber := u.number
	u.saveParts(true)
	u.waitForDelivery(viewer)
	if openNumber != 2 || u.number <= openNumber+1 {
		t.Errorf("numbers = %d and %d, expected 2 and a jump", openNumber, u.number)
	}
	checkWindow(t, u.baseURL, "chess", u.listEvents())
	viewer.checkDeliveries(t, u.testBroadcast)
}
