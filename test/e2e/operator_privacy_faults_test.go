package e2e

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

// startEtcdProxy returns a flag by which a node reaches etcd only until cutEtcdLink is called.
func startEtcdProxy(t *testing.T, c *testcluster.Cluster) (endpointFlag string, cutEtcdLink context.CancelFunc) {
	proxyAddress := c.AllocateAddress()
	return "--etcd-endpoints=https://" + proxyAddress, startSeverableProxy(t, proxyAddress, strings.TrimPrefix(c.GetFlag(etcdID, "client-url"), "https://"))
}

// startSeverableProxy forwards the connections of address to target, until cutLink is called.
func startSeverableProxy(t *testing.T, address, target string) (cutLink context.CancelFunc) {
	listener, err := net.Listen("tcp", address)
	requireNoError(t, err)
	link, cancel := context.WithCancel(t.Context())
	t.Cleanup(cancel)
	relayConnections(t, listener, func() (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(link, "tcp", target)
		if err == nil {
			context.AfterFunc(link, func() { connection.Close() })
		}
		return connection, err
	})
	return func() {
		cancel()
		listener.Close()
	}
}

func TestServerWithoutEtcdLearnsOfAPrivateStreamFromItsPeers(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	startBroadcast(t, c, "paid-1", broadcastOptions{})
	startBroadcast(t, c, "free", broadcastOptions{})
	endpointFlag, cutEtcdLink := startEtcdProxy(t, c)
	c.DefineNode("isolated", "server-0-0", endpointFlag)
	c.RestartNodes("isolated")
	streamsURL := c.GetNode("isolated").URL + "/v1/streams/"
	waitForSuccess(t, streamsURL+"paid-1/segments/1")
	cutEtcdLink()

	secretFlag := "--playback-secret-file=" + writeTestFile(t, filepath.Join(t.TempDir(), "secret"), "the-playback-secret")
	c.StopNodes("directory-0-0")
	c.SetFlags("directory-0-0", "--private-streams=paid-*", secretFlag)
	c.RestartNodes("directory-0-0")
	waitForStatus(t, http.StatusForbidden, http.MethodGet, streamsURL+"paid-1/segments/1", "", "")
	checkUnsignedRequestsFail(t, c, "isolated")
	waitForSuccess(t, streamsURL+"paid-1/segments/1?signature="+c.RunCommand("sign", "paid-1", "--format=signature", secretFlag))

	testwait.WaitUntil(t, progressTimeout, func() error {
		if age := readNodeMetric(t, c.GetNode("isolated"), "bitlark_node_etcd_contact_age_seconds"); age < 8 {
			return fmt.Errorf("last contact with etcd was %.1f s ago, expected 8 s", age)
		}
		return nil
	})
	waitForSuccess(t, streamsURL+"free/segments/1")
	if output := c.RunCommand("status"); !strings.Contains(output, "Warning for isolated:\n  the current private-streams are not confirmed") {
		t.Errorf("status does not name the server without etcd as the only unconfirmed one:\n%s", output)
	}
}

func TestNewServerKeepsAStreamPrivateAfterEtcdLosesItsDeclaringNode(t *testing.T) {
	t.Parallel()
	c, signedQuery := startPartlyPrivateCluster(t, "")
	c.KillNode("directory-0-0")
	c.KillNode(etcdID)
	c.WipeDisk(etcdID)
	c.RestartNodes(etcdID, "added-directory", "added-server")
	waitForSuccess(t, c.GetNode("added-server").URL+"/v1/streams/paid-1/segments/1"+signedQuery)
	for _, id := range []string{"added-server", "added-directory"} {
		checkUnsignedRequestsFailWithoutEtcd(t, c, id)
	}
}

func TestUncleanAdminPathIsRejectedWithPrivateStreams(t *testing.T) {
	t.Parallel()
	c, _ := startPartlyPrivateCluster(t, "")
	for _, path := range []string{"/v1/admin/streams//raid", "//v1/admin/streams//raid", "/x/../v1//admin/streams/./raid"} {
		url := c.ListNodes(cluster.RoleDirectory, cluster.AllRegions)[0].URL + path
		if status, _, err := requestStatus(t.Context(), http.MethodDelete, url, c.AdminToken, nil); status != http.StatusBadRequest {
			t.Errorf("DELETE %s = %d %v, expected 400", url, status, err)
		}
	}
}
