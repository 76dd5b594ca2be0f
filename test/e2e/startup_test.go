package e2e

import (
	"errors"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/devcluster"
	"bitlark.example/bitlark/internal/host/subprocess"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

func TestNodeRefusesConnectionsWhileItWaitsForEtcd(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	server := c.ListNodes(cluster.RoleServer, "region-0")[0]
	for _, id := range append(c.ListIDs(cluster.RoleMetadata), server.ID) {
		c.KillNode(id)
	}
	process, err := subprocess.StartProcess(server.Argv, devcluster.GetLogPath(c.DataDirectory, server.ID))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { subprocess.StopProcesses(time.Second, process) })
	dialAddress := func(address string) error {
		connection, err := net.Dial("tcp", address)
		if err == nil {
			connection.Close()
		}
		return err
	}
	// The internal listener opens after the check of the public address.
	testwait.WaitUntil(t, 30*time.Second, func() error { return dialAddress(c.GetFlag(server.ID, "peer-address")) })
	if err := dialAddress(strings.TrimPrefix(server.URL, "http://")); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Fatalf("dial of %s without etcd = %v, expected %v", server.URL, err, syscall.ECONNREFUSED)
	}
	c.RestartNodes(c.ListIDs(cluster.RoleMetadata)...)
	if err := devcluster.WaitUntilHealthy(t.Context(), server.URL, process); err != nil {
		t.Fatal(err)
	}
}
