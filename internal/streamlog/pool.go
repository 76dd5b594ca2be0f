package streamlog

import (
	"context"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/streamlog/logpb"
	"bitlark.example/bitlark/internal/transport/peer"
)

const (
	holderProtocol = "ingest-holder"
	// The first maxLastingClients close their connections after holderIdleTimeout. In a larger fleet an idle connection is
	// rarely used again, so the others close after shortHolderIdleTimeout, which exceeds the usual durations of a segment.
	maxLastingClients      = 16
	holderIdleTimeout      = 2 * time.Minute
	shortHolderIdleTimeout = 12 * time.Second
	// unusedClientLifetime exceeds every call and holderIdleTimeout. An idle client keeps memory and a goroutine.
	unusedClientLifetime = 2 * holderIdleTimeout
	// flowControlWindow lets a whole segment cross a long link without waiting for a window update.
	flowControlWindow = 16 << 20
)

// holder is the interface of one server's own state, be it this server or another.
type holder interface {
	SubmitUpload(ctx context.Context, request *logpb.SubmitRequest, options ...grpc.CallOption) (*logpb.SubmitResponse, error)
	DescribeStream(ctx context.Context, request *logpb.DescribeRequest, options ...grpc.CallOption) (*logpb.DescribeResponse, error)
	ReadSegment(ctx context.Context, request *logpb.ReadRequest, options ...grpc.CallOption) (*logpb.ReadResponse, error)
	RetainSegment(ctx context.Context, request *logpb.RetainRequest, options ...grpc.CallOption) (*logpb.RetainResponse, error)
	AdmitStart(ctx context.Context, request *logpb.StartRequest, options ...grpc.CallOption) (*logpb.StartResponse, error)
}

func listServerOptions() []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.MaxRecvMsgSize(peer.MaxMessageBytes),
		grpc.InitialWindowSize(flowControlWindow),
		grpc.InitialConnWindowSize(flowControlWindow),
	}
}

// connectionKey has an index above 0 only for forwarded uploads.
type connectionKey struct {
	id    cluster.NodeID
	index uint32
}

// holderPool keeps one lazily connecting client for each recently used connectionKey.
type holderPool struct {
	network *peer.Network
	self    cluster.NodeID
	local   holder

	mu          sync.Mutex // Guards the fields below. connections is nil after closeConnections.
	connections map[connectionKey]*pooledClient
	sweptAt     time.Time
}

type pooledClient struct {
	*grpc.ClientConn
	usedAt time.Time
}

func newHolderPool(network *peer.Network, self cluster.NodeID, local holder) *holderPool {
	return &holderPool{network: network, self: self, local: local, connections: make(map[connectionKey]*pooledClient)}
}

func (p *holderPool) getHolder(key connectionKey) (holder, error) {
	if key.id == p.self {
		return p.local, nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.connections == nil {
		return nil, errStopped
	}
	if p.connections[key] == nil {
		p.deleteUnusedClients()
		idleTimeout := holderIdleTimeout
		if len(p.connections) >= maxLastingClients {
			idleTimeout = shortHolderIdleTimeout
		}
		connection, err := p.network.DialGRPC(key.id, holderProtocol,
			grpc.WithIdleTimeout(idleTimeout),
			grpc.WithInitialWindowSize(flowControlWindow),
			grpc.WithInitialConnWindowSize(flowControlWindow),
			grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(peer.MaxMessageBytes)))
		if err != nil {
			return nil, fmt.Errorf("create client of server %q: %w", key.id, err)
		}
		p.connections[key] = &pooledClient{ClientConn: connection}
	}
	client := p.connections[key]
	client.usedAt = time.Now()
	return logpb.NewHolderClient(client.ClientConn), nil
}

// deleteUnusedClients requires p.mu. Those clients have no connection, so Close does not wait for the network.
func (p *holderPool) deleteUnusedClients() {
	if time.Since(p.sweptAt) < shortHolderIdleTimeout {
		return
	}
	p.sweptAt = time.Now()
	for key, client := range p.connections {
		if time.Since(client.usedAt) > unusedClientLifetime {
			client.Close()
			delete(p.connections, key)
		}
	}
}

func (p *holderPool) closeConnections() {
	p.mu.Lock()
	connections := p.connections
	p.connections = nil
	p.mu.Unlock()
	for _, connection := range connections {
		connection.Close()
	}
}

// callHolder calls method on server id.
func callHolder[Request, Response any](
	ctx context.Context, pool *holderPool, id string,
	method func(holder, context.Context, Request, ...grpc.CallOption) (*Response, error), request Request,
) (*Response, error) {
	key := connectionKey{id: cluster.NodeID(id)}
	if upload, isUpload := any(request).(*logpb.SubmitRequest); isUpload {
		key.index = computeConnectionIndex(upload.Stream)
	}
	target, err := pool.getHolder(key)
	if err != nil {
		return nil, err
	}
	return method(target, ctx, request)
}
