package delivery

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/timing"
	"bitlark.example/bitlark/internal/transport/httpserver"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

const packetSize = 1500

// serverLink is shared equally by the connections that are sending.
type serverLink struct {
	capacityBps int64
	senderCount atomic.Int64
}

// shapedConn is the server's end of a viewer's link. It has an unbounded send buffer, and the view
// of its progress that the kernel has of a socket.
type shapedConn struct {
	net.Conn
	remote     net.Addr
	getRateBps func() int64
	serverLink *serverLink

	mu                sync.Mutex // Guards the fields below.
	pending           []byte
	acknowledgedBytes uint64
	busyTime          time.Duration
	busySince         time.Time
}

func (c *shapedConn) RemoteAddr() net.Addr { return c.remote }

func (c *shapedConn) Write(content []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.pending) == 0 && len(content) > 0 {
		c.busySince = time.Now()
		c.serverLink.senderCount.Add(1)
		go c.sendPending()
	}
	c.pending = append(c.pending, content...)
	return len(content), nil
}

func (c *shapedConn) sendPending() {
	defer c.serverLink.senderCount.Add(-1)
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(c.pending) > 0 {
		rateBps := min(c.getRateBps(), c.serverLink.capacityBps/c.serverLink.senderCount.Load())
		burst := c.pending[:min(len(c.pending), max(packetSize, int(rateBps/8/50)))]
		c.mu.Unlock()
		time.Sleep(timing.ComputeTransferTime(len(burst), rateBps))
		c.mu.Lock()
		c.pending, c.acknowledgedBytes = c.pending[len(burst):], c.acknowledgedBytes+uint64(len(burst))
		isLast := len(c.pending) == 0
		if isLast {
			c.busyTime += time.Since(c.busySince)
		}
		c.mu.Unlock()
		_, err := c.Conn.Write(burst)
		c.mu.Lock()
		if err != nil || isLast {
			return
		}
	}
}

func (c *shapedConn) ReadSendProgress() (uint64, int, time.Duration, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.pending) == 0 {
		return c.acknowledgedBytes, 0, c.busyTime, nil
	}
	return c.acknowledgedBytes, len(c.pending), c.busyTime + time.Since(c.busySince), nil
}

func (c *shapedConn) ResetConnection() { c.Close() }

type pipeListener struct {
	connections chan net.Conn
	link        *serverLink
	closed      context.Context
	close       context.CancelFunc
}

func (l pipeListener) Addr() net.Addr { return &net.TCPAddr{} }
func (l pipeListener) Close() error   { l.close(); return nil }

func (l pipeListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.closed.Done():
		return nil, net.ErrClosed
	}
}

// shapedNetwork has a real HTTP server for each server of a fixture.
type shapedNetwork map[cluster.NodeID]pipeListener

func (f *fixture) startNetwork() shapedNetwork {
	network := shapedNetwork{}
	for id, server := range f.servers {
		listener := pipeListener{connections: make(chan net.Conn), link: &serverLink{capacityBps: server.options.Self.CapacityBps}}
		listener.closed, listener.close = context.WithCancel(context.Background())
		network[id] = listener
		peertest.StartService(f.t, func(ctx context.Context) error {
			return httpserver.Serve(ctx, listener, server.mux, httpserver.Options{Logger: server.options.Logger})
		})
	}
	return network
}

// newTransport returns the transport of the client at address 192.0.2.host.
func (n shapedNetwork) newTransport(host byte, getRateBps func() int64) *http.Transport {
	return &http.Transport{DialContext: func(_ context.Context, _, address string) (net.Conn, error) {
		clientEnd, serverEnd := net.Pipe()
		listener := n[cluster.NodeID(strings.TrimSuffix(address, ":80"))]
		select {
		case listener.connections <- &shapedConn{Conn: serverEnd, remote: &net.TCPAddr{IP: net.IP{192, 0, 2, host}, Port: 1}, getRateBps: getRateBps, serverLink: listener.link}:
			return clientEnd, nil
		case <-listener.closed.Done():
			return nil, io.ErrClosedPipe
		}
	}}
}
