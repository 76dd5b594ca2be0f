package delivery

import (
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement"
)

func TestFreedCapacityGoesToRefusedDisplacedViewer(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		displaced := replaceServer(f.joinViewers("c", 1)[0], "a")
		f.servers["a"].copyBps.Store(100 * testBitrateBps)
		time.Sleep(2 * maintenanceInterval)
		f.expectStatus(displaced, http.StatusServiceUnavailable)

		f.servers["a"].copyBps.Store(0)
		time.Sleep(2 * maintenanceInterval)
		f.expectStatus(formatJoinURL("a"), http.StatusServiceUnavailable)
		f.saveSegment(testStream, testBitrateBps)
		f.expectSegment(displaced, 2, "")
		time.Sleep(placement.DisplacedPriorityDuration)
		f.expectStatus(formatJoinURL("a"), http.StatusOK)
	})
}

func TestRefusalAtHopLimitStopsDirectJoinsAtOtherServers(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		displaced := replaceServer(f.joinViewers("c", 1)[0], "a")
		f.servers["a"].copyBps.Store(100 * testBitrateBps)
		time.Sleep(2 * maintenanceInterval)
		f.setRouteTarget("b")
		f.expectStatus(displaced+"&hops=3", http.StatusServiceUnavailable)
		f.expectStatus(formatJoinURL("b"), http.StatusServiceUnavailable)
		f.saveSegment(testStream, testBitrateBps)
		f.expectSegment(replaceServer(displaced, "b"), 2, "")
	})
}

func TestRefusedDisplacedViewerKeepsItsPriority(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		f.startBroadcast()
		original := replaceServer(f.joinViewers("c", 1)[0], "a")
		f.servers["a"].copyBps.Store(100 * testBitrateBps)
		time.Sleep(2 * maintenanceInterval)
		link := original
		for range 90 {
			renewed, err := url.Parse(f.expectStatus(link, http.StatusServiceUnavailable).next)
			if err != nil {
				t.Fatal(err)
			}
			link = "http://a" + renewed.RequestURI()
			time.Sleep(time.Second)
		}
		f.servers["a"].copyBps.Store(0)
		time.Sleep(2 * maintenanceInterval)
		for _, newJoin := range []string{formatJoinURL("a"), original, formatJoinURL("a") + "?token=forged"} {
			if next := f.expectStatus(newJoin, http.StatusServiceUnavailable).next; next != "" {
				t.Errorf("refusal of %s has the Link %s, expected none without a valid token", newJoin, next)
			}
		}
		f.expectStatus(link, http.StatusOK)
	})
}

func TestStaleRedirectNeverLeadsBackOrToAThirdStaleReplica(t *testing.T) {
	for target, failSecond := range map[cluster.NodeID]func(*testServer){
		"a": func(second *testServer) { second.copyBps.Store(testCapacityBps) },
		"c": func(second *testServer) { second.isPartitioned.Store(true) },
	} {
		runScenario(t, func(t *testing.T, f *fixture) {
			link := f.joinViewers("a", 1)[0]
			f.servers["a"].isPartitioned.Store(true)
			failSecond(f.servers["b"])
			f.setRouteTarget("b")
			time.Sleep(5 * time.Second)
			location := f.expectStatus(link, http.StatusTemporaryRedirect).next
			f.setRouteTarget(target)
			f.expectStatus(location, http.StatusServiceUnavailable)
		})
	}
}

func TestRefusalAfterAStaleRedirectNamesTheFirstCause(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		link := f.joinViewers("a", 1)[0]
		f.servers["a"].isPartitioned.Store(true)
		f.servers["b"].copyBps.Store(testCapacityBps)
		f.setRouteTarget("b")
		time.Sleep(5 * time.Second)
		refusal := f.expectStatus(f.expectStatus(link, http.StatusTemporaryRedirect).next, http.StatusServiceUnavailable)
		if !strings.Contains(refusal.Body.String(), "stale-replica") {
			t.Errorf("refusal = %s, expected stale-replica", refusal.Body)
		}
		f.expectViewerCounts(1, 0, 0)
	})
}
