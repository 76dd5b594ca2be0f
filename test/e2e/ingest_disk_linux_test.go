package e2e

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"bitlark.example/bitlark/internal/testkit/testcluster"
)

func TestServersThatCannotWriteHandTheirStreamOver(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{})
	broadcast := startBroadcast(t, c, "chess", broadcastOptions{Interval: 200 * time.Millisecond})
	broadcast.waitForMore(t, 5)
	holders := c.GetStream("chess")
	for _, id := range []string{holders.Owner, holders.Backup} {
		// Every write to a file now fails, as on a full disk.
		if err := unix.Prlimit(c.GetNode(id).PID, unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil); err != nil {
			t.Fatal(err)
		}
		broadcast.waitForMore(t, 5)
		waitForIngestRepair(t, c, "chess", id)
		c.KillNode(id)
	}
	checkWindow(t, c.DirectoryURLs[0], "chess", broadcast.listEvents())
	t.Logf("longest wait for an acknowledgement: %v", checkIngestNumbers(t, broadcast, false))
}
