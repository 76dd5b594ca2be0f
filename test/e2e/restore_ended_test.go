package e2e

import (
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"bitlark.example/bitlark/internal/jsonfile"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

// waitForStateFile waits until the file name of server id contains text, or until it does not.
func waitForStateFile(t *testing.T, c *testcluster.Cluster, id, name, text string, expected bool) {
	testwait.WaitUntil(t, progressTimeout, func() error {
		if content, err := os.ReadFile(filepath.Join(c.GetNode(id).DataDir, name)); strings.Contains(string(content), text) != expected {
			return fmt.Errorf("%s of %s = %q, expected it to contain %q: %v: %w", name, id, content, text, expected, err)
		}
		return nil
	})
}

// waitForHeldStream waits until the disk of server id has a record of stream, or lacks one.
func waitForHeldStream(t *testing.T, c *testcluster.Cluster, id, stream string, expected bool) {
	testwait.WaitUntil(t, progressTimeout, func() error {
		records, err := jsonfile.ReadLog[map[string]any](filepath.Join(c.GetNode(id).DataDir, "held-streams.log"))
		heldStreams := make(map[string]any)
		for _, changes := range records {
			maps.Copy(heldStreams, changes)
		}
		if actual := heldStreams[stream] != nil; err == nil && actual != expected {
			return fmt.Errorf("%s has a record of stream %q: %v, expected %v", id, stream, actual, expected)
		}
		return err
	})
}

func TestBroadcastStaysEndedAcrossATakedownAndARestore(t *testing.T) {
	for _, steps := range [][]string{
		{"takedown", "restore"},
		{"takedown", "restore", "takedown"},
		{"kill holders", "takedown", "restore", "start holders"},
		{"kill holders", "restore", "refused takedown", "start holders", "takedown"},
	} {
		t.Run(strings.Join(steps, ","), func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, testcluster.Options{Regions: 1, ServersPerRegion: 4})
			key, backupPath := c.CreateKey("show"), filepath.Join(t.TempDir(), "backup.json")
			c.RunCommand("etcd", "backup", backupPath)
			waitForUploadStatus(t, c, http.StatusCreated, "show", key, "ended", 0)
			stream := c.GetStream("show")
			var stoppedIDs []string
			for _, step := range steps {
				switch step {
				case "takedown":
					waitForStatus(t, http.StatusNoContent, http.MethodDelete, c.DirectoryURLs[0]+"/v1/admin/streams/show", c.AdminToken, "")
					for _, id := range []string{stream.Owner, stream.Backup} {
						waitForHeldStream(t, c, id, "show", stoppedIDs != nil)
					}
				case "refused takedown":
					waitForStatus(t, http.StatusServiceUnavailable, http.MethodDelete, c.DirectoryURLs[0]+"/v1/admin/streams/show", c.AdminToken, "")
				case "kill holders":
					stoppedIDs = []string{stream.Owner, stream.Backup}
					c.KillNode(stream.Owner)
					c.KillNode(stream.Backup)
				case "start holders":
					c.RestartNodes(stoppedIDs...)
					stoppedIDs = nil
					waitForHistoryLostGauge(t, c, 0)
				case "restore":
					runningIDs := listMembersExcept(c, stoppedIDs...)
					switchEtcdVolume(t, c, t.TempDir(), runningIDs, 1)
					c.RunCommand("etcd", "restore", backupPath)
					waitForHistoryLostGaugeOf(t, c, runningIDs, min(len(stoppedIDs), 1))
				}
			}
			key = c.CreateKey("show")
			waitForUploadStatus(t, c, http.StatusConflict, "show", key, "ended", 1)
			waitForUploadStatus(t, c, http.StatusCreated, "show", key, "next", 0)
		})
	}
}
