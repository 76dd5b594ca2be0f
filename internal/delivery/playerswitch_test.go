package delivery

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/delivery/admission"
	"bitlark.example/bitlark/internal/timeouts"
)

// playerPolicy is that of package hls.
var playerPolicy = ClientPolicy{KeepsToken: true, NamesContent: true, NeedsPredecessors: true}

func TestPlayerWhoseSwitchIsRedirectedFollowsNoEarlierRaid(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		f.saveSegment("large", 20*testBitrateBps)
		player, _ := f.joinPlayer(t, testStream)
		request := SessionRequest{Stream: "large", Token: player.SignToken(), Policy: playerPolicy}
		f.joinViewers("a", 87)
		f.setRouteTarget("b")
		f.servers["b"].options.Raids.SetRaids(map[string]api.Raid{"large": {To: "other", SwitchAt: time.Now().Add(-2 * time.Second)}})

		_, err := f.servers["a"].OpenSession(httptest.NewRequest(http.MethodGet, "/", nil), request)
		redirect, isRedirect := errors.AsType[*Redirect](err)
		if !isRedirect {
			t.Fatalf("the switch ended with %v, expected a redirect", err)
		}
		request.Token, request.Hops = redirect.Token, redirect.Hops
		session, err := f.servers["b"].OpenSession(httptest.NewRequest(http.MethodGet, "/", nil), request)
		if err != nil {
			t.Fatal(err)
		}
		defer session.Close()
		if notice := session.GetRaidNotice(); notice.To != "" {
			t.Errorf("the raid notice is %+v, expected none", notice)
		}
	})
}

// The player has moved from a to b, and has stopped for long enough to lose its slot there. It still has a's token.
func TestSwitchThatTheTargetOfAForwardSendsBackIsAdmitted(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		f.saveSegment("other", testBitrateBps)
		_, signed := f.requestAsPlayer("")
		f.setRouteTarget("b")
		f.servers["a"].options.Hub.SetDraining(testStream, true)
		time.Sleep(2 * maintenanceInterval)
		f.servers["a"].options.Hub.SetDraining(testStream, false)
		f.requestAsPlayer(signed)
		time.Sleep(timeouts.SlotLease + 2*maintenanceInterval)
		f.servers["b"].slots.updateBudget(func(budget *admission.Budget) { budget.SetDraining(true) })
		f.setRouteTarget("a")

		request := SessionRequest{Stream: "other", Token: signed, Policy: playerPolicy}
		for _, step := range [][2]cluster.NodeID{{"a", "b"}, {"b", "a"}} {
			_, err := f.servers[step[0]].OpenSession(httptest.NewRequest(http.MethodGet, "/", nil), request)
			redirect, isRedirect := errors.AsType[*Redirect](err)
			if !isRedirect || redirect.Target.ID != step[1] {
				t.Fatalf("the switch at %s ended with %v, expected a redirect to %s", step[0], err, step[1])
			}
			request.Token, request.Hops = redirect.Token, redirect.Hops
		}
		session, err := f.servers["a"].OpenSession(httptest.NewRequest(http.MethodGet, "/", nil), request)
		if err != nil {
			t.Fatalf("the switch ended with %v after its return to a, expected a session", err)
		}
		defer session.Close()
		if !session.isSwitch() {
			t.Error("the request no longer counts as a switch")
		}
	})
}

func TestFullServerAsksWhetherAPlayersBroadcastHasEnded(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		f.joinViewers("a", 88)
		for _, needsLiveBroadcast := range []bool{true, false} {
			f.takeRoutes()
			request := SessionRequest{Stream: testStream, Policy: playerPolicy, NeedsLiveBroadcast: needsLiveBroadcast}
			_, err := f.servers["a"].OpenSession(httptest.NewRequest(http.MethodGet, "/", nil), request)
			if routes := f.takeRoutes(); err == nil || len(routes) != 1 || routes[0].AcceptsEnded == needsLiveBroadcast {
				t.Errorf("%+v ended with %v after the lookups %+v, expected a refusal and AcceptsEnded = %t", request, err, routes, !needsLiveBroadcast)
			}
		}
	})
}
