// Package metadata keeps the membership, the stream records and the stream keys in etcd.
package metadata

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"bitlark.example/bitlark/internal/batching"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/host/suspension"
)

// Key layout. Each value is a versioned JSON envelope; see encodeValue.
const (
	keyRoot           = "/bitlark/"
	nodePrefix        = keyRoot + "nodes/"
	memberPrefix      = nodePrefix + "member/" // Kept until the node is removed.
	leasePrefix       = nodePrefix + "lease/"  // Bound to the node's lease.
	removalPrefix     = keyRoot + "removals/"  // Empty values; see RemoveMember and CollectGarbage.
	activePrefix      = keyRoot + "streams/"   // Live and in-window streams.
	retiredPrefix     = keyRoot + "retired/"
	digestPrefix      = keyRoot + "keys/"
	revocationKey     = keyRoot + "revocation" // Has the last keyChange.
	generationKey     = keyRoot + "generation"
	writerPrefix      = keyRoot + "writers/" // Empty values; see Writer.
	lastWriterKey     = keyRoot + "last-writer"
	horizonKey        = keyRoot + "writer-horizon" // See compareHorizonAbove.
	relayPrefix       = keyRoot + "relays/"        // One key for each region; see RelayProtocol.
	windowPrefix      = keyRoot + "windows/"       // Empty values; see PublishWindows.
	republishedPrefix = keyRoot + "republished/"
)

const retryDelay = 250 * time.Millisecond

// Options configures a Client.
type Options struct {
	Self cluster.Member
	// Endpoints are the client URLs of the etcd members, nearest first.
	Endpoints []string
	// TLS applies to https endpoints.
	TLS    *tls.Config
	Dial   func(ctx context.Context, address string) (net.Conn, error)
	Logger *slog.Logger
	// Position is the last result of GetPosition in an earlier process of this node, or zero.
	Position Position
	// KeyTable is the stored table of an earlier process of this node, or nil.
	KeyTable []KeyTableRecord
	// RetainedHistory is the last result of GetRetainedHistory in an earlier process of this node, or zero.
	RetainedHistory RetainedHistory
	// IsRunning reports whether the process that registered member still answers. A BootID of 0 matches
	// any process with that ID. It may be nil.
	IsRunning func(ctx context.Context, member cluster.Member) bool
	// HasStopped reports whether the address of member shows that its process has ended. Silence does not. It may be nil.
	HasStopped func(ctx context.Context, member cluster.Member) bool
	// DialMember connects to the listener of protocol on member. With nil, the node uses no relay and need
	// not call ServeRelay.
	DialMember func(ctx context.Context, member cluster.Member, protocol string) (net.Conn, error)
}

// Client is one node's view of etcd. Run registers the node and keeps the view current.
type Client struct {
	logger    *slog.Logger
	endpoints *endpointSet
	// A transaction of reads alone needs no write to etcd's log, so reads have their own batches.
	reads, swaps *batcher
	encoderLease encoderLease
	replacements *batching.Queue[streamWrite, int64]
	isRunning    func(context.Context, cluster.Member) bool
	hasStopped   func(context.Context, cluster.Member) bool
	dialMember   func(context.Context, cluster.Member, string) (net.Conn, error)

	// hasStartedEmpty is true if Options.Position is zero.
	hasStartedEmpty bool

	history     sharedHistory
	recovery    recoveryView
	checkNeeded chan struct{} // Makes the node check the history.
	// See GetInitializationChannels.
	uninitialized, joined chan struct{}

	self        atomic.Pointer[cluster.Member]
	selfChanged chan struct{} // Makes the node register again.
	// registration serializes the writes of this node's record. Each must have loaded self after the previous one has updated it.
	registration *semaphore.Weighted
	lastContact  atomic.Pointer[time.Time]
	suspensions  *suspension.Detector
	// lateContactAt is the end of the latest gap of more than maxContactGap between two contacts.
	lateContactAt atomic.Pointer[time.Time]
	members       *memberTable
	isSubscribed  atomic.Bool // True while a relay updates members.
	roster        atomic.Pointer[cluster.Roster]
	registered    chan struct{} // Closed once the roster has this process.
	resigned      chan struct{} // Closed by RevokeLeaseOnExit.

	alarm    alarmState
	retained *historyKeeper
	keys     *keyCache
	keyReads *semaphore.Weighted // See readUnverifiedKey.
	barrier  *watchBarrier

	keyFollower *keyFollower
}

// NewClient returns a Client without connecting. The caller must call Run.
func NewClient(options Options) (*Client, error) {
	endpoints, err := newEndpointSet(options)
	if err != nil {
		return nil, err
	}
	client := &Client{
		logger:        options.Logger,
		endpoints:     endpoints,
		history:       sharedHistory{current: history{position: options.Position}},
		checkNeeded:   make(chan struct{}, 1),
		uninitialized: make(chan struct{}),
		joined:        make(chan struct{}),
		isRunning:     options.IsRunning,
		hasStopped:    options.HasStopped,
		dialMember:    options.DialMember,
		members:       &memberTable{logger: options.Logger, changed: make(chan struct{})},
		suspensions:   suspension.NewDetector(nil),
		registration:  semaphore.NewWeighted(1),
		selfChanged:   make(chan struct{}, 1),
		resigned:      make(chan struct{}),
		registered:    make(chan struct{}),
		keyReads:      semaphore.NewWeighted(maxKeyReads),
		retained:      newHistoryKeeper(options.RetainedHistory),
		keys:          &keyCache{entries: make(map[string]cachedKey)},
		barrier:       newWatchBarrier(),
	}
	client.hasStartedEmpty = options.Position == Position{}
	client.reads, client.swaps = newBatcher(client, readAccess), newBatcher(client, writeAccess)
	client.keyFollower = newKeyFollower(client, options.KeyTable)
	client.replacements = client.newReplacementQueue()
	client.self.Store(&options.Self)
	client.lastContact.Store(new(time.Time))
	client.lateContactAt.Store(new(time.Time))
	client.roster.Store(cluster.NewRoster(nil))
	return client, nil
}

// Run holds this node's lease and follows the membership and key revocations until ctx ends.
// It retries every etcd failure. It returns ErrDuplicateID if another process has this node's ID,
// and ErrRestored after a restore. It fences an etcd that does not continue from Options.Position.
func (c *Client) Run(ctx context.Context) error {
	defer c.endpoints.closeClients()
	group, ctx := errgroup.WithContext(ctx)
	var loops sync.WaitGroup
	defer loops.Wait()
	for _, member := range c.endpoints.clients {
		loops.Go(func() { c.holdConnection(ctx, member) })
	}
	if !c.joinGeneration(ctx) {
		return nil
	}
	loops.Go(func() { c.followMembers(ctx) })
	loops.Go(func() { c.keyFollower.followChanges(ctx) })
	loops.Go(func() { c.keys.evictIdleEntries(ctx) })
	loops.Go(func() { c.followRecovery(ctx) })
	group.Go(func() error { return c.guardHistory(ctx) })
	group.Go(func() error { return c.holdLease(ctx) })
	return group.Wait()
}

// WaitForRegistration returns once GetRoster includes this process.
func (c *Client) WaitForRegistration(ctx context.Context) error {
	select {
	case <-c.registered:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("register in etcd: %w", ctx.Err())
	}
}
