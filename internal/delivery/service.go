// Package delivery admits viewers and sends them live segments. docs/delivery.md describes it.
package delivery

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/delivery/replica"
	"bitlark.example/bitlark/internal/egress"
	"bitlark.example/bitlark/internal/peer"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/timing"
	"bitlark.example/bitlark/internal/token"
)

const (
	slotProtocol        = "slots"
	maintenanceInterval = 500 * time.Millisecond
)

// Router finds another server for a viewer.
type Router interface {
	// RouteViewer returns a target with an empty ID, and a retry hint, for a refusal.
	RouteViewer(ctx context.Context, request placement.RouteRequest) (target cluster.Member, retryAfter time.Duration, err error)
	// IsIsolated reports whether the server's region is cut off from all others.
	IsIsolated() bool
	// HasWaitingViewers reports whether displaced viewers of region are waiting for capacity anywhere.
	HasWaitingViewers(region string) bool
}

// Options configures a Service.
type Options struct {
	Self      cluster.Member
	Network   *peer.Network
	Roster    cluster.RosterSource
	Hub       *replica.Hub
	Router    Router
	Signer    *token.Signer
	Scheduler *egress.Scheduler
	// GetCopyBps returns the rate that this server sends to other servers.
	GetCopyBps func() int64
	// GetRepairBps returns the rate to keep free for repair.
	GetRepairBps func() int64
	// IsSaturated reports whether the server lacks CPU time. It then admits only displaced viewers.
	IsSaturated func() bool
	// MaxSlotsPerAddress limits new viewers from one IPv4 address or IPv6 /64. 0 is unlimited,
	// and loopback is exempt.
	MaxSlotsPerAddress int
	GetClientAddress   func(*http.Request) netip.Addr
	Logger             *slog.Logger
	Metrics            prometheus.Registerer
}

// Service serves the live endpoint of one server.
type Service struct {
	options      Options
	slots        *slotTable
	messenger    *peer.Messenger
	reservations chan reservation
	metrics      *metrics
	// runnableCount is the number of requests that a wakeupQueue has resumed and that have yet to run.
	runnableCount atomic.Int32
}

// New returns a Service. It expires and moves slots while Run is active.
func New(options Options) *Service {
	service := &Service{
		options:      options,
		slots:        newSlotTable(options.Self, options.MaxSlotsPerAddress),
		reservations: make(chan reservation, maxPendingReservations),
	}
	service.messenger = peer.NewMessenger(options.Network, slotProtocol, slotMessageHandler{service})
	service.metrics = newMetrics(options.Metrics, service.slots.getLoad)
	return service
}

// RegisterRoutes adds api.RouteLive and api.RouteLeave to mux.
func (s *Service) RegisterRoutes(mux *http.ServeMux) {
	mux.HandleFunc(api.RouteLive, s.handleLive)
	mux.HandleFunc(api.RouteLeave, s.handleLeave)
}

// Run returns after ctx ends and the goroutines of the Service have exited.
func (s *Service) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.messenger.Run(ctx) })
	group.Go(func() error { return s.serveReservations(ctx) })
	group.Go(func() error {
		for timing.SleepFor(ctx, maintenanceInterval) {
			copyBps := s.reserveOtherTraffic()
			s.options.Scheduler.SetLiveBps(copyBps + s.slots.sumDeclaredBps())
			s.metrics.expiredSlots.Add(float64(s.slots.expireIdle(time.Now())))
			s.slots.updateCPULimit(time.Now(), s.options.IsSaturated())
			s.requestMoves(ctx)
		}
		return nil
	})
	return group.Wait()
}

// reserveOtherTraffic keeps admission out of the link capacity that copies, window fetches and
// repair need. It returns the rate of the copies.
func (s *Service) reserveOtherTraffic() (copyBps int64) {
	copyBps = s.options.GetCopyBps()
	s.slots.setOtherTraffic(copyBps, s.options.Scheduler.GetWindowBps()+s.options.GetRepairBps())
	return copyBps
}

// GetLoad returns the admission state.
func (s *Service) GetLoad() placement.ServerLoad {
	s.reserveOtherTraffic()
	s.slots.updateCPULimit(time.Now(), s.options.IsSaturated()) // Reports are more frequent than maintenance.
	return s.slots.getLoad()
}

// ListStreamLoads returns the audience of each stream that has one.
func (s *Service) ListStreamLoads() map[string]placement.StreamLoad { return s.slots.listStreamLoads() }

// DrainViewers stops admission for the rest of the process's life, and returns once every viewer has
// moved or left. Viewers for which no other server has room stay, and are served.
func (s *Service) DrainViewers(ctx context.Context) error {
	s.slots.startDraining()
	for s.slots.getLoad().ViewerCount > 0 {
		if !timing.SleepFor(ctx, pollInterval) {
			return fmt.Errorf("drain with %d viewers left: %w", s.slots.getLoad().ViewerCount, ctx.Err())
		}
	}
	return nil
}
