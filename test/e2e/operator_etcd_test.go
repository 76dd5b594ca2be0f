package e2e

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

const historyLostMessage = "etcd is fenced"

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
			if strings.Count(c.ReadLog("server-0-0"), historyLostMessage) <= round {
				return fmt.Errorf("server-0-0 has not logged %q", historyLostMessage)
			}
			return nil
		})
		c.StopNodes("directory-0-0")
		for _, id := range c.ListIDs(cluster.RoleServer) {
			c.KillNode(id)
		}
		c.RunCommand("etcd", "restore", backupPath)
		if round == 1 { // The numbers must not depend on the servers' disks either.
			c.WipeDisk("server-0-0")
			c.WipeDisk("server-0-1")
		}
		c.RestartNodes(members...)
		waitForHistoryLostGauge(t, c, 0)

		checkOldSegment := func() {
			if round == 1 {
				checkSegmentStatus(t, c, "old", oldNumber, http.StatusServiceUnavailable)
			} else {
				checkWindow(t, c.DirectoryURLs[0], "old", []acknowledgement{{Number: oldNumber, Digest: sha256.Sum256([]byte("b")), AcknowledgedAt: time.Now()}})
			}
		}
		checkOldSegment()
		nextOld, nextNew := publishTexts(t, c, "old", key, "c"), publishTexts(t, c, "new", c.CreateKey("new"), "c")
		if nextOld <= oldNumber || nextNew <= newNumber {
			t.Fatalf("restore %d: numbers %d and %d follow %d and %d", round, nextOld, nextNew, oldNumber, newNumber)
		}
		checkOldSegment()
		checkSegmentStatus(t, c, "old", nextOld, http.StatusOK)
		oldNumber, newNumber = nextOld, nextNew
	}
	t.Run("stock players accept the high numbers", func(t *testing.T) {
		startDemoWithHistory(t, c, "video", 3)
		c.GetStream("video")
		entryURL := c.DirectoryURLs[0] + "/hls/video/index.m3u8"
		players, browser := startStockPlayers(t, entryURL), startBrowser(t)
		players["hls.js"] = openBrowserPlayer(t, browser, serveStockPlayer(t, entryURL))
		players["Chromium"] = openBrowserPlayer(t, browser, serveStockPlayer(t, entryURL)+"&native")
		waitForPlayback(t, "after a restore", players, 8*time.Second) // Longer than the first playlist.
	})
}

func addEtcdMember(t *testing.T, c *testcluster.Cluster, id string) {
	c.DefineNode(id, etcdID)
	var output []byte
	testwait.WaitUntil(t, progressTimeout, func() (err error) { // etcd first requires 5 s of stable connections.
		output, err = c.NewCommand("etcd", "add-member", id, c.GetFlag(id, "peer-url")).Output()
		return err
	})
	_, initialCluster, _ := strings.Cut(strings.TrimSpace(string(output)), "initial-cluster: ")
	c.SetFlags(id, "--join-existing=true", "--initial-cluster="+initialCluster)
	c.RestartNodes(id)
}

func restartWithEtcdEndpoints(c *testcluster.Cluster, endpoints string) {
	members := c.ListIDs(cluster.RoleServer, cluster.RoleDirectory)
	for _, id := range members {
		c.KillNode(id)
		c.SetFlags(id, "--etcd-endpoints="+endpoints)
	}
	c.RestartNodes(members...)
}

func TestEtcdMemberIsReplaced(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	key := c.CreateKey("chess")
	addEtcdMember(t, c, "metadata-1")
	endpoints := "--etcd-endpoints=" + c.GetFlag("metadata-1", "client-url")
	testwait.WaitUntil(t, progressTimeout, func() error { // etcd first requires 5 s of stable connections.
		return c.NewCommand("etcd", "remove-member", "metadata-0", endpoints).Run()
	})
	c.WaitForExit("metadata-0", progressTimeout)
	if actual, expected := c.RunCommand("etcd", "members", endpoints), c.GetFlag("metadata-1", "peer-url")+" metadata-1"; actual != expected {
		t.Errorf("members = %q, expected %q", actual, expected)
	}
	restartWithEtcdEndpoints(c, c.GetFlag("metadata-1", "client-url"))
	publishTexts(t, c, "chess", key, "a")
}
