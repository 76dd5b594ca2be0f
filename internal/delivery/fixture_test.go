package delivery

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/access"
	"bitlark.example/bitlark/internal/access/accesstest"
	"bitlark.example/bitlark/internal/access/token"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/delivery/egress"
	"bitlark.example/bitlark/internal/delivery/raid"
	"bitlark.example/bitlark/internal/host/cpu"
	"bitlark.example/bitlark/internal/host/suspension"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/replica"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timing"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

// A test server has room for 88 new and 9 displaced viewers at testBitrateBps.
const (
	testBitrateBps  = 6000
	testCapacityBps = 100 * testBitrateBps
	segmentSize     = 1500
	segmentDuration = 2 * time.Second
	testStream      = "chess"
)

// fixture is servers a, b and c in virtual time, each with a real Hub that is fed as an origin.
type fixture struct {
	t       *testing.T
	servers map[cluster.NodeID]*testServer

	mu      sync.Mutex // Guards the fields below.
	streams map[string]*testBroadcast
	// ladderSegments is the window of a ladderBroadcast.
	ladderSegments []*segment.Segment
	routeTarget    cluster.NodeID
	routes         []placement.RouteRequest
	// ladderLocation, unless nil, is the directory's answer about the stream "ladder".
	ladderLocation atomic.Pointer[cluster.StreamLocation]
	// isDirectoryDown makes LocateStream fail.
	isDirectoryDown atomic.Bool
	// isWindowSilent makes ReadSegment block, and isRouterSilent RouteViewer.
	isWindowSilent, isRouterSilent atomic.Bool
	isIsolated                     atomic.Bool
	// windowDelay is the time.Duration of ReadSegment.
	windowDelay atomic.Int64
	// contact is a placement.Contact.
	contact atomic.Uint32
	// isServerACutOff drops all messages between a and other servers.
	isServerACutOff atomic.Bool
	// hasWaitingViewers is set by a refusal at the hop limit.
	hasWaitingViewers atomic.Bool
	// transferReport is sent with each request, unless it is nil.
	transferReport atomic.Pointer[api.TransferReport]
}

type testServer struct {
	*Service
	mux                *access.Mux
	copyBps, repairBps atomic.Int64
	requiredRepairBps  atomic.Int64
	// isPartitioned stops segments and proofs.
	isPartitioned  atomic.Bool
	hasLostSources atomic.Bool
	isSaturated    atomic.Bool
	slowServers    atomic.Pointer[cluster.SlowServers]
	queueDelay     atomic.Pointer[time.Duration] // Nil selects Hub.GetQueueDelay.
	// clockOffset is the jump of the wall clock, and suspendedTime the part of it that the kernel reports as a suspension.
	clockOffset, suspendedTime atomic.Int64
}

type testBroadcast struct {
	location cluster.StreamLocation
	segments []*segment.Segment
}

func newFixture(t *testing.T, capacityBps int64, maxSlotsPerAddress int) *fixture {
	return newFixtureWithCPUQueues(t, capacityBps, maxSlotsPerAddress, nil)
}

func newFixtureWithCPUQueues(t *testing.T, capacityBps int64, maxSlotsPerAddress int, cpuQueues map[cluster.NodeID]*cpu.Queue, members ...cluster.Member) *fixture {
	f := &fixture{t: t, servers: map[cluster.NodeID]*testServer{}, streams: map[string]*testBroadcast{}}
	for _, id := range []cluster.NodeID{"a", "b", "c"} {
		members = append(members, cluster.Member{
			ID: id, Role: cluster.RoleServer, Region: "east", PublicURL: "http://" + string(id), CapacityBps: capacityBps, Live: true,
		})
	}
	fabric, logger := peertest.NewFabric(members...), slog.New(slog.DiscardHandler)
	fabric.WrapConn = func(from, to cluster.NodeID, connection net.Conn) net.Conn {
		return cuttableConn{connection, func() bool { return f.isServerACutOff.Load() && (from == "a" || to == "a") }}
	}
	signer, err := token.NewSigner([][]byte{[]byte("secret")})
	if err != nil {
		t.Fatal(err)
	}
	for _, member := range members {
		network, server := fabric.StartNetwork(t, member.ID), &testServer{mux: accesstest.NewMux()}
		scheduler := egress.New(egress.Options{CapacityBps: capacityBps, CPUQueue: cpuQueues[member.ID]})
		hub := replica.New(replica.Options{
			Self: member.ID, Network: network, Roster: fabric.Roster, Locator: f, Window: f, ChargeEgress: scheduler.ChargeBytes, Logger: logger,
			ResumeWaiters: scheduler.ResumeWaiters,
			Suspensions: suspension.NewConfirmingDetector(
				func() time.Duration { return time.Duration(server.clockOffset.Load()) }, func() time.Duration { return time.Duration(server.suspendedTime.Load()) }),
		})
		server.Service = New(Options{
			Self: member, Network: network, Roster: fabric.Roster, Hub: hub, Raids: new(raid.Service), Router: f, Signer: signer, Scheduler: scheduler,
			GetCopyBps: server.copyBps.Load, GetRepairBps: server.repairBps.Load, GetRequiredRepairBps: server.requiredRepairBps.Load,
			IsSaturated: server.isSaturated.Load, IsCongested: server.isSaturated.Load, MaxSlotsPerAddress: maxSlotsPerAddress, Logger: logger,
			GetQueueDelay: func() time.Duration {
				if delay := server.queueDelay.Load(); delay != nil {
					return *delay
				}
				return hub.GetQueueDelay()
			},
			GetSlowServers:   server.slowServers.Load,
			HasLostSources:   func(*replica.Replica) bool { return server.hasLostSources.Load() },
			GetClientAddress: func(request *http.Request) netip.Addr { return netip.MustParseAddrPort(request.RemoteAddr).Addr() },
		})
		server.RegisterRoutes(server.mux)
		peertest.StartService(t, hub.Run)
		peertest.StartService(t, server.Run)
		f.servers[member.ID] = server
	}
	peertest.StartService(t, func(ctx context.Context) error {
		for timing.SleepFor(ctx, 500*time.Millisecond) {
			f.publishProofs()
		}
		return nil
	})
	f.saveSegment(testStream, testBitrateBps)
	return f
}

func (f *fixture) LocateStream(_ context.Context, key cluster.ReplicaKey) (cluster.StreamLocation, []cluster.NodeID, error) {
	if f.isDirectoryDown.Load() {
		return cluster.StreamLocation{}, nil, errors.New("no directory node answers")
	}
	if name, _ := cluster.SplitReplicaKey(key); name == "ladder" && f.ladderLocation.Load() != nil {
		return *f.ladderLocation.Load(), nil, nil
	}
	return cluster.StreamLocation{}, nil, cluster.ErrStreamUnknown
}

func (f *fixture) ReadSegment(ctx context.Context, key cluster.ReplicaKey, number uint64) (*segment.Segment, error) {
	if f.isWindowSilent.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	timing.SleepFor(ctx, time.Duration(f.windowDelay.Load()))
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, saved := range f.ladderSegments {
		if name, selector := cluster.SplitReplicaKey(key); name == "ladder" && saved.Number == number && saved.IsSelectedBy(selector) {
			return saved, nil
		}
	}
	if f.streams[string(key)] == nil {
		return nil, segment.ErrExpired
	}
	return f.streams[string(key)].segments[number-1], nil
}

func (f *fixture) RouteViewer(ctx context.Context, request placement.RouteRequest) (cluster.Member, time.Duration, error) {
	if f.isRouterSilent.Load() {
		<-ctx.Done()
		return cluster.Member{}, 0, ctx.Err()
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.routes = append(f.routes, request)
	if request.IsRefused {
		f.hasWaitingViewers.Store(true)
	}
	if f.routeTarget == "" {
		return cluster.Member{}, 4 * time.Second, nil
	}
	return f.servers[f.routeTarget].options.Self, 0, nil
}

// takeRoutes returns the lookups since its previous call.
func (f *fixture) takeRoutes() (routes []placement.RouteRequest) {
	f.mu.Lock()
	defer f.mu.Unlock()
	routes, f.routes = f.routes, nil
	return routes
}

func (f *fixture) IsIsolated() bool { return f.isIsolated.Load() }

func (f *fixture) GetContact() placement.Contact { return placement.Contact(f.contact.Load()) }

func (f *fixture) HasWaitingViewers(string) bool { return f.hasWaitingViewers.Load() }

func (f *fixture) setRouteTarget(target cluster.NodeID) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.routeTarget = target
}

// saveSegment publishes the next segment of stream. After an end, or with another bitrate, it
// starts a new broadcast.
func (f *fixture) saveSegment(stream string, bitrateBps int64) {
	f.saveSegmentOfSize(stream, bitrateBps, segmentDuration, segmentSize)
}

func (f *fixture) saveSegmentOfSize(stream string, bitrateBps int64, duration time.Duration, size int) {
	f.mu.Lock()
	if f.streams[stream] == nil {
		f.streams[stream] = &testBroadcast{}
	}
	broadcast := f.streams[stream]
	number := uint64(len(broadcast.segments) + 1)
	body := fmt.Appendf(nil, "%s %*d", stream, size-len(stream)-1, number)
	saved := &segment.Segment{SavedAt: time.Now(), Body: body, Info: segment.Info{
		Number: number, PreviousNumber: number - 1, Duration: duration, Size: len(body), Digest: sha256.Sum256(body),
		Discontinuity: number > 1 && (!broadcast.location.Live || broadcast.location.BitrateBps != bitrateBps),
	}}
	broadcast.location = cluster.StreamLocation{Stream: stream, Epoch: 1, Owner: "a", Backup: "b", BitrateBps: bitrateBps, Live: true}
	broadcast.segments = append(broadcast.segments, saved)
	for _, server := range f.servers {
		if !server.isPartitioned.Load() {
			server.options.Hub.PublishSegment(broadcast.location, saved)
		}
	}
	f.mu.Unlock()
	f.publishProofs()
}

func (f *fixture) endBroadcast() {
	f.mu.Lock()
	f.streams[testStream].location.Live = false
	f.mu.Unlock()
	f.publishProofs()
}

func (f *fixture) publishProofs() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, broadcast := range f.streams {
		proof := segment.Proof{NewestNumber: uint64(len(broadcast.segments)), Ended: !broadcast.location.Live, ValidAt: time.Now()}
		for _, server := range f.servers {
			if !server.isPartitioned.Load() {
				server.options.Hub.PublishProof(broadcast.location, proof)
			}
		}
	}
}

// startBroadcast saves a segment of testStream in each segmentDuration, until stop is called.
func (f *fixture) startBroadcast() (stop func()) {
	return peertest.StartService(f.t, func(ctx context.Context) error {
		for timing.SleepFor(ctx, segmentDuration) {
			f.saveSegment(testStream, testBitrateBps)
		}
		return nil
	})
}

// reply is a response of the live endpoint.
type reply struct {
	*httptest.ResponseRecorder
	// next is the URL of the Link or Location header.
	next    string
	number  uint64
	elapsed time.Duration
}

func (f *fixture) sendRequest(method, url string) reply {
	request, startedAt := httptest.NewRequestWithContext(f.t.Context(), method, url, nil), time.Now()
	request.Header.Set("User-Agent", "Go-http-client/1.1") // As on a shapedNetwork.
	if report := f.transferReport.Load(); report != nil {
		request.Header.Set(api.HeaderTransfer, api.FormatTransferReport(*report))
	}
	result := reply{ResponseRecorder: httptest.NewRecorder()}
	f.servers[cluster.NodeID(request.Host)].mux.ServeHTTP(&result, request)
	header := result.Header()
	result.elapsed = time.Since(startedAt)
	result.next = header.Get("Location") + getLink(header)
	_, _ = fmt.Sscan(header.Get(api.HeaderSegment), &result.number) // An absent header leaves 0.
	if header.Get("Access-Control-Allow-Origin") != "*" || (result.Code == 503) != (header.Get("Retry-After") != "") {
		f.t.Errorf("status %d has headers %v, expected CORS, and Retry-After exactly on 503", result.Code, header)
	}
	return result
}

func getLink(header http.Header) string {
	return strings.TrimSuffix(strings.TrimPrefix(header.Get("Link"), "<"), `>; rel="next"`)
}

func (f *fixture) expectStatus(url string, status int) reply {
	f.t.Helper()
	result := f.sendRequest(http.MethodGet, url)
	if result.Code != status {
		f.t.Fatalf("GET %s = %d %.200q, expected %d", url, result.Code, result.Body, status)
	}
	return result
}

func (f *fixture) expectSlowLink(url string) (retryAfter string) {
	f.t.Helper()
	refusal := f.expectStatus(url, http.StatusServiceUnavailable)
	if !strings.Contains(refusal.Body.String(), "slow-link") {
		f.t.Fatalf("GET %s is refused with %s, expected slow-link", url, refusal.Body)
	}
	return refusal.Header().Get("Retry-After")
}

func (f *fixture) expectSegment(url string, number uint64, gap string) reply {
	f.t.Helper()
	result := f.expectStatus(url, http.StatusOK)
	header := result.Header()
	if result.number != number || header.Get(api.HeaderGap) != gap || (gap != "" && header.Get(api.HeaderDiscontinuity) != "1") {
		f.t.Fatalf("GET %s has headers %v, expected segment %d with gap %q", url, header, number, gap)
	}
	if actual := api.FormatDigest(sha256.Sum256(result.Body.Bytes())); actual != header.Get(api.HeaderDigest) {
		f.t.Fatalf("body digest = %s, expected %s", actual, header.Get(api.HeaderDigest))
	}
	return result
}

// expectViewerCounts checks the slots of servers a, b and c.
func (f *fixture) expectViewerCounts(expected ...int) {
	f.t.Helper()
	for index, id := range []cluster.NodeID{"a", "b", "c"} {
		if actual := f.servers[id].GetLoad().ViewerCount; actual != expected[index] {
			f.t.Fatalf("server %s has %d viewers, expected %d", id, actual, expected[index])
		}
	}
}

// joinViewers admits count new viewers and returns the Link of each.
func (f *fixture) joinViewers(server string, count int) (links []string) {
	f.t.Helper()
	for range count {
		links = append(links, f.expectStatus(formatJoinURL(server), http.StatusOK).next)
	}
	return links
}

func formatJoinURL(server string) string {
	return "http://" + server + "/v1/streams/" + testStream + "/live"
}

func replaceServer(url, server string) string { return "http://" + server + url[len("http://a"):] }
