package admin

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/timing"
)

func (f *fakeFleet) listReadPaths() []string {
	return []string{"/v1/admin/status", "/v1/admin/streams", "/v1/admin/streams/" + f.names[0] + "/health"}
}

// delayNode makes the node answer after delay, unless its caller has left by then.
func (f *fakeFleet) delayNode(id string, delay time.Duration) {
	handler := f.handlers[id]
	f.handlers[id] = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if timing.SleepFor(request.Context(), delay) {
			handler.ServeHTTP(writer, request)
		}
	})
}

// addSecondDirectory adds a directory node to region-0, and returns both in the order in which they are called.
func (f *fakeFleet) addSecondDirectory() []cluster.Member {
	added := cluster.Member{ID: "second", Role: cluster.RoleDirectory, Region: "region-0", Live: true}
	f.handlers["second"] = f.handlers["node-0"]
	f.roster = cluster.NewRoster(slices.Concat([]cluster.Member{added},
		f.roster.ListMembers(cluster.RoleDirectory, cluster.AllRegions), f.roster.ListMembers(cluster.RoleServer, cluster.AllRegions)))
	return cluster.RankMembers(added.Region, f.roster.ListMembers(cluster.RoleDirectory, added.Region))
}

// silentEtcd is the Metadata of a node that is partitioned from etcd.
type silentEtcd struct{ Metadata }

func (silentEtcd) WaitForStreamWatch(ctx context.Context) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestReadsMarkStreamsThatEtcdHasNotConfirmed(t *testing.T) {
	for _, watchErr := range []error{nil, context.DeadlineExceeded} {
		f, expected := newFakeFleet(t, 3, 2), watchErr != nil
		f.watchErr = watchErr
		for _, path := range f.listReadPaths() {
			body, err := callNode[map[string]any](t.Context(), f, http.MethodGet, "public", path)
			if actual, _ := body["unconfirmed"].(bool); err != nil || actual != expected {
				t.Errorf("%s with the watch's error %v: unconfirmed = %t (%v), expected %t", path, watchErr, actual, err, expected)
			}
		}
		if streams, err := f.admin.ListStreams(t.Context()); err != nil || streams[0].Unconfirmed != expected {
			t.Errorf("ListStreams = %+v (%v), expected Unconfirmed = %t", streams, err, expected)
		}
		f.names = nil
		if _, err := f.admin.ListStreams(t.Context()); (err != nil) != expected {
			t.Errorf("empty list with the watch's error %v: error = %v, expected an error: %t", watchErr, err, expected)
		}
	}
}

func TestServerIsCalledUnknownOnlyIfEtcdAnswers(t *testing.T) {
	for watchErr, expected := range map[error]int{nil: http.StatusNotFound, context.DeadlineExceeded: http.StatusServiceUnavailable} {
		f, response := newFakeFleet(t, 3, 1), httptest.NewRecorder()
		f.watchErr = watchErr
		f.handlers["public"].ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/admin/servers/new", nil))
		if response.Code != expected {
			t.Errorf("status with the watch's error %v = %d, expected %d", watchErr, response.Code, expected)
		}
	}
}

func TestTimeoutsOfAPartitionDoNotAddUp(t *testing.T) {
	for _, isEtcdSilent := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f := newFakeFleet(t, fleetRegionCount, 1)
			f.addSecondDirectory()
			for _, id := range []string{"node-0", "second", "node-14"} {
				f.delayNode(id, time.Hour)
			}
			if isEtcdSilent {
				f.entry.options.Metadata = silentEtcd{f}
			}
			for _, path := range f.listReadPaths() {
				startedAt := time.Now()
				if _, err := callNode[struct{}](t.Context(), f, http.MethodGet, "public", path); err != nil || time.Since(startedAt) > 2*time.Second {
					t.Errorf("%s with isEtcdSilent %t took %v (%v), expected at most 2s", path, isEtcdSilent, time.Since(startedAt), err)
				}
			}
			if status := f.entry.collectCluster(t.Context()); len(status.TopStreams) != 1 || !status.TopStreams[0].Incomplete {
				t.Errorf("top streams = %+v, expected an incomplete one", status.TopStreams)
			}
		})
	}
}

func TestSecondDirectoryNodeOfADistantRegionReplacesASilentOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFakeFleet(t, fleetRegionCount, 1)
		directories := f.addSecondDirectory()
		f.delayNode(string(directories[0].ID), time.Hour)
		f.delayNode(string(directories[1].ID), 790*time.Millisecond)
		page, err := callNode[api.StreamPage](t.Context(), f, http.MethodGet, "public", "/v1/admin/streams")
		if err != nil || len(page.UnreachableRegions) > 0 || page.Streams[0].ViewerCount != f.viewerCount {
			t.Errorf("page = %+v (%v), expected all regions and %d viewers", page, err, f.viewerCount)
		}
	})
}

func TestServersOfADistantRegionArePolledIfItsDirectoryNodesAreSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFakeFleet(t, fleetRegionCount, 1)
		for _, directory := range f.addSecondDirectory() {
			f.delayNode(string(directory.ID), time.Hour)
		}
		f.delayNode("node-14", 790*time.Millisecond)
		if server := f.entry.collectCluster(t.Context()).Regions[0].Servers[0]; server.ID != "node-14" || server.State != api.NodeServing {
			t.Errorf("first server = %+v, expected node-14 in state %s", server, api.NodeServing)
		}
	})
}
