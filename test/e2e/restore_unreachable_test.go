package e2e

import (
	"fmt"
	"net/http"
	"path/filepath"
	"testing"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/testcluster"
	"bitlark.example/bitlark/internal/testwait"
)

// The other nodes take these servers for stopped, and call their segments expired 315 s after the restore.
func TestHoldersWithoutEtcdStopSavingAfterARestore(t *testing.T) {
	t.Parallel()
	checkHoldersStopAfterRestore(t, func(*testcluster.Cluster) {}, func(*testcluster.Cluster) {})
}

// The holders' roster has no address at which a node of the new generation answers.
func TestHoldersWithoutEtcdLearnOfARestoreOnOtherAddresses(t *testing.T) {
	t.Parallel()
	checkHoldersStopAfterRestore(t, func(c *testcluster.Cluster) {
		for _, id := range c.ListIDs(cluster.RoleDirectory) {
			c.KillNode(id)
			address := c.AllocateAddress()
			c.SetFlags(id, "--peer-listen="+address, "--peer-address="+address)
		}
	}, func(c *testcluster.Cluster) { c.RestartNodes(c.ListIDs(cluster.RoleDirectory)...) })
}

func checkHoldersStopAfterRestore(t *testing.T, beforeRestore, afterRestore func(*testcluster.Cluster)) {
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
	saved := repeatUpload(t, c.GetNode(holders[0]).URL, key, "a", 1)
	beforeRestore(c)
	c.RunCommand("etcd", "restore", directEndpointFlag, backupPath)
	afterRestore(c)

	for _, id := range holders {
		testwait.WaitUntil(t, progressTimeout, func() error {
			if status, _, err := requestStatus(t.Context(), http.MethodGet, c.GetNode(id).URL+"/healthz", "", nil); err == nil {
				return fmt.Errorf("server %s answers %d, expected it to wait for the restored etcd", id, status)
			}
			return nil
		})
	}
	waitForHistoryLostGaugeOf(t, c, c.ListIDs(cluster.RoleDirectory), 0)
	for _, id := range holders {
		c.CheckCommandFails("stop it first", "remove", id)
	}
	restartHolders(directEndpointFlag)
	if actual := repeatUpload(t, c.DirectoryURLs[0], key, "a", 1); actual.Number != saved.Number {
		t.Errorf("retry = %+v, expected number %d", actual, saved.Number)
	}
}
