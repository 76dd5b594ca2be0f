package e2e

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/config"
	"bitlark.example/bitlark/internal/testcluster"
	"bitlark.example/bitlark/internal/testwait"
)

func connectToEtcd(t *testing.T, c *testcluster.Cluster) *clientv3.Client {
	secrets, err := config.ReadSecretFile("secret-file", c.GetFlag(etcdID, "secret-file"))
	if err != nil {
		t.Fatal(err)
	}
	identity, err := secrets.NewClusterTLS()
	if err != nil {
		t.Fatal(err)
	}
	etcd, err := clientv3.New(clientv3.Config{
		Endpoints: []string{c.GetFlag(etcdID, "client-url")}, TLS: identity, DialOptions: []grpc.DialOption{grpc.WithAuthority(identity.ServerName)},
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { etcd.Close() })
	return etcd
}

// The fixture is what commit 1924d69 had stored when its nodes were killed. Each of the streams "live"
// and "ended" has a broadcast "first", whose index N has the body "segment N".
func TestDataOfTheLastReleaseOpens(t *testing.T) {
	t.Parallel()
	const fixture, segmentCount = "testdata/stored-by-1924d69", 3
	var stored struct{ EtcdValues, StreamKeys map[string]string }
	if content, err := os.ReadFile(filepath.Join(fixture, "metadata.json")); err != nil || json.Unmarshal(content, &stored) != nil {
		t.Fatalf("metadata.json of %s is unreadable or invalid: %v", fixture, err)
	}
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	members := c.ListIDs(cluster.RoleServer, cluster.RoleDirectory)
	for _, id := range members {
		c.KillNode(id)
	}
	for _, id := range c.ListIDs(cluster.RoleServer) {
		c.ReplaceDisk(id, filepath.Join(fixture, id))
	}
	operations := []clientv3.Op{clientv3.OpDelete("/", clientv3.WithPrefix())}
	for key, value := range stored.EtcdValues {
		operations = append(operations, clientv3.OpPut(key, value))
	}
	etcd := connectToEtcd(t, c)
	for _, operation := range operations { // Separate transactions bring the revision above that of the position files.
		if _, err := etcd.Do(t.Context(), operation); err != nil {
			t.Fatal(err)
		}
	}
	c.RestartNodes(members...)

	for _, stream := range []string{"live", "ended"} {
		var saved []acknowledgement
		for index := range segmentCount {
			body := fmt.Append(nil, "segment ", index)
			saved = append(saved, acknowledgement{Number: uint64(index + 1), Digest: sha256.Sum256(body), AcknowledgedAt: time.Now()})
			url := fmt.Sprintf("%s/v1/streams/%s/broadcasts/first/segments/%d", c.DirectoryURLs[0], stream, index)
			testwait.WaitUntil(t, progressTimeout, func() error {
				status, reply, err := requestStatus(t.Context(), http.MethodPut, url, stored.StreamKeys[stream], body)
				if status != http.StatusOK || !strings.Contains(string(reply), fmt.Sprintf(`"number":%d,`, index+1)) {
					return fmt.Errorf("retry of %s = %d %s, expected 200 with number %d: %w", url, status, reply, index+1, err)
				}
				return nil
			})
		}
		if number := publishTexts(t, c, stream, stored.StreamKeys[stream], "next"); number <= segmentCount {
			t.Errorf("number %d of %s follows number %d", number, stream, segmentCount)
		}
		checkWindow(t, c.DirectoryURLs[0], stream, saved)
	}
}

func TestRollingUpgradeFromTheLastRelease(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{
		Regions: 1, ServersPerRegion: 3, DirectoriesPerRegion: 2, BinaryPath: testcluster.BuildReleasedCommand(t, "cmd/bitlark"),
	})
	viewers := make(map[*testBroadcast]*testViewer)
	startTraffic := func(stream string) {
		broadcast := startBroadcast(t, c, stream, broadcastOptions{})
		viewers[broadcast] = startViewer(t, c.DirectoryURLs, stream, "")
		for _, viewer := range viewers {
			viewer.waitForMore(t, 1)
		}
	}
	startTraffic("before")
	for _, id := range []string{etcdID, "server-0-0", "directory-0-0", "server-0-1", "directory-0-1", "server-0-2"} {
		c.StopNodes(id)
		c.SetBinaryPath(id, testcluster.GetBinaryPath("bitlark"))
		c.RestartNodes(id)
		startTraffic("after-" + id)
	}
	for broadcast, viewer := range viewers {
		viewer.Stop()
		broadcast.Stop()
		checkIngestNumbers(t, broadcast, false)
		checkWindow(t, c.DirectoryURLs[0], broadcast.Stream, broadcast.listEvents())
		if skippedCount := viewer.checkDeliveries(t, broadcast); skippedCount > 0 {
			t.Errorf("the viewer of %s skipped %d segments, expected none", broadcast.Stream, skippedCount)
		}
	}
}
