package wire

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement/directory/directorypb"
	"bitlark.example/bitlark/internal/transport/peer"
)

// Protocol is the peer protocol of the directory's gRPC service.
const Protocol = "directory"

// WindowBytes is the flow control window of the service. With a dynamic window, gRPC answers nearly
// every report with a ping to measure the path, which triples the packets.
const WindowBytes = 1 << 20

// HeartbeatInterval separates the heartbeats of a directory node on a report session. A server
// that misses three stops reporting, so one that can send but not receive gets no viewers.
const HeartbeatInterval = 400 * time.Millisecond

// Pool keeps one connection to each directory node in use. It is safe for concurrent use.
type Pool struct {
	network *peer.Network

	mutex       sync.Mutex
	connections map[cluster.NodeID]pooledConnection // Nil after Close.
}

type pooledConnection struct {
	*grpc.ClientConn
	bootID cluster.BootID
}

// NewPool returns an empty Pool. The caller must call Close.
func NewPool(network *peer.Network) *Pool {
	return &Pool{network: network, connections: make(map[cluster.NodeID]pooledConnection)}
}

// GetClient returns a client of directory. A restarted node gets a new connection, which does not
// wait for the reconnection backoff of the old one.
func (p *Pool) GetClient(directory cluster.Member) (directorypb.DirectoryClient, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.connections == nil {
		return nil, errors.New("directory connection pool is closed")
	}
	pooled, found := p.connections[directory.ID]
	if !found || pooled.bootID != directory.BootID {
		connection, err := p.network.DialGRPC(directory.ID, Protocol,
			grpc.WithStaticStreamWindowSize(WindowBytes), grpc.WithStaticConnWindowSize(WindowBytes))
		if err != nil {
			return nil, fmt.Errorf("connect to directory node %q: %w", directory.ID, err)
		}
		if found {
			pooled.Close()
		}
		pooled = pooledConnection{connection, directory.BootID}
		p.connections[directory.ID] = pooled
	}
	return directorypb.NewDirectoryClient(pooled), nil
}

// Close closes all connections.
func (p *Pool) Close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, connection := range p.connections {
		connection.Close()
	}
	p.connections = nil
}
