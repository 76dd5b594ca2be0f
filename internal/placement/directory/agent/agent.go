// Package agent is a server's side of the directory: it reports load and replicas, executes
// commands, and asks where streams are and where viewers should go.
package agent

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/placement/admissionhold"
	"bitlark.example/bitlark/internal/placement/directory/directorypb"
	"bitlark.example/bitlark/internal/placement/directory/wire"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
	"bitlark.example/bitlark/internal/transport/peer"
)

const (
	// minHedgeDelay is the shortest wait for one directory node before the next is asked as well.
	minHedgeDelay = 60 * time.Millisecond
	// callTimeout bounds one question to all directory nodes.
	callTimeout = time.Second
	// readyTimeout covers the start of a directory node that loads 60,000 stream records.
	readyTimeout = 3 * callTimeout
	// While the hedges that have not helped exceed maxUselessHedgeRate a second, a call asks at most one more directory node.
	maxUselessHedgeRate  = 20
	maxUselessHedgeBurst = 100
	// maxFallbackRate bounds the reads of etcd a second, after a burst of maxFallbackBurst, while no directory node answers.
	maxFallbackRate  = 100
	maxFallbackBurst = 500
	// fallbackRegionCount is the number of other regions that are asked after the server's own.
	fallbackRegionCount = 2
)

// Metadata is the part of metadata.Client that an Agent uses.
type Metadata interface {
	cluster.RosterSource
	GetStream(ctx context.Context, stream string) (metadata.StreamRecord, error)
}

// Options configures an Agent.
type Options struct {
	Self     cluster.Member
	Network  *peer.Network
	Metadata Metadata
	// AcceptsConnections reports whether viewers can open connections to the server. While it is false,
	// the server gets no redirects and is in no entry list. Nil means true.
	AcceptsConnections func() bool
	// IsSaturated, unless nil, reports whether the server lacks CPU time.
	IsSaturated func() bool
	// IsCongested, unless nil, is also true while only handshakes wait for CPU time.
	IsCongested func() bool
	// GetSlowness, unless nil, returns that of the process.
	GetSlowness func() cluster.Slowness
	// GetNetworkDelay, unless nil, returns the time for which the messages of most peers wait in the network.
	GetNetworkDelay func() time.Duration
	Logger          *slog.Logger
	Metrics         prometheus.Registerer
}

// Agent connects one server to the directory nodes.
type Agent struct {
	options                  Options
	pool                     *wire.Pool
	order                    atomic.Pointer[callOrder]
	hedgeDelay               timing.HedgeDelay
	uselessHedges, fallbacks *rate.Limiter
	routeCalls               chan *routeCall
	routed                   chan struct{} // Signaled by each call of RouteViewer for a viewer that this server cannot serve.
	heartbeats               heartbeatTimes
	standbyShares            atomic.Pointer[placement.StandbyShares]
	holds                    *admissionhold.Table
	fallbackCount            prometheus.Counter
}

// callOrder is the order in which directory nodes are asked under one roster. It is immutable.
type callOrder struct {
	roster      *cluster.Roster
	directories []cluster.Member
}

// New returns an Agent. It sends reports while Run is active.
func New(options Options) *Agent {
	return &Agent{
		options:       options,
		pool:          wire.NewPool(options.Network),
		routeCalls:    make(chan *routeCall, maxBatchSize),
		uselessHedges: rate.NewLimiter(maxUselessHedgeRate, maxUselessHedgeBurst),
		fallbacks:     rate.NewLimiter(maxFallbackRate, maxFallbackBurst),
		routed:        make(chan struct{}, 1),
		holds:         admissionhold.NewTable(),
		fallbackCount: promauto.With(options.Metrics).NewCounter(prometheus.CounterOpts{
			Name: "bitlark_agent_locate_fallbacks_total",
			Help: "Streams located in etcd because no directory node answered.",
		}),
	}
}

// LocateStream returns the location of key and the servers to pull it from, best first. Its
// error wraps cluster.ErrStreamUnknown if the stream is neither live nor in the window.
func (a *Agent) LocateStream(ctx context.Context, key cluster.ReplicaKey) (cluster.StreamLocation, []cluster.NodeID, error) {
	askContext, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(timeouts.PathAllowance, func() { // A join must have time left for etcd.
		a.waitForSilence(askContext)
		cancel()
	}).Stop()
	response, err := a.askForLocation(askContext, string(key), true)
	if err == nil {
		// Only this question waits for etcd. If it fails, a read by this server would add to etcd's load.
		if !response.Location.GetLive() {
			if response, err = a.askForLocation(ctx, string(key), false); err != nil {
				return cluster.StreamLocation{}, nil, fmt.Errorf("confirm that stream %q is not live: %w", key, err)
			}
		}
		if response.Location == nil {
			return cluster.StreamLocation{}, nil, cluster.ErrStreamUnknown
		}
		return wire.DecodeLocation(response.Location), wire.ConvertIDs[cluster.NodeID](response.Sources), nil
	}
	if waitError := a.fallbacks.Wait(ctx); waitError != nil {
		return cluster.StreamLocation{}, nil, fmt.Errorf("locate stream %q: %w", key, errors.Join(err, waitError))
	}
	a.fallbackCount.Inc()
	stream, _ := cluster.SplitReplicaKey(key)
	record, readError := a.options.Metadata.GetStream(ctx, stream)
	if readError != nil {
		return cluster.StreamLocation{}, nil, fmt.Errorf("locate stream %q: %w", key, errors.Join(err, readError))
	}
	if record.Revision == 0 || record.Retired {
		return cluster.StreamLocation{}, nil, cluster.ErrStreamUnknown
	}
	return record.GetLocation(), []cluster.NodeID{record.Owner.ID, record.Backup.ID}, nil
}

// waitForSilence returns once the heartbeats of all directory nodes have stopped, or ctx ends.
func (a *Agent) waitForSilence(ctx context.Context) {
	for ctx.Err() == nil {
		delay := heartbeatTimeout
		if heardAt := a.heartbeats.newestAt.Load(); heardAt != nil {
			if delay -= time.Since(*heardAt); delay <= 0 {
				return
			}
		}
		timing.SleepFor(ctx, delay)
	}
}

// GetLocationHint returns the location that a directory node has in memory, or the zero value. It causes no etcd request.
func (a *Agent) GetLocationHint(ctx context.Context, stream string) cluster.StreamLocation {
	response, _ := a.askForLocation(ctx, stream, true) // An error gives no hint.
	return wire.DecodeLocation(response.GetLocation())
}

func (a *Agent) askForLocation(ctx context.Context, stream string, skipsConfirmation bool) (*directorypb.LocateResponse, error) {
	request := &directorypb.LocateRequest{Stream: stream, Server: string(a.options.Self.ID), SkipConfirmation: skipsConfirmation}
	return callDirectory(ctx, a, !skipsConfirmation, func(ctx context.Context, client directorypb.DirectoryClient) (*directorypb.LocateResponse, error) {
		return client.LocateStream(ctx, request)
	})
}

// WaitUntilReady returns once a directory node answers lookups, all of them have failed, or
// readyTimeout has passed. The server can serve its own replicas without one.
func (a *Agent) WaitUntilReady(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	_, _, _ = wire.CallHedged(ctx, a.pool, a.getCallOrder().directories, 0,
		func(ctx context.Context, client directorypb.DirectoryClient) (*directorypb.ListResponse, error) {
			return client.ListReplicas(ctx, &directorypb.ListRequest{})
		})
}

// GetStandbyShares returns where the viewers of the server's region should resume if it fails, or nil. It
// returns the same pointer until that has changed by much.
func (a *Agent) GetStandbyShares() *placement.StandbyShares { return a.standbyShares.Load() }

// HasWaitingViewers reports whether a displaced viewer of region has recently found no capacity.
func (a *Agent) HasWaitingViewers(region string) bool { return a.holds.IsHeld(time.Now(), region) }

// callDirectory asks the directory nodes in order. A node of the server's region that answers
// moves to the front, so a paused node delays only one call.
func callDirectory[Response any](ctx context.Context, a *Agent, waitsForEtcd bool, call func(context.Context, directorypb.DirectoryClient) (*Response, error)) (*Response, error) {
	timeout := callTimeout
	if waitsForEtcd {
		timeout = timeouts.HoldTime // A confirmation takes up to four round trips between regions.
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	order := a.getCallOrder()
	delay, startedAt := a.hedgeDelay.GetDelay(minHedgeDelay), time.Now()
	if waitsForEtcd || a.uselessHedges.Tokens() < 1 || (a.options.IsSaturated != nil && a.options.IsSaturated()) { // Another directory node would be no faster.
		delay = callTimeout / 2
	}
	response, responder, err := wire.CallHedged(ctx, a.pool, order.directories, delay, call)
	index := slices.IndexFunc(order.directories, func(member cluster.Member) bool { return member.ID == responder })
	if index <= 0 && !waitsForEtcd && time.Since(startedAt) > delay {
		a.uselessHedges.Allow()
	}
	if index == 0 && !waitsForEtcd {
		a.hedgeDelay.RecordLatency(time.Since(startedAt))
	}
	if index > 0 && order.directories[index].Region == a.options.Self.Region {
		directories := slices.Clone(order.directories)
		directories[0], directories[index] = directories[index], directories[0]
		a.order.CompareAndSwap(order, &callOrder{order.roster, directories})
	}
	return response, err
}

func (a *Agent) getCallOrder() *callOrder {
	self, roster := a.options.Self, a.options.Metadata.GetRoster()
	if order := a.order.Load(); order != nil && order.roster == roster {
		return order
	}
	directories := cluster.RankMembers(string(self.ID), roster.ListMembers(cluster.RoleDirectory, self.Region))
	limit := len(directories) + fallbackRegionCount
	for _, region := range roster.ListNearestRegions(self.Region) {
		if members := roster.ListMembers(cluster.RoleDirectory, region); len(members) > 0 && len(directories) < limit {
			directories = append(directories, cluster.RankMembers(string(self.ID), members)[0])
		}
	}
	order := &callOrder{roster, directories}
	a.order.Store(order)
	return order
}
