package directory_test

import (
	"errors"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/timeouts"
)

func TestConcurrentRoutesShareMessagesAndGetTheirOwnAnswers(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const viewerCount = 2000
		f.lookUp(chessURL, http.StatusTemporaryRedirect)
		server, bytesBefore := f.servers["east-server-0"], f.receivedByteCount.Load()
		var viewers sync.WaitGroup
		for index := range uint64(viewerCount) {
			viewers.Go(func() {
				stream, expected := "chess", "east-server-1"
				if index%3 == 0 {
					stream, expected = "unknown", ""
				}
				target, _, err := server.RouteViewer(t.Context(), placement.RouteRequest{
					Stream: stream, Kind: placement.ViewerDisplaced, ViewerID: 1, ExcludedServer: server.id,
				})
				if isOffline := errors.Is(err, placement.ErrStreamOffline); isOffline != (expected == "") || err != nil && !isOffline || string(target.ID) != expected {
					t.Errorf("route for stream %q = %q, %v, expected %q", stream, target.ID, err, expected)
				}
			})
		}
		viewers.Wait()
		// One call for each viewer costs over 60 bytes of frames and headers.
		if actual := (f.receivedByteCount.Load() - bytesBefore) / viewerCount; actual > 30 {
			t.Errorf("servers received %d bytes for each route, expected at most 30", actual)
		}
	})
}

func TestConcurrentStatusRequestsGetTheirOwnReplicas(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.metadata.setStream("unwatched", true)
		f.lookUp("http://west-directory-1/v1/streams/chess/live", http.StatusTemporaryRedirect)
		time.Sleep(placement.ReportInterval)
		var requests sync.WaitGroup
		for index := range 200 {
			requests.Go(func() {
				stream, expected := "chess", 1
				if index%3 == 0 {
					stream, expected = "unwatched", 0
				}
				body := f.sendRequest(http.MethodGet, eastURL+"/v1/admin/streams/"+stream, adminToken, "", http.StatusOK).Body.String()
				if actual := strings.Count(body, `"region":"west"`); actual != expected {
					t.Errorf("status of stream %q = %s, expected %d replicas in west", stream, body, expected)
				}
			})
		}
		requests.Wait()
	})
}

func TestSlowConfirmationAsksOneDirectoryNode(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		time.Sleep(time.Second) // All directory nodes have loaded the streams.
		server := f.servers["east-server-0"]
		f.metadata.barrierDelay.Store(int64(400 * time.Millisecond))
		f.metadata.barrierCount.Store(0)
		if hint := server.GetLocationHint(t.Context(), "unknown"); hint.Epoch != 0 || f.metadata.barrierCount.Load() != 0 {
			t.Errorf("hint = %+v after %d barriers, expected none and 0", hint, f.metadata.barrierCount.Load())
		}
		if _, _, err := server.LocateStream(t.Context(), "unknown"); !errors.Is(err, cluster.ErrStreamUnknown) || f.metadata.barrierCount.Load() != 1 {
			t.Errorf("error = %v after %d barriers, expected ErrStreamUnknown after 1", err, f.metadata.barrierCount.Load())
		}
	})
}

// A confirmation through a distant follower takes four round trips of 250 ms.
func TestServerFarFromEtcdLearnsThatAStreamIsOffline(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		time.Sleep(time.Second)
		f.metadata.barrierDelay.Store(int64(1050 * time.Millisecond))
		if _, _, err := f.servers["east-server-0"].LocateStream(t.Context(), "unknown"); !errors.Is(err, cluster.ErrStreamUnknown) {
			t.Errorf("error = %v, expected ErrStreamUnknown", err)
		}
	})
}

func TestServerAtTheLongestDistanceFromEtcdLearnsThatAStreamIsOffline(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		time.Sleep(time.Second)
		f.metadata.barrierDelay.Store(int64(4 * timeouts.PathAllowance))
		if _, _, err := f.servers["east-server-0"].LocateStream(t.Context(), "unknown"); !errors.Is(err, cluster.ErrStreamUnknown) {
			t.Errorf("error = %v, expected ErrStreamUnknown", err)
		}
	})
}
