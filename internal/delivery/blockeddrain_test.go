package delivery

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/access/token"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/testkit/knownissue"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

// testReloadInterval is no multiple of maintenanceInterval, so that no request coincides with the maintenance.
const testReloadInterval = time.Second + 7*time.Millisecond

// repeatRequest calls sendRequest in each testReloadInterval, for at least duration.
func repeatRequest(duration time.Duration, sendRequest func()) {
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); {
		time.Sleep(testReloadInterval)
		sendRequest()
	}
}

func (f *fixture) startDrainOfA() {
	peertest.StartService(f.t, func(ctx context.Context) error { _ = f.servers["a"].DrainViewers(ctx); return nil })
}

func TestViewerThatRepeatsA410LosesItsSlot(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		link := f.joinViewers("a", 1)[0]
		f.endBroadcast()
		repeatRequest(timeouts.SlotLease/2, func() { f.expectStatus(link, http.StatusGone) })
		f.expectViewerCounts(1, 0, 0)
		repeatRequest(timeouts.SlotLease, func() { f.expectStatus(link, http.StatusGone) })
		f.expectViewerCounts(0, 0, 0)
	})
}

func TestPlayerLosesItsSlotOnlyAfterConsecutive404s(t *testing.T) {
	offline, unavailable := api.NewOfflineProblem(testStream), api.NewProblem(http.StatusServiceUnavailable, api.ProblemUnavailable, "no listing")
	for name, test := range map[string]struct {
		results           []error
		expectedSlotCount int
	}{
		"404":            {[]error{offline}, 0},
		"503":            {[]error{unavailable}, 1},
		"404s and a 200": {[]error{offline, offline, offline, nil}, 1},
		"404s and a 503": {[]error{offline, offline, offline, unavailable}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(t *testing.T, f *fixture) {
				server, signed, requestCount := f.servers["a"], f.signPlayerToken("a"), 0
				_ = f.sendPlayerRequest("a", signed, 0)
				repeatRequest(2*timeouts.SlotLease, func() {
					server.ExtendSlot(token.Claims{ViewerID: 1, Stream: testStream}, timeouts.SlotLease) // As for a held reload.
					session, err := server.OpenSession(httptest.NewRequest(http.MethodGet, "/", nil), SessionRequest{Stream: testStream, Policy: playerPolicy, Token: signed})
					if err != nil {
						t.Fatal(err)
					}
					session.CloseWithError(test.results[requestCount%len(test.results)])
					requestCount++
				})
				f.expectViewerCounts(test.expectedSlotCount, 0, 0)
			})
		})
	}
}

func TestPlayerThatFollowsNoRedirectCannotBlockADrain(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		_, signed := f.requestAsPlayer("")
		f.setRouteTarget("b")
		f.startDrainOfA()
		repeatRequest(2*timeouts.MoveLease, func() { _ = f.sendPlayerRequest("a", signed, 0) })
		f.expectViewerCounts(1, 1, 0)
		repeatRequest(2*timeouts.MoveLease, func() { _ = f.sendPlayerRequest("a", signed, 0) })
		f.expectViewerCounts(0, 1, 0)
		if targets, _ := f.requestAsPlayer(signed); len(targets) != 1 || targets[0] != "b" {
			t.Errorf("the player is redirected to %v, expected its slot at b", targets)
		}
	})
}

func TestRepeatedSwitchCannotBlockADrain(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		_, signed := f.requestAsPlayer("")
		f.saveSegment("other", 1_000_000)
		f.setRouteTarget("b")
		f.startDrainOfA()
		repeatRequest(2*time.Minute, func() {
			_, err := f.servers["a"].OpenSession(httptest.NewRequest(http.MethodGet, "/", nil), SessionRequest{Stream: "other", Policy: playerPolicy, Token: signed})
			if _, isRedirect := errors.AsType[*Redirect](err); !isRedirect {
				t.Fatalf("OpenSession = %v, expected a redirect", err)
			}
		})
		knownissue.ExpectFailure(t, func(t testing.TB) {
			if slotCount := f.servers["a"].GetLoad().ViewerCount; slotCount != 0 {
				t.Errorf("server a has %d slots after a drain of 2 minutes, expected 0", slotCount)
			}
		})
	})
}

func TestPlayerKeepsItsSlotAfterIncompleteMoves(t *testing.T) {
	for name, startMoves := range map[string]func(f *fixture, sendRequest func()){
		"the server does not drain": func(f *fixture, _ func()) { f.servers["a"].options.Hub.SetDraining(testStream, true) },
		"no other server has room after the first move": func(f *fixture, sendRequest func()) {
			f.startDrainOfA()
			repeatRequest(timeouts.MoveLease/2, sendRequest)
			f.setRouteTarget("")
			repeatRequest(time.Minute, sendRequest)
			f.setRouteTarget("c")
			repeatRequest(timeouts.MoveLease/2, sendRequest)
			f.setRouteTarget("")
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(t *testing.T, f *fixture) {
				_, signed := f.requestAsPlayer("")
				redirectCount := 0
				sendRequest := func() {
					if f.sendPlayerRequest("a", signed, 0) != nil {
						redirectCount++
					}
				}
				f.setRouteTarget("b")
				startMoves(f, sendRequest)
				repeatRequest(time.Minute, sendRequest)
				if slotCount := f.servers["a"].GetLoad().ViewerCount; slotCount != 1 || redirectCount == 0 {
					t.Errorf("server a has %d slots after %d redirects, expected 1 slot and at least 1 redirect", slotCount, redirectCount)
				}
			})
		})
	}
}
