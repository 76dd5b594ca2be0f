package linksim

import (
	"context"
	"net"
	"syscall"

	"bitlark.example/bitlark/internal/transport/rawsocket"
)

// DialTCP is the default of Options.DialSocket. It returns a *rawsocket.Conn.
func DialTCP(ctx context.Context, address string) (net.Conn, error) {
	control := func(_, _ string, socket syscall.RawConn) error { return socket.Control(tuneSocket) }
	return rawsocket.DialTCP(ctx, &net.Dialer{KeepAlive: -1, Control: control}, address)
}

func listenTCP(address string) (net.Listener, error) {
	listener, err := rawsocket.ListenTCP(address)
	if err != nil {
		return nil, err
	}
	// listen(2) resets TCP_QUICKACK, so the options follow it. Both calls fail only after Close.
	socket, _ := listener.(syscall.Conn).SyscallConn()
	_ = socket.Control(tuneSocket)
	return listener, nil
}
