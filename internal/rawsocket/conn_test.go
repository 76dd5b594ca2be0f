package rawsocket

import (
	"net"
	"testing"

	"golang.org/x/net/nettest"
)

func TestConnMeetsTheContractOfNetConn(t *testing.T) {
	nettest.TestConn(t, func() (dialed, accepted net.Conn, stop func(), err error) {
		listener, err := ListenTCP("127.0.0.1:0")
		if err != nil {
			return nil, nil, nil, err
		}
		defer listener.Close()
		if dialed, err = DialTCP(t.Context(), new(net.Dialer), listener.Addr().String()); err != nil {
			return nil, nil, nil, err
		}
		accepted, err = listener.Accept()
		return dialed, accepted, func() { dialed.Close(); accepted.Close() }, err
	})
}
