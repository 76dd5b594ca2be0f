package node

import (
	"testing"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/transport/peer"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

func TestMaintenanceProbeFindsAServerWithOrWithoutPeerTLS(t *testing.T) {
	for _, isPlaintext := range []bool{false, true} {
		fabric := peertest.NewFabric(cluster.Member{ID: "a"})
		serverOptions, probeOptions := fabric.NewOptions("a"), fabric.NewOptions("maintenance")
		identity, err := serverOptions.Secrets.NewClusterTLS()
		if err != nil {
			t.Fatal(err)
		}
		if probeOptions.TLS = identity; !isPlaintext {
			serverOptions.TLS = identity
		}
		server := &member{network: peer.NewNetwork(serverOptions)}
		peertest.StartService(t, server.network.Run)
		peertest.StartService(t, server.serveBootID)
		registered, _ := serverOptions.Roster.GetRoster().GetMember("a")
		for id, expected := range map[cluster.NodeID]bool{"a": true, "predecessor": false} {
			probed := cluster.Member{ID: id, PeerAddress: registered.PeerAddress}
			if actual := newMaintenanceProbe(probeOptions)(t.Context(), probed); actual != expected {
				t.Errorf("IsRunning(%q) = %t with peer-plaintext %t, expected %t", id, actual, isPlaintext, expected)
			}
		}
	}
}
