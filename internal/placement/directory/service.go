package directory

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"bitlark.example/bitlark/internal/access"
	"bitlark.example/bitlark/internal/access/token"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/ingest/health"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/notify"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/placement/admissionhold"
	"bitlark.example/bitlark/internal/placement/directory/directorypb"
	"bitlark.example/bitlark/internal/placement/directory/entrylist"
	"bitlark.example/bitlark/internal/placement/directory/wire"
	"bitlark.example/bitlark/internal/timing"
	"bitlark.example/bitlark/internal/transport/peer"
)

const (
	// warmUpTimeout bounds how long a new node delays requests for lack of reports and summaries.
	warmUpTimeout      = time.Second
	warmUpPollInterval = 10 * time.Millisecond
	// summaryWaitTimeout extends that for viewers of other regions. After a restart of the whole
	// cluster, a region far from etcd's leader is up to 2 s behind, and they would all spill.
	summaryWaitTimeout = 1200 * time.Millisecond
)

// Metadata is the part of metadata.Client that a Service uses.
type Metadata interface {
	cluster.RosterSource
	WatchStreams(ctx context.Context, observer metadata.StreamObserver) error
	WaitForStreamWatch(ctx context.Context) error
	WatchTakedowns(ctx context.Context, observe func(map[string]metadata.Takedown))
	RotateKey(ctx context.Context, stream string) (string, error)
	VerifyKey(ctx context.Context, stream, key string) error
}

// Options configures a Service.
type Options struct {
	Self     cluster.Member
	Network  *peer.Network
	Metadata Metadata
	Policy   placement.Policy
	Signer   *token.Signer
	// ResolveRegion returns the region of a client's address, or "" if it is unknown. It is used
	// for requests without a region parameter, and may be nil.
	ResolveRegion func(*http.Request) string
	// GetClientAddress may be nil. No client then loses a slot of forwarded requests to another.
	GetClientAddress func(*http.Request) netip.Addr
	// MaxSegmentBytes limits the body of a forwarded upload.
	MaxSegmentBytes int
	Uploads         *health.Tracker
	Logger          *slog.Logger
	Metrics         prometheus.Registerer
	// ReportFetch, unless nil, gets the error of each window fetch that no server has answered. It must not block.
	ReportFetch func(stream string, number uint64, result error)
	// Latest, unless nil, is shared by the Services of one process. Run sets it, and ffmpeg's files that wait at an earlier Service are forwarded by it.
	Latest *atomic.Pointer[Service]
}

// Service is one directory node.
type Service struct {
	options           Options
	startedAt         time.Time
	pool              *wire.Pool
	forwarder         *forwarder
	metrics           *metrics
	random            *rand.Rand    // Safe for concurrent use.
	reported          chan struct{} // Closed when the node knows its own region.
	warm              chan struct{} // Closed when it knows the other regions too.
	summariesReceived chan struct{} // Closed when it no longer waits for a first summary.
	locations         sync.Map      // Stream name to *cluster.StreamLocation.
	replicaListQueues sync.Map      // Region to *replicaListQueue.

	predecessor          atomic.Pointer[predecessor] // Nil unless a restore has just ended.
	takedowns            sync.Map                    // Stream name to its metadata.Takedown.
	retries              retryLog
	pauses               pauseDetector
	summaryAgeTickCount  atomic.Int64 // Calls of recordReachability since the last summary.
	partitionedTickCount atomic.Int64 // Consecutive calls of recordReachability without a server.
	// ownHolds were set by this node. heardHolds have come straight from the nodes that set them. knownHolds has all.
	ownHolds, heardHolds, knownHolds *admissionhold.Table

	// mutex serializes the calls of the policy that need it, and guards the fields below and the
	// state of each session. A lookup takes it only to send a command.
	mutex        sync.Mutex
	policyRoster *cluster.Roster
	sessions     map[cluster.NodeID]*session
	// formerSessions have ended, and the tokens of their servers' viewers may still be valid.
	formerSessions   map[cluster.NodeID]*session
	summaryTimes     map[string]time.Time // The newest summary's arrival, by region.
	askedHoldSources map[cluster.NodeID]bool
}

// runtimeSource is the lock-free random source of the runtime.
type runtimeSource struct{}

func (runtimeSource) Uint64() uint64 { return rand.Uint64() }

// New returns a Service. Its routes answer while Run is active.
func New(options Options) *Service {
	s := &Service{
		options:           options,
		startedAt:         time.Now(),
		pool:              wire.NewPool(options.Network),
		random:            rand.New(runtimeSource{}),
		reported:          make(chan struct{}),
		warm:              make(chan struct{}),
		summariesReceived: make(chan struct{}),
		sessions:          make(map[cluster.NodeID]*session),
		formerSessions:    make(map[cluster.NodeID]*session),
		summaryTimes:      make(map[string]time.Time),

		ownHolds: admissionhold.NewTable(), heardHolds: admissionhold.NewTable(), knownHolds: admissionhold.NewTable(),
		askedHoldSources: make(map[cluster.NodeID]bool),
	}
	s.forwarder = newForwarder(s)
	s.metrics = newMetrics(s)
	return s
}

// RegisterRoutes adds the public routes of a directory node to mux.
func (s *Service) RegisterRoutes(mux *access.Mux) {
	mux.Handle(api.RouteEntryList, access.ClassPublic, &entrylist.Handler{
		OwnRegion: s.options.Self.Region, Roster: s.options.Metadata, ResolveRegion: s.options.ResolveRegion, BuildList: s.buildEntryList,
	})
	mux.HandleFunc(api.RouteLive, access.ClassViewer, s.handleLookup)
	mux.HandleFunc(api.RouteHLSEntry, access.ClassViewer, s.handleHLSLookup)
	mux.HandleFunc(api.RouteHLSLowLatency, access.ClassViewer, s.handleHLSLookup)
	mux.HandleFunc(api.RouteHLSRewind, access.ClassViewer, s.handleHLSLookup)
	mux.HandleFunc(api.RouteHLSSession, access.ClassViewer, s.handleLookup)
	mux.HandleFunc(api.RouteLeave, access.ClassSlotOwner, s.forwarder.handlePlayback)
	for _, route := range []string{api.RouteSegment, api.RoutePart, api.RouteListSegments, api.RouteClip, api.RouteClipFile} {
		mux.HandleFunc(route, access.ClassViewer, s.forwarder.handlePlayback)
	}
	mux.HandleFunc(api.RouteUpload, access.ClassPublisher, s.forwarder.handleUpload)
	mux.HandleFunc(api.RouteUploadPart, access.ClassPublisher, s.forwarder.handleUpload)
	mux.HandleFunc(api.RouteOpenBroadcast, access.ClassPublisher, s.forwarder.handleUpload)
	mux.HandleFunc(api.RouteEndBroadcast, access.ClassPublisher, s.forwarder.handleUpload)
	mux.HandleFunc(api.RouteHLSIngest, access.ClassPublisher, s.forwarder.handleUpload)
	mux.HandleFunc(api.RouteHLSUnnamedIngest, access.ClassPublisher, s.forwarder.handleUpload)
	mux.Handle(api.RouteRotateKey, access.ClassAdmin, api.NewJSONHandler(s.rotateKey))
	mux.Handle(api.RouteStreamStatus, access.ClassAdmin, api.NewJSONHandler(s.getStreamStatus))
}

// Run serves the internal protocol and plans replicas until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	defer s.pool.Close()
	defer s.forwarder.transport.CloseIdleConnections()
	if s.options.Latest != nil {
		s.adoptPredecessor(s.options.Latest.Load())
		s.options.Latest.Store(s)
	}
	s.planReplicas()
	server, listener := s.options.Network.NewGRPCServer(wire.Protocol,
		grpc.StaticStreamWindowSize(wire.WindowBytes), grpc.StaticConnWindowSize(wire.WindowBytes))
	directorypb.RegisterDirectoryServer(server, &rpcServer{Service: s})
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error {
		if err := server.Serve(listener); groupContext.Err() == nil {
			return err
		}
		return nil
	})
	group.Go(func() error { return s.options.Metadata.WatchStreams(groupContext, streamObserver{s}) })
	group.Go(func() error {
		s.options.Metadata.WatchTakedowns(groupContext, s.recordTakedowns)
		return nil
	})
	group.Go(func() error {
		cluster.RunPerKey(groupContext, s.options.Metadata, s.listSummaryRegions, s.followSummaries)
		return nil
	})
	group.Go(func() error {
		cluster.RunPerKey(groupContext, s.options.Metadata, s.listHoldSources, s.followHolds)
		return nil
	})
	s.warmUp(groupContext)
	group.Go(func() error {
		defer close(s.summariesReceived)
		s.waitUntil(groupContext, time.Now().Add(summaryWaitTimeout), s.hasAllSummaries)
		return nil
	})
	for timing.WaitForTick(groupContext, placement.PlanInterval) {
		s.planReplicas()
		s.recordReachability()
		s.pauses.recordTick(time.Now())
	}
	server.Stop()
	return group.Wait()
}

// WaitUntilReady returns once the node answers lookups without delay, or ctx ends.
func (s *Service) WaitUntilReady(ctx context.Context) { _ = waitForClose(ctx, s.warm) }

// warmUp waits for the stream records and every live server of the region, and then for a summary of
// every other region and the admission holds of every other directory node.
func (s *Service) warmUp(ctx context.Context) {
	s.waitForStreams(ctx)
	deadline := time.Now().Add(warmUpTimeout)
	s.waitUntil(ctx, deadline, func(roster *cluster.Roster) bool {
		isMissing := func(member cluster.Member) bool { return member.Live && s.sessions[member.ID] == nil }
		return len(s.sessions) > 0 && !slices.ContainsFunc(roster.ListMembers(cluster.RoleServer, s.options.Self.Region), isMissing)
	})
	s.planReplicas()
	close(s.reported)
	s.waitUntil(ctx, deadline, func(roster *cluster.Roster) bool { return s.hasAllSummaries(roster) && s.hasAllHolds(roster) })
	close(s.warm)
}

// hasAllSummaries requires s.mutex.
func (s *Service) hasAllSummaries(roster *cluster.Roster) bool {
	return len(s.summaryTimes) >= len(s.listSummaryRegions(roster))
}

// waitUntil polls checkCondition with s.mutex held, until it is true, deadline passes or ctx ends.
func (s *Service) waitUntil(ctx context.Context, deadline time.Time, checkCondition func(*cluster.Roster) bool) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	for ok := true; ok; ok = timing.SleepFor(ctx, warmUpPollInterval) {
		s.mutex.Lock()
		satisfied := checkCondition(s.options.Metadata.GetRoster())
		s.mutex.Unlock()
		if satisfied {
			return
		}
	}
}

// waitForClose returns nil once channel is closed.
func waitForClose(ctx context.Context, channel <-chan struct{}) error {
	if notify.IsClosed(channel) { // Only a non-blocking receive avoids the channel's lock.
		return nil
	}
	select {
	case <-channel:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("wait for the first reports: %w", ctx.Err())
	}
}

func (s *Service) planReplicas() {
	s.mutex.Lock()
	now := time.Now()
	s.refreshRoster(now)
	s.expireSessions(now)
	s.recordCongestion(now)
	commands := s.options.Policy.PlanReplicas(now, s.random)
	s.mutex.Unlock()
	s.sendCommands(commands)
}

// refreshRoster requires s.mutex.
func (s *Service) refreshRoster(now time.Time) {
	if roster := s.options.Metadata.GetRoster(); roster != s.policyRoster {
		s.policyRoster = roster
		s.options.Policy.SetRoster(now, roster)
	}
}
