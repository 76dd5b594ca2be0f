package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

func TestHolderThatMissedARestrictionServesNoSegmentAfterALossOfEtcd(t *testing.T) {
	for restriction, expectedStatus := range map[string]int{"takedown": http.StatusGone, "private stream": http.StatusForbidden} {
		t.Run(restriction+" before the restore", func(t *testing.T) { checkMissedRestriction(t, expectedStatus, false, false) })
		t.Run(restriction+" after the restore", func(t *testing.T) { checkMissedRestriction(t, expectedStatus, true, false) })
		t.Run(restriction+" after a second start", func(t *testing.T) { checkMissedRestriction(t, expectedStatus, true, true) })
	}
}

// startThreeHostCluster gives each server a loopback address of its own.
func startThreeHostCluster(t *testing.T) *testcluster.Cluster {
	c := testcluster.Start(t, testcluster.Options{Regions: 1, ServersPerRegion: 3})
	servers := c.ListIDs(cluster.RoleServer)
	for index, id := range servers {
		c.KillNode(id)
		address := strings.Replace(c.GetFlag(id, "peer-address"), "127.0.0.1", fmt.Sprint("127.0.0.", index+1), 1)
		c.SetFlags(id, "--peer-listen="+address, "--peer-address="+address)
	}
	c.RestartNodes(servers...)
	return c
}

func checkMissedRestriction(t *testing.T, expectedStatus int, isRestoredFirst, isRestartedTwice bool) {
	t.Parallel()
	c := startThreeHostCluster(t)
	key, backupPath := c.CreateKey("show"), filepath.Join(t.TempDir(), "backup.json")
	c.RunCommand("etcd", "backup", backupPath)
	waitForUploadStatus(t, c, http.StatusCreated, "show", key, "first", 0)
	waitForUploadStatus(t, c, http.StatusCreated, "public", c.CreateKey("public"), "first", 0)
	holder := c.GetNode(c.GetStream("show").Owner)
	otherServers := slices.DeleteFunc(c.ListIDs(cluster.RoleServer), func(id string) bool { return id == holder.ID })
	for _, id := range otherServers {
		waitForStateFile(t, c, holder.ID, "retained-history.json", c.GetFlag(id, "peer-address"), true)
	}
	c.KillNode(holder.ID)

	stateFileName, directoryID := "key-table.log", c.ListIDs(cluster.RoleDirectory)[0]
	if expectedStatus == http.StatusGone {
		c.RunCommand("takedown", "show")
	} else {
		secretPath := writeTestFile(t, filepath.Join(t.TempDir(), "secret"), "the-playback-secret")
		stateFileName = "private-streams.json"
		c.KillNode(directoryID)
		c.SetFlags(directoryID, "--private-streams=show", "--playback-secret-file="+secretPath)
		c.RestartNodes(directoryID)
	}
	for _, id := range otherServers {
		waitForStateFile(t, c, id, stateFileName, "show", true)
	}
	for _, id := range append([]string{etcdID, directoryID}, otherServers...) {
		c.KillNode(id)
	}
	c.WipeDisk(etcdID)
	c.RestartNodes(etcdID)
	if isRestoredFirst {
		c.RunCommand("etcd", "restore", backupPath)
	}

	c.RestartNodes(holder.ID)
	fetchStatus := func() int {
		status, _, _ := requestStatus(t.Context(), http.MethodGet, holder.URL+"/v1/streams/show/segments/1", "", nil)
		if status != 0 && status != http.StatusServiceUnavailable && status != expectedStatus { // The end of the restore restarts the server.
			t.Fatalf("segment 1 at %s = %d, expected 503 or %d", holder.ID, status, expectedStatus)
		}
		return status
	}
	for startedAt := time.Now(); time.Since(startedAt) < 3*time.Second; time.Sleep(100 * time.Millisecond) {
		fetchStatus()
	}

	if isRestartedTwice {
		startUnfinishedRestore(t, c, "--continue", otherServers...)
		c.KillNode(holder.ID)
		c.RestartNodes(otherServers...)
		waitForHistoryLostGaugeOf(t, c, otherServers, 0)
		c.RestartNodes(holder.ID)
	} else {
		c.RestartNodes(otherServers...)
	}
	testwait.WaitUntil(t, progressTimeout, func() error {
		if status := fetchStatus(); status != expectedStatus {
			return fmt.Errorf("segment 1 with all servers = %d, expected %d", status, expectedStatus)
		}
		return nil
	})
	waitForStatus(t, http.StatusOK, http.MethodGet, holder.URL+"/v1/streams/public/segments/1", "", "")
}

func TestTakedownThatOneStoppedServerHasOutlastsALossOfEtcd(t *testing.T) {
	for _, variant := range []string{"in the fence", "after the restore", "empty disk", "empty disk through the restore", "data-dir of 074a7c2"} {
		t.Run(variant, func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, testcluster.Options{Regions: 1, ServersPerRegion: 3})
			backupPath := filepath.Join(t.TempDir(), "backup.json")
			waitForUploadStatus(t, c, http.StatusCreated, "show", c.CreateKey("show"), "first", 0)
			c.RunCommand("etcd", "backup", backupPath)
			stream := c.GetStream("show")
			outdated := slices.DeleteFunc(c.ListIDs(cluster.RoleServer), func(id string) bool { return id == stream.Owner })
			for _, id := range outdated {
				waitForStateFile(t, c, id, "retained-history.json", stream.Owner, true)
			}
			for _, id := range outdated {
				c.KillNode(id)
			}
			// One server of three stores the takedown, and cannot confirm it.
			waitForStatus(t, http.StatusServiceUnavailable, http.MethodDelete, c.DirectoryURLs[0]+"/v1/admin/streams/show", c.AdminToken, "")
			for _, id := range append(c.ListIDs(cluster.RoleDirectory), etcdID, stream.Owner) {
				c.KillNode(id)
			}
			c.WipeDisk(etcdID)
			c.RestartNodes(etcdID)
			for _, id := range outdated {
				if strings.HasPrefix(variant, "empty disk") && id != stream.Backup {
					c.WipeDisk(id)
				} else if variant == "data-dir of 074a7c2" {
					if err := os.Remove(filepath.Join(c.GetFlag(id, "data-dir"), "retained-history.json")); err != nil {
						t.Fatal(err)
					}
				}
			}
			if variant == "after the restore" {
				c.RunCommand("etcd", "restore", backupPath)
			}
			c.RestartNodes(outdated...)
			if variant == "empty disk through the restore" {
				startUnfinishedRestore(t, c, backupPath, stream.Owner)
			}
			for _, id := range slices.Repeat(outdated, 2) {
				if status, _, _ := requestStatus(t.Context(), http.MethodGet, c.GetNode(id).URL+"/v1/streams/show/segments/1", "", nil); status != http.StatusServiceUnavailable {
					t.Fatalf("segment 1 at %s = %d, expected 503", id, status)
				}
			}
			c.RestartNodes(stream.Owner)
			for _, id := range outdated {
				waitForStatus(t, http.StatusGone, http.MethodGet, c.GetNode(id).URL+"/v1/streams/show/segments/1", "", "")
			}
		})
	}
}

func TestOnlyRemainingHostServesItsWindowAfterALossOfEtcd(t *testing.T) {
	t.Parallel()
	c := startThreeHostCluster(t)
	backupPath := filepath.Join(t.TempDir(), "backup.json")
	waitForUploadStatus(t, c, http.StatusCreated, "show", c.CreateKey("show"), "first", 0)
	c.RunCommand("etcd", "backup", backupPath)
	holder := c.GetNode(c.GetStream("show").Owner)
	otherServers := slices.DeleteFunc(c.ListIDs(cluster.RoleServer), func(id string) bool { return id == holder.ID })
	waitForSegmentStatus := func(expected int) {
		t.Helper()
		waitForStatus(t, expected, http.MethodGet, holder.URL+"/v1/streams/show/segments/1", "", "")
	}
	for _, id := range append([]string{etcdID}, otherServers...) {
		c.KillNode(id)
	}
	c.WipeDisk(etcdID)
	c.RestartNodes(etcdID)
	survivors := append(c.ListIDs(cluster.RoleDirectory), holder.ID)
	waitForHistoryLostGaugeOf(t, c, survivors, 1)
	waitForSegmentStatus(http.StatusOK)
	startUnfinishedRestore(t, c, backupPath, otherServers...)
	waitForSegmentStatus(http.StatusOK)

	c.KillNode(holder.ID)
	c.RestartNodes(holder.ID)
	waitForSegmentStatus(http.StatusServiceUnavailable)
	waitForServerState(t, c, holder.ID, api.NodeRecovering)
	if output := c.RunCommand("status"); !strings.Contains(output, "every former server") {
		t.Errorf("status has no warning about the recovery:\n%s", output)
	}
	if status, body, _ := requestStatus(t.Context(), http.MethodGet, c.GetNode(survivors[0]).URL+"/v1/streams/show/live", "", nil); strings.Contains(string(body), "awaits the other servers") {
		t.Errorf("a join was redirected to %s: %d %s", holder.ID, status, body)
	}
	for _, id := range otherServers {
		c.RunCommand("remove", id)
	}
	waitForStatus(t, http.StatusOK, http.MethodGet, holder.URL+"/healthz", "", "")
	waitForSegmentStatus(http.StatusOK)
}

func TestRecoveringServerFailsItsHealthCheckUntilEveryFormerServerHasReported(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Regions: 1, ServersPerRegion: 3})
	servers := c.ListIDs(cluster.RoleServer)
	restarted, running, stopped := c.GetNode(servers[0]), servers[1], servers[2]
	waitForStateFile(t, c, restarted.ID, "retained-history.json", stopped, true)
	c.KillNode(etcdID)
	c.KillNode(stopped)
	c.WipeDisk(etcdID)
	c.RestartNodes(etcdID)
	waitForHistoryLostGaugeOf(t, c, []string{restarted.ID, running}, 1)

	c.KillNode(restarted.ID)
	c.RestartNodes(restarted.ID)
	waitForServerState(t, c, restarted.ID, api.NodeRecovering)
	waitForStatus(t, http.StatusServiceUnavailable, http.MethodGet, restarted.URL+"/healthz", "", "")
	c.RestartNodes(stopped)
	waitForStatus(t, http.StatusOK, http.MethodGet, restarted.URL+"/healthz", "", "")
	waitForServerState(t, c, restarted.ID, api.NodeServing)
}

// Each server lacks a lease for an instant after etcd returns empty. Here one never gets it back.
func TestRecoveringServerFailsItsHealthCheckWhileAServerWithoutALeaseServes(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Regions: 1, ServersPerRegion: 2})
	servers := c.ListIDs(cluster.RoleServer)
	restarted, running := c.GetNode(servers[0]), servers[1]
	endpointFlag, cutEtcdLink := startEtcdProxy(t, c)
	c.KillNode(running)
	c.SetFlags(running, endpointFlag)
	c.RestartNodes(running)
	waitForStateFile(t, c, restarted.ID, "retained-history.json", running, true)
	cutEtcdLink()
	c.KillNode(etcdID)
	c.WipeDisk(etcdID)
	c.RestartNodes(etcdID)
	waitForHistoryLostGaugeOf(t, c, []string{restarted.ID}, 1)

	c.KillNode(restarted.ID)
	c.RestartNodes(restarted.ID)
	waitForServerState(t, c, restarted.ID, api.NodeRecovering)
	waitForStatus(t, http.StatusOK, http.MethodGet, c.GetNode(running).URL+"/healthz", "", "")
	if status, _, _ := requestStatus(t.Context(), http.MethodGet, restarted.URL+"/healthz", "", nil); status == http.StatusOK {
		t.Errorf("/healthz of %s = 200 while %s serves, expected 503", restarted.ID, running)
	}
}

func TestOrdinaryStartOfADistantServerAfterARestoreIsNoRecovery(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Regions: 1, ServersPerRegion: 2})
	backupPath, nodes, id := filepath.Join(t.TempDir(), "backup.json"), c.ListIDs(cluster.RoleServer, cluster.RoleDirectory), c.ListIDs(cluster.RoleServer)[0]
	c.RunCommand("etcd", "backup", backupPath)
	for _, stopped := range append([]string{etcdID}, nodes...) {
		c.KillNode(stopped)
	}
	c.WipeDisk(etcdID)
	c.RestartNodes(etcdID)
	c.RunCommand("etcd", "restore", backupPath)
	c.RestartNodes(nodes...)
	waitForStatus(t, http.StatusOK, http.MethodGet, c.GetNode(id).URL+"/healthz", "", "")
	c.KillNode(id)

	var delay atomic.Int64
	delay.Store(int64(400 * time.Millisecond))
	proxyAddress, logSize := c.AllocateAddress(), len(c.ReadLog(id))
	startDelayProxy(t, proxyAddress, strings.TrimPrefix(c.GetFlag(id, "etcd-endpoints"), "https://"), &delay)
	c.SetFlags(id, "--etcd-endpoints=https://"+proxyAddress)
	c.RestartNodes(id)
	waitForStatus(t, http.StatusOK, http.MethodGet, c.GetNode(id).URL+"/healthz", "", "")
	if log := c.ReadLog(id)[logSize:]; strings.Contains(log, "no playback until") {
		t.Errorf("%s has published a recovery without a loss of etcd's data:\n%s", id, log)
	}
}
