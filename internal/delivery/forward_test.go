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
)

// The player has resumed at a with a token of issuer, and has then been moved to b. The move has given it a token of b.
func TestResumedPlayerIsForwardedAfterAMove(t *testing.T) {
	for _, test := range []struct {
		name              string
		arrivalHops, hops int
		issuer            cluster.NodeID
		usesMoveToken     bool
	}{
		{"URL without the hop count of its redirect", 1, 0, "c", false},
		{"URL with the hop count of its redirect", 1, 1, "c", false},
		{"resume without a redirect", 0, 0, "c", false},
		{"move to the issuer", 0, 0, "b", false},
		{"redirect by the target", 1, 1, "b", true},
		{"resume after a failure of the target", 1, 0, "b", true},
	} {
		t.Run(test.name, func(t *testing.T) {
			runScenario(t, func(t *testing.T, f *fixture) {
				source, claims := f.servers["a"], token.Claims{ViewerID: 1, Stream: testStream, Server: test.issuer, ExpiresAt: time.Now().Add(token.Lifetime)}
				sendRequest := func(server cluster.NodeID, signed string, hops int) *Redirect {
					request := SessionRequest{Stream: testStream, Policy: playerPolicy, Token: signed, Hops: hops}
					session, err := f.servers[server].OpenSession(httptest.NewRequest(http.MethodGet, "/", nil), request)
					redirect, isRedirect := errors.AsType[*Redirect](err)
					if err == nil {
						session.CommitSlot()
						session.Close()
					} else if !isRedirect {
						t.Fatalf("OpenSession at %s = %v, expected a session or a redirect", server, err)
					}
					time.Sleep(time.Millisecond)
					return redirect
				}
				signed := source.options.Signer.SignToken(claims)
				if redirect := sendRequest("a", signed, test.arrivalHops); redirect != nil {
					t.Fatalf("redirect = %+v, expected a resume at a", redirect)
				}
				f.setRouteTarget("b")
				source.options.Hub.SetDraining(testStream, true)
				time.Sleep(2 * maintenanceInterval)
				source.options.Hub.SetDraining(testStream, false)
				move := sendRequest("a", signed, test.arrivalHops)
				if move == nil || move.Reason != api.RedirectReasonMove || sendRequest("b", move.Token, 0) != nil {
					t.Fatalf("redirect = %+v, expected a move that b serves", move)
				}
				f.expectViewerCounts(0, 1, 0)

				if test.usesMoveToken {
					signed = move.Token
				}
				redirect := sendRequest("a", signed, test.hops)
				if isForwarded := redirect != nil && redirect.Reason == api.RedirectReasonForward; isForwarded == test.usesMoveToken {
					t.Fatalf("redirect = %+v, expected isForwarded = %t", redirect, !test.usesMoveToken)
				} else if isForwarded {
					f.expectViewerCounts(0, 1, 0)
				} else {
					f.expectViewerCounts(1, 0, 0)
				}
			})
		})
	}
}
