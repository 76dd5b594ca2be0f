package metadata

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"sync"

	"golang.org/x/sync/errgroup"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata/store"
	"bitlark.example/bitlark/internal/recovery"
	"bitlark.example/bitlark/internal/transport/credentials"
)

// The keys that only this package uses; package store has the others.
const (
	activePrefix  = store.KeyRoot + "streams/" // Live and in-window streams.
	retiredPrefix = store.KeyRoot + "retired/"
	digestPrefix  = store.KeyRoot + "keys/"
	revocationKey = store.KeyRoot + "revocation" // Has the last keyChange.
	relayPrefix   = store.KeyRoot + "relays/"    // One key for each region; see RelayProtocol.
	windowPrefix  = store.KeyRoot + "windows/"   // Empty values; see PublishWindows.

	pendingSwapPrefix = store.KeyRoot + "pending-swaps/"
)

// Options configures a Client.
type Options struct {
	Self cluster.Member
	// Endpoints are the client URLs of the etcd members, nearest first.
	Endpoints []string
	// IsExternal is true unless the members are those of package etcdserver.
	IsExternal bool
	// TLS applies to https endpoints.
	TLS    *tls.Config
	Dial   func(ctx context.Context, address string) (net.Conn, error)
	Logger *slog.Logger
	// Secrets sign the stream keys; see ErrIssuedKeyUnverified. It may be nil.
	Secrets credentials.Secrets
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

// Client is one node's view of etcd, with one embedded type for each subject. Run registers the node and keeps the view current.
type Client struct {
	subject
	*Membership
	*StreamStore
	*KeyStore
	*CommandStore
	*EncoderStore
	*EventStore
	*recovery.Participant
}

// subject is what all subjects of a Client share.
type subject struct {
	etcd   *store.Conn
	logger *slog.Logger
	nodeID cluster.NodeID
}

// NewClient returns a Client without connecting. The caller must call Run.
func NewClient(options Options) (*Client, error) {
	etcd, err := store.NewConn(store.Options{
		NodeID: options.Self.ID, Role: options.Self.Role, BootID: options.Self.BootID, Endpoints: options.Endpoints,
		TLS: options.TLS, Dial: options.Dial,
		Logger: options.Logger, Position: options.Position, IsExternal: options.IsExternal,
	})
	if err != nil {
		return nil, err
	}
	shared, retained := subject{etcd, options.Logger, options.Self.ID}, newHistoryKeeper(options.RetainedHistory)
	client := &Client{
		subject: shared, Membership: newMembership(shared, options, retained),
		KeyStore:     newKeyStore(shared, options.KeyTable, options.Secrets.DeriveKeys("stream key")),
		EncoderStore: &EncoderStore{subject: shared}, EventStore: &EventStore{shared},
	}
	client.cache.inheritedKeys = options.RetainedHistory.FirstKeys
	client.StreamStore = &StreamStore{subject: shared, keys: client.KeyStore, retained: retained, barrier: store.NewWatchBarrier()}
	client.CommandStore = newCommandStore(shared, client.Membership, client.StreamStore, client.KeyStore)
	client.Participant = recovery.NewParticipant(client.buildRecoveryOptions())
	return client, nil
}

// Run holds this node's lease and follows the membership and key revocations until ctx ends.
// It retries every etcd failure. It returns ErrDuplicateID if another process has this node's ID,
// and recovery.ErrRestored after a restore. It fences an etcd that does not continue from Options.Position.
func (c *Client) Run(ctx context.Context) error {
	defer c.etcd.Close()
	group, ctx := errgroup.WithContext(ctx)
	var loops sync.WaitGroup
	defer loops.Wait()
	loops.Go(func() { c.etcd.HoldConnections(ctx) })
	if !c.JoinGeneration(ctx) {
		return nil
	}
	loops.Go(func() { c.followMembers(ctx) })
	loops.Go(func() { c.keyFollower.followChanges(ctx) })
	loops.Go(func() { c.cache.evictIdleEntries(ctx, c.etcd) })
	group.Go(func() error { return c.Participant.Run(ctx) })
	group.Go(func() error { return c.holdLease(ctx) })
	return group.Wait()
}
