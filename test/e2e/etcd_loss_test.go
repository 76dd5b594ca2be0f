package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

const (
	etcdID           = "metadata-0"
	historyLostGauge = "bitlark_node_etcd_history_lost"
)

// etcdLoss is a cluster with one ended and one running broadcast, which etcd is about to forget.
type etcdLoss struct {
	*testcluster.Cluster
	t *testing.T
	// snapshot is the data with which etcd returns.
	snapshot       string
	backupPath     string
	ended, running *testBroadcast
}

func runEtcdLosses(t *testing.T, test func(*etcdLoss)) {
	for _, state := range []string{"old", "empty"} {
		t.Run(state, func(t *testing.T) { test(startEtcdLoss(t, state)) })
	}
}

func startEtcdLoss(t *testing.T, state string) *etcdLoss {
	t.Parallel()
	c := &etcdLoss{Cluster: testcluster.Start(t, testcluster.Options{Regions: 1, ServersPerRegion: 4}), t: t, snapshot: t.TempDir()}
	endedKey := c.CreateKey("ended")
	if state == "old" {
		c.snapshot = c.CopyDisk(etcdID)
	}
	c.ended = startBroadcast(t, c.Cluster, "ended", broadcastOptions{Key: endedKey})
	c.ended.Stop()
	if err := c.ended.Publisher.Close(t.Context()); err != nil {
		t.Fatal(err)
	}
	c.running = startBroadcast(t, c.Cluster, "running", broadcastOptions{})
	c.running.waitForMore(t, 2)
	c.backupPath = filepath.Join(t.TempDir(), "backup.json")
	c.RunCommand("etcd", "backup", c.backupPath)
	return c
}

// wipeOtherServers kills and wipes all servers except holders, and returns them.
func (c *etcdLoss) wipeOtherServers(holders ...string) []string {
	ids := slices.DeleteFunc(c.ListIDs(cluster.RoleServer), func(id string) bool { return slices.Contains(holders, id) })
	for _, id := range ids {
		c.KillNode(id)
		c.WipeDisk(id)
	}
	return ids
}

// checkFenced checks that every node serves the windows of broadcasts, and gives no answer that
// depends on the lost records.
func (c *etcdLoss) checkFenced(broadcasts ...*testBroadcast) {
	t := c.t
	var requests sync.WaitGroup
	defer requests.Wait()
	for _, id := range c.ListIDs(cluster.RoleServer, cluster.RoleDirectory) {
		node := c.GetNode(id)
		for path, method := range map[string]string{
			"ended/broadcasts/second/segments/0": http.MethodPut, "unknown/segments/1": http.MethodGet, "unknown/live": http.MethodGet,
		} {
			requests.Go(func() {
				if status, body, err := requestStatus(t.Context(), method, node.URL+"/v1/streams/"+path, c.ended.Key, []byte("x")); status != http.StatusServiceUnavailable {
					t.Errorf("%s %s at %s = %d %.200q %v, expected 503", method, path, id, status, body, err)
				}
			})
		}
		for _, broadcast := range broadcasts {
			checkWindow(t, node.URL, broadcast.Stream, broadcast.listEvents())
		}
	}
}

func waitForHistoryLostGauge(t *testing.T, c *testcluster.Cluster, expected int) {
	waitForHistoryLostGaugeOf(t, c, c.ListIDs(cluster.RoleServer, cluster.RoleDirectory), expected)
}

func waitForHistoryLostGaugeOf(t *testing.T, c *testcluster.Cluster, ids []string, expected int) {
	for _, id := range ids {
		testwait.WaitUntil(t, progressTimeout, func() error {
			_, metrics, err := requestStatus(t.Context(), http.MethodGet, c.GetNode(id).URL+"/metrics", "", nil)
			if line := fmt.Sprintf("\n%s %d\n", historyLostGauge, expected); !strings.Contains(string(metrics), line) {
				return fmt.Errorf("metrics of %s lack %q: %w", id, line, err)
			}
			return nil
		})
	}
}

// restoreFencedEtcd runs the restore against the running nodes, and waits for their restart.
func restoreFencedEtcd(t *testing.T, c *testcluster.Cluster, backupPath string) {
	waitForHistoryLostGauge(t, c, 1)
	c.RunCommand("etcd", "restore", backupPath)
	waitForHistoryLostGauge(t, c, 0)
}

func (c *etcdLoss) checkRestore(broadcast *testBroadcast) {
	t := c.t
	saved := broadcast.listEvents()
	uploadIndex := func(index int, body []byte, expectedStatus int) (result api.UploadResult) {
		url := fmt.Sprintf("%s/v1/streams/%s/broadcasts/%s/segments/%d", c.DirectoryURLs[0], broadcast.Stream, broadcast.Publisher.GetBroadcastID(), index)
		testwait.WaitUntil(t, progressTimeout, func() error {
			status, reply, err := requestStatus(t.Context(), http.MethodPut, url, broadcast.Key, body)
			if err != nil || status == http.StatusServiceUnavailable {
				return fmt.Errorf("PUT %s = %d %s: %w", url, status, reply, err)
			}
			if status != expectedStatus || json.Unmarshal(reply, &result) != nil {
				t.Fatalf("PUT %s = %d %s, expected %d", url, status, reply, expectedStatus)
			}
			return nil
		})
		return result
	}
	checkWindow(t, c.DirectoryURLs[0], broadcast.Stream, saved)
	_, firstBody := fetchURL(t, fmt.Sprintf("%s/v1/streams/%s/segments/1", c.DirectoryURLs[0], broadcast.Stream))
	if number := uploadIndex(0, []byte(firstBody), http.StatusOK).Number; number != 1 {
		t.Errorf("the retry of number 1 has number %d", number)
	}
	const laterIndex = 1000
	if broadcast == c.ended {
		uploadIndex(laterIndex, []byte("x"), http.StatusConflict)
	} else if result := uploadIndex(laterIndex, []byte("x"), http.StatusCreated); len(result.UploadURLs) == 0 {
		t.Errorf("acknowledgement = %+v, expected upload URLs", result)
	}
	if number, last := publishTexts(t, c.Cluster, broadcast.Stream, broadcast.Key, "a"), saved[len(saved)-1].Number; number <= last {
		t.Errorf("number %d follows number %d", number, last)
	}
	for _, id := range c.ListIDs(cluster.RoleServer, cluster.RoleDirectory) {
		checkWindow(t, c.GetNode(id).URL, broadcast.Stream, saved)
	}
}

func TestEtcdLosesDataWhileTheClusterIsStopped(t *testing.T) {
	runEtcdLosses(t, func(c *etcdLoss) {
		c.running.Stop()
		witness := c.GetStream(c.ended.Stream).Backup // The only server that keeps its disk.
		ids := append(c.wipeOtherServers(witness), witness, "directory-0-0", etcdID)
		for _, id := range ids[len(ids)-3:] {
			c.KillNode(id)
		}
		c.ReplaceDisk(etcdID, c.snapshot)
		c.RestartNodes(ids...)
		c.checkFenced(c.ended)

		// The fence outlasts another restart, also without the witness.
		for _, id := range ids {
			c.KillNode(id)
		}
		c.RestartNodes(slices.DeleteFunc(ids, func(id string) bool { return id == witness })...)
		checkSegmentStatus(c.t, c.Cluster, c.ended.Stream, 1, http.StatusServiceUnavailable)
		c.RestartNodes(witness)
		restoreFencedEtcd(c.t, c.Cluster, c.backupPath)
		c.checkRestore(c.ended)
	})
}

func TestRestoreBeforeAnyServerRunsKeepsNumbers(t *testing.T) {
	c := startEtcdLoss(t, "empty")
	c.running.Stop()
	ids := c.ListIDs(cluster.RoleServer, cluster.RoleDirectory)
	for _, id := range append([]string{etcdID}, ids...) {
		c.KillNode(id)
	}
	c.ReplaceDisk(etcdID, c.snapshot)
	c.RestartNodes(etcdID)
	c.RunCommand("etcd", "restore", c.backupPath)
	c.RestartNodes(ids...)
	waitForHistoryLostGauge(t, c.Cluster, 0)
	c.checkRestore(c.running)
}

func TestEtcdLosesDataWhileTheClusterRuns(t *testing.T) {
	runEtcdLosses(t, func(c *etcdLoss) {
		t, holders := c.t, c.GetStream(c.running.Stream)
		admitted := startViewer(t, c.DirectoryURLs, c.running.Stream, "")
		admitted.waitForMore(t, 1)
		c.KillNode(etcdID)
		c.ReplaceDisk(etcdID, c.snapshot)
		c.RestartNodes(etcdID)
		c.checkFenced(c.ended, c.running)
		checkViewersContinue(t, c.running, admitted)
		admitted.Stop()

		c.KillNode("directory-0-0")
		c.RestartNodes(append(c.wipeOtherServers(holders.Owner, holders.Backup), "directory-0-0")...)
		c.checkFenced(c.running)
		c.running.waitForMore(t, 2)
		joined := startViewer(t, c.DirectoryURLs, c.running.Stream, "")
		joined.waitForMore(t, 2)
		joined.Stop()
		joined.checkDeliveries(t, c.running)
		c.running.Stop()
		checkIngestNumbers(t, c.running, false)
		restoreFencedEtcd(t, c.Cluster, c.backupPath)
		c.checkRestore(c.running)
	})
}

func TestOneOfThreeEtcdMembersLosesData(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	const lostID = "metadata-2"
	addEtcdMember(t, c, "metadata-1")
	addEtcdMember(t, c, lostID)
	restartWithEtcdEndpoints(c, c.GetFlag(lostID, "client-url")+","+c.GetFlag(etcdID, "client-url"))
	var lastNumber uint64
	for _, snapshot := range []string{c.CopyDisk(lostID), t.TempDir()} {
		key := c.CreateKey("chess")
		if number := publishTexts(t, c, "chess", key, "a"); number != lastNumber+1 {
			t.Fatalf("number %d follows number %d", number, lastNumber)
		}
		if lastNumber == 0 {
			c.KillNode(lostID)
		}
		c.ReplaceDisk(lostID, snapshot)
		// The member either catches up or exits, depending on what the leader remembers of it.
		member := c.NewCommand(c.GetNode(lostID).Argv[1:]...)
		if err := member.Start(); err != nil {
			t.Fatal(err)
		}
		broadcast := startBroadcast(t, c, "chess", broadcastOptions{Key: key})
		broadcast.waitForMore(t, 4)
		broadcast.Stop()
		if first := broadcast.listEvents()[0].Number; first != lastNumber+2 {
			t.Errorf("number %d follows number %d", first, lastNumber+1)
		}
		if err := broadcast.Publisher.Close(t.Context()); err != nil {
			t.Fatal(err)
		}
		lastNumber = publishTexts(t, c, "chess", key, "b")
		checkWindow(t, c.DirectoryURLs[0], "chess", broadcast.listEvents())
		_, _ = member.Process.Kill(), member.Wait() // It may have exited.
	}
}

func TestBothHoldersStoreTheRecordBeforeTheFirstAcknowledgement(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Regions: 1, ServersPerRegion: 2})
	servers := c.ListIDs(cluster.RoleServer)
	for index := range 5 {
		stream := fmt.Sprint("stream-", index)
		uploadURL := c.GetNode(servers[0]).URL + "/v1/streams/" + stream + "/broadcasts/first/segments/0"
		if status, body, err := requestStatus(t.Context(), http.MethodPut, uploadURL, c.CreateKey(stream), []byte("x")); status != http.StatusCreated {
			t.Fatalf("PUT %s = %d %.200q %v, expected 201", uploadURL, status, body, err)
		}
		for _, id := range servers {
			records, err := os.ReadFile(filepath.Join(c.GetNode(id).DataDir, "held-streams.log"))
			if err != nil || !strings.Contains(string(records), stream) {
				t.Errorf("records on the disk of %s = %.80q, %v, expected one of %s", id, records, err, stream)
			}
		}
	}
}
