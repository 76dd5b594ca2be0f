package admin

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/access/accesstest"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/ingest/health"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/segment"
)

const (
	fleetRegionCount = 14
	offlineStream    = "offline"
)

// fakeFleet runs the admin routes of all nodes in one process. The host "public" has the public routes.
type fakeFleet struct {
	Metadata
	roster           *cluster.Roster
	handlers         map[string]http.Handler
	connectionErrors map[string]error // By host.
	names            []string
	// pendingNames become live when the watch catches up, which fails with watchErr.
	pendingNames []string
	watchErr     error
	viewerCount  int
	entry        *Service
	admin        *client.Admin
}

func (f *fakeFleet) GetRoster() *cluster.Roster { return f.roster }

func (f *fakeFleet) WaitForStreamWatch(context.Context) error {
	if f.watchErr == nil {
		f.names, f.pendingNames = append(f.names, f.pendingNames...), nil
	}
	return f.watchErr
}

func (*fakeFleet) CheckHistoryIntact() error { return nil }

func (*fakeFleet) ListDiskLosses(context.Context) (map[cluster.NodeID]time.Time, error) {
	return nil, nil
}

func (f *fakeFleet) RoundTrip(request *http.Request) (*http.Response, error) {
	if err := f.connectionErrors[request.URL.Host]; err != nil {
		return nil, err
	}
	recorder := httptest.NewRecorder()
	f.handlers[request.URL.Host].ServeHTTP(recorder, request)
	return recorder.Result(), nil
}

// fakeNode is the directory node and each server of one region.
type fakeNode struct {
	Directory
	fleet        *fakeFleet
	viewerCounts map[string]int
}

func (fakeNode) GetState() api.NodeState                            { return api.NodeServing }
func (fakeNode) ListWarnings() []string                             { return nil }
func (fakeNode) StartDrainIfReplaceable(context.Context, int) error { return nil }
func (fakeNode) GetStartTime() time.Time                            { return time.Time{} }
func (fakeNode) CountReplicas() int                                 { return 0 }
func (fakeNode) ListLinkWarnings() []string                         { return nil }
func (fakeNode) ListSentRates() api.SentRates                       { return nil }
func (fakeNode) GetLookupCounts() map[string]uint64                 { return nil }
func (fakeNode) GetLocation(stream string) cluster.StreamLocation {
	return cluster.StreamLocation{Live: stream != offlineStream, Owner: "node-14"}
}
func (n fakeNode) ListLiveStreams() []string { return slices.Clone(n.fleet.names) }

func (n fakeNode) CountViewers(includesAll bool, names []string) map[string]int {
	counts := maps.Clone(n.viewerCounts)
	maps.DeleteFunc(counts, func(stream string, _ int) bool { return !includesAll && !slices.Contains(names, stream) })
	return counts
}

func (n fakeNode) ListTopStreams(limit int) []api.StreamAudience {
	audiences := make(api.AudienceTotals)
	for stream, count := range n.viewerCounts {
		audiences.AddAudience(api.StreamAudience{Stream: stream, ViewerCount: count})
	}
	return audiences.ListLargest(limit)
}

func newFakeFleet(t testing.TB, serverCount, streamCount int) *fakeFleet {
	f := &fakeFleet{handlers: make(map[string]http.Handler)}
	var members []cluster.Member
	var nodes []fakeNode
	var owners []*health.Tracker
	for index := range fleetRegionCount + serverCount {
		self := cluster.Member{ID: cluster.NodeID(fmt.Sprint("node-", index)), Role: cluster.RoleServer, Region: fmt.Sprint("region-", index%fleetRegionCount), Live: true}
		uploads := health.NewTracker(self.ID, slog.New(slog.DiscardHandler))
		if index < fleetRegionCount {
			self.Role, nodes = cluster.RoleDirectory, append(nodes, fakeNode{fleet: f, viewerCounts: make(map[string]int)})
			f.entry = New(Options{Self: self, Transport: f, Metadata: f, Policies: new(accesstest.Policies), Directory: nodes[index], Node: nodes[index], Uploads: uploads,
				HasConfirmedPrivacy: func(cluster.Member) bool { return true }})
			f.handlers[string(self.ID)] = f.entry.NewInternalHandler()
		} else {
			f.handlers[string(self.ID)], owners = NewServerHandler(self, fakeNode{}, uploads, prometheus.NewRegistry()), append(owners, uploads)
		}
		members = append(members, self)
	}
	for index := range streamCount {
		name := fmt.Sprintf("channel-%08x", uint32(index)*2654435761) // The factor shuffles the order.
		f.names = append(f.names, name)
		saved := metadata.EntryHeader{Section: metadata.Section{BroadcastID: "first", Info: segment.Info{Number: 1, Size: 1.5e6}}}
		saved.Duration = time.Minute // No save becomes overdue during a benchmark.
		owners[index%serverCount].RecordSave(name, saved, metadata.EntryHeader{}, 0)
		for viewer := range 4 * streamCount / (index + 1) {
			nodes[(index+viewer)%fleetRegionCount].viewerCounts[name]++
			f.viewerCount++
		}
	}
	mux := accesstest.NewMux()
	f.entry.RegisterRoutes(mux)
	f.roster, f.handlers["public"] = cluster.NewRoster(members), addAdminToken(mux)
	var err error
	if f.admin, err = client.NewAdmin(client.AdminOptions{Token: accesstest.AdminToken, DirectoryURLs: []string{"http://public"}, Transport: f}); err != nil {
		t.Fatal(err)
	}
	return f
}

func (f *fakeFleet) checkList(t testing.TB) {
	streams, err := f.admin.ListStreams(t.Context())
	viewerCount := 0
	for index, stream := range streams {
		if viewerCount += stream.ViewerCount; stream.BitrateBps == 0 || index > 0 && stream.Name <= streams[index-1].Name {
			t.Fatalf("stream %d = %+v, expected a bitrate and ascending names", index, stream)
		}
	}
	if err != nil || len(streams) != len(f.names) || viewerCount != f.viewerCount {
		t.Fatalf("list has %d streams and %d viewers (%v), expected %d and %d", len(streams), viewerCount, err, len(f.names), f.viewerCount)
	}
}

func TestPagesListEachStreamOnce(t *testing.T) {
	for _, streamCount := range []int{0, api.MaxPageSize, 2*api.MaxPageSize + 1} {
		newFakeFleet(t, 30, streamCount).checkList(t)
	}
}

func TestListWaitsForAWatchThatIsBehindEtcd(t *testing.T) {
	f := newFakeFleet(t, 3, 5)
	f.names, f.pendingNames = f.names[:4], f.names[4:]
	for _, test := range []struct {
		watchErr      error
		expectedCount int
	}{{context.DeadlineExceeded, 4}, {nil, 5}} {
		f.watchErr = test.watchErr
		if streams, err := f.admin.ListStreams(t.Context()); err != nil || len(streams) != test.expectedCount {
			t.Errorf("with the watch's error %v the list has %d streams (%v), expected %d", test.watchErr, len(streams), err, test.expectedCount)
		}
	}
}

func TestHealthStatesThatANodeHasNotAnswered(t *testing.T) {
	// The entry is node-13. Node-14 owns the stream in the region of node-0, and node-27 is in the entry's region.
	for _, silentNode := range []string{"", "node-0", "node-14", "node-27"} {
		f := newFakeFleet(t, fleetRegionCount, 1)
		f.handlers[silentNode] = http.NotFoundHandler()
		summary, err := f.admin.GetStreamHealth(t.Context(), f.names[0])
		streams, listErr := f.admin.ListStreams(t.Context())
		if expected := silentNode != ""; err != nil || listErr != nil || summary.Incomplete != expected || streams[0].Incomplete != expected {
			t.Errorf("without node %q: health %+v (%v) and list %+v (%v), expected Incomplete = %v", silentNode, summary, err, streams, listErr, expected)
		}
	}
}

func (f *fakeFleet) expireLease(expiredID cluster.NodeID) {
	var members []cluster.Member
	for id := range f.handlers {
		if member, isMember := f.roster.GetMember(cluster.NodeID(id)); isMember {
			member.Live = member.ID != expiredID
			members = append(members, member)
		}
	}
	f.roster = cluster.NewRoster(members)
}

func TestHealthStatesThatTheOwnerHasNoLease(t *testing.T) {
	for expiredID, expected := range map[cluster.NodeID]bool{"node-14": true, "node-15": false} {
		f := newFakeFleet(t, fleetRegionCount, 1)
		f.expireLease(expiredID)
		if summary, err := f.admin.GetStreamHealth(t.Context(), f.names[0]); err != nil || summary.Incomplete != expected {
			t.Errorf("without the lease of %s: health %+v (%v), expected Incomplete = %v", expiredID, summary, err, expected)
		}
	}
}

func TestLaterPageStatesThatTheOwnerHadNoLeaseAtTheFirstPage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFakeFleet(t, fleetRegionCount, 1)
		leasedRoster := f.roster
		f.expireLease("node-14")
		for _, target := range []string{"/", "/?after=a"} {
			page, err := f.entry.listStreams(httptest.NewRequestWithContext(t.Context(), http.MethodGet, target, nil))
			if err != nil || len(page.Streams) != 1 || !page.Streams[0].Incomplete {
				t.Errorf("page %s = %+v (%v), expected one incomplete stream", target, page, err)
			}
			f.roster = leasedRoster
		}
	})
}

func TestHealthDoesNotHideTheRejectionsOfANodeWithoutALease(t *testing.T) {
	f := newFakeFleet(t, fleetRegionCount, 1)
	entry, _ := f.roster.GetMember("node-15") // Node-14 owns the stream.
	uploads := health.NewTracker(entry.ID, slog.New(slog.DiscardHandler))
	f.handlers[string(entry.ID)] = NewServerHandler(entry, fakeNode{}, uploads, prometheus.NewRegistry())
	upload := httptest.NewRequestWithContext(t.Context(), http.MethodPut, "/", nil)
	upload.SetPathValue("stream", f.names[0])
	uploads.RecordRejection(upload, context.DeadlineExceeded)
	if summary, err := f.admin.GetStreamHealth(t.Context(), f.names[0]); err != nil || summary.RejectedUploadCount != 1 {
		t.Fatalf("with the lease: health %+v (%v), expected 1 rejected upload", summary, err)
	}
	f.expireLease(entry.ID)
	summary, err := f.admin.GetStreamHealth(t.Context(), f.names[0])
	if err != nil {
		t.Fatal(err)
	}
	if summary.RejectedUploadCount != 1 {
		t.Errorf("without the lease: health %+v, expected 1 rejected upload", summary)
	}
}

func TestHealthIsIncompleteWhileANodeWithoutALeaseDoesNotAnswer(t *testing.T) {
	for _, connectionErr := range []error{context.DeadlineExceeded, syscall.ECONNREFUSED} {
		f := newFakeFleet(t, fleetRegionCount, 1)
		f.expireLease("node-15")
		f.connectionErrors = map[string]error{"node-15": connectionErr}
		if summary, err := f.admin.GetStreamHealth(t.Context(), f.names[0]); err != nil || !summary.Incomplete {
			t.Errorf("after %q: health %+v (%v), expected Incomplete", connectionErr, summary, err)
		}
	}
}

func TestHealthCallsAStreamOfflineOnlyIfEtcdConfirmsIt(t *testing.T) {
	for _, watchErr := range []error{nil, context.DeadlineExceeded} {
		f := newFakeFleet(t, fleetRegionCount, 1)
		f.watchErr = watchErr
		for stream, expected := range map[string]error{f.names[0]: nil, offlineStream: watchErr} {
			request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil)
			request.SetPathValue("stream", stream)
			if summary, err := f.entry.getStreamHealth(request); !errors.Is(err, expected) {
				t.Errorf("health of %q = %+v (%v), expected the error %v", stream, summary, err, expected)
			}
		}
	}
}

// BenchmarkFullScale includes the work of all 1,214 nodes, without a network. Only the regions reuse their reports.
func BenchmarkFullScale(b *testing.B) {
	f := newFakeFleet(b, 1200, 60_000)
	b.Run("all-pages", func(b *testing.B) {
		for b.Loop() {
			f.entry.allStreams.latest = nil
			f.checkList(b)
		}
	})
	for name, path := range map[string]string{"first-page": "streams", "health": "streams/" + f.names[0] + "/health", "status": "status"} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				time.Sleep(cacheLifetime)
				b.StartTimer()
				recorder := httptest.NewRecorder()
				if f.handlers["public"].ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "/v1/admin/"+path, nil)); recorder.Code != http.StatusOK {
					b.Fatalf("GET %s = %d, expected 200", path, recorder.Code)
				}
				b.ReportMetric(float64(recorder.Body.Len()), "body-bytes")
			}
		})
	}
}
