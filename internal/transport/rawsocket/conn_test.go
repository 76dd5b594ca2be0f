package rawsocket

import (
	"context"
	"net"
	"testing"

	"golang.org/x/net/nettest"
)

func connectSockets() (dialed, accepted net.Conn, stop func(), err error) {
	listener, err := ListenTCP("127.0.0.1:0")
	if err != nil {
		return nil, nil, nil, err
	}
	defer listener.Close()
	if dialed, err = DialTCP(context.Background(), new(net.Dialer), listener.Addr().String()); err != nil {
		return nil, nil, nil, err
	}
	accepted, err = listener.Accept()
	return dialed, accepted, func() { dialed.Close(); accepted.Close() }, err
}

func TestConnMeetsTheContractOfNetConn(t *testing.T) { nettest.TestConn(t, connectSockets) }
