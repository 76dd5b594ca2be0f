package replica

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"bitlark.example/bitlark/internal/access"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/host/suspension"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timing"
	"bitlark.example/bitlark/internal/transport/peer"
)

const (
	controlProtocol = "replica-control"
	segmentProtocol = "replica-segments"
)

// Locator finds a stream and the servers to copy it from.
type Locator interface {
	// LocateStream returns the sources in order of preference, or cluster.ErrStreamUnknown.
	LocateStream(ctx context.Context, key cluster.ReplicaKey) (cluster.StreamLocation, []cluster.NodeID, error)
}

// Window reads saved segments from the owner or the backup.
type Window interface {
	ReadSegment(ctx context.Context, key cluster.ReplicaKey, number uint64) (*segment.Segment, error)
}

// Options configures a Hub.
type Options struct {
	Self    cluster.NodeID
	Network *peer.Network
	Roster  cluster.RosterSource
	Locator Locator
	Window  Window
	// Leases, unless nil, are passed on with each status.
	Leases *access.Leases
	// IsSegmentStored reports whether the Window has a segment on this server. It is called without a lock. Nil means true.
	IsSegmentStored func(key cluster.ReplicaKey, number uint64) bool
	// ChargeEgress is called with the payload size of each segment sent to another server. It
	// must not block or call the Hub.
	ChargeEgress func(bytes int)
	// GetEgressBacklog, unless nil, returns the link time of the bytes that are charged, or that viewers wait for.
	GetEgressBacklog func() time.Duration
	// ResumeWaiters, unless nil, is called after a Snapshot.Changed has been closed, with the new newest
	// segment or nil. It must not block or call the Hub.
	ResumeWaiters func(changed <-chan struct{}, added *segment.Segment)
	// IsSaturated reports whether this server lacks CPU time. Nil means never.
	IsSaturated func() bool
	// GetSlowServers returns those of this region, which relay nothing. Nil means none.
	GetSlowServers func() *cluster.SlowServers
	// InspectFormat, unless nil, returns the Codecs, Width and Height of a segment's body, as far as it knows them.
	InspectFormat func(body []byte) segment.Rendition
	// Suspensions is from suspension.NewConfirmingDetector. Nil selects the clocks of the machine.
	Suspensions *suspension.Detector
	Logger      *slog.Logger
	Metrics     prometheus.Registerer
}

// Hub holds the replicas of one server. Only its methods with a context block.
type Hub struct {
	options          Options
	metrics          metrics
	clock            clock
	controlMessenger *peer.Messenger
	segmentMessenger *peer.Messenger

	replicas      sync.Map // cluster.ReplicaKey to *Replica.
	namedReplicas sync.Map // Those of replicas whose key names a rendition.
	links         sync.Map // cluster.NodeID to *link.
	takedowns     sync.Map // Stream name to *replicapb.Takedown.
	copyBps       atomic.Int64
	warmer        gatewayWarmer
	silence       peerSilence
	reports       reportTable
	queueDelay    delayEstimator
	sources       *sourceTable

	probeLimiter   *rate.Limiter
	flushDeadlines *deadlineTable[*link]
	checkDeadlines *deadlineTable[*Replica]

	taskMu      sync.Mutex // Orders tasks.Go before tasks.Wait.
	tasks       sync.WaitGroup
	lifetime    context.Context // Ends when Run stops.
	endLifetime context.CancelFunc
}

// New returns a Hub. The caller must call Run.
func New(options Options) *Hub {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	if options.IsSaturated == nil {
		options.IsSaturated = func() bool { return false }
	}
	if options.GetSlowServers == nil {
		options.GetSlowServers = func() *cluster.SlowServers { return nil }
	}
	h := &Hub{
		options:        options,
		metrics:        newMetrics(options.Metrics),
		sources:        newSourceTable(),
		flushDeadlines: newDeadlineTable[*link](),
		checkDeadlines: newDeadlineTable[*Replica](),
		clock: clock{
			id: rand.Uint64() | 1, startedAt: time.Now(), suspensions: cmp.Or(options.Suspensions, suspension.NewConfirmingDetector(nil, nil)),
		},
	}
	h.queueDelay.samples = make(map[*link]delaySample)
	h.reports.byReplica = make(map[*Replica]placement.ReplicaReport)
	h.probeLimiter = rate.NewLimiter(maxProbeRate, maxProbeRate)
	h.lifetime, h.endLifetime = context.WithCancel(context.Background())
	h.controlMessenger = peer.NewMessenger(options.Network, controlProtocol, controlHandler{h})
	options.Network.LimitUnsentBytes(segmentProtocol, maxSocketUnsentBytes)
	h.segmentMessenger = peer.NewMessenger(options.Network, segmentProtocol, segmentHandler{h})
	return h
}

// Run returns after ctx ends and the goroutines of the Hub have exited.
func (h *Hub) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return h.controlMessenger.Run(ctx) })
	group.Go(func() error { return h.segmentMessenger.Run(ctx) })
	h.runTicks(ctx)
	h.taskMu.Lock()
	h.endLifetime()
	h.taskMu.Unlock()
	h.tasks.Wait()
	return group.Wait()
}

func (h *Hub) runTicks(ctx context.Context) {
	previousTickAt := time.Now()
	var suspendedTotal time.Duration
	for timing.WaitForTick(ctx, tickInterval) {
		now := time.Now()
		wasPaused := now.Sub(previousTickAt) > pauseThreshold
		previousTickAt = now
		if total := h.clock.suspensions.GetHistory().Total; total > suspendedTotal {
			h.handleResume(total - suspendedTotal)
			suspendedTotal = total
		}
		if wasPaused {
			// The messages of the source are still in the socket, so its silence proves nothing.
			h.visitReplicas(func(r *Replica) { r.upstream.heardAt, r.upstream.progressAt = now, now })
		}
		h.silence.recordTick(h.checkReplicas(now))
		h.flushProofBatches(now)
		h.queueDelay.updateMedian(now)
		h.sources.updateMajority(now)
		h.warmGateways(now)
	}
}

// GetResumeTime returns when a suspension last aged all proofs, or the zero Time.
func (h *Hub) GetResumeTime() time.Time { return h.clock.suspensions.GetHistory().GetResumeTime() }

// GetStepTime returns when the wall clock last jumped forward without a sign of a suspension, or the zero Time.
func (h *Hub) GetStepTime() time.Time { return h.clock.suspensions.GetHistory().GetStepTime() }

func (h *Hub) handleResume(duration time.Duration) {
	h.options.Logger.Warn("the machine was suspended; earlier proofs count as older", "duration", duration.String())
	for _, value := range h.links.Range {
		value.(*link).sendClockReading()
	}
	h.visitReplicas(func(r *Replica) {
		r.publishSnapshot(true)
		r.requestProof()
	})
}

// startTask runs task in a goroutine that Run joins. It does nothing after Run has stopped, so
// whoever waits for a task also waits for h.lifetime.
func (h *Hub) startTask(timeout time.Duration, task func(ctx context.Context)) {
	h.taskMu.Lock()
	defer h.taskMu.Unlock()
	if h.lifetime.Err() == nil {
		h.tasks.Go(func() {
			ctx, cancel := context.WithTimeout(h.lifetime, timeout)
			defer cancel()
			task(ctx)
		})
	}
}

// lockReplica returns the replica with key with its lock held, creating it if necessary.
func (h *Hub) lockReplica(key cluster.ReplicaKey) *Replica {
	for {
		value, found := h.replicas.Load(key)
		if !found {
			if value, found = h.replicas.LoadOrStore(key, newReplica(h, key)); !found {
				h.metrics.replicas.Inc()
			}
		}
		r := value.(*Replica)
		r.mu.Lock()
		if !r.removed {
			if !found && r.selector != "" {
				h.namedReplicas.Store(key, r)
			}
			return r
		}
		r.releaseLock()
	}
}

// updateReplica calls update with the lock held if key has a replica, and reports whether it has.
func (h *Hub) updateReplica(key cluster.ReplicaKey, update func(r *Replica)) bool {
	value, found := h.replicas.Load(key)
	return found && value.(*Replica).applyUpdate(update)
}

// visitReplicas calls visit for each replica with its lock held.
func (h *Hub) visitReplicas(visit func(r *Replica)) {
	for _, value := range h.replicas.Range {
		value.(*Replica).applyUpdate(visit)
	}
}
