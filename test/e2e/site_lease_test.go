package e2e

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
	"bitlark.example/bitlark/internal/timeouts"
)

// The paused servers miss the takedown as partitioned ones would.
func TestTakedownThatAMajorityMissesIsUnconfirmedAndNamesThem(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Regions: 1, ServersPerRegion: 3})
	waitForUploadStatus(t, c, http.StatusCreated, "show", c.CreateKey("show"), "first", 0)
	backup := c.GetStream("show").Backup
	majority := slices.DeleteFunc(c.ListIDs(cluster.RoleServer), func(id string) bool { return id == backup })
	for _, id := range majority {
		c.SignalNode(id, syscall.SIGSTOP)
	}
	status, body, err := requestStatus(t.Context(), http.MethodDelete, c.DirectoryURLs[0]+"/v1/admin/streams/show", c.AdminToken, nil)
	for _, id := range majority {
		if status != http.StatusServiceUnavailable || !strings.Contains(string(body), id) {
			t.Errorf("takedown = %d %s %v, expected a 503 that names %s", status, body, err, id)
		}
		c.SignalNode(id, syscall.SIGCONT)
	}
	c.RunCommand("takedown", "show")
}

func TestRevocationsAreConfirmedAfterACrashOfBothHolders(t *testing.T) {
	t.Parallel()
	for name, revoke := range map[string]func(*testing.T, *testcluster.Cluster) error{
		"takedown": func(t *testing.T, c *testcluster.Cluster) error { return c.Admin.TakeDownStream(t.Context(), "show") },
		"rotation": func(t *testing.T, c *testcluster.Cluster) error {
			_, err := c.Admin.RotateKey(t.Context(), "show")
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, testcluster.Options{Regions: 1, ServersPerRegion: 4})
			waitForUploadStatus(t, c, http.StatusCreated, "show", c.CreateKey("show"), "first", 0)
			stream := c.GetStream("show")
			c.KillNode(stream.Owner)
			c.KillNode(stream.Backup)
			killedAt := time.Now()
			testwait.WaitUntil(t, progressTimeout, func() error { return revoke(t, c) })
			t.Logf("The %s was confirmed after %v.", name, time.Since(killedAt))
		})
	}
}

// One holder is partitioned during the takedown. The other servers stop together with etcd, which loses its data.
func TestRunningServerServesNoMissedTakedownAfterALossOfEtcd(t *testing.T) {
	t.Parallel()
	t.Run("confirmed", func(t *testing.T) {
		checkMissedTakedown(t, 3, func(c *testcluster.Cluster, stream string) { c.RunCommand("takedown", stream) })
	})
	t.Run("unconfirmed", func(t *testing.T) { // It is in force although one disk confirms nothing.
		checkMissedTakedown(t, 2, func(c *testcluster.Cluster, stream string) {
			c.CheckCommandFails(`["server-0-1"] have it on disk`, "takedown", stream)
		})
	})
}

// startStreamAtHolder saves one segment in new streams until server id is a holder of one, which it returns.
func startStreamAtHolder(t *testing.T, c *testcluster.Cluster, id string) (stream string) {
	streamCount := 0
	testwait.WaitUntil(t, progressTimeout, func() error {
		streamCount++
		stream = fmt.Sprint("show-", streamCount)
		waitForUploadStatus(t, c, http.StatusCreated, stream, c.CreateKey(stream), "first", 0)
		if status := c.GetStream(stream); status.Owner != id && status.Backup != id {
			return fmt.Errorf("the holders of %s are %s and %s, expected %s", stream, status.Owner, status.Backup, id)
		}
		return nil
	})
	return stream
}

func checkMissedTakedown(t *testing.T, serverCount int, takeDownStream func(c *testcluster.Cluster, stream string)) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Regions: 1, ServersPerRegion: serverCount})
	outdated := c.GetNode("server-0-0")
	informed := slices.DeleteFunc(c.ListIDs(cluster.RoleServer), func(id string) bool { return id == outdated.ID })
	peerAddress, etcdAddress, etcdTarget := c.AllocateAddress(), c.AllocateAddress(), strings.TrimPrefix(c.GetFlag(etcdID, "client-url"), "https://")
	cutPeerLink, cutEtcdLink := startSeverableProxy(t, peerAddress, c.GetFlag(outdated.ID, "peer-address")), startSeverableProxy(t, etcdAddress, etcdTarget)
	c.KillNode(outdated.ID)
	c.SetFlags(outdated.ID, "--peer-address="+peerAddress, "--etcd-endpoints=https://"+etcdAddress)
	c.RestartNodes(outdated.ID)
	stream := startStreamAtHolder(t, c, outdated.ID)
	segmentURL := outdated.URL + "/v1/streams/" + stream + "/segments/1"
	waitForSuccess(t, segmentURL)

	c.SignalNode(outdated.ID, syscall.SIGSTOP)
	cutPeerLink()
	cutEtcdLink()
	takeDownStream(c, stream)
	confirmedAt := time.Now()
	for _, id := range informed {
		c.KillNode(id)
	}
	c.KillNode(etcdID)
	c.WipeDisk(etcdID)
	c.RestartNodes(etcdID)
	startSeverableProxy(t, etcdAddress, etcdTarget)
	c.SignalNode(outdated.ID, syscall.SIGCONT)
	waitForHistoryLostGaugeOf(t, c, []string{outdated.ID}, 1)
	time.Sleep(time.Until(confirmedAt.Add(timeouts.FreshnessBound)))
	for range 4 {
		if status, body, _ := requestStatus(t.Context(), http.MethodGet, segmentURL, "", nil); status != http.StatusServiceUnavailable && status != http.StatusGone {
			t.Fatalf("segment 1 = %d %s, expected 503 or 410", status, body)
		}
	}
	c.RestartNodes(informed...)
	waitForStatus(t, http.StatusGone, http.MethodGet, segmentURL, "", "")
}
