package delivery

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/access/token"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/timeouts"
)

// followPlayerRedirects reloads at server a, counts hops as the URLs of HLS do, and returns the server that has answered.
// It calls prepareRequest before each request.
func (f *fixture) followPlayerRedirects(signed string, prepareRequest func()) (server cluster.NodeID, redirects []*Redirect) {
	f.t.Helper()
	request := SessionRequest{Stream: testStream, Token: signed, Policy: playerPolicy}
	for server = "a"; len(redirects) <= api.MaxHops+1; {
		prepareRequest()
		httpRequest := httptest.NewRequest(http.MethodGet, "/", nil)
		session, err := f.servers[server].OpenSession(httpRequest, request)
		if err == nil {
			_, err = session.WaitUntilCurrent(httpRequest.Context())
			session.Close()
		}
		if err == nil {
			return server, redirects
		}
		redirect, isRedirect := errors.AsType[*Redirect](err)
		if !isRedirect {
			f.t.Fatalf("reload at %s = %v, expected a session or a redirect", server, err)
		}
		server, request.Token, redirects = redirect.Target.ID, redirect.Token, append(redirects, redirect)
		if !redirect.Moved {
			request.Hops, request.StaleOrigin = redirect.Hops, redirect.StaleOrigin
		}
	}
	f.t.Fatalf("the reload has had %d redirects, expected at most %d", len(redirects), api.MaxHops+1)
	return "", nil
}

func TestPlayerStaysAtTheSourceIfTheTargetOfItsMoveSendsItBack(t *testing.T) {
	for name, prepareTarget := range map[string]func(f *fixture, viewerID uint64){
		"stale replica": func(f *fixture, _ uint64) {
			f.servers["b"].isPartitioned.Store(true)
			f.isServerACutOff.Store(true)
			time.Sleep(timeouts.MaxProofAge)
		},
		"outdated forward": func(f *fixture, viewerID uint64) {
			f.isServerACutOff.Store(true)
			f.servers["b"].relocateViewer(viewerID, "a")
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(t *testing.T, f *fixture) {
				_, signed := f.requestAsPlayer("")
				f.setRouteTarget("b")
				f.servers["a"].options.Hub.SetDraining(testStream, true)
				time.Sleep(2 * maintenanceInterval)
				prepareTarget(f, f.getViewerID("/?"+api.QueryToken+"="+signed))
				server, redirects := f.followPlayerRedirects(signed, func() {})
				if server != "a" || len(redirects) != 2 || !redirects[0].Moved || redirects[1].Moved {
					t.Errorf("server %s has answered after %+v, expected a after a move and a counted return", server, redirects)
				}
			})
		})
	}
}

// The forwards are restored before each request, as if the messages that shorten the cycle were lost.
func TestCycleOfForwardsEndsAtTheHopLimit(t *testing.T) {
	for name, validity := range map[string]time.Duration{"expired token": -time.Hour, "old token": token.Lifetime / 2, "pathway's token": 10 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(t *testing.T, f *fixture) {
				claims := token.Claims{ViewerID: 1, Stream: testStream, Server: "a", ExpiresAt: time.Now().Add(validity)}
				_, redirects := f.followPlayerRedirects(f.servers["a"].options.Signer.SignToken(claims), func() {
					time.Sleep(time.Millisecond)
					for server, target := range map[cluster.NodeID]cluster.NodeID{"a": "b", "b": "a"} {
						slots := f.servers[server].slots
						slots.mu.Lock()
						slots.forwards[claims.ViewerID] = forward{target: target, expiresAt: time.Now().Add(token.Lifetime)}
						slots.mu.Unlock()
					}
				})
				if len(redirects) == 0 {
					t.Fatal("the reload has had no redirect, expected a forward")
				}
				for index, redirect := range redirects {
					if redirect.Moved != (index == 0) {
						t.Errorf("redirect %d has Moved = %t, expected only the first to be cacheable", index, redirect.Moved)
					}
				}
			})
		})
	}
}
