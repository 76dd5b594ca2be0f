package e2e

import (
	"bufio"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/testkit/testcluster"
)

// A batch has half of the servers, so it includes both holders of some streams. Each server returns with an
// empty disk, so the window survives only if the drains have copied it.
func TestRollingRestartInBatchesKeepsThePromises(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{ServersPerRegion: 3})
	load := startCheckedLoad(t, c, 8, 24)
	load.waitForProgress()
	recordPath := filepath.Join(t.TempDir(), "restarts")
	command := c.NewCommand("rolling-restart", "--batch-percent=50", "--timeout=2m", `--restart-command=echo "$SERVER_ID" >>`+recordPath)
	output, err := command.StdoutPipe()
	if err != nil {
		t.Fatal(err)
	}
	command.Stderr = t.Output()
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	batchCount := 0
	for lines := bufio.NewScanner(output); lines.Scan(); {
		t.Log(lines.Text())
		if strings.HasPrefix(lines.Text(), "batch ") {
			batchCount++
		} else if id, isDrained := strings.CutSuffix(lines.Text(), " is drained"); isDrained {
			c.StopNodes(id)
			c.WipeDisk(id)
			c.RestartNodes(id)
		}
	}
	if err := command.Wait(); err != nil || batchCount != 2 {
		t.Fatalf("rolling-restart = %v after %d batches, expected success after 2", err, batchCount)
	}
	record, err := os.ReadFile(recordPath)
	for _, id := range c.ListIDs(cluster.RoleServer) {
		if strings.Count(string(record), id+"\n") != 1 {
			t.Errorf("the restart command ran for %q (%v), expected %s once", record, err, id)
		}
	}
	load.waitForProgress()
	load.checkPromises(c.DirectoryURLs[0])
}
