// Package peertest connects peer.Networks in memory, so tests can run under testing/synctest.
package peertest

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc/test/bufconn"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/transport/credentials"
	"bitlark.example/bitlark/internal/transport/peer"
)

const connectionBufferBytes = 64 << 10

// Fabric is an in-memory network whose addresses are node IDs. It ignores a port.
type Fabric struct {
	Roster *cluster.Roster
	// WrapConn, if set, wraps each dialed connection, for fault injection.
	WrapConn func(from, to cluster.NodeID, connection net.Conn) net.Conn

	mu        sync.Mutex // Guards listeners.
	listeners map[string]*listener
}

// listener records its Close, because bufconn allocates both buffers before it refuses a connection.
type listener struct {
	*bufconn.Listener
	isClosed atomic.Bool
}

func (l *listener) Close() error {
	l.isClosed.Store(true)
	return l.Listener.Close()
}

// NewFabric returns a Fabric of members. It sets their PeerAddress.
func NewFabric(members ...cluster.Member) *Fabric {
	for index := range members {
		members[index].PeerAddress = string(members[index].ID)
	}
	return &Fabric{Roster: cluster.NewRoster(members), listeners: make(map[string]*listener)}
}

// NewOptions opens the listener of node id and returns the options of its Network.
func (f *Fabric) NewOptions(id cluster.NodeID) peer.Options {
	listener := &listener{Listener: bufconn.Listen(connectionBufferBytes)}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.listeners[string(id)] = listener
	return peer.Options{
		Self:     id,
		Roster:   f.Roster,
		Secrets:  credentials.Secrets{[]byte("test secret")},
		Listener: listener,
		Dial:     func(ctx context.Context, address string) (net.Conn, error) { return f.dialAddress(ctx, id, address) },
		Logger:   slog.New(slog.DiscardHandler),
	}
}

// StartNetwork runs the Network of node id until the test ends.
func (f *Fabric) StartNetwork(t testing.TB, id cluster.NodeID) *peer.Network {
	network := peer.NewNetwork(f.NewOptions(id))
	StartService(t, network.Run)
	return network
}

// StartService runs run until the test ends or stop is called, and fails the test on its error.
func StartService(t testing.TB, run func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- run(ctx) }()
	stop = sync.OnceFunc(func() {
		cancel()
		if err := <-result; err != nil {
			t.Errorf("service failed: %v", err)
		}
	})
	t.Cleanup(stop)
	return stop
}

func (f *Fabric) dialAddress(ctx context.Context, from cluster.NodeID, address string) (net.Conn, error) {
	address, _, _ = strings.Cut(address, ":")
	f.mu.Lock()
	listener := f.listeners[address]
	f.mu.Unlock()
	if listener == nil || listener.isClosed.Load() {
		return nil, fmt.Errorf("no listener at %q", address)
	}
	connection, err := listener.DialContext(ctx)
	if err != nil || f.WrapConn == nil {
		return connection, err
	}
	return f.WrapConn(from, cluster.NodeID(address), connection), nil
}
