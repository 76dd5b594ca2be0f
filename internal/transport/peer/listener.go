package peer

import (
	"context"
	"net"
	"sync"
)

// protocolListener is the net.Listener of one protocol on the shared port.
type protocolListener struct {
	address     net.Addr
	connections chan *Conn
	closed      chan struct{}
	closeOnce   sync.Once
}

func newProtocolListener(address net.Addr) *protocolListener {
	return &protocolListener{address: address, connections: make(chan *Conn), closed: make(chan struct{})}
}

func (l *protocolListener) deliverConnection(ctx context.Context, connection *Conn) error {
	select {
	case l.connections <- connection:
		return nil
	case <-l.closed:
		return net.ErrClosed
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (l *protocolListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *protocolListener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return nil
}

func (l *protocolListener) Addr() net.Addr { return l.address }
