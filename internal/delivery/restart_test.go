package delivery

import (
	"net/http"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/access/token"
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
		f.saveAfter(token.Lifetime + 2*maintenanceInterval)
		f.joinViewers("b", 88)
	})
}

func TestRestartedServerKeepsCapacityForViewersThatReturnLate(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		f.joinViewers("a", 88)
		f.servers["b"].SetRestartReserveBps(f.servers["a"].GetRestartReserveBps())
		time.Sleep(timeouts.FreshnessBound + 2*maintenanceInterval)
		f.saveSegment(testStream, testBitrateBps)
		f.expectNoJoin(t, "b")
	})
}

func TestServerKeepsCapacityForViewersThatCouldNotReachIt(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		f.joinViewers("a", 88)
		f.expectStatus(formatJoinURL("a"), http.StatusServiceUnavailable)
		time.Sleep(20 * time.Second)
		f.saveSegment(testStream, testBitrateBps)
		f.expectNoJoin(t, "a")
		f.saveAfter(token.Lifetime - 20*time.Second + 2*maintenanceInterval)
		f.joinViewers("a", 88)
	})
}

func TestServerWithAnEmptyDiskTakesItsReserveFromTheFirstDirectoryNode(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		f.joinViewers("a", 88)
		for _, reserveBps := range []int64{0, f.servers["a"].GetLoad().ViewerBps, 1} {
			f.servers["b"].SetRestartReserveBps(reserveBps)
		}
		f.saveAfter(timeouts.FreshnessBound)
		f.expectNoJoin(t, "b")
	})
}

// No directory node has a report of its previous process.
func TestServerThatNobodyRemembersKeepsCapacityForItsFormerViewers(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		links := f.joinViewers("a", 88)
		f.servers["b"].AssumeFullRestartReserve()
		f.saveAfter(timeouts.FreshnessBound)
		f.expectNoJoin(t, "b")
		if actual := f.servers["b"].GetRestartReserveBps(); actual != 0 {
			t.Errorf("GetRestartReserveBps() = %d, expected 0, because an assumption must not be stored", actual)
		}
		f.expectStatus(replaceServer(links[0], "b"), http.StatusOK)
		f.saveAfter(timeouts.FreshnessBound)
		f.expectNoJoin(t, "b")
		f.saveAfter(timeouts.FreshnessBound)
		f.joinViewers("b", 88)
	})
}

func TestServerThatNobodyRemembersEndsItsReserveWithTheTokensDespiteResumes(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		const resumeCount = 4
		links := f.joinViewers("a", 88)
		f.servers["b"].AssumeFullRestartReserve()
		resumeInterval := token.Lifetime / (resumeCount + 1)
		for _, link := range links[:resumeCount] {
			f.saveAfter(resumeInterval)
			f.sendRequest(http.MethodDelete, f.expectStatus(replaceServer(link, "b"), http.StatusOK).next)
		}
		f.saveAfter(resumeInterval - maintenanceInterval)
		f.expectNoJoin(t, "b")
		f.saveAfter(3 * maintenanceInterval)
		f.joinViewers("b", 88)
	})
}

func TestReportOfADirectoryNodeReplacesAnAssumedReserve(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		f.servers["a"].AssumeFullRestartReserve()
		f.servers["a"].SetRestartReserveBps(0)
		f.servers["b"].SetRestartReserveBps(0)
		f.servers["b"].AssumeFullRestartReserve()
		f.servers["c"].AssumeFullRestartReserve()
		f.servers["c"].SetRestartReserveBps(0)
		f.servers["c"].SetRestartReserveBps(50 * testBitrateBps)
		for server, freeCount := range map[string]int{"a": 88, "b": 88, "c": 38} {
			f.joinViewers(server, freeCount)
			f.expectNoJoin(t, server)
		}
	})
}

func TestAbsentViewerKeepsNoCapacityOnceItIsAccountedFor(t *testing.T) {
	for name, testCase := range map[string]struct {
		method, server    string
		status, freeCount int
	}{
		"it returns":           {http.MethodGet, "a", http.StatusOK, 28},
		"it resumes elsewhere": {http.MethodGet, "b", http.StatusOK, 88},
		"it leaves":            {http.MethodDelete, "b", http.StatusNoContent, 88},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(t *testing.T, f *fixture) {
				links := f.joinViewers("a", 60)
				f.saveAfter(timeouts.SlotLease + 2*maintenanceInterval)
				for _, link := range links {
					if actual := f.sendRequest(testCase.method, replaceServer(link, testCase.server)).Code; actual != testCase.status {
						t.Fatalf("status = %d, expected %d", actual, testCase.status)
					}
				}
				f.saveAfter(timeouts.SlotLease * 3 / 4) // The surge of displaced viewers decays.
				f.joinViewers("a", testCase.freeCount-2)
			})
		})
	}
}

func TestOrdinaryDeparturesOfPlayersCostNoCapacity(t *testing.T) {
	runScenario(t, func(_ *testing.T, f *fixture) {
		f.joinViewers("a", 4)
		f.saveAfter(timeouts.SlotLease + 2*maintenanceInterval)
		f.joinViewers("a", 88)
	})
}

// saveAfter saves a segment after delay.
func (f *fixture) saveAfter(delay time.Duration) {
	time.Sleep(delay)
	f.saveSegment(testStream, testBitrateBps)
}

func (f *fixture) expectNoJoin(t testing.TB, server string) {
	if f.sendRequest(http.MethodGet, formatJoinURL(server)).Code == http.StatusOK {
		t.Errorf("a new viewer of server %s got the slot of one whose token is still valid", server)
	}
}
