package e2e

import (
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/testkit/testcluster"
)

// startForwarder forwards the connections of its listener to target. They outlast the listener.
func startForwarder(t *testing.T, address, target string) net.Listener {
	listener, err := net.Listen("tcp", address)
	requireNoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			go forwardWithDelay(t.Context(), accepted, target, new(atomic.Int64))
		}
	}()
	return listener
}

// The holders keep their connections to each other. Every other node gets ECONNREFUSED from them.
func TestRevokedKeyCannotSaveBehindARejectingFirewall(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Regions: 1, ServersPerRegion: 3})
	servers := c.ListIDs(cluster.RoleServer)
	holders, others := servers[:2], append(c.ListIDs(cluster.RoleDirectory), servers[2])
	endpointFlag, cutEtcdLink := startEtcdProxy(t, c)
	c.StopNodes(servers...)
	var listeners []net.Listener
	for _, id := range holders {
		address := c.AllocateAddress()
		listeners = append(listeners, startForwarder(t, address, c.GetFlag(id, "peer-address")))
		c.SetFlags(id, endpointFlag, "--peer-address="+address)
	}
	c.RestartNodes(holders...)
	oldKey := c.CreateKey("show")
	waitForUploadStatus(t, c, http.StatusCreated, "show", oldKey, "run", 0)
	owner := c.GetNode(c.GetStream("show").Owner)

	c.StopNodes(c.ListIDs(cluster.RoleDirectory)...)
	cutEtcdLink()
	for _, listener := range listeners {
		listener.Close()
	}
	c.RestartNodes(others...)
	for _, id := range holders {
		waitForServerState(t, c, id, api.NodeDown)
	}
	waitForStatus(t, http.StatusCreated, http.MethodPut, owner.URL+"/v1/streams/show/broadcasts/run/segments/1", oldKey, "valid")

	if _, err := c.Admin.RotateKey(t.Context(), "show"); err == nil || !strings.Contains(err.Error(), owner.ID) {
		t.Errorf("rotation = %v, expected an error that names the owner %s", err, owner.ID)
	}
}
