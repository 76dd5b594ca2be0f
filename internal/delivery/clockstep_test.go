package delivery

import (
	"net/http"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/testkit/knownissue"
	"bitlark.example/bitlark/internal/timeouts"
)

// resumeMachine advances the wall clock and the kernel's boot clock, but not the monotonic one.
func (s *testServer) resumeMachine(duration time.Duration) {
	s.suspendedTime.Add(int64(duration))
	s.clockOffset.Add(int64(duration))
}

// saveWithoutServer saves count segments that server never gets, in no time on its clocks.
func (f *fixture) saveWithoutServer(server *testServer, count int) {
	server.isPartitioned.Store(true)
	for range count {
		f.saveSegment(testStream, testBitrateBps)
	}
}

func TestClockStepSkipsNoSegment(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		link := f.joinViewers("a", 1)[0]
		for range 2 {
			f.saveSegment(testStream, testBitrateBps)
		}
		f.servers["a"].clockOffset.Store(int64(7 * time.Minute))
		time.Sleep(time.Second)
		f.expectSegment(link, 2, "")
	})
}

func TestSaveThatIsDatedBeforeAClockStepIsNotSkipped(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		server, link := f.servers["a"], f.joinViewers("a", 1)[0]
		f.saveWithoutServer(server, 1)
		server.clockOffset.Store(int64(7 * time.Minute))
		broadcast := f.streams[testStream]
		saved := broadcast.segments[1]
		server.options.Hub.PublishSegment(broadcast.location, &segment.Segment{Info: saved.Info, Body: saved.Body, SavedAt: saved.SavedAt.Add(-7 * time.Minute)})
		server.isPartitioned.Store(false)
		f.saveSegment(testStream, testBitrateBps)
		f.expectSegment(link, 2, "")
	})
}

func TestClockStepDropsNoViewerWhoseProofIsLate(t *testing.T) {
	for _, stepDelay := range []time.Duration{0, timeouts.HoldTime / 4, timeouts.HoldTime - time.Millisecond} {
		runScenario(t, func(t *testing.T, f *fixture) {
			server, link := f.servers["a"], f.joinViewers("a", 1)[0]
			server.isPartitioned.Store(true) // For less than timeouts.MaxProofAge.
			time.AfterFunc(stepDelay, func() { server.clockOffset.Store(int64(7 * time.Minute)) })
			time.Sleep(time.Microsecond)
			f.expectStatus(link, http.StatusNoContent)
		})
	}
}

func TestMachineWhoseWallClockIsCorrectedAfterAPauseGivesNoStaleAnswer(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		server, link := f.servers["a"], f.joinViewers("a", 1)[0]
		time.Sleep(time.Millisecond)
		f.saveWithoutServer(server, 10)
		server.clockOffset.Store(int64(20 * time.Second))
		f.expectStatus(link, http.StatusServiceUnavailable)
	})
}

func TestMachineThatResumesWithUnchangedClocksGivesAJoinNoOutdatedSegment(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		f.saveWithoutServer(f.servers["a"], 10)
		time.Sleep(time.Millisecond)
		f.expectStatus(formatJoinURL("a"), http.StatusServiceUnavailable)
	})
}

func TestMachineThatResumesWithUnchangedClocksSendsNoOutdatedSegment(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		link := f.joinViewers("a", 1)[0]
		f.saveSegment(testStream, testBitrateBps)
		f.saveWithoutServer(f.servers["a"], 10) // The machine is paused for 20 s.
		time.Sleep(time.Millisecond)
		response := f.sendRequest(http.MethodGet, link)
		knownissue.ExpectFailure(t, func(t testing.TB) {
			if response.Code == http.StatusOK && response.number < 9 {
				t.Errorf("the poll got segment %d, but segment 9 is 6 s old", response.number)
			}
		})
	})
}
