package directory_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"bitlark.example/bitlark/internal/access"
	"bitlark.example/bitlark/internal/access/accesstest"
	"bitlark.example/bitlark/internal/access/token"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/placement/directory"
	"bitlark.example/bitlark/internal/placement/directory/agent"
	"bitlark.example/bitlark/internal/timing"
	"bitlark.example/bitlark/internal/transport/clientaddress"
	"bitlark.example/bitlark/internal/transport/httpserver"
	"bitlark.example/bitlark/internal/transport/peer"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

const (
	adminToken      = accesstest.AdminToken
	streamKey       = "stream-key"
	maxSegmentBytes = 100
	capacityBps     = 1e9
)

// fakeMetadata has a watch that lags until a barrier is requested.
type fakeMetadata struct {
	*cluster.Roster
	mutex     sync.Mutex
	records   map[string]metadata.StreamRecord
	observers []metadata.StreamObserver
	err       error
	// takedownObservers are the arguments of WatchTakedowns.
	takedownObservers []func(map[string]metadata.Takedown)
	// deliveredRecords are the records at the last WaitForStreamWatch.
	deliveredRecords map[string]metadata.StreamRecord
	// loadedAt is the time until which the watch is still reading the records.
	loadedAt time.Time
	// barrierDelay is the duration of each WaitForStreamWatch.
	barrierDelay, barrierCount atomic.Int64
	// changedRoster, unless nil, replaces Roster.
	changedRoster atomic.Pointer[cluster.Roster]
}

func (m *fakeMetadata) GetRoster() *cluster.Roster { return cmp.Or(m.changedRoster.Load(), m.Roster) }

func (m *fakeMetadata) setStream(stream string, live bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.records[stream] = metadata.StreamRecord{
		Stream: stream, Revision: 1, Epoch: 3, BitrateBps: 1e6, Live: live,
		Owner: metadata.Holder{ID: "west-server-0"}, Backup: metadata.Holder{ID: "west-server-1"},
	}
}

func (m *fakeMetadata) stopEtcd() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.err = errors.New("etcd is down")
}

func (m *fakeMetadata) WatchStreams(ctx context.Context, observer metadata.StreamObserver) error {
	m.mutex.Lock()
	m.observers = append(m.observers, observer)
	if !time.Now().Before(m.loadedAt) { // This node's first WaitForStreamWatch may have preceded this call.
		for _, record := range m.deliveredRecords {
			observer.SetStream(record.GetLocation())
		}
	}
	m.mutex.Unlock()
	<-ctx.Done()
	return nil
}

func (m *fakeMetadata) WaitForStreamWatch(ctx context.Context) error {
	m.barrierCount.Add(1)
	if !timing.SleepFor(ctx, time.Duration(m.barrierDelay.Load())) {
		return ctx.Err()
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if time.Now().Before(m.loadedAt) {
		return context.DeadlineExceeded
	}
	m.deliveredRecords = maps.Clone(m.records)
	for _, observer := range m.observers {
		for _, record := range m.records {
			observer.SetStream(record.GetLocation())
		}
	}
	return m.err
}

// WatchTakedowns lists one takedown, of the stream "banned" up to number 100.
func (m *fakeMetadata) WatchTakedowns(_ context.Context, observe func(map[string]metadata.Takedown)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.takedownObservers = append(m.takedownObservers, observe)
	observe(map[string]metadata.Takedown{"banned": {LastNumber: 100}})
}

func (m *fakeMetadata) setTakedowns(takedowns map[string]metadata.Takedown) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, observe := range m.takedownObservers {
		observe(takedowns)
	}
}

func (m *fakeMetadata) GetStream(_ context.Context, stream string) (metadata.StreamRecord, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.records[stream], m.err
}

func (m *fakeMetadata) RotateKey(_ context.Context, stream string) (string, error) {
	return "key-of-" + stream, nil
}

func (m *fakeMetadata) VerifyKey(_ context.Context, _, key string) error {
	if key != streamKey {
		return metadata.ErrInvalidKey
	}
	return nil
}

// fakeServer is a real agent in front of a fake hub and delivery service. Each of its replicas has
// five viewers, and it echoes forwarded requests.
type fakeServer struct {
	*agent.Agent
	id                  cluster.NodeID
	mutex               sync.Mutex
	replicas            map[string]placement.ReplicaReport
	freeBps             int64
	refusedCount        uint64
	admittedCount       uint64
	viewerBps           int64
	restartReserveBps   atomic.Int64
	restartReserveCount atomic.Int64
	isAtConnectionLimit atomic.Bool
	isCongested         atomic.Bool
	networkDelay        atomic.Int64 // A time.Duration.
	prefetchCount       atomic.Int64
	// While refusesUploads is true, each request gets no-capacity and counts in refusedUploadCount.
	refusesUploads     atomic.Bool
	refusedUploadCount atomic.Int64
	// openPaths has the paths of the requests whose bodies are being read.
	openPaths sync.Map
	resumed   chan struct{} // Nil unless the server is paused.
	// stopAgent ends the report sessions. startAgent opens new ones for the process bootID.
	stopAgent  func()
	startAgent func(bootID cluster.BootID)
}

func (s *fakeServer) updateState(update func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update()
}

func (s *fakeServer) pauseServer(t testing.TB) (resume func()) {
	resumed := make(chan struct{})
	s.updateState(func() { s.resumed = resumed })
	resume = sync.OnceFunc(func() { close(resumed) })
	t.Cleanup(resume)
	return resume
}

func (s *fakeServer) waitWhilePaused() {
	var resumed chan struct{}
	if s.updateState(func() { resumed = s.resumed }); resumed != nil {
		<-resumed
	}
}

func (s *fakeServer) HoldReplica(location cluster.StreamLocation, sources []cluster.NodeID, _ time.Duration) {
	replica := placement.ReplicaReport{Stream: location.Stream, Current: true}
	if len(sources) > 0 {
		replica.Source = sources[0]
	}
	s.updateState(func() { s.replicas[location.Stream] = replica })
}

func (s *fakeServer) PrefetchPredecessors(cluster.ReplicaKey) { s.prefetchCount.Add(1) }

func (s *fakeServer) SetSources(cluster.ReplicaKey, []cluster.NodeID) {}

func (s *fakeServer) SetReason(cluster.ReplicaKey, placement.ReplicaReason) {}
func (s *fakeServer) SetDraining(cluster.ReplicaKey, bool)                  {}

func (s *fakeServer) ListReplicas() (replicas []placement.ReplicaReport) {
	s.updateState(func() { replicas = slices.Collect(maps.Values(s.replicas)) })
	return replicas
}

func (s *fakeServer) GetLoad() (load placement.ServerLoad) {
	s.waitWhilePaused()
	s.updateState(func() {
		load.NewViewerFreeBps, load.DisplacedFreeBps, load.RefusedCount = s.freeBps, s.freeBps, s.refusedCount
		load.AdmittedCount, load.ViewerBps = s.admittedCount, s.viewerBps
	})
	return load
}

func (s *fakeServer) SetRestartReserveBps(reserveBps int64) {
	s.restartReserveBps.Store(reserveBps)
	s.restartReserveCount.Add(1)
}

func (s *fakeServer) ListStreamLoads() map[string]placement.StreamLoad {
	loads := make(map[string]placement.StreamLoad)
	for _, replica := range s.ListReplicas() {
		loads[replica.Stream] = placement.StreamLoad{ViewerCount: 5}
	}
	return loads
}

func (s *fakeServer) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	s.waitWhilePaused()
	if s.refusesUploads.Load() {
		s.refusedUploadCount.Add(1)
		api.WriteError(writer, api.NewStartRefusal("any", time.Minute))
		return
	}
	s.openPaths.Store(request.URL.Path, true)
	body, _ := io.ReadAll(request.Body)
	s.openPaths.Delete(request.URL.Path)
	writer.Header()[api.HeaderRequestID] = request.Header[api.HeaderRequestID]
	writer.Header().Set("Test-Remote-Address", request.RemoteAddr)
	fmt.Fprintf(writer, "%s %s %s %s", s.id, request.Method, request.URL.RequestURI(), body)
}

type directoryNode struct {
	*directory.Service
	mux  *access.Mux
	stop func()
}

// fixture has the regions east and west, each with two servers and two directory nodes. The stream
// "chess" is live and saved in west.
type fixture struct {
	// refusedNumber is the latest argument of Options.ReportFetch.
	refusedNumber atomic.Uint64

	t           testing.TB
	metadata    *fakeMetadata
	signer      *token.Signer
	fabric      *peertest.Fabric
	servers     map[cluster.NodeID]*fakeServer
	directories map[cluster.NodeID]directoryNode
	// unreachableServer is the cluster.NodeID of a server that can send but not receive.
	unreachableServer atomic.Value
	// isCut, unless nil, selects the connections on which the dialer receives nothing.
	isCut             atomic.Pointer[func(from, to cluster.NodeID) bool]
	receivedByteCount atomic.Int64 // On the dialing side of all connections.
}

// blockableConn discards what it receives while isBlocked returns true.
type blockableConn struct {
	net.Conn
	isBlocked func() bool
	byteCount *atomic.Int64
}

func (c blockableConn) Read(buffer []byte) (int, error) {
	for {
		if count, err := c.Conn.Read(buffer); err != nil || !c.isBlocked() {
			c.byteCount.Add(int64(count))
			return count, err
		}
	}
}

func startFixture(t testing.TB) *fixture {
	var members []cluster.Member
	for _, id := range []string{
		"east-server-0", "east-server-1", "east-directory-0", "east-directory-1",
		"west-server-0", "west-server-1", "west-directory-0", "west-directory-1",
	} {
		parts := strings.Split(id, "-")
		members = append(members, cluster.Member{
			ID: cluster.NodeID(id), Region: parts[0], Role: cluster.Role(parts[1]), PublicURL: "http://" + id, CapacityBps: capacityBps, Live: true,
			BootID: initialBootID,
		})
	}
	fabric := peertest.NewFabric(members...)
	signer, err := token.NewSigner([][]byte{[]byte(strings.Repeat("secret", 6))})
	if err != nil {
		t.Fatal(err)
	}
	f := &fixture{
		t: t, signer: signer, fabric: fabric, metadata: &fakeMetadata{Roster: fabric.Roster, records: make(map[string]metadata.StreamRecord)},
		servers: make(map[cluster.NodeID]*fakeServer), directories: make(map[cluster.NodeID]directoryNode),
	}
	fabric.WrapConn = func(from, to cluster.NodeID, connection net.Conn) net.Conn {
		isBlocked := func() bool {
			isCut := f.isCut.Load()
			return f.unreachableServer.Load() == from || isCut != nil && (*isCut)(from, to)
		}
		return blockableConn{connection, isBlocked, &f.receivedByteCount}
	}
	f.metadata.setStream("chess", true)
	for _, member := range members {
		if network := fabric.StartNetwork(t, member.ID); member.Role == cluster.RoleServer {
			f.startServer(member, network)
		} else {
			f.startDirectory(member, network)
		}
	}
	return f
}

func (f *fixture) startServer(member cluster.Member, network *peer.Network) {
	logger := slog.New(slog.DiscardHandler)
	server := &fakeServer{id: member.ID, replicas: make(map[string]placement.ReplicaReport), freeBps: capacityBps}
	server.startAgent = func(bootID cluster.BootID) {
		member.BootID = bootID
		started := agent.New(agent.Options{
			Self: member, Network: network, Metadata: f.metadata, Logger: logger, Metrics: prometheus.NewRegistry(),
			AcceptsConnections: func() bool { return !server.isAtConnectionLimit.Load() },
			IsCongested:        server.isCongested.Load,
			GetNetworkDelay:    func() time.Duration { return time.Duration(server.networkDelay.Load()) },
		})
		server.Agent = started
		server.stopAgent = peertest.StartService(f.t, func(ctx context.Context) error { return started.Run(ctx, server, server) })
	}
	listener := network.Listen(directory.HTTPProtocol)
	peertest.StartService(f.t, func(ctx context.Context) error {
		return httpserver.Serve(ctx, listener, directory.NewForwardedHandler(server), httpserver.Options{Logger: logger})
	})
	server.startAgent(member.BootID)
	f.servers[member.ID] = server
}

func (f *fixture) startDirectory(member cluster.Member, network *peer.Network) {
	node := directoryNode{mux: accesstest.NewMux(), Service: directory.New(directory.Options{
		Self: member, Network: network, Metadata: f.metadata, Policy: placement.NewPolicy(member, placement.DefaultSettings()),
		ReportFetch: func(_ string, number uint64, _ error) { f.refusedNumber.Store(number) },
		Signer:      f.signer, MaxSegmentBytes: maxSegmentBytes, GetClientAddress: new(clientaddress.Resolver).GetAddress,
		Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
	})}
	node.RegisterRoutes(node.mux)
	node.stop = peertest.StartService(f.t, node.Run)
	f.directories[member.ID] = node
}

// sendRequest sends a request to the directory node that url names, and checks the status.
func (f *fixture) sendRequest(method, url, bearerToken, body string, expectedStatus int) *httptest.ResponseRecorder {
	f.t.Helper()
	request := httptest.NewRequestWithContext(f.t.Context(), method, url, strings.NewReader(body))
	request.Header.Set("Authorization", "Bearer "+bearerToken)
	response := httptest.NewRecorder()
	f.directories[cluster.NodeID(request.Host)].mux.ServeHTTP(response, request)
	if response.Code != expectedStatus {
		f.t.Fatalf("%s %s = %d %s, expected %d", method, url, response.Code, response.Body, expectedStatus)
	}
	return response
}

// lookUp returns the Location of a playback request.
func (f *fixture) lookUp(url string, expectedStatus int) string {
	f.t.Helper()
	header := f.sendRequest(http.MethodGet, url, "", "", expectedStatus).Header()
	if header.Get("Access-Control-Allow-Origin") != "*" || expectedStatus == http.StatusServiceUnavailable && header.Get("Retry-After") == "" {
		f.t.Errorf("GET %s lacks a required header: %v", url, header)
	}
	return header.Get("Location")
}
