package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/testcluster"
	"bitlark.example/bitlark/internal/testwait"
)

const historyLostMessage = "etcd was emptied, rolled back or restored"

// publishTexts uploads a whole broadcast, and returns the number of its last segment.
func publishTexts(t *testing.T, c *testcluster.Cluster, stream, key string, bodies ...string) (number uint64) {
	t.Helper()
	publisher, err := client.NewPublisher(client.PublisherOptions{URLs: c.DirectoryURLs, Stream: stream, Key: key})
	if err != nil {
		t.Fatal(err)
	}
	for _, body := range bodies {
		if number, err = publisher.PublishSegment(t.Context(), client.Segment{Body: []byte(body)}); err != nil {
			t.Fatal(err)
		}
	}
	if err := publisher.Close(t.Context()); err != nil {
		t.Fatal(err)
	}
	return number
}

func checkSegmentStatus(t *testing.T, c *testcluster.Cluster, stream string, number uint64, expected int) {
	t.Helper()
	if response, body := fetchURL(t, fmt.Sprintf("%s/v1/streams/%s/segments/%d", c.DirectoryURLs[0], stream, number)); response.StatusCode != expected {
		t.Errorf("segment %d of %s = %d %.200q, expected %d", number, stream, response.StatusCode, body, expected)
	}
}

func TestRestoreNeverReusesANumber(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	members, backupPath := c.ListIDs(cluster.RoleServer, cluster.RoleDirectory), filepath.Join(t.TempDir(), "backup.json")
	key := c.RunCommand("key", "old")
	publishTexts(t, c, "old", key, "before the backup")
	c.RunCommand("etcd", "backup", backupPath)
	c.CheckCommandFails("file exists", "etcd", "backup", backupPath)
	c.CheckCommandFails("stop all servers", "etcd", "restore", backupPath)

	// One stream advances after the backup and another is created. Both do so again after the
	// first restore, of which the same backup knows nothing either.
	oldNumber, newNumber := publishTexts(t, c, "old", key, "a", "b"), publishTexts(t, c, "new", c.CreateKey("new"), "a", "b")
	for round := range 2 {
		c.KillNode("metadata-0")
		c.WipeDisk("metadata-0")
		c.RestartNodes("metadata-0")
		testwait.WaitUntil(t, progressTimeout, func() error {
			if !strings.Contains(c.ReadLog("server-0-0"), historyLostMessage) {
				return fmt.Errorf("server-0-0 has not logged %q", historyLostMessage)
			}
			return nil
		})
		c.StopNodes("directory-0-0")
		for _, id := range c.ListIDs(cluster.RoleServer) {
			c.KillNode(id)
		}
		c.CheckCommandFails(historyLostMessage, c.GetNode("server-0-0").Argv[1:]...)
		c.RunCommand("etcd", "restore", backupPath)
		if round == 1 { // The numbers must not depend on the servers' disks either.
			c.WipeDisk("server-0-0")
			c.WipeDisk("server-0-1")
		}
		c.RestartNodes(members...)

		checkSegmentStatus(t, c, "old", oldNumber, http.StatusGone)
		nextOld, nextNew := publishTexts(t, c, "old", key, "c"), publishTexts(t, c, "new", c.CreateKey("new"), "c")
		if nextOld <= oldNumber || nextNew <= newNumber {
			t.Fatalf("restore %d: numbers %d and %d follow %d and %d", round, nextOld, nextNew, oldNumber, newNumber)
		}
		checkSegmentStatus(t, c, "old", oldNumber, http.StatusGone)
		checkSegmentStatus(t, c, "old", nextOld, http.StatusOK)
		oldNumber, newNumber = nextOld, nextNew
	}
	t.Run("stock players accept the high numbers", func(t *testing.T) {
		startDemoWithHistory(t, c, "video", 3)
		c.GetStream("video")
		entryURL := c.DirectoryURLs[0] + "/hls/video/index.m3u8"
		players, browser := startStockPlayers(t, entryURL), startBrowser(t)
		players["hls.js"] = openBrowserPlayer(t, browser, serveStockPlayer(t, entryURL))
		waitForPlayback(t, "after a restore", players, 8*time.Second) // Longer than the first playlist.
	})
}

func TestRolledBackEtcdIsRefused(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	key, dataDirectory, snapshot := c.CreateKey("chess"), c.GetNode("metadata-0").DataDir, filepath.Join(t.TempDir(), "snapshot")
	c.KillNode("metadata-0")
	if err := os.CopyFS(snapshot, os.DirFS(dataDirectory)); err != nil {
		t.Fatal(err)
	}
	c.RestartNodes("metadata-0")
	lastNumber := publishTexts(t, c, "chess", key, "a", "b")
	running := startBroadcast(t, c, "news", broadcastOptions{})
	viewer := startViewer(t, c.DirectoryURLs, "news", "")
	viewer.waitForMore(t, 1)

	c.KillNode("metadata-0")
	c.WipeDisk("metadata-0")
	if err := os.Rename(snapshot, dataDirectory); err != nil {
		t.Fatal(err)
	}
	c.RestartNodes("metadata-0")
	status, body, err := requestStatus(t.Context(), http.MethodPut, c.DirectoryURLs[0]+"/v1/streams/chess/broadcasts/second/segments/0", key, []byte("c"))
	if status != http.StatusServiceUnavailable {
		t.Errorf("upload against a rolled-back etcd = %d %s %v, expected 503", status, body, err)
	}
	checkViewersContinue(t, running, viewer)
	viewer.Stop()
	running.Stop()

	members := c.ListIDs(cluster.RoleServer, cluster.RoleDirectory)
	for _, id := range members {
		c.SignalNode(id, syscall.SIGINT)
		c.WaitForExit(id, progressTimeout)
	}
	c.CheckCommandFails(historyLostMessage, c.GetNode("server-0-0").Argv[1:]...)
	testwait.WaitUntil(t, progressTimeout, func() error { // The leases of the snapshot must expire.
		return c.NewCommand("etcd", "restore", "--without-backup").Run()
	})
	c.RestartNodes(members...)
	if number := publishTexts(t, c, "chess", key, "c"); number <= lastNumber {
		t.Errorf("number %d follows number %d", number, lastNumber)
	}
}

func TestEtcdMemberIsReplaced(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	key := c.CreateKey("chess")
	c.DefineNode("metadata-1", "metadata-0")
	_, initialCluster, _ := strings.Cut(c.RunCommand("etcd", "add-member", "metadata-1", c.GetFlag("metadata-1", "peer-url")), "initial-cluster: ")
	c.SetFlags("metadata-1", "--join-existing=true", "--initial-cluster="+initialCluster)
	c.RestartNodes("metadata-1")
	endpoints := "--etcd-endpoints=" + c.GetFlag("metadata-1", "client-url")
	testwait.WaitUntil(t, progressTimeout, func() error { // etcd first requires 5 s of stable connections.
		return c.NewCommand("etcd", "remove-member", "metadata-0", endpoints).Run()
	})
	c.WaitForExit("metadata-0", progressTimeout)
	if actual, expected := c.RunCommand("etcd", "members", endpoints), c.GetFlag("metadata-1", "peer-url")+" metadata-1"; actual != expected {
		t.Errorf("members = %q, expected %q", actual, expected)
	}
	members := c.ListIDs(cluster.RoleServer, cluster.RoleDirectory)
	for _, id := range members {
		c.KillNode(id)
		c.SetFlags(id, endpoints)
	}
	c.RestartNodes(members...)
	publishTexts(t, c, "chess", key, "a")
}
