package delivery

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"bitlark.example/bitlark/internal/access"
	"bitlark.example/bitlark/internal/access/token"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/delivery/admission"
	"bitlark.example/bitlark/internal/delivery/egress"
	"bitlark.example/bitlark/internal/delivery/raid"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/replica"
	"bitlark.example/bitlark/internal/timing"
	"bitlark.example/bitlark/internal/transport/peer"
	"bitlark.example/bitlark/internal/usage"
)

// Router finds another server for a viewer.
type Router interface {
	// RouteViewer returns a target with an empty ID, and a retry hint, for a refusal. Its error wraps
	// placement.ErrStreamOffline if that is the cause, or placement.ErrStreamUnconfirmed if it may be.
	RouteViewer(ctx context.Context, request placement.RouteRequest) (target cluster.Member, retryAfter time.Duration, err error)
	// ConfirmOffline reports whether etcd confirms the cause of a placement.ErrStreamUnconfirmed.
	ConfirmOffline(ctx context.Context, request placement.RouteRequest) bool
	// IsIsolated reports whether the server's region is partitioned from all others.
	IsIsolated() bool
	// GetContact returns what the heartbeats of the directory nodes show.
	GetContact() placement.Contact
	// GetStandbyShares returns where the viewers of the server's region should resume if it fails, or nil.
	GetStandbyShares() *placement.StandbyShares
	// HasWaitingViewers reports whether displaced viewers of region are waiting for capacity anywhere.
	HasWaitingViewers(region string) bool
}

// Options configures a Service.
type Options struct {
	Self      cluster.Member
	Network   *peer.Network
	Roster    cluster.RosterSource
	Hub       *replica.Hub
	Raids     *raid.Service
	Router    Router
	Signer    *token.Signer
	Scheduler *egress.Scheduler
	// GetCopyBps returns the rate that this server sends to other servers.
	GetCopyBps func() int64
	// GetRepairBps returns the rate to keep free for repair.
	GetRepairBps func() int64
	// GetRequiredRepairBps returns admission.RepairSample.RequiredBps.
	GetRequiredRepairBps func() int64
	// IsSaturated reports whether the server lacks CPU time. It then admits only displaced viewers.
	IsSaturated func() bool
	// IsCongested is also true while only handshakes wait for CPU time.
	IsCongested func() bool
	// GetQueueDelay returns the time for which packets wait in the network. Nil selects Hub.GetQueueDelay.
	GetQueueDelay func() time.Duration
	// GetSlowServers returns those of this region. Nil means none.
	GetSlowServers func() *cluster.SlowServers
	// HasLostSources is nil, which selects replica.Replica.HasLostSources, except in tests.
	HasLostSources func(*replica.Replica) bool
	// SampleCPU may be nil.
	SampleCPU func() admission.CPUSample
	// IsRecovering reports whether the server refuses all playback after a loss of etcd's data. It may be nil.
	IsRecovering func() bool
	// Serving, unless nil, is closed once this server answers viewers.
	Serving <-chan struct{}
	// MayContinueResponse is access.Guard.MayContinueResponse. Only requests for parts need it.
	MayContinueResponse func(stream, signature string) bool
	// MaxSlotsPerAddress is the limit of admission.AddressUsage.CanGrow.
	MaxSlotsPerAddress int
	GetClientAddress   func(*http.Request) netip.Addr
	// Usage may be nil.
	Usage   *usage.Meter
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// Service serves the live endpoint of one server.
type Service struct {
	options   Options
	slots     *slotTable
	messenger *peer.Messenger
	// moveSteps has the lookups and reservations of planned moves that wait for a goroutine.
	moveSteps chan func(context.Context)
	// lostRequests maps a key of lostBodies to its *lostRequest.
	lostRequests sync.Map
	arbiter      arbiter
	// refusedHandshakeCount is admission.CPUSample.RefusedHandshakeCount.
	refusedHandshakeCount atomic.Uint64
	// releaseBudget limits the redirects of admitted viewers whose replicas are stale.
	releaseBudget *rate.Limiter
	// exceedsReleaseBurst is true if more viewers have lost their sources than releaseBudget lets leave at once.
	exceedsReleaseBurst atomic.Bool
	// wasPartitioned belongs to updatePartition.
	wasPartitioned bool
	metrics        *metrics
	// noStoreValue and serverValue are read-only header values that all responses share.
	noStoreValue, serverValue []string
}

// New returns a Service. It expires and moves slots while Run is active.
func New(options Options) *Service {
	if options.GetQueueDelay == nil {
		options.GetQueueDelay = options.Hub.GetQueueDelay
	}
	if options.HasLostSources == nil {
		options.HasLostSources = (*replica.Replica).HasLostSources
	}
	if options.GetSlowServers == nil {
		options.GetSlowServers = func() *cluster.SlowServers { return nil }
	}
	service := &Service{
		options:       options,
		moveSteps:     make(chan func(context.Context), 2*maxMovesPerRound),
		releaseBudget: rate.NewLimiter(minReleaseBurst, minReleaseBurst),
		noStoreValue:  []string{"no-store"},
		serverValue:   []string{string(options.Self.ID)},
	}
	service.slots = &slotTable{
		options: &service.options, sampledAt: time.Now(), budget: admission.NewBudget(options.Self.CapacityBps),
		addresses: admission.AddressTable{}, audiences: map[cluster.ReplicaKey]*audience{}, forwards: map[uint64]forward{},
		slotIndex:     slotIndex{byViewerID: map[uint64]*slot{}},
		releasedSlots: map[uint64]releasedSlot{},
		absences:      map[uint64]absence{},
	}
	service.messenger = peer.NewMessenger(options.Network, slotProtocol, service)
	service.metrics = newMetrics(options.Metrics, service.GetLoad, service.countAudience, options.GetQueueDelay)
	return service
}

// RegisterRoutes adds api.RouteLive and api.RouteLeave to mux.
func (s *Service) RegisterRoutes(mux *access.Mux) {
	mux.HandleFunc(api.RouteLive, access.ClassViewer, s.handleLive)
	mux.HandleFunc(api.RouteLeave, access.ClassSlotOwner, s.handleLeave)
}

// Run returns after ctx ends and the goroutines of the Service have exited.
func (s *Service) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	s.requestLostBodies()
	group.SetLimit(cap(s.moveSteps))
	group.Go(func() error { return s.messenger.Run(ctx) })
	group.Go(func() error {
		for round := uint64(0); timing.WaitForTick(ctx, maintenanceInterval); round++ {
			s.maintainSlots(time.Now(), round)
			s.updatePartition()
			s.updateReleaseBudget(s.GetLoad().ViewerCount)
		}
		return nil
	})
	group.Go(func() error {
		for timing.WaitForTick(ctx, registrationInterval) {
			s.arbiter.expireRecords(time.Now())
			s.repeatRegistrations()
		}
		return nil
	})
	for {
		select {
		case step := <-s.moveSteps:
			group.Go(func() error { step(ctx); return nil })
		case <-ctx.Done():
			return group.Wait()
		}
	}
}

// GetLoad returns the admission state, after reserving what copies, window fetches and repair now need.
func (s *Service) GetLoad() (load placement.ServerLoad) {
	copyBps, backgroundBps := s.options.GetCopyBps(), s.options.Scheduler.GetWindowBps()+s.options.GetRepairBps()
	s.slots.updateBudget(func(budget *admission.Budget) {
		budget.SetCopyBps(copyBps)
		budget.SetBackgroundBps(backgroundBps)
		load = budget.GetLoad()
	})
	return load
}

// GetRestartReserveBps returns the rate that the server's next run must pass to SetRestartReserveBps.
func (s *Service) GetRestartReserveBps() (reserveBps int64) {
	s.slots.updateBudget(func(budget *admission.Budget) { reserveBps = budget.GetRestartReserveBps() })
	return reserveBps
}

// SetRestartReserveBps keeps reserveBps from new viewers while those of the server's previous run return.
func (s *Service) SetRestartReserveBps(reserveBps int64) {
	s.slots.updateBudget(func(budget *admission.Budget) { budget.SetRestartReserveBps(reserveBps) })
}

// AssumeFullRestartReserve is for a server that has lost the record of its previous run. SetRestartReserveBps replaces the assumption.
func (s *Service) AssumeFullRestartReserve() {
	s.slots.updateBudget(func(budget *admission.Budget) { budget.AssumeFullRestartReserve() })
}

// ListStreamLoads returns the audience of each replica key that has one.
func (s *Service) ListStreamLoads() map[string]placement.StreamLoad {
	s.slots.mu.Lock()
	defer s.slots.mu.Unlock()
	loads := make(map[string]placement.StreamLoad, len(s.slots.audiences))
	for key, watching := range s.slots.audiences {
		viewerCount := len(watching.slots) - watching.arrivingCount
		waitingCount := max(viewerCount-int(watching.watchingCount.Load()), 0)
		loads[string(key)] = placement.StreamLoad{ViewerCount: viewerCount, WaitingCount: waitingCount, AdmittedCount: watching.admittedCount}
	}
	return loads
}

func (s *Service) countAudience() (viewerCount int) {
	for _, load := range s.ListStreamLoads() {
		viewerCount += load.ViewerCount
	}
	return viewerCount
}

// ListSelectors returns the selector of each rendition of stream that has a viewer on this server.
func (s *Service) ListSelectors(stream string) (selectors []string) {
	s.slots.mu.Lock()
	defer s.slots.mu.Unlock()
	for key, watching := range s.slots.audiences {
		if watching.stream == stream {
			_, selector := cluster.SplitReplicaKey(key)
			selectors = append(selectors, selector)
		}
	}
	return selectors
}

// DrainViewers stops admission for the rest of the process's life, and returns once every viewer has
// moved or left. Viewers for which no other server has room stay, and are served.
func (s *Service) DrainViewers(ctx context.Context) error {
	s.slots.updateBudget(func(budget *admission.Budget) { budget.SetDraining(true) })
	for s.GetLoad().ViewerCount > 0 {
		if !timing.SleepFor(ctx, maintenanceInterval) {
			return fmt.Errorf("drain with %d viewers left: %w", s.GetLoad().ViewerCount, ctx.Err())
		}
	}
	return nil
}

// isSlow reports whether a directory node has found this server slow, and most others prompt. Its delays are then its own,
// and a viewer's handshake with another server does not prolong them.
func (s *Service) isSlow() bool { return s.options.GetSlowServers().ContainsServer(s.options.Self.ID) }
