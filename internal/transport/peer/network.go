// Package peer connects the nodes of a cluster. Each node has one authenticated internal port,
// which is multiplexed by protocol name.
package peer

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/timing"
	"bitlark.example/bitlark/internal/transport/congestion"
	"bitlark.example/bitlark/internal/transport/credentials"
	"bitlark.example/bitlark/internal/transport/tlsbatch"
)

const (
	handshakeTimeout = 5 * time.Second
	acceptRetryDelay = 50 * time.Millisecond
	// A handshake is aborted once maxPendingHandshakes later connections have been accepted. Stalled ones thus block no other.
	maxPendingHandshakes = 4096
)

// DialFunc opens a TCP connection to address.
type DialFunc func(ctx context.Context, address string) (net.Conn, error)

// Options configures a Network.
type Options struct {
	Self     cluster.NodeID
	Roster   cluster.RosterSource
	Secrets  credentials.Secrets
	Listener net.Listener
	Dial     DialFunc
	// CongestionControl, unless empty, is the algorithm of the connections with distant nodes.
	CongestionControl string
	// TLS is used both to dial and to accept. With nil, connections are authenticated when they
	// open but are not encrypted.
	TLS    *tls.Config
	Logger *slog.Logger
}

// Network dials and accepts the connections between this node and other nodes.
type Network struct {
	options       Options
	handshakeKeys [][]byte
	rejectionLog  rate.Sometimes
	traffic       trafficTable
	monitor       *monitor
	unsentBytes   atomic.Int64 // The sum of all sessions.
	unsentLimits  sync.Map     // Protocol to the maxBytes of LimitUnsentBytes.

	mu        sync.Mutex // Guards the fields below.
	listeners map[string]*protocolListener
}

// NewNetwork returns a Network that accepts connections while Run is active.
func NewNetwork(options Options) *Network {
	return &Network{
		options:       options,
		handshakeKeys: options.Secrets.DeriveKeys("peer handshake"),
		rejectionLog:  rate.Sometimes{Interval: 10 * time.Second},
		monitor:       newMonitor(),
		listeners:     make(map[string]*protocolListener),
	}
}

// Dial connects to the listener of protocol on node to.
func (n *Network) Dial(ctx context.Context, to cluster.NodeID, protocol string) (net.Conn, error) {
	member, found := n.options.Roster.GetRoster().GetMember(to)
	if !found {
		return nil, fmt.Errorf("dial node %q: not a cluster member", to)
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	connection, err := n.options.Dial(ctx, member.PeerAddress)
	if err != nil {
		return nil, fmt.Errorf("dial node %q: %w", to, err)
	}
	n.applyUnsentLimit(connection, protocol)
	connection = congestion.GuardConnection(connection, n.options.CongestionControl)
	stopClose := context.AfterFunc(ctx, func() { connection.Close() })
	secured := connection
	if n.options.TLS != nil {
		settings := n.options.TLS.Clone()
		if settings.ServerName == "" {
			settings.ServerName, _, _ = net.SplitHostPort(member.PeerAddress)
		}
		secured = tlsbatch.NewConn(connection, settings, tls.Client)
	}
	_, err = secured.Write(encodeHandshake(handshake{from: n.options.Self, to: to, protocol: protocol}, n.handshakeKeys[0]))
	if !stopClose() {
		err = ctx.Err()
	}
	if err != nil {
		connection.Close()
		return nil, fmt.Errorf("handshake with node %q: %w", to, err)
	}
	return &Conn{Conn: secured, Peer: to, network: n, protocol: protocol}, nil
}

// Listen returns the listener of protocol. Its connections have type *Conn.
func (n *Network) Listen(protocol string) net.Listener {
	return n.getListener(protocol)
}

// getListener creates the listener on first use, so a connection that arrives before its service
// has started waits for it.
func (n *Network) getListener(protocol string) *protocolListener {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.listeners[protocol] == nil {
		n.listeners[protocol] = newProtocolListener(n.options.Listener.Addr())
	}
	return n.listeners[protocol]
}

// Run accepts connections, and checks the sessions of all Messengers, until ctx ends.
func (n *Network) Run(ctx context.Context) error {
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	goroutines.Go(func() { n.monitor.runChecks(ctx) })
	context.AfterFunc(ctx, func() { n.options.Listener.Close() })
	var aborts []context.CancelFunc // Oldest first.
	for {
		connection, err := n.options.Listener.Accept()
		if err == nil {
			ctx, abort := context.WithTimeout(ctx, handshakeTimeout)
			if aborts = append(aborts, abort); len(aborts) > maxPendingHandshakes {
				aborts[0]()
				aborts = aborts[1:]
			}
			goroutines.Go(func() {
				defer abort()
				n.acceptConnection(ctx, connection)
			})
			continue
		}
		if !timing.SleepFor(ctx, acceptRetryDelay) {
			return nil
		}
		n.rejectionLog.Do(func() { n.options.Logger.Warn("peer accept failed", "error", err) })
	}
}

func (n *Network) acceptConnection(ctx context.Context, socket net.Conn) {
	connection := congestion.GuardConnection(socket, n.options.CongestionControl)
	stopClose := context.AfterFunc(ctx, func() { connection.Close() })
	secured := connection
	if n.options.TLS != nil {
		secured = tlsbatch.NewConn(connection, n.options.TLS, tls.Server)
	}
	received, err := readHandshake(secured, n.options.Self, n.handshakeKeys)
	if !stopClose() {
		return
	}
	if err == nil {
		n.applyUnsentLimit(socket, received.protocol)
		err = n.getListener(received.protocol).deliverConnection(ctx, &Conn{Conn: secured, Peer: received.from, network: n, protocol: received.protocol})
	}
	if err != nil {
		connection.Close()
		n.rejectionLog.Do(func() {
			n.options.Logger.Warn("peer connection rejected", "remote_address", connection.RemoteAddr(), "error", err)
		})
	}
}
