package e2e

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

// startPartlyPrivateCluster gives private-streams to directory-0-0 alone, and adds the nodes
// added-server and added-directory of the work tree. It returns a query that signs paid-1.
func startPartlyPrivateCluster(t *testing.T, binaryPath string) (c *testcluster.Cluster, signedQuery string) {
	secretFlag := "--playback-secret-file=" + writeTestFile(t, filepath.Join(t.TempDir(), "secret"), "the-playback-secret")
	c = testcluster.Start(t, testcluster.Options{Regions: 1, BinaryPath: binaryPath, DirectoryFlags: []string{"--private-streams=paid-*", secretFlag}})
	c.DefineNode("added-server", "server-0-0")
	c.DefineNode("added-directory", "directory-0-0", "--private-streams=", "--playback-secret-file=")
	for _, id := range []string{"added-server", "added-directory"} {
		c.SetBinaryPath(id, testcluster.GetBinaryPath("bitlark"))
	}
	startBroadcast(t, c, "paid-1", broadcastOptions{})
	return c, "?signature=" + c.RunCommand("sign", "paid-1", "--format=signature", secretFlag)
}

var unsignedPaths = []string{"/v1/streams/paid-1/live", "/v1/streams/PAID-1/segments/1", "/hls/paid-1/index.m3u8", "/hls/paid-1/rewind.m3u8"}

func checkUnsignedRequestsFail(t *testing.T, c *testcluster.Cluster, id string) {
	t.Helper()
	for _, path := range unsignedPaths {
		if response, body := fetchURL(t, c.GetNode(id).URL+path); response.StatusCode != http.StatusForbidden {
			t.Fatalf("unsigned %s at %s = %d %s, expected 403", path, id, response.StatusCode, body)
		}
	}
}

// checkUnsignedRequestsFailWithoutEtcd is for a node that cannot reach an intact etcd. It answers 403 only while it has a lease.
func checkUnsignedRequestsFailWithoutEtcd(t *testing.T, c *testcluster.Cluster, id string) {
	t.Helper()
	for _, path := range unsignedPaths {
		response, body := fetchURL(t, c.GetNode(id).URL+path)
		isUnconfirmed := response.StatusCode == http.StatusServiceUnavailable && strings.Contains(body, "is still private")
		if response.StatusCode != http.StatusForbidden && !isUnconfirmed {
			t.Fatalf("unsigned %s at %s = %d %s, expected 403, or without a lease the 503 of a private stream", path, id, response.StatusCode, body)
		}
	}
}

func waitForSuccess(t *testing.T, url string) (response *http.Response) {
	t.Helper()
	testwait.WaitUntil(t, progressTimeout, func() (err error) {
		if response, _, err = sendRequest(t.Context(), http.MethodGet, url, "", nil); err == nil && response.StatusCode != http.StatusOK {
			return fmt.Errorf("GET %s = %d, expected 200", url, response.StatusCode)
		}
		return err
	})
	return response
}

func TestNodesWithoutTheSettingKeepStreamsPrivate(t *testing.T) {
	t.Parallel()
	c, signedQuery := startPartlyPrivateCluster(t, "")
	for _, id := range []string{"added-server", "added-directory"} {
		c.RestartNodes(id)
		checkUnsignedRequestsFail(t, c, id)
		streamURL, entryURL := c.GetNode(id).URL+"/v1/streams/paid-1", c.GetNode(id).URL+"/hls/paid-1/index.m3u8"+signedQuery
		fileURL := strings.Replace(openMediaPlaylist(t, entryURL), "media.m3u8", "1.ts", 1)
		for _, url := range []string{streamURL + "/live" + signedQuery, streamURL + "/segments/1" + signedQuery, entryURL, fileURL} {
			caching := waitForSuccess(t, url).Header.Get("Cache-Control")
			if !strings.Contains(caching, "private") && caching != "no-store" {
				t.Errorf("Cache-Control of %s at %s = %q, expected private or no-store", url, id, caching)
			}
		}
	}
	c.KillNode("metadata-0")
	checkUnsignedRequestsFailWithoutEtcd(t, c, "added-server")
	checkUnsignedRequestsFailWithoutEtcd(t, c, "added-directory")

	for _, id := range c.ListIDs(cluster.RoleServer, cluster.RoleDirectory) {
		c.KillNode(id)
	}
	c.WipeDisk("metadata-0")
	c.RestartNodes("metadata-0", "server-0-0")
	checkUnsignedRequestsFailWithoutEtcd(t, c, "server-0-0")
}
