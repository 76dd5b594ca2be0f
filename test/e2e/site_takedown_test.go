package e2e

import (
	"errors"
	"fmt"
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
	"bitlark.example/bitlark/internal/testkit/testwait"
	"bitlark.example/bitlark/internal/timeouts"
)

// waitForStatus repeats a request until it has the expected status, and returns that body.
func waitForStatus(t *testing.T, expected int, method, url, key, body string) (content []byte) {
	t.Helper()
	testwait.WaitUntil(t, progressTimeout, func() (err error) {
		var status int
		if status, content, err = requestStatus(t.Context(), method, url, key, []byte(body)); status != expected {
			return errors.Join(fmt.Errorf("%s %s = %d %.200q, expected %d", method, url, status, content, expected), err)
		}
		return nil
	})
	return content
}

// openMediaPlaylist returns the URL of the media playlist that entryURL leads to.
func openMediaPlaylist(t *testing.T, entryURL string) string {
	t.Helper()
	lines := strings.Fields(string(waitForStatus(t, http.StatusOK, http.MethodGet, entryURL, "", "")))
	urls := slices.DeleteFunc(lines, func(line string) bool { return strings.HasPrefix(line, "#") })
	return urls[len(urls)-1]
}

func waitForUploadStatus(t *testing.T, c *testcluster.Cluster, expected int, stream, key, broadcastID string, index int) {
	t.Helper()
	waitForStatus(t, expected, http.MethodPut, fmt.Sprintf("%s/v1/streams/%s/broadcasts/%s/segments/%d", c.DirectoryURLs[0], stream, broadcastID, index), key, "content")
}

func TestTakedownEndsEveryKindOfPlayback(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	other, key := startBroadcast(t, c, "other", broadcastOptions{}), c.CreateKey("show")
	otherViewer := startViewer(t, c.DirectoryURLs, "other", "")
	for index := range 3 {
		waitForUploadStatus(t, c, http.StatusCreated, "show", key, "first", index)
	}
	var playbackURLs, segmentURLs []string
	for _, id := range c.ListIDs(cluster.RoleServer, cluster.RoleDirectory) {
		liveURL, entryURL := c.GetNode(id).URL+"/v1/streams/show/live?hops=1", c.GetNode(id).URL+"/hls/show/rewind.m3u8?hops=1"
		playlistURL := openMediaPlaylist(t, entryURL)
		response, _ := fetchURL(t, liveURL)
		nextURL, _, _ := strings.Cut(strings.TrimPrefix(response.Header.Get("Link"), "<"), ">")
		playbackURLs = append(playbackURLs, nextURL, playlistURL, liveURL, entryURL)
		segmentURLs = append(segmentURLs, c.GetNode(id).URL+"/v1/streams/show/segments/3", strings.Replace(playlistURL, "media.m3u8", "3.ts", 1))
	}

	adminURL := c.DirectoryURLs[0] + "/v1/admin/streams/"
	waitForStatus(t, http.StatusUnauthorized, http.MethodDelete, adminURL+"show", key, "")
	waitForStatus(t, http.StatusBadRequest, http.MethodDelete, adminURL+"sh.ow", c.AdminToken, "")
	waitForStatus(t, http.StatusNoContent, http.MethodDelete, adminURL+"never-live", c.AdminToken, "")
	waitForUploadStatus(t, c, http.StatusCreated, "never-live", c.CreateKey("never-live"), "first", 0)
	c.RunCommand("takedown", "SHOW")
	deadline := time.Now().Add(timeouts.FreshnessBound)
	// checkGone accepts 404 and 410, which depend on whether the viewer's slot has expired.
	checkGone := func(urls ...string) {
		t.Helper()
		for _, url := range urls {
			testwait.WaitUntil(t, progressTimeout, func() error {
				isDue := time.Now().After(deadline)
				status, body, _ := requestStatus(t.Context(), http.MethodGet, url, "", nil)
				if status/100 == 2 && isDue {
					t.Fatalf("GET %s = %d %.100q after the takedown", url, status, body)
				} else if status != http.StatusNotFound && status != http.StatusGone {
					return fmt.Errorf("GET %s = %d %.200q, expected 404 or 410", url, status, body)
				}
				return nil
			})
		}
	}
	checkGone(playbackURLs...)
	checkGone(segmentURLs...)
	waitForUploadStatus(t, c, http.StatusUnauthorized, "show", key, "first", 3)
	checkViewersContinue(t, other, otherViewer)
	otherViewer.Stop()
	other.Stop()

	t.Log("A new key permits a new broadcast, and restores nothing of the old one.")
	key = c.CreateKey("show")
	waitForUploadStatus(t, c, http.StatusConflict, "show", key, "first", 3)
	second := startBroadcast(t, c, "show", broadcastOptions{Key: key})
	saved := second.listEvents()[0]
	for _, server := range c.ListNodes(cluster.RoleServer, cluster.AllRegions) {
		if body := waitForStatus(t, http.StatusOK, http.MethodGet, server.URL+"/v1/streams/show/live?hops=1", "", ""); string(body) == "content" || saved.Number <= 3 {
			t.Errorf("server %s sent %.20q, and the new broadcast began at number %d; expected new content above number 3", server.ID, body, saved.Number)
		}
		checkWindow(t, server.URL, "show", []acknowledgement{saved})
	}
	checkGone(segmentURLs...)
	second.Stop()

	t.Log("A stopped owner and a paused backup learn of a takedown when they return.")
	status, err := c.Admin.GetStream(t.Context(), "show")
	if err != nil {
		t.Fatal(err)
	}
	c.SignalNode(status.Backup, syscall.SIGSTOP)
	c.KillNode(status.Owner)
	// No holder can confirm it, so it gets 503 until the owner's lease has ended. That can outlast one command.
	killedAt := time.Now()
	testwait.WaitUntil(t, progressTimeout, func() error { return c.Admin.TakeDownStream(t.Context(), "show") })
	t.Logf("The takedown was confirmed after %v.", time.Since(killedAt))
	c.SignalNode(status.Backup, syscall.SIGCONT)
	resumedAt := time.Now()
	c.RestartNodes(status.Owner)
	deadline = time.Time{}
	checkGone(fmt.Sprintf("%s/v1/streams/show/segments/%d", c.GetNode(status.Owner).URL, saved.Number))
	deadline = resumedAt.Add(timeouts.FreshnessBound)
	checkGone(fmt.Sprintf("%s/v1/streams/show/segments/%d", c.GetNode(status.Backup).URL, saved.Number))
	checkGone(playbackURLs...)

	c.KillNode(c.ListIDs(cluster.RoleMetadata)[0])
	waitForStatus(t, http.StatusServiceUnavailable, http.MethodDelete, adminURL+"other", c.AdminToken, "")
}

func TestTakedownOutlastsALossOfEtcdData(t *testing.T) {
	t.Run("running servers", func(t *testing.T) { checkTakedownAfterEtcdLoss(t, false) })
	t.Run("restarted servers", func(t *testing.T) { checkTakedownAfterEtcdLoss(t, true) })
}

func checkTakedownAfterEtcdLoss(t *testing.T, restartsServers bool) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	key, backupPath := c.CreateKey("show"), filepath.Join(t.TempDir(), "backup.json")
	for index := range 3 {
		waitForUploadStatus(t, c, http.StatusCreated, "show", key, "first", index)
	}
	waitForUploadStatus(t, c, http.StatusCreated, "reinstated", c.CreateKey("reinstated"), "first", 0)
	c.RunCommand("takedown", "reinstated")
	reinstatedKey := c.CreateKey("reinstated")
	c.RunCommand("etcd", "backup", backupPath)
	snapshot := c.CopyDisk(etcdID)
	c.RunCommand("takedown", "show")
	for _, server := range c.ListNodes(cluster.RoleServer, cluster.AllRegions) {
		waitForStatus(t, http.StatusGone, http.MethodGet, server.URL+"/v1/streams/show/segments/2", "", "")
	}
	// This entry keeps the log files that also have the deleted segments.
	waitForUploadStatus(t, c, http.StatusCreated, "reinstated", reinstatedKey, "second", 0)

	stoppedIDs := []string{etcdID}
	if restartsServers {
		for _, server := range c.ListNodes(cluster.RoleServer, cluster.AllRegions) {
			testwait.WaitUntil(t, progressTimeout, func() error {
				if content, err := os.ReadFile(filepath.Join(server.DataDir, "key-table.log")); !strings.Contains(string(content), "show") {
					return fmt.Errorf("server %s has not stored the takedown: %w", server.ID, err)
				}
				return nil
			})
			stoppedIDs = append(stoppedIDs, server.ID)
		}
	}
	for _, id := range stoppedIDs {
		c.KillNode(id)
	}
	c.ReplaceDisk(etcdID, snapshot)
	c.RestartNodes(stoppedIDs...)
	checkSegmentStatus(t, c, "show", 2, http.StatusGone)
	restoreFencedEtcd(t, c, backupPath)
	waitForUploadStatus(t, c, http.StatusCreated, "reinstated", reinstatedKey, "second", 1)
	waitForUploadStatus(t, c, http.StatusUnauthorized, "show", key, "second", 0)
	checkSegmentStatus(t, c, "show", 2, http.StatusGone)
}
