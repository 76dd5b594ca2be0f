// Package rawsocket reads and writes TCP sockets without telling Go's scheduler about the system
// calls, which never block. An ordinary call wakes the runtime's monitor thread after each idle
// period, and that costs more than the call (journal/delivery-cost.md).
package rawsocket

import (
	"context"
	"net"
	"syscall"
)

// Conn is a *net.TCPConn with cheaper Read and Write.
type Conn struct {
	*net.TCPConn
	raw syscall.RawConn
}

func newConn(socket net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	tcpSocket := socket.(*net.TCPConn)
	raw, _ := tcpSocket.SyscallConn() // It fails only for a nil socket.
	return &Conn{tcpSocket, raw}, nil
}

// UnwrapConn returns the connection below a wrapper such as *tls.Conn, or socket itself.
func UnwrapConn(socket net.Conn) net.Conn {
	if wrapper, isWrapper := socket.(interface{ NetConn() net.Conn }); isWrapper {
		return wrapper.NetConn()
	}
	return socket
}

// DialTCP returns a *Conn.
func DialTCP(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) {
	return newConn(dialer.DialContext(ctx, "tcp", address))
}

type listener struct{ *net.TCPListener }

func (l listener) Accept() (net.Conn, error) { return newConn(l.TCPListener.Accept()) }

// ListenTCP returns a listener whose connections have type *Conn. They send no keep-alive probes,
// so each protocol needs its own timeouts.
func ListenTCP(address string) (net.Listener, error) {
	config := net.ListenConfig{KeepAlive: -1}
	config.SetMultipathTCP(false) // MPTCP sockets reject TCP socket options.
	tcpListener, err := config.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	return listener{tcpListener.(*net.TCPListener)}, nil
}
