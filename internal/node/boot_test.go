package node

import (
	"context"
	"net"
	"syscall"
	"testing"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

func TestRefusedConnectionDoesNotProveThatAServerHasStopped(t *testing.T) {
	options := peertest.NewFabric().NewOptions("a")
	options.Dial = func(context.Context, string) (net.Conn, error) { return nil, syscall.ECONNREFUSED }
	if newStopProbe(options)(t.Context(), cluster.Member{ID: "a", BootID: 7, PeerAddress: "a.invalid:7070"}) {
		t.Error("HasStopped = true, although a firewall may have refused the connection")
	}
}
