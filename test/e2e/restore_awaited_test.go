package e2e

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

// startUnfinishedRestore runs the restore command with argument, and requires that it names exactly missingIDs. It returns their list.
func startUnfinishedRestore(t *testing.T, c *testcluster.Cluster, argument string, missingIDs ...string) string {
	t.Helper()
	missing := strings.Join(slices.Sorted(slices.Values(missingIDs)), ",")
	output := c.RunCommand("etcd", "restore", "--etcd-endpoints="+c.GetFlag(etcdID, "client-url"), argument)
	if !strings.Contains(output, "has NOT finished") || !strings.Contains(output, "\n"+missing+"\n") {
		t.Fatalf("output of the restore = %q, expected it to wait for %s", output, missing)
	}
	return missing
}

func TestRestoreWithoutABackupWaitsForStoppedServers(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Regions: 1, ServersPerRegion: 4})
	key := c.CreateKey("chess") // The directory node writes it back.
	saved := repeatUpload(t, c.DirectoryURLs[0], key, "a", 0)
	holders := c.GetStream("chess")
	for _, id := range []string{etcdID, holders.Owner, holders.Backup} {
		c.KillNode(id)
	}
	c.WipeDisk(etcdID)
	c.RestartNodes(etcdID)
	var survivors []string
	for _, id := range c.ListIDs(cluster.RoleServer, cluster.RoleDirectory) {
		if id != holders.Owner && id != holders.Backup {
			survivors = append(survivors, id)
		}
	}
	waitForHistoryLostGaugeOf(t, c, survivors, 1)
	listURL := c.DirectoryURLs[0] + "/v1/admin/streams"
	waitForStatus(t, http.StatusServiceUnavailable, http.MethodGet, listURL, c.AdminToken, "")
	missing := startUnfinishedRestore(t, c, "--without-backup", holders.Owner, holders.Backup)
	testwait.WaitUntil(t, progressTimeout, func() error {
		_, upload, _ := requestStatus(t.Context(), http.MethodPut, c.DirectoryURLs[0]+"/v1/streams/new/broadcasts/a/segments/0", key, []byte("x"))
		_, join, _ := requestStatus(t.Context(), http.MethodGet, c.DirectoryURLs[0]+"/v1/streams/new/live", "", nil)
		for _, answer := range []string{c.RunCommand("status"), string(upload), string(join)} {
			if !strings.Contains(answer, "no report from "+missing+": start each, or run `bitlark remove") {
				return fmt.Errorf("%q does not name %s and the operator's step", answer, missing)
			}
		}
		return nil
	})

	waitForStatus(t, http.StatusServiceUnavailable, http.MethodGet, c.DirectoryURLs[0]+"/v1/streams/chess/live", "", "")
	for _, url := range []string{listURL, listURL + "/unknown/health"} { // The directory node still knows "chess" as live.
		waitForStatus(t, http.StatusServiceUnavailable, http.MethodGet, url, c.AdminToken, "")
	}
	for range 5 {
		if actual := uploadShortSegment(t, c.DirectoryURLs[0], key, "a", 0); actual.Status != http.StatusServiceUnavailable {
			t.Fatalf("retry without its holders = %+v, expected 503", actual)
		}
	}
	c.RestartNodes(holders.Owner)
	c.CheckCommandFails("holds its etcd lease", "etcd", "restore", "--continue", "--remove-stopped="+missing)
	c.CheckCommandFails("no former server has that id", "etcd", "restore", "--continue", "--remove-stopped=misspelled,"+holders.Backup)
	startUnfinishedRestore(t, c, "--continue", holders.Backup) // The refused commands have removed nothing.
	c.RunCommand("remove", holders.Backup)
	waitForHistoryLostGaugeOf(t, c, append(survivors, holders.Owner), 0)
	if actual := repeatUpload(t, c.DirectoryURLs[0], key, "a", 0); actual.Number != saved.Number {
		t.Errorf("retry = %+v, expected number %d", actual, saved.Number)
	}
	waitForStatus(t, http.StatusOK, http.MethodGet, listURL, c.AdminToken, "")
}
