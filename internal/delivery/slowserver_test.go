package delivery

import (
	"net/http"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/timeouts"
)

// setSlowServer gives server a the verdict of its directory nodes.
func (f *fixture) setSlowServer(id cluster.NodeID) {
	slowServers := &f.servers["a"].slowServers
	slowServers.Store(slowServers.Load().ReplaceIDs([]cluster.NodeID{id}))
}

func TestSlowEntryServerAsksForAnotherServerAndServesWithoutOne(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		f.joinViewers("a", 1)
		f.setSlowServer("a")
		f.expectSegment(formatJoinURL("a"), 1, "")
		f.setRouteTarget("b")
		f.expectStatus(formatJoinURL("a"), http.StatusTemporaryRedirect)
		f.expectSegment(formatJoinURL("a")+"?hops=1", 1, "")
	})
}

func TestOnlyServerBehindAQueueRedirectsJoinsAndDistantViewers(t *testing.T) {
	for slowID, expected := range map[cluster.NodeID]int{"a": http.StatusTemporaryRedirect, "c": http.StatusServiceUnavailable} {
		runPartitionScenario(t, func(t *testing.T, f *fixture) {
			result := reply{next: f.joinViewers("a", 1)[0]}
			f.setQueueDelay(minCongestionDelay)
			f.setSlowServer(slowID)
			f.isRouterSilent.Store(true)
			f.servers["a"].isPartitioned.Store(true)
			for hasWaited := false; !hasWaited || result.Code == http.StatusNoContent; hasWaited = true {
				time.Sleep(2 * minCongestionDelay)
				result = f.sendRequest(http.MethodGet, result.next)
			}
			startedAt := time.Now()
			if join := f.sendRequest(http.MethodGet, formatJoinURL("a")); result.Code != expected || join.Code != expected {
				t.Errorf("while %s is slow, a viewer gets %d and a join %d, expected %d", slowID, result.Code, join.Code, expected)
			}
			if actual := time.Since(startedAt); slowID == "a" && actual > timeouts.PathAllowance {
				t.Errorf("the redirect of a join took %v, expected at most the timeout of its lookup", actual)
			}
		})
	}
}

func TestServerThatAloneLacksCPUTimeMovesTheViewersOfADrainingReplica(t *testing.T) {
	for slowID, isExpected := range map[cluster.NodeID]bool{"a": true, "c": false} {
		runScenario(t, func(t *testing.T, f *fixture) {
			f.joinViewers("a", 1)
			f.servers["a"].isSaturated.Store(true)
			f.setSlowServer(slowID)
			f.takeRoutes()
			f.servers["a"].options.Hub.SetDraining(testStream, true)
			time.Sleep(time.Second)
			if routes := f.takeRoutes(); (len(routes) > 0) != isExpected {
				t.Errorf("lookups while %s is slow = %+v", slowID, routes)
			}
		})
	}
}
