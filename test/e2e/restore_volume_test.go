package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/testkit/testcluster"
)

// switchEtcdVolume restarts etcd on volume, and waits for the expected historyLostGauge of runningIDs.
func switchEtcdVolume(t *testing.T, c *testcluster.Cluster, volume string, runningIDs []string, expected int) (previousVolume string) {
	c.KillNode(etcdID)
	previousVolume = t.TempDir()
	if err := os.CopyFS(previousVolume, os.DirFS(c.GetNode(etcdID).DataDir)); err != nil {
		t.Fatal(err)
	}
	c.ReplaceDisk(etcdID, volume)
	c.RestartNodes(etcdID)
	waitForHistoryLostGaugeOf(t, c, runningIDs, expected)
	return previousVolume
}

func listMembersExcept(c *testcluster.Cluster, excludedIDs ...string) []string {
	return slices.DeleteFunc(c.ListIDs(cluster.RoleServer, cluster.RoleDirectory), func(id string) bool { return slices.Contains(excludedIDs, id) })
}

func TestRestoreOnTheVolumeOfAnEarlierFenceKeepsTheNumberOfARetry(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Regions: 1, ServersPerRegion: 6})
	key, backupPath := c.CreateKey("chess"), filepath.Join(t.TempDir(), "backup.json")
	repeatUpload(t, c.DirectoryURLs[0], key, "a", 0)
	c.RunCommand("etcd", "backup", backupPath)
	formerOwner := c.GetStream("chess").Owner
	rightVolume := switchEtcdVolume(t, c, t.TempDir(), listMembersExcept(c), 1)
	repeatUpload(t, c.GetNode(formerOwner).URL, key, "a", 1)
	waitForStateFile(t, c, formerOwner, "held-streams.log", `"idle_number":2`, true) // The file is now from 5 s after the fence.
	c.KillNode(formerOwner)

	wrongVolume := switchEtcdVolume(t, c, rightVolume, listMembersExcept(c, formerOwner), 0)
	saved := repeatUpload(t, c.DirectoryURLs[0], key, "b", 0)
	holders := c.GetStream("chess")
	c.SignalNode(holders.Backup, syscall.SIGSTOP) // No failover follows.
	c.KillNode(holders.Owner)
	c.KillNode(holders.Backup)
	runningIDs := listMembersExcept(c, formerOwner, holders.Owner, holders.Backup)
	switchEtcdVolume(t, c, wrongVolume, runningIDs, 1)
	startUnfinishedRestore(t, c, backupPath, formerOwner, holders.Owner, holders.Backup)
	c.RestartNodes(formerOwner)
	for deadline := time.Now().Add(15 * time.Second); time.Now().Before(deadline); time.Sleep(time.Second) { // A jump takes 10 s.
		if actual := uploadShortSegment(t, c.GetNode(formerOwner).URL, key, "b", 0); actual.Status != http.StatusServiceUnavailable {
			t.Fatalf("retry without its holders = %+v, expected 503", actual)
		}
	}
	c.RestartNodes(holders.Owner, holders.Backup)
	waitForHistoryLostGauge(t, c, 0)
	if actual := repeatUpload(t, c.DirectoryURLs[0], key, "b", 0); actual.Number != saved.Number {
		t.Errorf("retry = %+v, expected number %d", actual, saved.Number)
	}
}

func TestBroadcastSavesWhileARestoreWaitsForAStoppedServer(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Regions: 1, ServersPerRegion: 3})
	key, backupPath := c.CreateKey("chess"), filepath.Join(t.TempDir(), "backup.json")
	repeatUpload(t, c.DirectoryURLs[0], key, "a", 0)
	c.RunCommand("etcd", "backup", backupPath)
	holders := c.GetStream("chess")
	stoppedID := slices.DeleteFunc(c.ListIDs(cluster.RoleServer), func(id string) bool { return id == holders.Owner || id == holders.Backup })[0]
	c.KillNode(stoppedID)
	switchEtcdVolume(t, c, t.TempDir(), listMembersExcept(c, stoppedID), 1)
	startUnfinishedRestore(t, c, backupPath, stoppedID)
	if actual := repeatUpload(t, c.DirectoryURLs[0], key, "a", 1); actual.Number != 2 {
		t.Errorf("upload during the restore = %+v, expected number 2", actual)
	}
	if output := c.RunCommand("etcd", "restore", "--continue", "--remove-stopped="+stoppedID); !strings.Contains(output, "The restore has finished") {
		t.Fatalf("output after the removal = %q, expected the end of the restore", output)
	}
	waitForHistoryLostGaugeOf(t, c, listMembersExcept(c, stoppedID), 0)
	if actual := repeatUpload(t, c.DirectoryURLs[0], key, "a", 2); actual.Number <= 3 {
		t.Errorf("upload = %+v, expected a number of the new generation", actual)
	}
}
