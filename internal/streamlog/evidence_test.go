package streamlog

import (
	"fmt"
	"net/http"
	"testing"
	"time"
)

func TestRetryGetsNo409AfterItsObserversHaveRestarted(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 3, 2)
		c.servers[0].publishSegments(t, 0, 4)
		owner, backup, _ := c.stopHoldersAtOnce()
		for index, server := range c.servers {
			if server != owner && server != backup {
				server.stop()
				c.startServer(index, server.disk.SimulateRestart())
			}
		}
		time.Sleep(abandonedScanInterval + 12*time.Second)
		server := c.getBystander()
		server.expectInterruptedFor(t, time.Minute, 4, makeBody("a", 4))
		c.startServer(backup.index, backup.disk.SimulateRestart())
		time.Sleep(5 * time.Second)
		server.expectSaved(t, "a", 4, http.StatusOK, 5)
	})
}

func TestObserverKeepsFewEpochsOfOneStream(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 3)
		for index := range 40 {
			broadcastID := fmt.Sprint("run-", index)
			c.servers[0].expectSaved(t, broadcastID, 0, http.StatusCreated, uint64(index+1))
			c.servers[0].endBroadcast(t, broadcastID)
		}
		time.Sleep(time.Second)
		if actual := c.getBystander().getSummary().AssignmentCount; actual != 8 {
			t.Errorf("the observer keeps %d epochs, expected 8", actual)
		}
	})
}

func TestRetryOfAnEndedBroadcastGetsNo409AfterTheNextHasSaved(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 3, 2)
		c.servers[0].publishSegments(t, 0, 4)
		c.servers[0].endBroadcast(t, "a")
		_, _, server := c.stopHoldersUntilForcedFailover()
		server.expectSaved(t, "b", 0, http.StatusCreated, 6)
		server.expectInterruptedFor(t, time.Minute, 2, makeBody("a", 2))
	})
}
