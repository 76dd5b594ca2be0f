package streamlog

import (
	"net/http"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
)

func TestRateLimitAllowsBacklogAndTolerance(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		server, index := startCluster(t, 1, 2).servers[0], 0
		// countAccepted uploads until the first refusal, up to limit segments.
		countAccepted := func(size, limit int, interval time.Duration) int {
			for count := range limit {
				if response := server.serveRequest(newUpload("a", index, make([]byte, size))); response.Code != http.StatusCreated {
					expectProblem(t, response, http.StatusTooManyRequests, api.ProblemRateExceeded)
					return count
				}
				index++
				time.Sleep(interval)
			}
			return limit
		}
		if actual := countAccepted(1000, 20, 0); actual < 8 || actual > 11 {
			t.Fatalf("accepted %d segments at once, expected 16 to 22 s of media", actual)
		}
		time.Sleep(20 * time.Second)
		if actual := countAccepted(1240, 100, 2*time.Second); actual != 100 {
			t.Fatalf("accepted %d of 100 segments at 24%% above the bitrate, expected all", actual)
		}
		if actual := countAccepted(1500, 100, 2*time.Second); actual == 100 {
			t.Fatal("accepted 100 segments at 50% above the bitrate, expected a refusal")
		}
	})
}

func TestBacklogIsSavedAtOnceAndExcessIsRefused(t *testing.T) {
	const liveCount, backlogCount, maxBurstCount = 3, 20, 16
	for name, injectFault := range map[string]func(c *testCluster, owner, backup *testServer){
		"publisher stalls": func(*testCluster, *testServer, *testServer) {},
		"owner fails":      func(_ *testCluster, owner, _ *testServer) { owner.stop() },
		"backup fails":     func(_ *testCluster, _, backup *testServer) { backup.stop() },
		"owner drains": func(c *testCluster, owner, _ *testServer) {
			if err := owner.DrainStreams(c.t.Context()); err != nil {
				c.t.Error(err)
			}
		},
		"both holders restart": func(c *testCluster, owner, backup *testServer) {
			owner.stop()
			backup.stop()
			c.startServer(owner.index, owner.disk.CloneDurable())
			c.startServer(backup.index, backup.disk.CloneDurable())
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				c := startCluster(t, 1, 3)
				c.servers[0].publishSegments(t, 0, liveCount-1)
				time.Sleep(backlogCount*2*time.Second - time.Second)
				owner, backup := c.getHolders()
				injectFault(c, owner, backup)
				time.Sleep(time.Second)
				owner, _ = c.getHolders()
				startedAt, savedCount := time.Now(), 0
				for owner.serveRequest(newUpload("a", liveCount+savedCount, make([]byte, 1000))).Code == http.StatusCreated {
					savedCount++
				}
				if savedCount < backlogCount || savedCount > backlogCount+maxBurstCount {
					t.Errorf("saved %d segments, expected the backlog of %d and a burst of at most %d", savedCount, backlogCount, maxBurstCount)
				}
				if elapsed := time.Since(startedAt); elapsed > 200*time.Millisecond {
					t.Errorf("the saves took %v of virtual time, expected no wait", elapsed)
				}
			})
		})
	}
}
