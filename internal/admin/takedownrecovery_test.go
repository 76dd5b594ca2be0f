package admin

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/knownissue"
	"bitlark.example/bitlark/internal/peer/peertest"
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

func TestTakedownRecoveryNeedsAMajorityOfTheHosts(t *testing.T) {
	for name, test := range map[string]struct{ fleet, outdated string }{
		"one of two hosts":    {"a.1 a.2", "a.1"},
		"most of the servers": {"a.1 a.1.y a.1.z a.2 a.3", "a.1 a.1.y a.1.z"},
		"half of the hosts":   {"a.1 a.2 b.1 b.2", "a.1 b.1"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fleet := startFleetWithLostTakedown(t, test.fleet, test.outdated)
				fleet.servers["a.1"].startRecovery(t)
				for _, path := range []string{segmentPath, "/v1/streams/show/live", "/hls/show/s/token/1/a/1.ts"} {
					fleet.expectStatus(t, "a.1", path, 10*time.Second, http.StatusServiceUnavailable)
				}
				fleet.expectStatus(t, "a.1", "/healthz", time.Second, http.StatusOK)
				fleet.setFaults("", test.outdated+" a.2")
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

func TestTakedownThatOnlyUnreachableServersHaveOutlastsALossOfEtcd(t *testing.T) {
	for name, test := range map[string]struct {
		fleet, outdated string
		isRestarted     bool
	}{
		"a majority has missed it":     {"a.1 a.2 a.3", "a.1 a.2", true},
		"the cluster has one host":     {"a.1 a.1.y", "a.1", true},
		"a running server was cut off": {"a.1 a.2 a.3", "a.1", false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fleet := startFleetWithLostTakedown(t, test.fleet, test.outdated)
				if test.isRestarted {
					fleet.servers["a.1"].startRecovery(t)
				}
				knownissue.ExpectFailure(t, func(t testing.TB) {
					fleet.expectStatus(t, "a.1", segmentPath, time.Minute, http.StatusServiceUnavailable, http.StatusGone)
				})
			})
		})
	}
}

// A data-dir of 074a7c2 names no servers, and neither does an empty etcd.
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
