package directory_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/access"
	"bitlark.example/bitlark/internal/access/accesstest"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement"
)

// checkEntryList requests the list from a directory node and a server of east. expected has "ID=WEIGHT"
// for each server, ascending within a region.
func (f *fixture) checkEntryList(query, expected string) {
	f.t.Helper()
	serverMux := accesstest.NewMux()
	f.servers["east-server-0"].RegisterRoutes(serverMux)
	for role, mux := range map[string]*access.Mux{"server": serverMux, "directory node": f.directories["east-directory-0"].mux} {
		response := httptest.NewRecorder()
		mux.ServeHTTP(response, httptest.NewRequestWithContext(f.t.Context(), http.MethodGet, api.PathEntryList+query, nil))
		var list api.EntryList
		if err := json.Unmarshal(response.Body.Bytes(), &list); err != nil || response.Header().Get("Access-Control-Allow-Origin") != "*" {
			f.t.Fatalf("entry list of a %s = %v %s: %v", role, response.Header(), response.Body, err)
		}
		var actual []string
		regionStart := 0
		for index, server := range list.Servers {
			if server.Region != list.Servers[regionStart].Region {
				regionStart = index
			}
			actual = append(actual, fmt.Sprintf("%s=%d", strings.TrimPrefix(server.URL, "http://"), server.Weight))
			slices.Sort(actual[regionStart:])
		}
		if strings.Join(actual, " ") != expected {
			f.t.Errorf("entry list %q of a %s = %v, expected %s", query, role, actual, expected)
		}
	}
}

func TestEntryListHasHealthyServersWeightedByFreeCapacity(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const west = "west-server-0=995 west-server-1=995"
		busy := f.servers["east-server-1"]
		busy.updateState(func() { busy.freeBps = capacityBps / 4 })
		time.Sleep(time.Second)
		f.checkEntryList("", "east-server-0=1010 east-server-1=260 "+west)
		f.checkEntryList("?region=unknown", "east-server-0=1010 east-server-1=260 "+west)
		f.checkEntryList("?region=west", west+" east-server-0=1010 east-server-1=260")
		busy.pauseServer(t)
		time.Sleep(time.Second)
		f.checkEntryList("", "east-server-0=1010 "+west)

		for _, node := range f.directories {
			node.stop()
		}
		time.Sleep(2 * time.Second)
		f.checkEntryList("", "east-server-0=10 east-server-1=10 west-server-0=10 west-server-1=10")
	})
}

func TestServerAtItsConnectionLimitGetsNoViewers(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for full, other := range map[cluster.NodeID]string{"east-server-0": "east-server-1", "east-server-1": "east-server-0"} {
			f.servers[full].isAtConnectionLimit.Store(true)
			time.Sleep(time.Second)
			for range 20 {
				checkMatch(t, f.lookUp(chessURL, http.StatusTemporaryRedirect), "http://"+other+"/.*")
			}
			f.checkEntryList("", other+"=1010 west-server-0=995 west-server-1=995")
			f.servers[full].isAtConnectionLimit.Store(false)
		}
	})
}

func (s *fakeServer) enterViewer(t testing.TB, stream string) cluster.NodeID {
	target, _, err := s.RouteViewer(t.Context(), placement.RouteRequest{Stream: stream, EntryServer: s.id})
	if err != nil {
		t.Error(err)
	}
	return target.ID
}

func TestEntryServerRedirectsOneViewerAndHostsARaid(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		entry, gateway := f.servers["east-server-0"], f.servers["east-server-1"]
		if strings.Contains(f.lookUp(chessURL, http.StatusTemporaryRedirect), string(entry.id)) {
			entry, gateway = gateway, entry
		}
		time.Sleep(time.Minute)
		if actual := entry.enterViewer(t, "chess"); actual != gateway.id {
			t.Fatalf("target of one viewer = %q, expected %q", actual, gateway.id)
		}
		for viewerCount := 1; entry.enterViewer(t, "chess") != entry.id; viewerCount++ {
			if viewerCount > 10 {
				t.Fatal("10 simultaneous viewers were all redirected")
			}
		}
		if replicas := entry.ListReplicas(); len(replicas) != 1 || replicas[0].Source != gateway.id {
			t.Errorf("replicas when the lookup returns = %+v, expected one that pulls from %q", replicas, gateway.id)
		}
		if actual := entry.enterViewer(t, "unknown"); actual != entry.id || len(entry.ListReplicas()) != 1 {
			t.Errorf("target for an unknown stream = %q with replicas %+v, expected the entry server and no new one", actual, entry.ListReplicas())
		}
	})
}

func TestNodesAreNotReadyBeforeTheStreamRecordsAreLoaded(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for _, node := range f.directories {
			node.stop()
		}
		f.metadata.loadedAt = time.Now().Add(2300 * time.Millisecond)
		member, _ := f.metadata.GetMember("east-directory-0")
		f.startDirectory(member, f.fabric.StartNetwork(t, member.ID))
		time.Sleep(2 * time.Second) // The servers reconnect.
		for _, waitUntilReady := range []func(){
			func() { f.servers["east-server-0"].WaitUntilReady(t.Context()) },
			func() { f.directories[member.ID].WaitUntilReady(t.Context()) },
		} {
			go func() {
				if waitUntilReady(); time.Now().Before(f.metadata.loadedAt) || t.Context().Err() != nil {
					t.Errorf("a node was ready %v after the records were loaded, expected 0 to 2 s", time.Since(f.metadata.loadedAt))
				}
			}()
		}
		time.Sleep(2300 * time.Millisecond)
	})
}

// BenchmarkEntryLookups measures the agent, gRPC and the directory node together. Run it with -cpu 1.
// Batches grow with the number of waiting viewers, and so with the directory node's load.
func BenchmarkEntryLookups(b *testing.B) {
	f := startFixture(b)
	f.lookUp(chessURL, http.StatusTemporaryRedirect)
	for _, viewerCount := range []int{1, 32, 512} {
		b.Run(fmt.Sprint("waiting=", viewerCount), func(b *testing.B) {
			b.ReportAllocs()
			b.SetParallelism(viewerCount)
			b.RunParallel(func(iterations *testing.PB) {
				for iterations.Next() {
					f.servers["east-server-0"].enterViewer(b, "chess")
				}
			})
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "lookups/s")
		})
	}
}

func TestEntryListKeepsARegionWhoseReportsAreLate(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		defer f.servers["east-server-0"].pauseServer(t)()
		defer f.servers["east-server-1"].pauseServer(t)()
		time.Sleep(2 * placement.SessionTimeout)
		for _, node := range []string{"east-directory-0", "west-directory-0"} {
			body := f.sendRequest(http.MethodGet, "http://"+node+"/v1/entry?region=east", "", "", http.StatusOK).Body.String()
			if !strings.Contains(body, "east-server-0") {
				t.Errorf("entry list of %s = %s, expected the servers of east, which have their leases", node, body)
			}
		}
	})
}
