package e2e

import (
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/devcluster"
	"bitlark.example/bitlark/internal/knownissue"
	"bitlark.example/bitlark/internal/subprocess"
	"bitlark.example/bitlark/internal/testcluster"
)

// A killed server refuses connections like one behind a firewall.
func TestReplacementOfASilentServerWaitsAfterARestore(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Regions: 1, ServersPerRegion: 2})
	backupPath, id := filepath.Join(t.TempDir(), "backup.json"), c.ListIDs(cluster.RoleServer)[0]
	c.RunCommand("etcd", "backup", backupPath)
	for _, stopped := range append(c.ListIDs(cluster.RoleServer, cluster.RoleDirectory), etcdID) {
		c.KillNode(stopped)
	}
	c.WipeDisk(etcdID)
	c.RestartNodes(etcdID)
	c.RunCommand("etcd", "restore", backupPath)
	c.RestartNodes(c.ListIDs(cluster.RoleServer)[1])

	address := c.AllocateAddress()
	c.WipeDisk(id)
	c.SetFlags(id, "--peer-listen="+address, "--peer-address="+address)
	process, err := subprocess.StartProcess(c.GetNode(id).Argv, devcluster.GetLogPath(c.DataDirectory, id))
	requireNoError(t, err)
	t.Cleanup(func() { subprocess.StopProcesses(time.Second, process) })
	isRegistered := false
	for deadline := time.Now().Add(45 * time.Second); !isRegistered && time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		status, _, _ := requestStatus(t.Context(), http.MethodGet, c.GetNode(id).URL+"/healthz", "", nil)
		isRegistered = status == http.StatusOK
	}
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if isRegistered {
			t.Error("the replacement has registered, although its predecessor may be running")
		}
	})
}
