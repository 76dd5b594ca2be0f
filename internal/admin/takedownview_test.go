package admin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/knownissue"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/peer/peertest"
)

const segmentPath = "/v1/streams/show/segments/1"

// viewFleet has one server for each ID of the form REGION.HOST or REGION.HOST.SUFFIX.
type viewFleet struct {
	*cluster.Roster
	servers map[string]*viewServer

	mu sync.Mutex // Guards the fields below, and those of each server.
	// cutOff are the servers that reach only each other.
	cutOff []string
	stored map[string]metadata.Takedown
}

// viewServer has a watch that resumes only in ListTakedowns once it has lost etcd.
type viewServer struct {
	*viewFleet
	id                  string
	guard, pollHandler  http.Handler
	takedowns           map[string]metadata.Takedown
	etcdLostAt          time.Time
	receivedTakedownSum int
}

func parseServers(ids string) (members []cluster.Member) {
	for id := range strings.FieldsSeq(ids) {
		parts := strings.Split(id, ".")
		members = append(members, cluster.Member{ID: cluster.NodeID(id), Role: cluster.RoleServer, Region: parts[0], PeerAddress: parts[0] + parts[1] + ":7000", Live: true})
	}
	return members
}

func startViewFleet(t *testing.T, ids string) *viewFleet {
	return startMemberFleet(t, parseServers(ids))
}

// setServerStates marks the servers drained as draining, and the servers down as without a lease.
func setServerStates(members []cluster.Member, drained, down string) []cluster.Member {
	for index, member := range members {
		members[index].Draining = slices.Contains(strings.Fields(drained), string(member.ID))
		members[index].Live = !slices.Contains(strings.Fields(down), string(member.ID))
	}
	return members
}

func startMemberFleet(t *testing.T, members []cluster.Member) *viewFleet {
	fleet := &viewFleet{Roster: cluster.NewRoster(members), servers: make(map[string]*viewServer)}
	var views []*TakedownView
	for _, member := range members {
		server := &viewServer{viewFleet: fleet, id: string(member.ID)}
		view := NewTakedownView(member, server, server, server)
		server.pollHandler = view.NewPollHandler(http.NotFoundHandler())
		server.guard = view.NewGuard(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			if server.GetTakedowns()["show"].Epoch > 0 {
				writer.WriteHeader(http.StatusGone)
			}
		}))
		fleet.servers[server.id], views = server, append(views, view)
	}
	for _, view := range views {
		peertest.StartService(t, view.Run)
	}
	time.Sleep(time.Second)
	return fleet
}

func (s *viewServer) GetLastContact() time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.etcdLostAt.IsZero() {
		return time.Now()
	}
	return s.etcdLostAt
}

func (s *viewServer) ListTakedowns(context.Context) (map[string]metadata.Takedown, error) {
	time.Sleep(2 * time.Second)
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.stored, nil
}

func (s *viewServer) GetTakedowns() map[string]metadata.Takedown {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.takedowns
}

func (s *viewServer) ApplyTakedowns(added map[string]metadata.Takedown) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.receivedTakedownSum += len(added)
	merged := maps.Collect(maps.All(added))
	maps.Copy(merged, s.takedowns)
	s.takedowns = merged
}

func (s *viewServer) RoundTrip(request *http.Request) (*http.Response, error) {
	s.mu.Lock()
	isCut, handler := slices.Contains(s.cutOff, s.id) != slices.Contains(s.cutOff, request.URL.Host), s.servers[request.URL.Host].pollHandler
	s.mu.Unlock()
	if isCut {
		<-request.Context().Done()
		return nil, errors.New("the link is cut")
	}
	recorder := httptest.NewRecorder()
	handler.ServeHTTP(recorder, request)
	return recorder.Result(), nil
}

// setFaults makes the servers withoutEtcd lose etcd, and the servers cutOff all other servers.
func (f *viewFleet) setFaults(withoutEtcd, cutOff string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.cutOff = strings.Fields(cutOff)
	for id, server := range f.servers {
		if !slices.Contains(strings.Fields(withoutEtcd), id) {
			server.etcdLostAt = time.Time{}
		} else if server.etcdLostAt.IsZero() {
			server.etcdLostAt = time.Now()
		}
	}
}

func (f *viewFleet) takeDownStream() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.stored = map[string]metadata.Takedown{"show": {Epoch: 2}}
	for _, server := range f.servers {
		if server.etcdLostAt.IsZero() {
			server.takedowns = f.stored
		}
	}
}

// expectStatus asserts that each of servers answers path with one of expected, every 250 ms for duration.
func (f *viewFleet) expectStatus(t testing.TB, servers, path string, duration time.Duration, expected ...int) {
	t.Helper()
	for startedAt := time.Now(); time.Since(startedAt) < duration; time.Sleep(250 * time.Millisecond) {
		for id := range strings.FieldsSeq(servers) {
			recorder := httptest.NewRecorder()
			if f.servers[id].guard.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, path, nil)); !slices.Contains(expected, recorder.Code) {
				t.Fatalf("GET %s at %s after %v = %d, expected one of %d", path, id, time.Since(startedAt), recorder.Code, expected)
			}
		}
	}
}

func TestServersThatAreCutOffTogetherDeliverNoSegmentAfterATakedown(t *testing.T) {
	for name, test := range map[string]struct{ fleet, cutOff string }{
		"one of three regions":         {"a.1 a.2 a.3 a.4 b.1 b.2 c.1 c.2", "a.1 a.2 a.3 a.4"},
		"one of three hosts":           {"a.1.x a.1.y a.1.z a.2 a.3", "a.1.x a.1.y a.1.z"},
		"one host of two regions":      {"a.1.x a.1.y a.2 b.1 b.2", "a.1.x a.1.y"},
		"three of the eight regions":   {"a.1 b.1 c.1 d.1 e.1 f.1 g.1 h.1", "a.1 b.1 c.1"},
		"four neighboring regions":     {"a.1 b.1 c.1 d.1 e.1 f.1 g.1 h.1 i.1", "a.1 b.1 c.1 d.1"},
		"a host beside a small region": {"a.1 a.2 a.3 b.1", "a.1"},
		"a small region":               {"a.1 a.2 a.3 b.1", "b.1"},
		"two small regions":            {"a.1 b.1 c.1 c.2 c.3 c.4", "a.1 b.1"},
		"a large region":               {"a.1 a.2 a.3 a.4 a.5 b.1 c.1", "a.1 a.2 a.3 a.4 a.5"},
		"one of two regions":           {"a.1 a.2 a.3 b.1 b.2", "a.1 a.2 a.3"},
		"half of the hosts":            {"a.1 a.2 a.3 a.4", "a.1 a.2"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fleet := startViewFleet(t, test.fleet)
				fleet.setFaults(test.cutOff, test.cutOff)
				fleet.takeDownStream()
				time.Sleep(6 * time.Second)
				for _, file := range []string{"1.ts", "1.m4s", "init-0.mp4"} {
					fleet.expectStatus(t, test.cutOff, "/hls/show/s/token/1/a/"+file, time.Second, http.StatusServiceUnavailable)
				}
				fleet.expectStatus(t, test.cutOff, segmentPath, time.Minute, http.StatusServiceUnavailable)
				for _, path := range []string{"/v1/streams/show/live", "/hls/show/s/token/1/a/media.m3u8", "/hls/show/s/token/1/a/steering.json"} {
					fleet.expectStatus(t, test.cutOff, path, time.Second, http.StatusOK)
				}
				fleet.setFaults("", test.cutOff) // The leases are renewed before the watches resume.
				fleet.expectStatus(t, test.cutOff, segmentPath, 3*time.Second, http.StatusServiceUnavailable, http.StatusGone)
				fleet.expectStatus(t, test.cutOff, segmentPath, time.Second, http.StatusGone)
			})
		})
	}
}

func TestCutOffMinorityDeliversNoSegmentAfterOtherServersWereDrainedOrDown(t *testing.T) {
	for name, test := range map[string]struct{ fleet, drained, down, cutOff string }{
		"one host is drained":    {"a.1 a.2 a.3", "a.2", "", "a.1"},
		"one host is down":       {"a.1 a.2 a.3", "", "a.2", "a.1"},
		"a drained host is down": {"a.1 a.2 a.3", "a.2", "a.2", "a.1"},
		"both others are down":   {"a.1.x a.1.y a.2 a.3", "", "a.2 a.3", "a.1.x a.1.y"},
		"two hosts of five":      {"a.1 a.2 a.3 a.4 a.5", "a.3", "a.4", "a.1 a.2"},
		"one of three regions":   {"a.1 a.2 a.3 b.1 c.1", "b.1", "c.1", "a.1 a.2 a.3"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fleet := startMemberFleet(t, setServerStates(parseServers(test.fleet), test.drained, test.down))
				fleet.setFaults(test.cutOff, test.cutOff)
				fleet.takeDownStream()
				time.Sleep(6 * time.Second)
				fleet.expectStatus(t, test.cutOff, segmentPath, time.Minute, http.StatusServiceUnavailable)
			})
		})
	}
}

func TestEtcdOutageStopsNoSegmentWhileAQuorumOfDrainedOrLeaselessServersAnswers(t *testing.T) {
	for name, test := range map[string]struct{ fleet, drained, down, stopped string }{
		"drained servers run":           {"a.1 a.2 a.3", "a.2 a.3", "", ""},
		"servers without a lease run":   {"a.1 a.2 a.3", "", "a.2 a.3", ""},
		"a minority is down":            {"a.1 a.2 a.3 a.4 a.5", "", "a.4 a.5", "a.4 a.5"},
		"a host has many stopped nodes": {"a.1 a.2.p a.2.q a.2.r a.2.s a.2.t a.3", "", "a.2.p a.2.q a.2.r a.2.s", "a.2.p a.2.q a.2.r a.2.s a.3"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fleet := startMemberFleet(t, setServerStates(parseServers(test.fleet), test.drained, test.down))
				fleet.setFaults(test.fleet, test.stopped)
				fleet.expectStatus(t, "a.1", segmentPath, time.Minute, http.StatusOK)
			})
		})
	}
}

// The cut separates the witnesses of one server from the other 24 of 40 hosts.
func TestCutOffMinorityOfALargeFleetDeliversNoSegmentAfterATakedown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		members := buildServers([]int{40})
		self := members[0]
		sample, cutOff := selectWitnesses(cluster.NewRoster(members), self).listOtherHosts(self), string(self.ID)
		for _, member := range members {
			if slices.Contains(sample[:15], getWitness(member)) {
				cutOff += " " + string(member.ID)
			}
		}
		fleet := startMemberFleet(t, members)
		fleet.setFaults(cutOff, cutOff)
		fleet.takeDownStream()
		time.Sleep(6 * time.Second)
		knownissue.ExpectFailure(t, func(t testing.TB) {
			fleet.expectStatus(t, string(self.ID), segmentPath, time.Second, http.StatusServiceUnavailable, http.StatusGone)
		})
	})
}

func TestServerWithoutEtcdLearnsOfATakedownFromItsWitnesses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startViewFleet(t, "a.1 a.2 a.3")
		fleet.setFaults("a.1", "")
		fleet.takeDownStream()
		time.Sleep(6 * time.Second)
		fleet.expectStatus(t, "a.1", segmentPath, time.Minute, http.StatusGone)
		fleet.mu.Lock()
		defer fleet.mu.Unlock()
		if actual := fleet.servers["a.1"].receivedTakedownSum; actual > 2 {
			t.Errorf("the server has received %d takedowns, expected at most one from each witness", actual)
		}
	})
}

func TestEtcdOutageWithAFurtherFailureStopsNoSegment(t *testing.T) {
	for _, test := range []struct{ running, stopped string }{
		{"a.1.x", "a.1.y a.1.z"},
		{"a.1", "a.2.x a.2.y"},
		{"a.1 a.2", "a.3.x a.3.y a.3.z"},
		{"a.1", "b.1.w b.1.x b.1.y b.1.z"},
		{"a.1 a.2 a.3", "b.1"},
		{"a.1 a.2 a.3", "a.4 a.5"},
		{"a.1 a.2 a.3 b.1 b.2", "c.1 c.2 c.3 c.4"},
		{"a.1.x b.1.x c.1.x", "b.1.y c.1.y"},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fleet := startViewFleet(t, test.running+" "+test.stopped)
				fleet.setFaults(test.running+" "+test.stopped, test.stopped)
				fleet.expectStatus(t, test.running, segmentPath, time.Minute, http.StatusOK)
			})
		})
	}
}

// The two servers see the same as in an outage of etcd with a crash of the third.
func TestMajorityThatIsCutOffDeliversNoSegmentAfterATakedown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startViewFleet(t, "a.1 a.2 a.3")
		fleet.setFaults("a.1 a.2", "a.1 a.2")
		fleet.takeDownStream()
		time.Sleep(6 * time.Second)
		fleet.expectStatus(t, "a.3", segmentPath, time.Second, http.StatusGone)
		knownissue.ExpectFailure(t, func(t testing.TB) {
			fleet.expectStatus(t, "a.1", segmentPath, time.Second, http.StatusServiceUnavailable, http.StatusGone)
		})
	})
}
