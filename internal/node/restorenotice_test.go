package node

import (
	"context"
	"errors"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
	"bitlark.example/bitlark/internal/peer"
	"bitlark.example/bitlark/internal/peer/peertest"
	"bitlark.example/bitlark/internal/testwait"
)

func TestRestoreNoticeStopsOnlyAnOutdatedNodeWithoutEtcd(t *testing.T) {
	t.Parallel()
	etcd := metadatatest.StartEtcd(t, 1)
	options := etcd.NewOptions(t, cluster.Member{ID: "receiver"})
	connected := metadatatest.StartClient(t, options)
	testwait.WaitUntil(t, time.Minute, func() error {
		if connected.GetLastContact().IsZero() {
			return errors.New("etcd has confirmed no lease renewal")
		}
		return nil
	})
	options.Position.Generation.NumberFloor = 5
	disconnected, err := metadata.NewClient(options)
	if err != nil {
		t.Fatal(err)
	}
	for name, test := range map[string]struct {
		client      *metadata.Client
		floor       uint64
		expectsStop bool
	}{"without etcd": {disconnected, 6, true}, "same generation": {disconnected, 5, false}, "with etcd": {connected, 6, false}} {
		t.Run(name, func(t *testing.T) {
			fabric, guard := peertest.NewFabric(cluster.Member{ID: "sender"}, cluster.Member{ID: "receiver"}), newGenerationGuard(test.client)
			sender := &member{dialMember: fabric.NewOptions("sender").DialMember}
			receiver := &member{metadata: test.client, network: peer.NewNetwork(fabric.NewOptions("receiver"))}
			peertest.StartService(t, receiver.network.Run)
			peertest.StartService(t, func(ctx context.Context) error { return receiver.receiveRestoreNotices(ctx, guard) })
			target, _ := fabric.Roster.GetMember("receiver")
			if err := sender.sendRestoreNotice(t.Context(), target, test.floor); err != nil {
				t.Fatal(err)
			}
			if actual := len(guard.laterFloors) > 0; actual != test.expectsStop {
				t.Errorf("the node stops = %v, expected %v", actual, test.expectsStop)
			}
		})
	}
}
