package streamlog

import (
	"net/http"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/segment"
)

// restartHolders kills both holders, and starts them again with their disks.
func (c *testCluster) restartHolders() {
	owner, backup, _ := c.stopHoldersAtOnce()
	c.startServer(owner.index, owner.disk.SimulateRestart())
	c.startServer(backup.index, backup.disk.SimulateRestart())
}

func TestRetryAfterARestartGetsAFullWindow(t *testing.T) {
	for _, index := range []int{0, 4} { // The last one is the tail that the restart copies.
		runInBubble(t, func(t *testing.T) {
			c := startCluster(t, 1, 3)
			c.servers[0].publishSegments(t, 0, 4)
			c.restartHolders()
			time.Sleep(70 * time.Second)
			owner, _ := c.getHolders()
			owner.expectSaved(t, "a", index, http.StatusOK, uint64(index+1))
			time.Sleep(segment.WindowDuration)
			owner.expectSegment(t, index)
		})
	}
}

func TestRetryAfterAForcedFailoverGetsAFullWindow(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 2, 2)
		c.servers[0].publishSegments(t, 0, 4)
		_, backup, server := c.stopHoldersUntilForcedFailover()
		c.startServer(backup.index, backup.disk.SimulateRestart())
		time.Sleep(70 * time.Second)
		server.expectSaved(t, "a", 2, http.StatusOK, 3)
		time.Sleep(segment.WindowDuration)
		server.expectSegment(t, 2)
	})
}
