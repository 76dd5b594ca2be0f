package e2e

import (
	"encoding/json"
	"flag"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

var (
	rollingViewerCount = flag.Int("rolling-viewers", 36, "viewers in TestRollingRestartOfEveryNode")
	rollingRoundCount  = flag.Int("rolling-rounds", 1, "restarts of each node in TestRollingRestartOfEveryNode")
)

// readServerStatuses returns the servers of `bitlark status --json`, by ID.
func readServerStatuses(t *testing.T, c *testcluster.Cluster) map[string]client.ServerStatus {
	t.Helper()
	var status client.ClusterStatus
	if err := json.Unmarshal([]byte(c.RunCommand("status", "--json")), &status); err != nil {
		t.Fatal(err)
	}
	servers := make(map[string]client.ServerStatus)
	for _, region := range status.Regions {
		for _, server := range region.Servers {
			servers[server.ID] = server
		}
	}
	return servers
}

// waitForServerState waits for the state expected of server id, which is "" for a removed one.
func waitForServerState(t *testing.T, c *testcluster.Cluster, id string, expected api.NodeState) {
	t.Helper()
	testwait.WaitUntil(t, progressTimeout, func() error {
		if actual := readServerStatuses(t, c)[id].State; actual != expected {
			return fmt.Errorf("%s is %q, expected %q", id, actual, expected)
		}
		return nil
	})
}

// Each server returns with an empty disk, so the window survives only if the drains have copied it.
func TestRollingRestartOfEveryNode(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{DirectoriesPerRegion: 2})
	load := startCheckedLoad(t, c, 6, *rollingViewerCount)
	for range *rollingRoundCount {
		for index, node := range c.Nodes {
			startedAt := time.Now()
			if node.Role == cluster.RoleServer && index%2 == 0 {
				c.RunCommand("drain", node.ID)
			}
			c.StopNodes(node.ID)
			t.Logf("%s %s stopped after %v", time.Now().Format(time.StampMilli), node.ID, time.Since(startedAt))
			if node.Role == cluster.RoleServer {
				c.WipeDisk(node.ID)
			}
			c.RestartNodes(node.ID)
			load.waitForProgress()
		}
	}
	load.checkPromises(c.DirectoryURLs[0])
	for _, id := range c.ListIDs(cluster.RoleServer) {
		if count := strings.Count(c.ReadLog(id), "drain finished"); count != *rollingRoundCount {
			t.Errorf("%s finished %d drains, expected %d", id, count, *rollingRoundCount)
		}
	}
}

func TestDrainThatCannotFinishLosesNothing(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Regions: 1, ServersPerRegion: 3, ServerFlags: []string{"--drain-timeout=1s"}})
	broadcast := startBroadcast(t, c, "chess", broadcastOptions{})
	holders := c.GetStream("chess")
	var spare string
	for _, id := range c.ListIDs(cluster.RoleServer) {
		if id != holders.Owner && id != holders.Backup {
			spare = id
		}
	}
	c.KillNode(spare) // It keeps its lease for 10 s, so the drain is accepted.
	c.CheckCommandFails("is not drained yet", "drain", holders.Owner, "--timeout=500ms")
	c.CheckCommandFails("each segment is saved on 2", "drain", holders.Backup)
	broadcast.waitForMore(t, 2)

	c.StopNodes(holders.Owner)
	if log := c.ReadLog(holders.Owner); !strings.Contains(log, "drain-timeout of 1s has passed") {
		t.Errorf("log of %s does not name drain-timeout:\n%s", holders.Owner, log)
	}
	c.RestartNodes(holders.Owner, spare)
	broadcast.waitForMore(t, 2)
	broadcast.Stop()
	checkIngestNumbers(t, broadcast, false)
	checkWindow(t, c.DirectoryURLs[0], "chess", broadcast.listEvents())
}

func TestServersAndRegionsJoinAndLeaveWithoutRestarts(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Regions: 1, ServerCapacityMbps: 100})
	broadcast := startBroadcast(t, c, "chess", broadcastOptions{})
	c.DefineNode("small", "server-0-0", "--region=west", "--longitude=-90", "--capacity-mbps=10")
	c.DefineNode("large", "server-0-0", "--region=west", "--longitude=-90", "--capacity-mbps=40")
	c.DefineNode("directory-west", "directory-0-0", "--region=west", "--longitude=-90")
	c.RestartNodes("small", "large", "directory-west")
	waitForServerState(t, c, "large", api.NodeServing)

	var viewers []*testViewer
	for range 38 { // More than the large server admits.
		viewers = append(viewers, startViewer(t, []string{c.GetNode("directory-west").URL}, "chess", ""))
	}
	var small, large client.ServerStatus
	testwait.WaitUntil(t, progressTimeout, func() error {
		servers := readServerStatuses(t, c)
		if small, large = servers["small"], servers["large"]; small.ViewerCount+large.ViewerCount != len(viewers) {
			return fmt.Errorf("servers = %+v, expected all viewers in the new region", servers)
		}
		return nil
	})
	if small.ViewerCount == 0 || large.ViewerCount < 2*small.ViewerCount || small.ReservedBps > small.CapacityBps || large.ReservedBps > large.CapacityBps {
		t.Errorf("servers = %+v and %+v, expected viewers in proportion to capacity", small, large)
	}

	c.CheckCommandFails("has no node", "drain", "unknown")
	c.CheckCommandFails("is a directory node", "drain", "directory-west")
	c.CheckCommandFails("stop it first", "remove", "large")
	if output := c.RunCommand("drain", "large"); !strings.Contains(output, "large is drained") {
		t.Errorf("output of drain = %q", output)
	}
	c.StopNodes("large", "small")
	c.StopNodes("directory-west")
	for _, id := range []string{"large", "small", "directory-west"} {
		c.RunCommand("remove", id)
	}
	waitForServerState(t, c, "small", "")
	checkViewersContinue(t, broadcast, viewers[0])
	for _, viewer := range viewers {
		viewer.checkNoSkipOrRetry(t, broadcast)
	}
	testwait.WaitUntil(t, progressTimeout, func() error {
		if table := c.RunCommand("status"); strings.Contains(table, "west") || !strings.Contains(table, "chess   38") {
			return fmt.Errorf("expected 38 viewers and no region west:\n%s", table)
		}
		return nil
	})
}

func TestSecondProcessWithOneIDFails(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	original := c.GetNode("server-0-0")
	c.DefineNode("copy", original.ID, "--id="+original.ID)
	const expected = `id "server-0-0" is in use by the server at `
	c.CheckCommandFails(expected+c.GetFlag(original.ID, "peer-address"), c.GetNode("copy").Argv[1:]...)
	waitForServerState(t, c, original.ID, api.NodeServing)

	// A paused process cannot be told from a dead one, so it can be removed, loses the ID and exits when it resumes.
	c.SignalNode(original.ID, syscall.SIGSTOP)
	testwait.WaitUntil(t, progressTimeout, func() error { return c.NewCommand("remove", original.ID).Run() })
	c.RestartNodes("copy")
	c.SignalNode(original.ID, syscall.SIGCONT)
	c.WaitForExit(original.ID, progressTimeout)
	if log := c.ReadLog(original.ID); !strings.Contains(log, expected+c.GetFlag("copy", "peer-address")) {
		t.Errorf("log of the replaced process does not name its successor:\n%s", log)
	}
	startBroadcast(t, c, "chess", broadcastOptions{})
}
