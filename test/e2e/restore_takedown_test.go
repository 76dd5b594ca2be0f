package e2e

import (
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/knownissue"
	"bitlark.example/bitlark/internal/testcluster"
)

func TestHolderThatMissedARestrictionServesNoSegmentAfterALossOfEtcd(t *testing.T) {
	for restriction, expectedStatus := range map[string]int{"takedown": http.StatusGone, "private stream": http.StatusForbidden} {
		t.Run(restriction+" before the restore", func(t *testing.T) { checkMissedRestriction(t, expectedStatus, false) })
		t.Run(restriction+" after the restore", func(t *testing.T) { checkMissedRestriction(t, expectedStatus, true) })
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

func checkMissedRestriction(t *testing.T, expectedStatus int, isRestoredFirst bool) {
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

	stateFileName, directoryID := "takedowns.json", c.ListIDs(cluster.RoleDirectory)[0]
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
	fetchStatus := func(t testing.TB) int {
		status, _, _ := requestStatus(t.Context(), http.MethodGet, holder.URL+"/v1/streams/show/segments/1", "", nil)
		if status != http.StatusServiceUnavailable && status != expectedStatus {
			t.Fatalf("segment 1 at %s = %d, expected 503 or %d", holder.ID, status, expectedStatus)
		}
		return status
	}
	knownissue.ExpectFailure(t, func(t testing.TB) {
		for startedAt := time.Now(); time.Since(startedAt) < 3*time.Second; time.Sleep(100 * time.Millisecond) {
			fetchStatus(t)
		}
	})
}
