package delivery

import (
	"net/http"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/knownissue"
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
		status := f.sendRequest(http.MethodGet, formatJoinURL("b")).Code
		knownissue.ExpectFailure(t, func(t testing.TB) {
			if status == http.StatusOK {
				t.Error("a new viewer got the slot of one whose token is still valid")
			}
		})
	})
}
