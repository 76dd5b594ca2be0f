package admin

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/knownissue"
	"bitlark.example/bitlark/internal/peer/peertest"
	"bitlark.example/bitlark/internal/timing"
	"bitlark.example/bitlark/internal/token"
)

// startFleetWithLostTakedown returns a fleet in which etcd and the servers outdated lack a takedown.
func startFleetWithLostTakedown(t *testing.T, ids, outdated string) *viewFleet {
	fleet := startViewFleet(t, ids)
	fleet.setFaults(outdated, outdated)
	fleet.takeDownStream()
	time.Sleep(maxViewAge)
	fleet.mu.Lock()
	fleet.stored = nil
	fleet.mu.Unlock()
	fleet.setFaults("", outdated)
	time.Sleep(maxViewAge)
	return fleet
}

// startRecovery makes s a new process. A request that has waited for its recovery gets 403. knownServers replace the roster.
func (s *viewServer) startRecovery(t *testing.T, knownServers ...cluster.Member) {
	self, _ := s.GetMember(cluster.NodeID(s.id))
	recovery := TakedownRecovery{
		Self: self, Table: s, Transport: s, IsComplete: new(atomic.Bool),
		ListServers: func(context.Context) ([]cluster.Member, error) {
			time.Sleep(viewCheckInterval)
			if len(knownServers) > 0 {
				return knownServers, nil
			}
			return s.ListMembers(cluster.RoleServer, cluster.AllRegions), nil
		},
	}
	s.guard = recovery.NewGuard(s.guard, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusForbidden) }))
	peertest.StartService(t, recovery.Run)
}

func TestTakedownRecoveryNeedsEveryServer(t *testing.T) {
	for name, test := range map[string]struct{ fleet, outdated string }{
		"one of two hosts":      {"a.1 a.2", "a.1"},
		"most of the servers":   {"a.1 a.1.y a.1.z a.2 a.3", "a.1 a.1.y a.1.z"},
		"half of the hosts":     {"a.1 a.2 b.1 b.2", "a.1 b.1"},
		"most of the hosts":     {"a.1 a.2 a.3", "a.1 a.2"},
		"a cluster of one host": {"a.1 a.1.y", "a.1"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fleet := startFleetWithLostTakedown(t, test.fleet, test.outdated)
				fleet.servers["a.1"].startRecovery(t)
				for _, path := range []string{segmentPath, "/v1/streams/show/live", "/hls/show/s/token/1/a/1.ts"} {
					fleet.expectStatus(t, "a.1", path, 10*time.Second, http.StatusServiceUnavailable)
				}
				fleet.expectStatus(t, "a.1", "/healthz", time.Second, http.StatusOK)
				fleet.setFaults("", "")
				time.Sleep(maxViewAge)
				fleet.expectStatus(t, "a.1", segmentPath, time.Second, http.StatusGone)
			})
		})
	}
}

func TestRequestThatWaitsForTheTakedownRecoveryIsCheckedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startViewFleet(t, "a.1 a.2")
		fleet.servers["a.1"].startRecovery(t)
		fleet.expectStatus(t, "a.1", segmentPath, time.Millisecond, http.StatusForbidden)
		fleet.expectStatus(t, "a.1", segmentPath, time.Second, http.StatusOK)
	})
}

func TestRefusalOfARecoveringServerRenewsTheToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		signer, err := token.NewSigner([][]byte{[]byte("secret")})
		if err != nil {
			t.Fatal(err)
		}
		claims := token.Claims{ViewerID: 1, Stream: "show", Server: "a.1"}
		claims.RenewExpiry(time.Now())
		recorder, guard := httptest.NewRecorder(), TakedownRecovery{Signer: signer, IsComplete: new(atomic.Bool)}.NewGuard(http.NotFoundHandler(), nil)
		guard.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "/v1/streams/show/live?after=1&token="+signer.SignToken(claims), nil))
		if link := recorder.Header().Get("Link"); recorder.Code != http.StatusServiceUnavailable || !strings.Contains(link, "token=") {
			t.Errorf("resume = %d with Link %q, expected 503 with a token", recorder.Code, link)
		}
	})
}

// slowTransport delivers one byte of each response body in each byteInterval.
type slowTransport struct {
	next         http.RoundTripper
	byteInterval time.Duration
}

func (s slowTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := s.next.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	source := response.Body
	reader, writer := io.Pipe()
	context.AfterFunc(request.Context(), func() { writer.CloseWithError(request.Context().Err()) })
	go func() {
		for timing.SleepFor(request.Context(), s.byteInterval) {
			if _, err := io.CopyN(writer, source, 1); err != nil {
				writer.CloseWithError(err)
				return
			}
		}
	}()
	response.Body = reader
	return response, nil
}

func TestPollOfTakedownsTimesOutOnlyWithoutProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startFleetWithLostTakedown(t, "a.1 a.2", "a.1")
		fleet.setFaults("", "")
		server := fleet.servers["a.1"]
		if _, err := pollTakedowns(t.Context(), slowTransport{server, 2 * deliveryTimeout}, server, "a.2", ""); err == nil {
			t.Error("pollTakedowns() of a stalled body = nil, expected an error")
		}
		if _, err := pollTakedowns(t.Context(), slowTransport{server, deliveryTimeout / 2}, server, "a.2", ""); err != nil || len(server.GetTakedowns()) != 1 {
			t.Errorf("pollTakedowns() of a slow body = %v with the takedowns %v, expected one takedown", err, server.GetTakedowns())
		}
	})
}

func TestTakedownThatOnlyUnreachableServersHaveOutlastsALossOfEtcd(t *testing.T) {
	for name, isRestarted := range map[string]bool{"the restore no longer awaits them": true, "a running server was cut off": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fleet := startFleetWithLostTakedown(t, "a.1 a.1.y a.2 a.3", "a.1 a.1.y")
				if isRestarted {
					fleet.servers["a.1"].startRecovery(t, parseServers("a.1 a.1.y")...)
				}
				knownissue.ExpectFailure(t, func(t testing.TB) {
					fleet.expectStatus(t, "a.1", segmentPath, time.Minute, http.StatusServiceUnavailable, http.StatusGone, http.StatusForbidden)
				})
			})
		})
	}
}

// A data-dir of 074a7c2 names no servers, and neither does a restore of its backup.
func TestServerThatKnowsNoOtherServerServesNoMissedTakedown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startFleetWithLostTakedown(t, "a.1 a.2 a.3", "a.1")
		self, _ := fleet.servers["a.1"].GetMember("a.1")
		fleet.servers["a.1"].startRecovery(t, self)
		knownissue.ExpectFailure(t, func(t testing.TB) {
			fleet.expectStatus(t, "a.1", segmentPath, time.Minute, http.StatusServiceUnavailable, http.StatusGone, http.StatusForbidden)
		})
	})
}
