package e2e

import (
	"net/http"
	"testing"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/testcluster"
)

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
	c.RunCommand("etcd", "restore", "--without-backup")
	waitForHistoryLostGaugeOf(t, c, survivors, 0)

	waitForStatus(t, http.StatusServiceUnavailable, http.MethodGet, c.DirectoryURLs[0]+"/v1/streams/chess/live", "", "")
	for _, url := range []string{listURL, listURL + "/chess/health"} {
		waitForStatus(t, http.StatusServiceUnavailable, http.MethodGet, url, c.AdminToken, "")
	}
	for range 5 {
		if actual := uploadShortSegment(t, c.DirectoryURLs[0], key, "a", 0); actual.Status != http.StatusServiceUnavailable {
			t.Fatalf("retry without its holders = %+v, expected 503", actual)
		}
	}
	c.RestartNodes(holders.Owner)
	c.RunCommand("remove", holders.Backup)
	if actual := repeatUpload(t, c.DirectoryURLs[0], key, "a", 0); actual.Number != saved.Number {
		t.Errorf("retry = %+v, expected number %d", actual, saved.Number)
	}
	waitForStatus(t, http.StatusOK, http.MethodGet, listURL, c.AdminToken, "")
}
