package e2e

import (
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/testkit/testcluster"
)

func TestServerExitsWhileAWriteIsStalled(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	ids := c.ListIDs(cluster.RoleServer)
	for _, id := range ids {
		c.KillNode(id)
		// A FIFO without a reader blocks the first write of the state file.
		path := filepath.Join(c.GetNode(id).DataDir, "held-streams.log.tmp")
		_ = syscall.Unlink(path) // It exists only if the kill has interrupted a write.
		if err := syscall.Mkfifo(path, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	c.RestartNodes(ids...)
	c.SignalNode(ids[0], syscall.SIGTERM)
	c.SignalNode(ids[1], syscall.SIGINT)
	for _, id := range ids {
		if c.WaitForExit(id, time.Minute); !strings.Contains(c.ReadLog(id), "data-dir may be stalled") {
			t.Errorf("log of %s = %s, expected a warning about its stalled write", id, c.ReadLog(id))
		}
	}
}
