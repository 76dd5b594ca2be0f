package store

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

const (
	// RetryDelay is the pause after a failed request.
	RetryDelay = 250 * time.Millisecond
	// FailureLogInterval is the least time between two warnings of one retry loop.
	FailureLogInterval = 30 * time.Second
)

// Options configures a Conn.
type Options struct {
	NodeID cluster.NodeID
	BootID cluster.BootID
	Role   cluster.Role
	// Endpoints are the client URLs of the etcd members, nearest first.
	Endpoints []string
	// IsExternal is true unless the members are those of package etcdserver.
	IsExternal bool
	// TLS applies to https endpoints.
	TLS    *tls.Config
	Dial   func(ctx context.Context, address string) (net.Conn, error)
	Logger *slog.Logger
	// Position is the last result of GetPosition in an earlier process of this node, or zero.
	Position Position
}

// Conn is one process's connection to all etcd members.
type Conn struct {
	*endpointSet
	sharedHistory
	// A transaction of reads alone needs no write to etcd's log, so Reads and Writes have separate batches.
	Reads, Writes *Batcher
	// CheckNeeded receives a signal at each new connection and each detected loss.
	CheckNeeded chan struct{}

	logger     *slog.Logger
	nodeID     cluster.NodeID
	bootID     cluster.BootID
	isExternal bool
	alarm      alarmState
	fenceError atomic.Pointer[error]
	verifiedAt atomic.Pointer[time.Time] // See GetVerificationTime.
}

// NewConn returns a Conn without connecting. The caller must call Close.
func NewConn(options Options) (*Conn, error) {
	endpoints, err := newEndpointSet(options)
	if err != nil {
		return nil, err
	}
	conn := &Conn{
		endpointSet: endpoints, sharedHistory: sharedHistory{current: History{Position: options.Position}},
		CheckNeeded: make(chan struct{}, 1), logger: options.Logger, nodeID: options.NodeID, bootID: options.BootID,
		isExternal: options.IsExternal,
	}
	conn.Reads, conn.Writes = newBatcher(conn, ReadAccess, options.Role), newBatcher(conn, WriteAccess, options.Role)
	conn.SetFenceError(ErrHistoryLost)
	conn.verifiedAt.Store(new(time.Time))
	return conn, nil
}

// HoldConnections keeps every member connected until ctx ends.
func (c *Conn) HoldConnections(ctx context.Context) {
	var loops sync.WaitGroup
	for _, member := range c.clients {
		loops.Go(func() { c.holdConnection(ctx, member) })
	}
	loops.Wait()
}
