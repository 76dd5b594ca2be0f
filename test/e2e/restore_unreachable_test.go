package e2e

import (
	"path/filepath"
	"testing"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/testkit/testcluster"
)

// No node of a new generation may call the segments of these holders expired, or number their uploads again.
func TestRestoreWaitsForHoldersThatSaveWithoutEtcd(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	holders, directEndpointFlag := c.ListIDs(cluster.RoleServer), "--etcd-endpoints="+c.GetFlag(etcdID, "client-url")
	endpointFlag, cutEtcdLink := startEtcdProxy(t, c)
	restartHolders := func(flag string) {
		for _, id := range holders {
			c.KillNode(id)
			c.SetFlags(id, flag)
		}
		c.RestartNodes(holders...)
	}
	restartHolders(endpointFlag)
	key, backupPath := c.CreateKey("chess"), filepath.Join(t.TempDir(), "backup.json")
	for _, id := range holders {
		repeatUpload(t, c.GetNode(id).URL, key, "a", 0)
	}
	c.RunCommand("etcd", "backup", backupPath)
	cutEtcdLink()
	c.KillNode(etcdID)
	c.WipeDisk(etcdID)
	c.RestartNodes(etcdID)
	missing := startUnfinishedRestore(t, c, backupPath, holders...)
	saved := repeatUpload(t, c.GetNode(holders[0]).URL, key, "a", 1)
	c.CheckCommandFails("still waits for "+missing, "etcd", "restore", directEndpointFlag, "--continue", "--remove-stopped="+missing)
	waitForHistoryLostGaugeOf(t, c, c.ListIDs(cluster.RoleDirectory), 1)
	for _, id := range holders {
		c.CheckCommandFails("stop it first", "remove", id)
	}
	restartHolders(directEndpointFlag)
	waitForHistoryLostGauge(t, c, 0)
	if actual := repeatUpload(t, c.DirectoryURLs[0], key, "a", 1); actual.Number != saved.Number {
		t.Errorf("retry = %+v, expected number %d", actual, saved.Number)
	}
}
