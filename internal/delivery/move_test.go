package delivery

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/delivery/raid"
	"bitlark.example/bitlark/internal/replica"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

// requestAsPlayer starts at server a, as ffmpeg and VLC do, and returns the servers of its redirects and its next token.
func (f *fixture) requestAsPlayer(signed string) (targets []cluster.NodeID, renewed string) {
	f.t.Helper()
	for server := cluster.NodeID("a"); len(targets) < 10; {
		session, err := f.servers[server].OpenSession(httptest.NewRequest(http.MethodGet, "/", nil), SessionRequest{Stream: testStream, Token: signed, Policy: playerPolicy})
		if err == nil {
			defer session.Close()
			return targets, session.SignToken()
		}
		redirect, isRedirect := errors.AsType[*Redirect](err)
		if !isRedirect {
			f.t.Fatalf("OpenSession at %s = %v, expected a session or a redirect", server, err)
		}
		server, signed, targets = redirect.Target.ID, redirect.Token, append(targets, redirect.Target.ID)
	}
	f.t.Fatalf("the redirects to %v do not end", targets)
	return nil, ""
}

func TestPlayerNeedsOneRedirectAfterSeveralMoves(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		_, signed := f.requestAsPlayer("")
		source := cluster.NodeID("a")
		for _, target := range []cluster.NodeID{"b", "c", "b"} {
			f.setRouteTarget(target)
			f.servers[source].options.Hub.SetDraining(testStream, true)
			time.Sleep(2 * maintenanceInterval)
			f.servers[source].options.Hub.SetDraining(testStream, false)
			f.requestAsPlayer(signed)
			time.Sleep(time.Millisecond)
			if targets, _ := f.requestAsPlayer(signed); len(targets) != 1 || targets[0] != target {
				t.Fatalf("after the move to %s the player is redirected to %v, expected one redirect", target, targets)
			}
			source = target
		}
	})
}

// The redirect of a move carries no hop count, so the hop limit cannot end this cycle.
func TestPlayerThatTheTargetOfItsMoveSendsBackIsServed(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		_, signed := f.requestAsPlayer("")
		source := f.servers["a"]
		openSession := func(request SessionRequest) (redirect *Redirect) {
			request.Stream, request.Policy = testStream, playerPolicy
			session, err := source.OpenSession(httptest.NewRequest(http.MethodGet, "/", nil), request)
			if redirect, _ = errors.AsType[*Redirect](err); err == nil {
				session.CommitSlot()
				session.Close()
			} else if redirect == nil {
				t.Fatalf("OpenSession(%+v) = %v, expected a session or a redirect", request, err)
			}
			return redirect
		}
		f.setRouteTarget("b")
		source.options.Hub.SetDraining(testStream, true)
		for returnCount := range maxReturnCount + 1 {
			time.Sleep(2 * maintenanceInterval)
			move := openSession(SessionRequest{Token: signed})
			if move == nil || !move.Moved {
				t.Fatalf("after %d returns the redirect is %+v, expected a move", returnCount, move)
			}
			if returnCount == maxReturnCount { // A client that always returns must not block a drain.
				f.expectViewerCounts(0, 1, 0)
			}
			if again := openSession(SessionRequest{Token: move.Token, Hops: 1, StaleOrigin: StaleAtOwnServer}); again != nil && again.Moved {
				t.Fatalf("return %d is moved to %s again, expected a session or a counted redirect", returnCount, again.Target.ID)
			}
		}
	})
}

// Shaka reloads the URL to which a 307 has sent it, with that redirect's hop count.
func TestPlayerThatKeepsTheURLOfARedirectIsMoved(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		_, signed := f.requestAsPlayer("")
		source, httpRequest := f.servers["a"], httptest.NewRequest(http.MethodGet, "/", nil)
		reload := SessionRequest{Stream: testStream, Policy: playerPolicy, Token: signed, Hops: 1, StaleOrigin: StaleAtOwnServer}
		session, err := source.OpenSession(httpRequest, reload)
		if err != nil {
			t.Fatal(err)
		}
		session.CommitSlot()
		session.Close()
		f.setRouteTarget("b")
		source.options.Hub.SetDraining(testStream, true)
		time.Sleep(2 * maintenanceInterval)
		_, err = source.OpenSession(httpRequest, reload)
		if redirect, _ := errors.AsType[*Redirect](err); redirect == nil || !redirect.Moved || redirect.StaleOrigin != StaleNowhere {
			t.Fatalf("reload = %+v, %v; expected a move that follows no stale replica", redirect, err)
		}
		f.expectViewerCounts(1, 1, 0)
	})
}

func TestMovingViewerCountsOnce(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		expectAudiences := func(expected [2]int) {
			t.Helper()
			if actual := [2]int{f.servers["a"].countAudience(), f.servers["b"].countAudience()}; actual != expected {
				t.Errorf("audiences = %v, expected %v", actual, expected)
			}
		}
		_, location := f.startMoveToB()
		f.expectViewerCounts(1, 1, 0)
		expectAudiences([2]int{1, 0})
		f.expectStatus(location, http.StatusNoContent)
		time.Sleep(time.Millisecond) // The target's message ends the source's slot.
		f.expectViewerCounts(0, 1, 0)
		expectAudiences([2]int{0, 1})
	})
}

func TestMoveKeepsWhetherARaidAppliesToTheViewer(t *testing.T) {
	for switchDelay, expected := range map[time.Duration]string{-2 * time.Second: "", 20 * time.Second: "other"} {
		runScenario(t, func(t *testing.T, f *fixture) {
			for _, server := range f.servers {
				server.options.Raids.SetRaids(map[string]api.Raid{testStream: {To: "other", SwitchAt: time.Now().Add(switchDelay)}})
			}
			_, location := f.startMoveToB()
			if actual := f.expectStatus(location, http.StatusNoContent).Header().Get(api.HeaderRaid); actual != expected {
				t.Errorf("with a switch %v after the join, the move's target announces %q, expected %q", switchDelay, actual, expected)
			}
		})
	}
}

func TestRaidIsWithdrawnWhileItsTargetHasNoProof(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		server := f.servers["a"]
		synctest.Wait()
		server.options.Raids = raid.New(server.options.Hub)
		peertest.StartService(t, func(ctx context.Context) error {
			return server.options.Raids.Run(ctx, server.ListSelectors, func(context.Context, *replica.Replica) {})
		})
		publishTarget := func() {
			location := cluster.StreamLocation{Stream: "other", Epoch: 1, Owner: "a", Backup: "b", BitrateBps: testBitrateBps, Live: true}
			server.options.Hub.PublishSegment(location, &segment.Segment{SavedAt: time.Now(), Info: segment.Info{Number: 1}})
			server.options.Hub.PublishProof(location, segment.Proof{NewestNumber: 1, ValidAt: time.Now()})
		}
		publishTarget()
		link := f.joinViewers("a", 1)[0]
		server.options.Raids.SetRaids(map[string]api.Raid{testStream: {To: "other", SwitchAt: time.Now().Add(time.Minute)}})
		expectTarget := func(expected string) {
			t.Helper()
			if actual := f.expectStatus(link, http.StatusNoContent).Header().Get(api.HeaderRaid); actual != expected {
				t.Errorf("the announced target is %q, expected %q", actual, expected)
			}
		}
		expectTarget("other")
		time.Sleep(timeouts.MaxProofAge)
		expectTarget("")
		publishTarget()
		expectTarget("other")
	})
}

func TestViewerIsNotMovedToAServerThatDoesNotServeYet(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		serving := make(chan struct{})
		f.servers["b"].options.Serving = serving
		f.startBroadcast()
		link := f.joinViewers("a", 1)[0]
		f.setRouteTarget("b")
		peertest.StartService(t, func(ctx context.Context) error { _ = f.servers["a"].DrainViewers(ctx); return nil })
		isMoved := func() bool {
			for range 4 {
				result := f.sendRequest(http.MethodGet, link)
				if link = result.next; result.Code == http.StatusTemporaryRedirect {
					return true
				}
			}
			return false
		}
		if isMoved() {
			t.Fatal("the viewer is redirected to a server without a listener")
		}
		if close(serving); !isMoved() {
			t.Error("the viewer is not redirected although the target listens")
		}
	})
}
