package replica

import (
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/timeouts"
)

// queryNewest returns 0 if a query from now has no answer within timeouts.HoldTime.
func queryNewest(r *Replica) (number uint64, elapsed time.Duration) {
	since, timeout := time.Now(), time.After(timeouts.HoldTime)
	for {
		number, answered := r.QueryNewestNumber(since)
		if answered == nil {
			return number, time.Since(since)
		}
		select {
		case <-answered:
		case <-timeout:
			return 0, time.Since(since)
		}
	}
}

func TestQueryFindsASegmentThatIsInTransit(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		c.startReplica("a", "backup")
		leaf := c.startReplica("b", "a")
		time.Sleep(3 * time.Second)
		queryNewest(leaf) // It opens the connection between the origins.
		c.network.setBlockRule(func(_, _ cluster.NodeID, carriesSegments bool) bool { return carriesSegments })
		c.updateState(func() { c.publishStep(true); c.silent = true })
		time.Sleep(time.Millisecond)
		saved := c.listSaved()
		if number, elapsed := queryNewest(leaf); number != saved[len(saved)-1].Number || elapsed > 3*roundTrip {
			t.Errorf("answer = %d after %v, expected %d after at most %v", number, elapsed, saved[len(saved)-1].Number, 3*roundTrip)
		}
	})
}

func TestConcurrentRequestsShareQueries(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		leaf := c.startReplica("a", "owner")
		time.Sleep(3 * time.Second)
		queryNewest(leaf)
		const requestCount, requestInterval = 2000, 100 * time.Microsecond
		results, sendTimes := make(chan time.Duration, requestCount), map[time.Time]bool{}
		for range requestCount {
			time.Sleep(requestInterval)
			go func() { _, elapsed := queryNewest(leaf); results <- elapsed }()
			leaf.applyUpdate(func(r *Replica) { sendTimes[r.query.sentAt] = true })
		}
		for range requestCount {
			if elapsed, expected := <-results, 2*(roundTrip+queryInterval); elapsed > expected {
				t.Fatalf("a request waited %v, expected at most %v", elapsed, expected)
			}
		}
		if expected := int(requestCount*requestInterval/queryInterval) + 2; len(sendTimes) > expected {
			t.Errorf("%d requests caused %d queries, expected at most %d", requestCount, len(sendTimes), expected)
		}
	})
}

// runDistantQueryTest has a replica and both origins in three regions, and the replica has sent frequent queries.
func runDistantQueryTest(t *testing.T, test func(t *testing.T, c *testCluster, distant *Replica)) {
	runRegionalClusterTest(t, map[cluster.NodeID]string{"owner": "north", "backup": "east", "a": "west"}, func(t *testing.T, c *testCluster) {
		distant := c.startReplica("a", "backup")
		time.Sleep(3 * time.Second)
		for range 8 {
			queryNewest(distant)
		}
		test(t, c, distant)
	})
}

func TestFrequentQueriesTakeOneRoundTrip(t *testing.T) {
	runDistantQueryTest(t, func(t *testing.T, c *testCluster, distant *Replica) {
		c.network.setBlockRule(func(_, _ cluster.NodeID, carriesSegments bool) bool { return carriesSegments })
		c.updateState(func() { c.publishStep(true); c.silent = true })
		time.Sleep(time.Millisecond)
		saved := c.listSaved()
		if number, elapsed := queryNewest(distant); number != saved[len(saved)-1].Number || elapsed > roundTrip+queryInterval {
			t.Errorf("answer = %d after %v, expected %d after %v", number, elapsed, saved[len(saved)-1].Number, roundTrip)
		}
	})
}

func TestDirectAnswerOfOneOriginIsNoAnswer(t *testing.T) {
	runDistantQueryTest(t, func(t *testing.T, c *testCluster, distant *Replica) {
		c.network.isolateServer("owner")
		c.startEpoch("owner", "c")
		c.updateState(func() { c.publishStep(true) })
		time.Sleep(time.Millisecond)
		saved := c.listSaved()
		if number, _ := queryNewest(distant); number != 0 && number < saved[len(saved)-1].Number {
			t.Errorf("answer = %d, expected none or at least %d", number, saved[len(saved)-1].Number)
		}
	})
}

func TestReplacedOriginGivesNoOutdatedAnswer(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		former := c.acquireReplica("owner")
		time.Sleep(time.Second)
		c.startEpoch("backup", "c")
		c.updateState(func() { c.publishStep(true) })
		time.Sleep(time.Millisecond)
		saved := c.listSaved()
		if number, _ := queryNewest(former); number != 0 && number < saved[len(saved)-1].Number {
			t.Errorf("answer = %d, expected none or at least %d", number, saved[len(saved)-1].Number)
		}
	})
}

// A source or a partner of an earlier version ignores queries too.
func TestProofAnswersAQueryThatThePartnerIgnores(t *testing.T) {
	runClusterTest(t, func(t *testing.T, c *testCluster) {
		leaf := c.startReplica("a", "owner")
		time.Sleep(3 * time.Second)
		c.network.isolateServer("backup")
		if number, elapsed := queryNewest(leaf); number == 0 || elapsed > proofInterval+2*roundTrip {
			t.Errorf("answer = %d after %v, expected one after at most %v", number, elapsed, proofInterval+2*roundTrip)
		}
	})
}

func TestClockStepAgesNothingUnlessAPeerShowsAPause(t *testing.T) {
	const step = 10 * time.Second
	for name, testCase := range map[string]struct {
		showPause func(source *Hub)
		isAged    bool
	}{
		"step": {func(*Hub) {}, false},
		"the source's time has advanced": {func(source *Hub) {
			link := source.getLink(suspendedServer)
			link.mu.Lock()
			defer link.mu.Unlock()
			link.anchor.sentAt += int64(step)
		}, true},
		"the session has ended": {func(source *Hub) { source.controlMessenger.DisconnectPeer(suspendedServer) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			runClusterTest(t, func(t *testing.T, c *testCluster) {
				stepped := c.startReplica(suspendedServer, "owner")
				time.Sleep(3 * time.Second)
				c.isClockStepped.Store(true)
				c.clockOffset.Store(int64(step))
				testCase.showPause(c.hubs["owner"])
				time.Sleep(2 * proofInterval)
				if age := time.Since(stepped.GetSnapshot().Segments[0].SavedAt); (age > step) != testCase.isAged {
					t.Errorf("age of the oldest segment = %v, expected above %v: %t", age, step, testCase.isAged)
				}
				time.Sleep(2 * proofInterval)
				c.observeReplicas(5*time.Second, 2*proofInterval, stepped)
			})
		})
	}
}
