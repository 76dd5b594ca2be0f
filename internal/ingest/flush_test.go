package ingest

import (
	"net/http"
	"testing"
	"time"
)

func TestOnlyALongBacklogAfterAFaultIsFlushed(t *testing.T) {
	const segmentDuration, liveCount = 2 * time.Second, 3
	stopOwner := func(c *testCluster) {
		owner, _ := c.getHolders()
		owner.stop()
	}
	for _, testCase := range []struct {
		name string
		// The fault happens in the middle of a silence of the broadcaster.
		injectFault       func(*testCluster)
		before, after     time.Duration
		expectedIsFlushed bool
	}{
		{"no fault", func(*testCluster) {}, 13 * time.Second, time.Second, false},
		{"owner fails", stopOwner, 13 * time.Second, time.Second, true},
		{"owner fails during a short backlog", stopOwner, 5 * time.Second, time.Second, false},
		{"backlog arrives long after the owner failed", stopOwner, 9 * time.Second, 5 * time.Second, false},
		{"owner hands over", func(c *testCluster) {
			owner, _ := c.getHolders()
			if err := owner.DrainStreams(c.t.Context()); err != nil {
				c.t.Error(err)
			}
		}, 13 * time.Second, time.Second, false},
		{"both holders restart", func(c *testCluster) {
			owner, backup := c.getHolders()
			owner.stop()
			backup.stop()
			c.startServer(owner.index, owner.disk.CloneDurable())
			c.startServer(backup.index, backup.disk.CloneDurable())
		}, 13 * time.Second, time.Second, true},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				c := startCluster(t, 1, 3)
				c.servers[0].publishSegments(t, 0, liveCount-1)
				stalledAt := time.Now()
				time.Sleep(testCase.before)
				testCase.injectFault(c)
				time.Sleep(testCase.after)
				owner, _ := c.getHolders()
				owner.origin.confirmationTime.Store(int64(time.Minute))
				startedAt := time.Now()
				for index := range int(time.Since(stalledAt) / segmentDuration) {
					if response := owner.serveRequest(newUpload("a", liveCount+index, make([]byte, 1000))); response.Code != http.StatusCreated {
						t.Fatalf("upload %d = %d %s, expected 201", liveCount+index, response.Code, response.Body)
					}
				}
				if elapsed := time.Since(startedAt); (elapsed <= segmentDuration) != testCase.expectedIsFlushed {
					t.Errorf("the backlog took %v, expected flushed = %v", elapsed, testCase.expectedIsFlushed)
				}
			})
		})
	}
}

func TestFlushOfABacklogThatAFormerOwnerHasPacedIsNotRefused(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const backlogCount = 20
		c := startCluster(t, 1, 3)
		c.servers[0].publishSegments(t, 0, 0)
		time.Sleep(backlogCount * 2 * time.Second)
		owner, backup := c.getHolders()
		owner.stop()
		time.Sleep(time.Second)
		for index := 1; index <= backlogCount; index++ {
			if response := backup.serveRequest(newUpload("a", index, make([]byte, 1000))); response.Code != http.StatusCreated {
				t.Fatalf("upload %d = %d %s, expected 201", index, response.Code, response.Body)
			}
		}
	})
}
