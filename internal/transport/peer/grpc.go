package peer

import (
	"context"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"

	"bitlark.example/bitlark/internal/cluster"
)

const (
	keepaliveInterval = 10 * time.Second // The smallest interval that a gRPC client accepts.
	keepaliveTimeout  = 5 * time.Second
)

// NewGRPCServer returns a gRPC server and the listener of protocol to serve it on.
func (n *Network) NewGRPCServer(protocol string, options ...grpc.ServerOption) (*grpc.Server, net.Listener) {
	server := grpc.NewServer(append(options,
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: keepaliveInterval, Timeout: keepaliveTimeout}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: keepaliveInterval / 2}),
		grpc.WaitForHandlers(true),
	)...)
	return server, n.Listen(protocol)
}

// DialGRPC returns a lazily connecting client of protocol on node to. It reconnects within about
// 1 s, at the address that the roster then has.
func (n *Network) DialGRPC(to cluster.NodeID, protocol string, options ...grpc.DialOption) (*grpc.ClientConn, error) {
	return grpc.NewClient("passthrough:///"+string(to), append(options,
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
			return n.Dial(ctx, to, protocol)
		}),
		grpc.WithTransportCredentials(insecure.NewCredentials()), // Network.Dial authenticates and encrypts.
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: keepaliveInterval, Timeout: keepaliveTimeout}),
		WithFastReconnect(),
	)...)
}

// WithFastReconnect lowers gRPC's reconnection backoff limit from 120 s to 1 s.
func WithFastReconnect() grpc.DialOption {
	return grpc.WithConnectParams(grpc.ConnectParams{
		Backoff:           backoff.Config{BaseDelay: 100 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: time.Second},
		MinConnectTimeout: handshakeTimeout,
	})
}
