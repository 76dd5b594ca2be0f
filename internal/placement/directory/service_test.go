package directory_test

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/access/token"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/placement/directory"
)

const (
	eastURL  = "http://east-directory-0"
	chessURL = eastURL + "/v1/streams/chess/live"
)

func runWithFixture(t *testing.T, test func(t *testing.T, f *fixture)) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // Go 1.26's race detector crashes on parallel timers in a bubble.
	synctest.Test(t, func(t *testing.T) { test(t, startFixture(t)) })
}

// checkMatch returns the first group of pattern, which must match all of actual.
func checkMatch(t *testing.T, actual, pattern string) string {
	t.Helper()
	groups := regexp.MustCompile("^" + pattern + "()$").FindStringSubmatch(actual)
	if groups == nil {
		t.Fatalf("%q does not match %q", actual, pattern)
	}
	return groups[1]
}

func TestFirstLookupWaitsForReportsAndPrefetches(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		location := f.lookUp(eastURL+"/v1/streams/CHESS/live?after=7", http.StatusTemporaryRedirect)
		target := checkMatch(t, location, `http://(east-server-\d)/v1/streams/CHESS/live\?after=7`)
		synctest.Wait()
		if replicas := f.servers[cluster.NodeID(target)].ListReplicas(); len(replicas) != 1 || replicas[0].Source != "west-server-0" {
			t.Errorf("replicas of the target = %+v, expected one that pulls from the owner", replicas)
		}
		checkMatch(t, f.lookUp(eastURL+"/hls/chess/index.m3u8", http.StatusTemporaryRedirect), "http://"+target+"/hls/chess/index.m3u8")
	})
}

func TestLookupStatuses(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		f.metadata.setStream("ended", false)
		f.lookUp(eastURL+"/v1/streams/unknown/live", http.StatusNotFound)
		f.lookUp(eastURL+"/v1/streams/ended/live", http.StatusNotFound)
		f.lookUp(eastURL+"/v1/streams/ended/live?after=4", http.StatusTemporaryRedirect)
		f.lookUp(eastURL+"/hls/ended/index.m3u8", http.StatusNotFound)
		f.lookUp(eastURL+"/hls/ended/rewind.m3u8", http.StatusTemporaryRedirect)
		f.lookUp(eastURL+"/hls/ended/s/token/1/east/4.ts", http.StatusTemporaryRedirect)
		f.lookUp(eastURL+"/v1/streams/a%20b/live", http.StatusBadRequest)
		f.lookUp(chessURL+"?after=x", http.StatusBadRequest)
		f.lookUp(chessURL+"?region=unknown&token=invalid", http.StatusTemporaryRedirect)
		f.metadata.stopEtcd()
		f.lookUp(eastURL+"/v1/streams/unknown/live", http.StatusServiceUnavailable)
		f.lookUp(chessURL, http.StatusTemporaryRedirect)
	})
}

func TestRedirectKeepsThePathEscaped(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const path = "/hls/chess/s/a%2F..%2F%3Fx/1/east/f%23"
		checkMatch(t, f.lookUp(eastURL+path, http.StatusTemporaryRedirect), `http://east-server-\d`+regexp.QuoteMeta(path))
	})
}

func TestResumeAvoidsTheServerOfItsToken(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for server, expected := range map[cluster.NodeID]string{"east-server-0": "east-server-1", "east-server-1": "east-server-0"} {
			signed := f.signer.SignToken(token.Claims{ViewerID: 1, Stream: "chess", Server: server, ExpiresAt: time.Now().Add(time.Minute)})
			checkMatch(t, f.lookUp(chessURL+"?token="+signed, http.StatusTemporaryRedirect), "http://"+expected+"/.*"+regexp.QuoteMeta(signed))
		}
	})
}

func TestServerThatCannotReceiveGetsNoViewers(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		lookUpServer := func() string {
			return checkMatch(t, f.lookUp(chessURL, http.StatusTemporaryRedirect), `http://(east-server-\d)/.*`)
		}
		target := lookUpServer()
		f.unreachableServer.Store(cluster.NodeID(target))
		time.Sleep(2 * time.Second)
		if lookUpServer() == target {
			t.Errorf("%s still gets viewers 2 s after it last received a message", target)
		}
	})
}

func TestViewerReachesItsOwnRegion(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		location := f.lookUp(chessURL+"?region=west", http.StatusTemporaryRedirect)
		checkMatch(t, f.lookUp(location, http.StatusTemporaryRedirect), `http://west-server-0/v1/streams/chess/live\?region=west`)
	})
}

func TestViewerWaitsForItsRegionToStart(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for _, id := range []cluster.NodeID{"west-server-0", "west-server-1"} {
			time.AfterFunc(1600*time.Millisecond, f.servers[id].pauseServer(t))
		}
		checkMatch(t, f.lookUp(chessURL+"?region=west", http.StatusTemporaryRedirect), `http://west-directory-\d/.*`)
	})
}

func TestFullRegionSpillsAndFullClusterRefuses(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		setFreeBps := func(region string, freeBps int64) {
			for _, member := range f.metadata.ListMembers(cluster.RoleServer, region) {
				server := f.servers[member.ID]
				server.updateState(func() { server.freeBps = freeBps })
			}
		}
		setFreeBps("east", 0)
		f.directories["west-directory-0"].stop()
		time.Sleep(2 * time.Second)
		checkMatch(t, f.lookUp(chessURL, http.StatusTemporaryRedirect), `http://west-server-\d/.*\?region=east&hops=1`)
		setFreeBps("west", 0)
		time.Sleep(time.Second)
		f.lookUp(chessURL, http.StatusServiceUnavailable)

		time.AfterFunc(3*time.Second, func() { setFreeBps("east", capacityBps) })
		f.lookUp(eastURL+"/hls/chess/index.m3u8", http.StatusTemporaryRedirect)
	})
}

func TestUploadFailsOverFromPausedServer(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const path = "/v1/streams/new/broadcasts/b/segments/0"
		sendUpload := func() string {
			return checkMatch(t, f.sendRequest(http.MethodPut, eastURL+path, streamKey, "bytes", http.StatusOK).Body.String(), `(east-server-\d) PUT `+path+" bytes")
		}
		first := sendUpload()
		if second := sendUpload(); second != first {
			t.Errorf("uploads of one stream reached %s and %s", first, second)
		}
		f.servers[cluster.NodeID(first)].pauseServer(t)
		startTime := time.Now()
		if actual := sendUpload(); actual == first || time.Since(startTime) > time.Second {
			t.Errorf("upload reached %s after %v while %s is paused", actual, time.Since(startTime), first)
		}
	})
}

func TestUploadOutlastsLateReportsOfAllServers(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.lookUp(chessURL, http.StatusTemporaryRedirect)
		for _, server := range f.servers {
			time.AfterFunc(1800*time.Millisecond, server.pauseServer(t))
		}
		time.Sleep(time.Second)
		response := f.sendRequest(http.MethodPut, eastURL+"/v1/streams/new/broadcasts/b/segments/0", streamKey, "bytes", http.StatusOK)
		if response.Header().Get(api.HeaderRequestID) == "" {
			t.Errorf("the server received no %s header", api.HeaderRequestID)
		}
	})
}

func TestIsolatedNodeRefusesFetchQuickly(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.lookUp(chessURL, http.StatusTemporaryRedirect)
		for _, server := range f.servers {
			server.pauseServer(t)
		}
		for _, limit := range []time.Duration{3 * time.Second, 0} {
			startTime := time.Now()
			f.lookUp(eastURL+"/v1/streams/chess/segments/4", http.StatusServiceUnavailable)
			if actual := time.Since(startTime); actual > limit {
				t.Errorf("503 came after %v, expected at most %v", actual, limit)
			}
		}
	})
}

func TestForwardingChecksRequestsAndOutlivesUploader(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const uploadURL = eastURL + "/v1/streams/chess/broadcasts/b/segments/0"
		f.sendRequest(http.MethodPut, uploadURL, "wrong", "bytes", http.StatusUnauthorized)
		f.sendRequest(http.MethodPut, uploadURL, streamKey, strings.Repeat("x", maxSegmentBytes+1), http.StatusRequestEntityTooLarge)
		checkMatch(t, f.sendRequest(http.MethodGet, eastURL+"/v1/streams/chess/segments/4", "", "", http.StatusOK).Body.String(), ".* GET .*/segments/4 ")
		checkMatch(t, f.sendRequest(http.MethodDelete, chessURL+"?token=t", "", "", http.StatusOK).Body.String(), `.* DELETE .*/live\?token=t `)

		canceled, cancel := context.WithCancel(t.Context())
		cancel()
		response := httptest.NewRecorder()
		f.directories["east-directory-0"].mux.ServeHTTP(response,
			httptest.NewRequestWithContext(canceled, http.MethodPut, "/ingest/chess/"+streamKey+"/index0.ts", strings.NewReader("video")))
		checkMatch(t, response.Body.String(), ".* PUT .*/index0.ts video")
	})
}

// blockedWriter is the response of a client that does not read until resumed is closed.
type blockedWriter struct {
	*httptest.ResponseRecorder
	resumed <-chan struct{}
}

func (w blockedWriter) Write(body []byte) (int, error) {
	<-w.resumed
	return len(body), nil
}

func TestSlowFetchesDoNotBlockUploads(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const fetchURL = eastURL + "/v1/streams/chess/segments/4"
		f.sendRequest(http.MethodGet, fetchURL, "", "", http.StatusOK)
		resumed := make(chan struct{})
		var fetches sync.WaitGroup
		defer fetches.Wait()
		defer close(resumed)
		for range directory.MaxForwardedRequests {
			fetches.Go(func() {
				f.directories["east-directory-0"].mux.ServeHTTP(blockedWriter{httptest.NewRecorder(), resumed}, httptest.NewRequest(http.MethodGet, fetchURL, nil))
			})
			synctest.Wait()
		}
		f.lookUp(fetchURL, http.StatusServiceUnavailable)
		if actual := f.refusedNumber.Load(); actual != 4 {
			t.Errorf("reported segment = %d, expected 4", actual)
		}
		f.sendRequest(http.MethodPut, eastURL+"/v1/streams/chess/broadcasts/b/segments/0", streamKey, "bytes", http.StatusOK)
	})
}

func TestAdminCallsAStreamOfflineOnlyIfEtcdConfirmsIt(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		const streamsURL = eastURL + "/v1/admin/streams/"
		synctest.Wait() // Unlike the real WaitForStreamWatch, the fake does not wait for the start of the watch.
		f.metadata.setStream("ended", false)
		f.sendRequest(http.MethodGet, streamsURL+"ended", adminToken, "", http.StatusOK)
		f.metadata.stopEtcd()
		f.sendRequest(http.MethodGet, streamsURL+"ended", adminToken, "", http.StatusServiceUnavailable)
		f.sendRequest(http.MethodGet, streamsURL+"chess", adminToken, "", http.StatusOK)
	})
}

func TestAdminListsReplicasOfReachableRegions(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const statusURL = eastURL + "/v1/admin/streams/chess"
		f.sendRequest(http.MethodGet, statusURL, "wrong", "", http.StatusUnauthorized)
		f.sendRequest(http.MethodPost, statusURL+"/key", "", "", http.StatusUnauthorized)
		f.sendRequest(http.MethodGet, eastURL+"/v1/admin/streams/unknown", adminToken, "", http.StatusNotFound)
		checkMatch(t, f.sendRequest(http.MethodPost, statusURL+"/key", adminToken, "", http.StatusOK).Body.String(), `\{"key":"key-of-chess"\}\n`)

		f.lookUp(chessURL, http.StatusTemporaryRedirect)
		f.lookUp("http://west-directory-1/v1/streams/chess/live", http.StatusTemporaryRedirect)
		time.Sleep(placement.ReportInterval)
		getStatus := func() (status api.StreamStatus) {
			if err := json.NewDecoder(f.sendRequest(http.MethodGet, statusURL, adminToken, "", http.StatusOK).Body).Decode(&status); err != nil {
				t.Fatal(err)
			}
			return status
		}
		if status := getStatus(); status.Epoch != 3 || len(status.Replicas) != 2 || status.Replicas[1].Region != "west" || status.Replicas[1].ViewerCount != 5 {
			t.Errorf("status = %+v, expected epoch 3 and five viewers in each region", status)
		}
		node := f.directories["east-directory-0"]
		if streams, counts := node.ListTopStreams(10), node.GetLookupCounts(); counts["redirected"] != 1 ||
			!slices.Equal(streams, []api.StreamAudience{{Stream: "chess", ViewerCount: 5, ReplicaCount: 1, Live: true}}) {
			t.Errorf("top streams = %+v with lookups %v, expected one replica and one redirect", streams, counts)
		}
		f.directories["west-directory-0"].stop()
		f.directories["west-directory-1"].stop()
		if status := getStatus(); len(status.Replicas) != 1 || !slices.Equal(status.UnreachableRegions, []string{"west"}) {
			t.Errorf("status = %+v, expected one replica and west unreachable", status)
		}
		for _, delay := range []time.Duration{0, time.Minute} {
			f.metadata.barrierDelay.Store(int64(delay))
			if actual, expected := getStatus().Unconfirmed, delay > 0; actual != expected {
				t.Errorf("Unconfirmed with an etcd delay of %v = %t, expected %t", delay, actual, expected)
			}
		}
	})
}

func TestAgentFailsOverToOtherDirectoriesAndThenEtcd(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		server := f.servers["east-server-0"]
		for _, stopped := range []cluster.NodeID{"east-directory-0", "east-directory-1", "west-directory-0", "west-directory-1"} {
			if stopped != "west-directory-1" {
				target, _, err := server.RouteViewer(t.Context(), placement.RouteRequest{Stream: "chess", ExcludedServer: server.id})
				if err != nil || target.PublicURL == "" || target.ID == server.id {
					t.Fatalf("route before %s stops = %+v, %v", stopped, target, err)
				}
			}
			f.directories[stopped].stop()
			if location, sources, err := server.LocateStream(t.Context(), "chess"); err != nil || location.Epoch != 3 || len(sources) == 0 {
				t.Fatalf("location after %s stopped = %+v, %v, %v", stopped, location, sources, err)
			}
			if _, _, err := server.LocateStream(t.Context(), "unknown"); !errors.Is(err, cluster.ErrStreamUnknown) {
				t.Fatalf("error for an unknown stream = %v, expected ErrStreamUnknown", err)
			}
		}
		f.metadata.stopEtcd()
		if _, _, err := server.LocateStream(t.Context(), "unknown"); err == nil || errors.Is(err, cluster.ErrStreamUnknown) {
			t.Errorf("error without directories and etcd = %v, expected an unknown outcome", err)
		}
	})
}

func BenchmarkLookupHandler(b *testing.B) {
	f := startFixture(b)
	f.lookUp(chessURL, http.StatusTemporaryRedirect)
	mux := f.directories["east-directory-0"].mux
	b.ReportAllocs()
	b.ResetTimer()
	b.RunParallel(func(iterations *testing.PB) {
		request := httptest.NewRequest(http.MethodGet, chessURL+"?region=east", nil)
		for iterations.Next() {
			mux.ServeHTTP(httptest.NewRecorder(), request)
		}
	})
}
