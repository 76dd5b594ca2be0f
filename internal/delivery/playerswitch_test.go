package delivery

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
)

func TestPlayerWhoseSwitchIsRedirectedFollowsNoEarlierRaid(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		f.saveSegment("large", 20*testBitrateBps)
		player, _ := f.joinPlayer(t, testStream)
		request := SessionRequest{Stream: "large", Token: player.SignToken(), IsPlayer: true}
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

func TestFullServerAsksWhetherAPlayersBroadcastHasEnded(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		f.joinViewers("a", 88)
		for _, needsLiveBroadcast := range []bool{true, false} {
			f.takeRoutes()
			request := SessionRequest{Stream: testStream, IsPlayer: true, NeedsLiveBroadcast: needsLiveBroadcast}
			_, err := f.servers["a"].OpenSession(httptest.NewRequest(http.MethodGet, "/", nil), request)
			if routes := f.takeRoutes(); err == nil || len(routes) != 1 || routes[0].AcceptsEnded == needsLiveBroadcast {
				t.Errorf("%+v ended with %v after the lookups %+v, expected a refusal and AcceptsEnded = %t", request, err, routes, !needsLiveBroadcast)
			}
		}
	})
}
