package e2e

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/testkit/knownissue"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

func TestUsageNamesAReplacedDiskAfterARestore(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Regions: 1, ServersPerRegion: 3})
	const wiped = "server-0-2"
	servedAt, backupPath := time.Now(), filepath.Join(t.TempDir(), "backup.json")
	members := c.ListIDs(cluster.RoleServer, cluster.RoleDirectory)
	c.StopNodes(wiped)
	c.WipeDisk(wiped)
	c.RestartNodes(wiped)
	var usage client.MinuteUsage
	waitForUsage := func(expectsLoss bool) {
		testwait.WaitUntil(t, progressTimeout, func() (err error) {
			if usage, err = c.Admin.GetUsage(t.Context(), servedAt); err != nil || usage.MissingServers != nil || expectsLoss && usage.LostServers == nil {
				return errors.Join(err, fmt.Errorf("usage = %+v, expected no missing server, and a lost one = %t", usage, expectsLoss))
			}
			return nil
		})
	}
	waitForUsage(true)
	c.RunCommand("etcd", "backup", backupPath)
	c.KillNode(etcdID)
	c.WipeDisk(etcdID)
	c.RestartNodes(etcdID)
	waitForHistoryLostGaugeOf(t, c, members, 1)
	c.RunCommand("etcd", "restore", backupPath)
	waitForHistoryLostGaugeOf(t, c, members, 0)
	waitForUsage(false)
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if !slices.Contains(usage.LostServers, wiped) {
			t.Errorf("usage = %+v, expected the lost server %s", usage, wiped)
		}
	})
}
