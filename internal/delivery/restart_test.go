package delivery

import (
	"net/http"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/testkit/knownissue"
	"bitlark.example/bitlark/internal/timeouts"
)

// In these tests, the unused server b stands for server a after a restart of all nodes.

func TestRestartedServerKeepsCapacityForItsReturningViewers(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		links := f.joinViewers("a", 88)
		f.servers["b"].SetRestartReserveBps(f.servers["a"].GetRestartReserveBps())
		time.Sleep(4 * time.Second)
		f.saveSegment(testStream, testBitrateBps)
		for _, link := range links {
			f.expectStatus(formatJoinURL("b"), http.StatusServiceUnavailable)
			f.expectStatus(replaceServer(link, "b"), http.StatusOK)
		}
		if actual := f.servers["b"].GetRestartReserveBps(); actual != 90*testBitrateBps {
			t.Errorf("GetRestartReserveBps() = %d, expected %d, which counts each returned viewer once", actual, 90*testBitrateBps)
		}
	})
}

func TestRestartedServerAdmitsNewViewersOutsideItsReserve(t *testing.T) {
	runScenario(t, func(_ *testing.T, f *fixture) {
		f.joinViewers("a", 50)
		f.servers["b"].SetRestartReserveBps(f.servers["a"].GetRestartReserveBps())
		f.joinViewers("b", 38)
		f.expectStatus(formatJoinURL("b"), http.StatusServiceUnavailable)
		time.Sleep(timeouts.FreshnessBound + 2*maintenanceInterval)
		f.saveSegment(testStream, testBitrateBps)
		f.joinViewers("b", 50)
	})
}

func TestRestartedServerKeepsCapacityForViewersThatReturnLate(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		f.joinViewers("a", 88)
		f.servers["b"].SetRestartReserveBps(f.servers["a"].GetRestartReserveBps())
		time.Sleep(timeouts.FreshnessBound + 2*maintenanceInterval)
		f.saveSegment(testStream, testBitrateBps)
		knownissue.ExpectFailure(t, func(t testing.TB) { f.expectNoJoin(t, "b") })
	})
}

func TestServerKeepsCapacityForViewersThatCouldNotReachIt(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		f.joinViewers("a", 88)
		f.expectStatus(formatJoinURL("a"), http.StatusServiceUnavailable)
		time.Sleep(20 * time.Second)
		f.saveSegment(testStream, testBitrateBps)
		knownissue.ExpectFailure(t, func(t testing.TB) { f.expectNoJoin(t, "a") })
	})
}

func (f *fixture) expectNoJoin(t testing.TB, server string) {
	if f.sendRequest(http.MethodGet, formatJoinURL(server)).Code == http.StatusOK {
		t.Errorf("a new viewer of server %s got the slot of one whose token is still valid", server)
	}
}
