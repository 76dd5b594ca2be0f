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
	"bitlark.example/bitlark/internal/testkit/knownissue"
)

func (f *fixture) signPlayerToken(issuer cluster.NodeID) string {
	return f.servers["a"].options.Signer.SignToken(token.Claims{ViewerID: 1, Stream: testStream, Server: issuer, ExpiresAt: time.Now().Add(token.Lifetime)})
}

// sendPlayerRequest returns the redirect of an HLS player's request, or nil if server serves it.
func (f *fixture) sendPlayerRequest(server cluster.NodeID, signed string, hops int) *Redirect {
	request := SessionRequest{Stream: testStream, Policy: playerPolicy, Token: signed, Hops: hops}
	session, err := f.servers[server].OpenSession(httptest.NewRequest(http.MethodGet, "/", nil), request)
	redirect, isRedirect := errors.AsType[*Redirect](err)
	if err == nil {
		session.CommitSlot()
		session.Close()
	} else if !isRedirect {
		f.t.Fatalf("OpenSession at %s = %v, expected a session or a redirect", server, err)
	}
	time.Sleep(time.Millisecond)
	return redirect
}

// moveResumedPlayer resumes an HLS player at a, and moves it to b. moveToken names b.
func (f *fixture) moveResumedPlayer(signed string, hops int) (moveToken string) {
	if redirect := f.sendPlayerRequest("a", signed, hops); redirect != nil {
		f.t.Fatalf("redirect = %+v, expected a resume at a", redirect)
	}
	f.setRouteTarget("b")
	f.servers["a"].options.Hub.SetDraining(testStream, true)
	time.Sleep(2 * maintenanceInterval)
	f.servers["a"].options.Hub.SetDraining(testStream, false)
	move := f.sendPlayerRequest("a", signed, hops)
	if move == nil || move.Reason != api.RedirectReasonMove || f.sendPlayerRequest("b", move.Token, 0) != nil {
		f.t.Fatalf("redirect = %+v, expected a move that b serves", move)
	}
	f.expectViewerCounts(0, 1, 0)
	return move.Token
}

// The player has resumed at a with a token of issuer, and has then been moved to b. The move has given it a token of b.
func TestResumedPlayerIsForwardedAfterAMove(t *testing.T) {
	for _, test := range []struct {
		name              string
		arrivalHops, hops int
		issuer            cluster.NodeID
		// tokenKind selects the token of the last request: that of the "resume", that of the "move", or a "later" one of issuer.
		tokenKind      string
		expectsForward bool
	}{
		{"URL without the hop count of its redirect", 1, 0, "c", "resume", true},
		{"URL with the hop count of its redirect", 1, 1, "c", "resume", true},
		{"resume without a redirect", 0, 0, "c", "resume", true},
		{"move to the issuer", 0, 0, "b", "resume", true},
		{"redirect by the target", 1, 1, "b", "move", false},
		{"resume after a failure of the target", 1, 0, "b", "move", false},
		{"token that a has not served", 0, 0, "c", "later", true},
		{"redirect with a token that a has not served", 0, 1, "c", "later", false},
	} {
		t.Run(test.name, func(t *testing.T) {
			runScenario(t, func(t *testing.T, f *fixture) {
				tokens := map[string]string{"resume": f.signPlayerToken(test.issuer)}
				tokens["move"] = f.moveResumedPlayer(tokens["resume"], test.arrivalHops)
				time.Sleep(time.Second) // A token's expiry is truncated to seconds.
				tokens["later"] = f.signPlayerToken(test.issuer)
				redirect := f.sendPlayerRequest("a", tokens[test.tokenKind], test.hops)
				if isForwarded := redirect != nil && redirect.Reason == api.RedirectReasonForward; isForwarded != test.expectsForward {
					t.Fatalf("redirect = %+v, expected isForwarded = %t", redirect, test.expectsForward)
				} else if isForwarded {
					f.expectViewerCounts(0, 1, 0)
				} else {
					f.expectViewerCounts(1, 0, 0)
				}
			})
		})
	}
}

// As after a crash of b, a cannot reach it, and the roster still lists it.
func TestMovedPlayerIsNotForwardedToAFailedTarget(t *testing.T) {
	var redirect *Redirect
	runScenario(t, func(_ *testing.T, f *fixture) {
		signed := f.signPlayerToken("c")
		f.moveResumedPlayer(signed, 0)
		f.isServerACutOff.Store(true)
		_ = f.sendPlayerRequest("a", signed, 0) // This forward makes a send a message to b.
		time.Sleep(4 * time.Second)
		redirect = f.sendPlayerRequest("a", signed, 0)
	})
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if redirect != nil && redirect.Reason == api.RedirectReasonForward {
			t.Errorf("redirect = %+v 4 s after the failure of b, expected no forward", redirect)
		}
	})
}
