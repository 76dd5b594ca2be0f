package streamlog

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"bitlark.example/bitlark/internal/access"
	"bitlark.example/bitlark/internal/access/accesstest"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/delivery/egress"
	"bitlark.example/bitlark/internal/host/cpu"
	"bitlark.example/bitlark/internal/host/suspension"
	"bitlark.example/bitlark/internal/ingest/native"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/streamlog/segmentlog"
	"bitlark.example/bitlark/internal/streamlog/segmentlog/memfs"
	"bitlark.example/bitlark/internal/transport/peer"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
	"bitlark.example/bitlark/internal/transport/requestbody"
)

const (
	testStream = "channel"
	testKey    = "secret"
	// testBitrateBps allows 1,000 bytes for each segment of 2 s.
	testBitrateBps      = 4000
	testCapacityBps     = 1e6
	testMaxSegmentBytes = 4096
)

var errMetadataDown = errors.New("the metadata store is down")

// runInBubble runs test in virtual time. Go 1.26's race detector crashes if two threads fire timers
// of one bubble.
func runInBubble(t *testing.T, test func(*testing.T)) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, test)
}

// fakeMetadata is the metadata store and the directory of all servers of a test.
type fakeMetadata struct {
	isIsolated atomic.Bool
	minNumber  atomic.Uint64
	// loadedKeyRevision is the revision at the latest LoadKey of any server.
	loadedKeyRevision atomic.Int64

	mu        sync.Mutex
	members   []cluster.Member
	roster    *cluster.Roster
	records   map[string]metadata.StreamRecord
	revision  int64
	downSince time.Time
	// windowServers has the callers of PublishWindows, by stream.
	windowServers map[string][]cluster.NodeID
}

func (m *fakeMetadata) GetRoster() *cluster.Roster {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.roster
}

func (m *fakeMetadata) updateMember(index int, update func(*cluster.Member)) cluster.Member {
	m.mu.Lock()
	defer m.mu.Unlock()
	update(&m.members[index])
	m.roster = cluster.NewRoster(m.members)
	return m.members[index]
}

func (m *fakeMetadata) setDownSince(downSince time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.downSince = downSince
}

func (m *fakeMetadata) GetLastContact() time.Time {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.downSince.IsZero() {
		return time.Now()
	}
	return m.downSince
}

func (m *fakeMetadata) GetStream(_ context.Context, stream string) (metadata.StreamRecord, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.downSince.IsZero() {
		return metadata.StreamRecord{}, errMetadataDown
	}
	return m.records[stream], nil
}

func (m *fakeMetadata) SwapStream(_ context.Context, record metadata.StreamRecord, _ metadata.SwapOptions) (metadata.StreamRecord, bool, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.downSince.IsZero() {
		return metadata.StreamRecord{}, false, errMetadataDown
	}
	if current := m.records[record.Stream]; current.Revision != record.Revision {
		return current, false, nil
	}
	m.revision++
	record.Revision = m.revision
	m.records[record.Stream] = record
	return record, true, nil
}

func (m *fakeMetadata) ListStreams(context.Context) ([]metadata.StreamRecord, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Values(m.records)), func(record metadata.StreamRecord) bool { return record.Retired }), nil
}

func (m *fakeMetadata) VerifyKey(_ context.Context, _, key string) error {
	if key != testKey {
		return metadata.ErrInvalidKey
	}
	return nil
}

// The fake loses no history.

func (m *fakeMetadata) GetPosition() metadata.Position {
	return metadata.Position{Generation: metadata.Generation{MinNumber: m.minNumber.Load()}}
}

func (*fakeMetadata) RequireCheckpoint(metadata.Checkpoint) {}
func (*fakeMetadata) CheckHistoryIntact() error             { return nil }
func (*fakeMetadata) GetRoundID() string                    { return "" }

func (*fakeMetadata) RepublishRecords(context.Context, []metadata.StreamRecord) error { return nil }

// serverMetadata is the view of one server, whose ID its hints need.
type serverMetadata struct {
	*fakeMetadata
	id cluster.NodeID
}

func (m serverMetadata) PublishWindows(_ context.Context, streams []string, _ time.Duration) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, stream := range streams {
		m.windowServers[stream] = append(m.windowServers[stream], m.id)
	}
	return nil
}

func (*fakeMetadata) SubmitReport(context.Context, string) error { return nil }

func (m *fakeMetadata) ListWindowServers(_ context.Context, stream string) ([]cluster.NodeID, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Clone(m.windowServers[stream]), nil
}

func (m *fakeMetadata) getRecord(stream string) metadata.StreamRecord {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.records[stream]
}

func (m *fakeMetadata) IsIsolated() bool { return m.isIsolated.Load() }

func (m *fakeMetadata) GetLocationHint(_ context.Context, stream string) cluster.StreamLocation {
	if record := m.getRecord(stream); record.Revision != 0 && !record.Retired {
		return record.GetLocation()
	}
	return cluster.StreamLocation{}
}

// fakeOrigin keeps the newest segment and proof.
type fakeOrigin struct {
	mu     sync.Mutex
	newest segment.Info
	proof  segment.Proof
	// partCount counts the published parts.
	partCount atomic.Int64
}

func (o *fakeOrigin) PublishPart(cluster.StreamLocation, *segment.Part) { o.partCount.Add(1) }

func (o *fakeOrigin) PublishSegment(_ cluster.StreamLocation, saved *segment.Segment) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.newest = saved.Info
}

func (o *fakeOrigin) PublishProof(_ cluster.StreamLocation, proof segment.Proof) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.proof = proof
}

func (o *fakeOrigin) WithdrawOrigin(stream string) {
	o.PublishProof(cluster.StreamLocation{Stream: stream}, segment.Proof{})
}

func (o *fakeOrigin) getState() (segment.Info, segment.Proof) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.newest, o.proof
}

type testServer struct {
	*Service
	index    int
	disk     *memfs.FS
	origin   *fakeOrigin
	policies *accesstest.Policies
	mux      *access.Mux
	stop     func()
}

// testCluster runs real Services on in-memory networks and disks, inside a synctest bubble.
type testCluster struct {
	t        *testing.T
	metadata *fakeMetadata
	fabric   *peertest.Fabric
	servers  []*testServer
	// wrapEgress applies to the servers that start after it is set.
	wrapEgress func(Egress) Egress
	// changeOptions, unless nil, does too.
	changeOptions func(*Options)
}

func startCluster(t *testing.T, regionCount, serversPerRegion int) *testCluster {
	var members []cluster.Member
	for index := range regionCount * serversPerRegion {
		id := fmt.Sprintf("server-%d", index)
		members = append(members, cluster.Member{
			ID: cluster.NodeID(id), Role: cluster.RoleServer, Region: fmt.Sprintf("region-%d", index%regionCount), PublicURL: "http://" + id,
			CapacityBps: testCapacityBps,
		})
	}
	c := &testCluster{t: t, fabric: peertest.NewFabric(members...), servers: make([]*testServer, len(members))}
	c.wrapEgress = func(inner Egress) Egress { return inner }
	c.metadata = &fakeMetadata{members: members, records: make(map[string]metadata.StreamRecord), windowServers: make(map[string][]cluster.NodeID)}
	for index := range members {
		c.startServer(index, memfs.New())
	}
	return c
}

func (c *testCluster) startServer(index int, disk *memfs.FS) *testServer {
	self := c.metadata.updateMember(index, func(member *cluster.Member) { member.BootID, member.Live = member.BootID+1, true })
	log, err := segmentlog.Open("log", segmentlog.Options{FS: disk})
	if err != nil {
		c.t.Fatal(err)
	}
	logger := slog.New(slog.DiscardHandler)
	network := peer.NewNetwork(c.fabric.NewOptions(self.ID))
	server := &testServer{index: index, disk: disk, origin: &fakeOrigin{}, policies: new(accesstest.Policies), mux: accesstest.NewMux()}
	options := Options{
		Suspensions: suspension.NewDetector(nil), GetQueueDelay: func() time.Duration { return 0 }, IsSaturated: func() bool { return false },
		GetCPUUsage: func() cpu.Usage { return cpu.Usage{MaxCores: 1} },
		Leases:      access.NewLeases(server.policies),
		Self:        self, Network: network, Metadata: serverMetadata{c.metadata, self.ID}, Locator: c.metadata, Log: log, Origin: server.origin,
		Egress:           c.wrapEgress(egress.New(egress.Options{CapacityBps: testCapacityBps, Metrics: prometheus.NewRegistry()})),
		GetClientAddress: func(request *http.Request) netip.Addr { return netip.MustParseAddrPort(request.RemoteAddr).Addr() },
		UploadBudget:     requestbody.NewBudget(testMaxSegmentBytes),
		MaxSegmentBytes:  testMaxSegmentBytes, MaxBitrateBps: testBitrateBps, Logger: logger, Metrics: prometheus.NewRegistry(),
	}
	if len(log.ListEntries()) > 0 { // An empty disk is a new data-dir.
		for bootID := range self.BootID {
			options.StoppedBootIDs = append(options.StoppedBootIDs, bootID)
		}
	}
	if c.changeOptions != nil {
		c.changeOptions(&options)
	}
	if server.Service, err = New(options); err != nil {
		c.t.Fatal(err)
	}
	server.RegisterRoutes(server.mux)
	native.RegisterRoutes(server.mux, native.Options{
		Publisher: server.Service, Keys: options.Metadata, MaxSegmentBytes: options.MaxSegmentBytes, UploadBudget: options.UploadBudget, Uploads: options.Uploads,
	})
	c.t.Cleanup(func() { log.Close() })
	stopNetwork, stopService := peertest.StartService(c.t, network.Run), peertest.StartService(c.t, server.Run)
	server.stop = func() {
		stopService()
		stopNetwork()
		c.metadata.updateMember(index, func(member *cluster.Member) { member.Live = false })
	}
	c.servers[index] = server
	return server
}

func (c *testCluster) getHolders() (owner, backup *testServer) {
	record := c.metadata.getRecord(testStream)
	find := func(id cluster.NodeID) *testServer {
		return c.servers[slices.IndexFunc(c.servers, func(server *testServer) bool { return server.options.Self.ID == id })]
	}
	return find(record.Owner.ID), find(record.Backup.ID)
}

// getBystander returns a running server that is not a holder.
func (c *testCluster) getBystander() *testServer {
	owner, backup := c.getHolders()
	return c.servers[slices.IndexFunc(c.servers, func(server *testServer) bool {
		return server != owner && server != backup && server.lifetime.Err() == nil
	})]
}

func makeBody(broadcastID string, index int) []byte {
	return fmt.Appendf(nil, "segment %d of broadcast %s", index, broadcastID)
}

func newUpload(broadcastID string, index int, body []byte) *http.Request {
	url := fmt.Sprintf("/v1/streams/%s/broadcasts/%s/segments/%d", testStream, broadcastID, index)
	request := httptest.NewRequest(http.MethodPut, url, bytes.NewReader(body))
	request.Header.Set("Authorization", "Bearer "+testKey)
	return request
}

func (s *testServer) serveRequest(request *http.Request) *httptest.ResponseRecorder {
	response := httptest.NewRecorder()
	s.mux.ServeHTTP(response, request)
	return response
}

// expectSaved uploads the standard body of an index, and checks the status and the number.
func (s *testServer) expectSaved(t *testing.T, broadcastID string, index, expectedStatus int, expectedNumber uint64) api.UploadResult {
	t.Helper()
	response := s.serveRequest(newUpload(broadcastID, index, makeBody(broadcastID, index)))
	var result api.UploadResult
	if err := json.Unmarshal(response.Body.Bytes(), &result); err != nil || response.Code != expectedStatus || result.Number != expectedNumber {
		t.Fatalf("upload %d of %q = %d %s, expected %d with number %d", index, broadcastID, response.Code, response.Body, expectedStatus, expectedNumber)
	}
	return result
}

// publishSegments uploads the indexes from first to last of broadcast "a", one every 2 s.
func (s *testServer) publishSegments(t *testing.T, first, last int) {
	t.Helper()
	for index := first; index <= last; index++ {
		s.expectSaved(t, "a", index, http.StatusCreated, uint64(index+1))
		time.Sleep(2 * time.Second)
	}
}

func expectProblem(t *testing.T, response *httptest.ResponseRecorder, expectedStatus int, expectedType api.ProblemType) {
	t.Helper()
	var problem api.Problem
	if err := json.Unmarshal(response.Body.Bytes(), &problem); err != nil || response.Code != expectedStatus || problem.Type != expectedType {
		t.Fatalf("response = %d %s, expected %d of type %s", response.Code, response.Body, expectedStatus, expectedType)
	}
}

func (s *testServer) fetchSegment(number uint64) *httptest.ResponseRecorder {
	return s.serveRequest(httptest.NewRequest(http.MethodGet, fmt.Sprintf("/v1/streams/%s/segments/%d", testStream, number), nil))
}

// expectWindow fetches the indexes from 0 to last of broadcast "a".
func (s *testServer) expectWindow(t *testing.T, last int) {
	t.Helper()
	for index := range last + 1 {
		s.expectSegment(t, index)
	}
}

func (s *testServer) expectSegment(t *testing.T, index int) {
	t.Helper()
	if response := s.fetchSegment(uint64(index + 1)); response.Code != http.StatusOK || !bytes.Equal(response.Body.Bytes(), makeBody("a", index)) {
		t.Fatalf("fetch of segment %d = %d %s, expected %s", index+1, response.Code, response.Body, makeBody("a", index))
	}
}

func (s *testServer) endBroadcast(t *testing.T, broadcastID string) {
	t.Helper()
	request := httptest.NewRequest(http.MethodDelete, fmt.Sprintf("/v1/streams/%s/broadcasts/%s", testStream, broadcastID), nil)
	request.Header.Set("Authorization", "Bearer "+testKey)
	if response := s.serveRequest(request); response.Code != http.StatusNoContent {
		t.Fatalf("end of broadcast %q = %d %s, expected 204", broadcastID, response.Code, response.Body)
	}
}
