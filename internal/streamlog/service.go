package streamlog

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"bitlark.example/bitlark/internal/access"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/delivery/egress"
	"bitlark.example/bitlark/internal/host/cpu"
	"bitlark.example/bitlark/internal/host/suspension"
	"bitlark.example/bitlark/internal/ingest/health"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/streamlog/logpb"
	"bitlark.example/bitlark/internal/streamlog/ownership"
	"bitlark.example/bitlark/internal/streamlog/segmentlog"
	"bitlark.example/bitlark/internal/timing"
	"bitlark.example/bitlark/internal/transport/peer"
	"bitlark.example/bitlark/internal/transport/requestbody"
	"bitlark.example/bitlark/internal/usage"
)

// Metadata is the part of metadata.Client that ingest uses.
type Metadata interface {
	ownership.Membership
	GetStream(ctx context.Context, stream string) (metadata.StreamRecord, error)
	SwapStream(ctx context.Context, record metadata.StreamRecord, options metadata.SwapOptions) (metadata.StreamRecord, bool, error)
	ListStreams(ctx context.Context) ([]metadata.StreamRecord, error)
	VerifyKey(ctx context.Context, stream, key string) error
	IsKeyCurrent(stream, key string, revision int64) bool
	HoldKey(stream string, revision int64) bool
	LoadKey(ctx context.Context, stream string) error

	GetPosition() metadata.Position
	RequireCheckpoint(checkpoint metadata.Checkpoint)
	CheckHistoryIntact() error
	GetRoundID() string
	RepublishRecords(ctx context.Context, records []metadata.StreamRecord) error
	PublishWindows(ctx context.Context, streams []string, lifetime time.Duration) error
	SubmitReport(ctx context.Context, roundID string) error
	ListWindowServers(ctx context.Context, stream string) ([]cluster.NodeID, error)
}

// Locator finds the holders of a stream without the metadata store.
type Locator interface {
	// GetLocationHint returns a location that may be outdated, or the zero value.
	GetLocationHint(ctx context.Context, stream string) cluster.StreamLocation
	// IsIsolated reports whether the server's region is partitioned from all others.
	IsIsolated() bool
}

// Egress schedules the outgoing payload of the server.
type Egress interface {
	ChargeBytes(bytes int)
	PauseGrants(duration time.Duration)
	AcquireGrant(ctx context.Context, class egress.Class, bytes int, deadline time.Time) error
	WriteBody(ctx context.Context, writer http.ResponseWriter, class egress.Class, body []byte, deadline time.Time) error
}

// Options configures a Service. All fields are required.
type Options struct {
	Self     cluster.Member
	Network  *peer.Network
	Metadata Metadata
	Leases   *access.Leases
	Log      *segmentlog.Log
	Origin   ownership.Origin
	Egress   Egress
	Locator  Locator
	// GetQueueDelay returns how long events currently wait for a processor.
	GetQueueDelay func() time.Duration
	// IsSaturated reports whether this server lacks CPU time.
	IsSaturated func() bool
	GetCPUUsage func() cpu.Usage
	// HasRoomForSaves, unless nil, reports whether the link can carry saveBps more without dropping a viewer.
	HasRoomForSaves func(ctx context.Context, saveBps int64) bool
	Suspensions     *suspension.Detector
	// Takedowns are those that the previous process has applied, by stream, or nil.
	Takedowns map[string]metadata.Takedown
	// MayBeTakenDown, unless nil, reports whether this server may have missed a takedown of a segment with number.
	MayBeTakenDown func(number uint64) bool
	// HeldStreams is a result of ListHeldStreams in the previous process, or nil.
	HeldStreams []ownership.HeldStream
	// StoppedBootIDs are earlier processes of this server that have provably ended.
	StoppedBootIDs []cluster.BootID
	// SaveRecord, unless nil, precedes each write of a segment and each report of a broadcast's end. It makes ListHeldStreams
	// durable, unless the durable record of stream has reached epoch. Its error fails that write or report.
	SaveRecord       func(stream string, epoch uint64) error
	MaxSegmentBytes  int
	UploadBudget     *requestbody.Budget
	Uploads          *health.Tracker
	Usage            *usage.Meter
	GetClientAddress func(*http.Request) netip.Addr
	// MaxBitrateBps is the highest bitrate that a broadcast may declare, and the default.
	MaxBitrateBps int64
	Logger        *slog.Logger
	Metrics       prometheus.Registerer
}

// Service drives the ownership state machine of one server with real I/O.
type Service struct {
	options      Options
	startedAt    time.Time
	metrics      *metrics
	routes       *routeCache
	holders      *holderPool
	leaseAnswers leaseAnswers
	takedowns    sync.Map      // Stream name to metadata.Takedown.
	slowness     atomic.Uint32 // A cluster.Slowness.

	// Heartbeats, saves and repair use separate connections, so that none waits for another.
	control        *peer.Messenger
	saves, repairs []*peer.Messenger
	rpcServer      *grpc.Server
	rpcListener    net.Listener

	storedSends   *semaphore.Weighted
	diskReads     *semaphore.Weighted
	recordWrites  *semaphore.Weighted
	windowFetches *sharedSegments
	fetchReporter *FetchReporter
	recordLookups *semaphore.Weighted

	readFailureLog rate.Sometimes
	// needsSuccessfulReads is Node.NeedsSuccessfulReads, without the wait for the node.
	needsSuccessfulReads atomic.Bool

	lifetime    context.Context // Ends when Run stops.
	endLifetime context.CancelFunc
	tasks       sync.WaitGroup // The I/O that the node has started.

	relays relayTable
	link   linkUsage
	// waitingRequestCount has the requests that wait for another owner than this process, and ownerChecks is their budget of calls.
	waitingRequestCount atomic.Int64
	ownerChecks         *rate.Limiter
	delegateCalls       *rate.Limiter
	// events orders the users of mu.
	events     *eventQueue
	overload   overloadState
	heartbeats heartbeatTable

	mu   sync.Mutex // Guards node, and orders tasks.Go before tasks.Wait.
	node *ownership.Node
	// unconfirmedRecords is Options.HeldStreams, unless Run has found an intact metadata store. The node drops a record
	// without segments, but a restore needs it. mu guards the field.
	unconfirmedRecords []ownership.HeldStream
}

// New indexes the segments of options.Log. The caller must call Run.
func New(options Options) (*Service, error) {
	s := &Service{
		options:       options,
		startedAt:     time.Now(),
		routes:        newRouteCache(),
		events:        newEventQueue(),
		ownerChecks:   rate.NewLimiter(maxOwnerChecksPerSecond, maxOwnerChecksPerSecond),
		delegateCalls: rate.NewLimiter(maxDelegateCallsPerSecond, maxDelegateCallsPerSecond),
		storedSends:   semaphore.NewWeighted(maxStoredSends),
		diskReads:     semaphore.NewWeighted(maxDiskReads),
		recordWrites:  semaphore.NewWeighted(maxRecordWrites),
		windowFetches: newSharedSegments(options.MaxSegmentBytes),
		recordLookups: semaphore.NewWeighted(maxRecordLookups),

		readFailureLog: rate.Sometimes{Interval: time.Second},
	}
	node, err := ownership.NewNode(time.Now(), ownership.Options{
		Self:               metadata.Holder{ID: options.Self.ID, BootID: options.Self.BootID},
		Membership:         options.Metadata,
		Effects:            effects{options.Origin, s},
		Random:             rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		Entries:            options.Log.ListEntries(),
		MayLackEntries:     options.Log.MayLackEntries(),
		HasConfirmedDamage: options.Log.HasConfirmedDamage(),
		HeldStreams:        options.HeldStreams,
		StoppedBootIDs:     options.StoppedBootIDs,
		MaxBitrateBps:      options.MaxBitrateBps,
		MaxSegmentBytes:    options.MaxSegmentBytes,
	})
	if err != nil {
		return nil, fmt.Errorf("restore the window: %w", err)
	}
	s.node, s.unconfirmedRecords = node, options.HeldStreams
	for stream, takedown := range options.Takedowns {
		s.takedowns.Store(stream, takedown)
	}
	s.lifetime, s.endLifetime = context.WithCancel(context.Background())
	s.control = peer.NewMessenger(options.Network, "ingest-control", receiver{s, classMessage})
	s.saves = newMessengers(options.Network, "ingest-save", 2*saveConnectionCount, receiver{s, classProgress})
	s.repairs = newMessengers(options.Network, "ingest-repair", ownership.RepairConnectionCount, repairReceiver{receiver{s, classRepair}})
	s.holders = newHolderPool(options.Network, options.Self.ID, localHolder{s})
	s.fetchReporter = newFetchReporter(s.holders, s.listPinTargets)
	s.rpcServer, s.rpcListener = options.Network.NewGRPCServer(holderProtocol, listServerOptions()...)
	logpb.RegisterHolderServer(s.rpcServer, holderServer{service: s})
	s.metrics = newMetrics(options.Metrics, s.getSummary, func() time.Duration { return s.events.getDelay(classRequest) })
	return s, nil
}

// Run serves other servers and runs the timers until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	minNumber := s.options.Metadata.GetPosition().Generation.MinNumber
	s.runWithNodeLock(func(node *ownership.Node, _ time.Time) {
		node.EnterGeneration(minNumber)
		if s.options.Metadata.CheckHistoryIntact() == nil {
			s.unconfirmedRecords = nil
		}
	})
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		s.events.runWorker(s.lifetime)
		return nil
	})
	group.Go(func() error {
		s.publishHints(ctx)
		return nil
	})
	group.Go(func() error {
		s.submitReports(ctx)
		return nil
	})
	group.Go(func() error {
		s.repairUnrecorded(ctx)
		return nil
	})
	group.Go(func() error {
		s.pollLeaseGroups(ctx)
		return nil
	})
	group.Go(func() error {
		s.loadOwnedKeys(ctx)
		return nil
	})
	group.Go(func() error { return s.fetchReporter.Run(s.lifetime) })
	go s.options.Log.ScrubEntries(ctx, s.reportRead) // Outside group, because a stalled disk must not delay the return.
	for _, messenger := range slices.Concat([]*peer.Messenger{s.control}, s.saves, s.repairs) {
		group.Go(func() error { return messenger.Run(ctx) })
	}
	group.Go(func() error {
		if err := s.rpcServer.Serve(s.rpcListener); ctx.Err() == nil {
			return fmt.Errorf("serve protocol %q: %w", holderProtocol, err)
		}
		return nil
	})
	group.Go(func() error {
		s.recoverAbandonedStreams(ctx)
		return nil
	})
	for timing.WaitForTick(ctx, ownership.TickInterval) {
		s.events.runEvent(classControl, func() { s.useNode(s.handleTick) })
	}

	s.mu.Lock()
	s.endLifetime()
	s.mu.Unlock()
	s.rpcServer.Stop()
	s.holders.closeConnections()
	s.tasks.Wait()
	return group.Wait()
}

func (s *Service) handleTick(node *ownership.Node, now time.Time) {
	node.ObserveQueueDelay(now, max(s.options.GetQueueDelay(), s.events.getDelay(classRequest)))
	s.slowness.Store(uint32(node.GetSlowness(now)))
	if !s.overload.observeTick(now, serverLoad{
		busyTime: s.events.getBusyTime(), lacksCPU: node.LacksCPU(now), isSaturated: s.options.IsSaturated(),
		usage: s.options.GetCPUUsage(), streamCount: node.CountStreams(),
	}) {
		return
	}
	node.HandleTick(now)
	s.options.Log.PrioritizeScrub(node.TakeStreamsToScrub()...)
	if growth := node.TakeSaveDelayGrowth(); growth > 0 {
		s.options.Egress.PauseGrants(growth)
	}
}

// GetSlowness returns that of this process at its last tick. It takes no lock.
func (s *Service) GetSlowness() cluster.Slowness { return cluster.Slowness(s.slowness.Load()) }

// GetCopyBps returns the sum of the declared bitrates that this server sends to backups.
func (s *Service) GetCopyBps() (copyBps int64) {
	s.runWithNodeLock(func(node *ownership.Node, _ time.Time) { copyBps = node.GetCopyBps() })
	return copyBps + s.link.getForwardedBps()
}

// GetRepairBps returns the rate to keep free for repair.
func (s *Service) GetRepairBps() (repairBps int64) {
	s.runWithNodeLock(func(node *ownership.Node, now time.Time) { repairBps = node.GetRepairBps(now) })
	return repairBps
}

func (s *Service) getSummary() (summary ownership.Summary) {
	s.runWithNodeLock(func(node *ownership.Node, _ time.Time) { summary = node.GetSummary() })
	return summary
}

// runWithNodeLock calls use with exclusive access to the node, unless Run has stopped.
func (s *Service) runWithNodeLock(use func(node *ownership.Node, now time.Time)) {
	s.events.runEvent(classProgress, func() { s.useNode(use) })
}

// postToNode is runWithNodeLock for a caller that needs no result. The calls of one class keep their order.
func (s *Service) postToNode(class eventClass, use func(node *ownership.Node, now time.Time)) {
	s.events.postEvent(class, func() { s.useNode(use) })
}

// useNode runs as an event of s.events.
func (s *Service) useNode(use func(node *ownership.Node, now time.Time)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lifetime.Err() == nil {
		now := time.Now() // Read first, so that the history covers it.
		history := s.options.Suspensions.GetHistory()
		s.node.HandleResume(history.Total)
		use(s.node, timing.GetLater(now, history.GetResumeTime().Add(1))) // The event follows the detection.
	}
}
