package streamlog

import (
	"net/http"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/streamlog/ownership"
)

func TestFullBackupExpiresItsWindowWithoutANewEpoch(t *testing.T) {
	for name, interruptOwner := range map[string]func(*testCluster, *testServer){
		"owner runs": func(*testCluster, *testServer) {},
		"owner restarts": func(c *testCluster, owner *testServer) {
			owner.stop()
			c.startServer(owner.index, owner.disk.SimulateRestart())
		},
		"owner is down": func(_ *testCluster, owner *testServer) { owner.stop() },
	} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				c := startCluster(t, 1, 2)
				c.servers[0].publishSegments(t, 0, 4)
				owner, backup := c.getHolders()
				backup.disk.SetCapacity(backup.disk.GetUsedBytes())
				if status := owner.serveRequest(newUpload("a", 5, makeBody("a", 5))).Code; status != http.StatusServiceUnavailable {
					t.Fatalf("upload with a full backup = %d, expected 503", status)
				}
				interruptOwner(c, owner)
				time.Sleep(ownership.Retention + 5*time.Second)
				if name == "owner is down" { // It may have extended the retention.
					time.Sleep(ownership.Retention)
				}
				if actual := backup.countSegments(); actual > 1 {
					t.Fatalf("the backup stores %d segments after the retention, expected at most the one in flight", actual)
				}
				if name != "owner is down" {
					time.Sleep(ownership.Retention + time.Minute)
					backup.expectSaved(t, "b", 0, http.StatusCreated, c.metadata.getRecord(testStream).FirstNumber)
				}
			})
		})
	}
}

// countSegments returns the number of segments in the log.
func (s *testServer) countSegments() (segmentCount int) {
	for _, entry := range s.options.Log.ListEntries() {
		if entry.Epoch != 0 { // Epoch 0 has the commit markers.
			segmentCount++
		}
	}
	return segmentCount
}
