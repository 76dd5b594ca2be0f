package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

// waitForLostServers returns the lost servers of the minute of servedAt once all servers answer.
func waitForLostServers(t *testing.T, c *testcluster.Cluster, servedAt time.Time) []string {
	t.Helper()
	var usage client.MinuteUsage
	testwait.WaitUntil(t, progressTimeout, func() (err error) {
		if usage, err = c.Admin.GetUsage(t.Context(), servedAt); err != nil || usage.MissingServers != nil {
			return errors.Join(err, fmt.Errorf("usage = %+v, expected no missing server", usage))
		}
		return nil
	})
	return usage.LostServers
}

// The backup precedes all losses. One disk is replaced before the loss of etcd, and one together with it.
func TestUsageNamesAReplacedDiskAfterARestore(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Regions: 1, ServersPerRegion: 3})
	const wipedBefore, wipedDuring = "server-0-1", "server-0-2"
	servedAt, backupPath := time.Now(), filepath.Join(t.TempDir(), "backup.json")
	members := c.ListIDs(cluster.RoleServer, cluster.RoleDirectory)
	c.RunCommand("etcd", "backup", backupPath)
	c.StopNodes(wipedBefore)
	c.WipeDisk(wipedBefore)
	c.RestartNodes(wipedBefore)
	if actual := waitForLostServers(t, c, servedAt); !slices.Equal(actual, []string{wipedBefore}) {
		t.Fatalf("lost servers before the restore = %v, expected %s", actual, wipedBefore)
	}
	c.StopNodes(members...) // Only their disks retain the loss.
	c.KillNode(etcdID)
	c.WipeDisk(etcdID)
	c.WipeDisk(wipedDuring)
	c.RestartNodes(etcdID)
	c.RunCommand("etcd", "restore", backupPath)
	c.RestartNodes(members...)
	waitForHistoryLostGaugeOf(t, c, members, 0)
	if actual := waitForLostServers(t, c, servedAt); !slices.Contains(actual, wipedBefore) || !slices.Contains(actual, wipedDuring) {
		t.Errorf("lost servers = %v, expected %s and %s", actual, wipedBefore, wipedDuring)
	}
}

// The older copy has the state of a disk that refuses each write after a clean stop.
func TestUsageNamesAServerWhoseLastProcessHasStoredNothing(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Regions: 1, ServersPerRegion: 3})
	const id = "server-0-2"
	c.StopNodes(id)
	snapshot := t.TempDir()
	requireNoError(t, os.CopyFS(snapshot, os.DirFS(c.GetNode(id).DataDir)))
	c.RestartNodes(id)
	servedAt := time.Now()
	if actual := waitForLostServers(t, c, servedAt); actual != nil {
		t.Fatalf("lost servers after a clean restart = %v, expected none", actual)
	}
	c.KillNode(id)
	c.ReplaceDisk(id, snapshot)
	c.RestartNodes(id)
	testwait.WaitUntil(t, progressTimeout, func() error {
		if actual := waitForLostServers(t, c, servedAt); !slices.Equal(actual, []string{id}) {
			return fmt.Errorf("lost servers = %v, expected %s", actual, id)
		}
		return nil
	})
}
