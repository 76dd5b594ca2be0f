// Package peertest connects peer.Networks in memory, so tests can run under testing/synctest.
package peertest

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"sync"
	"testing"

	"google.golang.org/grpc/test/bufconn"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/notify"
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
	timerMu   sync.Mutex // See newConnectionPair.
}

// listener accepts the connections of dialAddress.
type listener struct {
	accepted  chan net.Conn
	closed    chan struct{}
	closeOnce sync.Once
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.accepted:
		return connection, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return nil
}

func (*listener) Addr() net.Addr { return new(bufconn.Listener).Addr() }

// NewFabric returns a Fabric of members. It sets their PeerAddress.
func NewFabric(members ...cluster.Member) *Fabric {
	for index := range members {
		members[index].PeerAddress = string(members[index].ID)
	}
	return &Fabric{Roster: cluster.NewRoster(members), listeners: make(map[string]*listener)}
}

// NewOptions opens the listener of node id and returns the options of its Network.
func (f *Fabric) NewOptions(id cluster.NodeID) peer.Options {
	listener := &listener{accepted: make(chan net.Conn), closed: make(chan struct{})}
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
	if listener == nil || notify.IsClosed(listener.closed) {
		return nil, fmt.Errorf("no listener at %q", address)
	}
	dialed, accepted := newConnectionPair(&f.timerMu)
	select {
	case listener.accepted <- accepted:
	case <-listener.closed:
		return nil, net.ErrClosed
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if f.WrapConn == nil {
		return dialed, nil
	}
	return f.WrapConn(from, cluster.NodeID(address), dialed), nil
}
