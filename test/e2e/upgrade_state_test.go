package e2e

import (
	"net/http"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/testcluster"
)

// The last release writes the segment logs, the state files and a backup. Its etcd is then lost, so
// the work tree has only those files.
func TestStateFilesAndBackupOfTheLastReleaseOpen(t *testing.T) {
	t.Parallel()
	releasedPath := testcluster.BuildReleasedCommand(t, "cmd/bitlark")
	c, signedQuery := startPartlyPrivateCluster(t, releasedPath)
	runReleasedCommand := func(arguments ...string) {
		command := exec.CommandContext(t.Context(), releasedPath, arguments...)
		command.Env = c.NewCommand().Env
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%v: %v\n%s", command, err, output)
		}
	}
	keys := map[string]string{"running": c.CreateKey("running"), "removed": c.CreateKey("removed")}
	for stream, key := range keys {
		waitForUploadStatus(t, c, http.StatusCreated, stream, key, "first", 0)
	}
	runReleasedCommand("takedown", "removed")
	backupPath := filepath.Join(t.TempDir(), "backup.json")
	runReleasedCommand("etcd", "backup", backupPath)
	servers := []string{"server-0-0", "server-0-1"}
	for _, id := range servers {
		waitForStatus(t, http.StatusGone, http.MethodGet, c.GetNode(id).URL+"/v1/streams/removed/segments/1", "", "")
	}
	members := append([]string{etcdID, "directory-0-0"}, servers...)
	for _, id := range members {
		c.SignalNode(id, syscall.SIGINT)
	}
	for _, id := range members {
		c.WaitForExit(id, progressTimeout)
		c.SetBinaryPath(id, testcluster.GetBinaryPath("bitlark"))
	}
	c.WipeDisk(etcdID)
	c.SetFlags("directory-0-0", "--private-streams=", "--playback-secret-file=", "--id=replacement")
	c.RestartNodes(etcdID)
	c.RunCommand("etcd", "restore", backupPath)
	c.RestartNodes(members[1:]...)

	streamsURL := c.ListNodes(cluster.RoleDirectory, cluster.AllRegions)[0].URL + "/v1/streams/"
	waitForSuccess(t, streamsURL+"running/segments/1")
	waitForUploadStatus(t, c, http.StatusOK, "running", keys["running"], "first", 0)
	waitForUploadStatus(t, c, http.StatusCreated, "running", keys["running"], "first", 1)
	waitForStatus(t, http.StatusGone, http.MethodGet, streamsURL+"removed/segments/1", "", "")
	waitForUploadStatus(t, c, http.StatusUnauthorized, "removed", keys["removed"], "second", 0)
	checkUnsignedRequestsFail(t, c, "directory-0-0")
	waitForSuccess(t, streamsURL+"paid-1/segments/1"+signedQuery)
}
