package peer_test

import (
	"context"
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/transport/peer"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

func TestUnsentLimitAppliesToBothEndsOfItsProtocolOnly(t *testing.T) {
	const maxBytes = 123456
	fabric := newFabric()
	networks := make(map[cluster.NodeID]*peer.Network)
	addresses := make(map[cluster.NodeID]string)
	for _, id := range []cluster.NodeID{"a", "b"} {
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		options := fabric.NewOptions(id)
		options.Listener, addresses[id] = listener, listener.Addr().String()
		options.Dial = func(ctx context.Context, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", addresses["b"])
		}
		networks[id] = peer.NewNetwork(options)
		networks[id].LimitUnsentBytes("limited", maxBytes)
		peertest.StartService(t, networks[id].Run)
	}
	for protocol, expected := range map[string]int{"limited": maxBytes, "other": 0} {
		dialed, err := networks["a"].Dial(t.Context(), "b", protocol)
		if err != nil {
			t.Fatal(err)
		}
		accepted, err := networks["b"].Listen(protocol).Accept()
		if err != nil {
			t.Fatal(err)
		}
		for end, connection := range map[string]net.Conn{"dialed": dialed, "accepted": accepted} {
			var actual int
			socket, _ := connection.(*peer.Conn).Conn.(*net.TCPConn).SyscallConn()
			_ = socket.Control(func(descriptor uintptr) {
				actual, err = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT)
			})
			if err != nil || actual != expected {
				t.Errorf("TCP_NOTSENT_LOWAT of the %s connection of protocol %q = %d, %v, expected %d", end, protocol, actual, err, expected)
			}
			connection.Close()
		}
	}
}
