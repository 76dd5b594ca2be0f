package e2e

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/testkit/testcluster"
)

// invertFiles inverts every bit of each file, in place.
func invertFiles(t *testing.T, paths []string) {
	t.Helper()
	for _, path := range paths {
		content, err := os.ReadFile(path)
		for index := range content {
			content[index] ^= 0xff
		}
		if err == nil {
			err = os.WriteFile(path, content, 0o600)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
}

func TestServerRecoversALogThatWasUnreadableAtItsStart(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{})
	broadcast := startBroadcast(t, c, "chess", broadcastOptions{Interval: 200 * time.Millisecond})
	broadcast.waitForMore(t, 5)
	broadcast.Stop()
	holders := c.GetStream("chess")
	c.SignalNode(holders.Backup, syscall.SIGSTOP) // It must not repair the window.
	c.KillNode(holders.Owner)
	c.KillNode(holders.Backup)
	c.WipeDisk(holders.Backup)
	paths, err := filepath.Glob(filepath.Join(c.GetNode(holders.Owner).DataDir, "segments", "*.log"))
	if err != nil || len(paths) == 0 {
		t.Fatalf("log files = %v with error %v, expected at least one", paths, err)
	}
	invertFiles(t, paths)
	c.RestartNodes(holders.Owner, holders.Backup)
	invertFiles(t, paths)
	checkWindow(t, c.DirectoryURLs[0], "chess", broadcast.listEvents())
}
