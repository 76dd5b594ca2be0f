package metadata_test

import (
	"context"
	"fmt"
	"net"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
	"bitlark.example/bitlark/internal/testkit/testwait"
	"bitlark.example/bitlark/internal/transport/peer"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

const relayTestTimeout = 30 * time.Second

type largeFleet struct {
	t      *testing.T
	etcd   *metadatatest.Etcd
	fabric *peertest.Fabric
	// direct uses no relay, like a node of an earlier release.
	direct      *metadata.Client
	subscribers []*metadata.Client
	stopRelay   func()
}

// startLargeFleet starts the node "relay" and two subscribers. wrapConn may be nil.
func startLargeFleet(t *testing.T, wrapConn func(from, to cluster.NodeID, connection net.Conn) net.Conn) *largeFleet {
	f := &largeFleet{t: t, etcd: metadatatest.StartEtcd(t, 1), fabric: peertest.NewFabric()}
	f.fabric.WrapConn, f.direct = wrapConn, f.etcd.StartClient(t, newMember("direct"))
	if err := f.direct.RegisterLargeFleet(t.Context()); err != nil {
		t.Fatal(err)
	}
	_, f.stopRelay = f.startNode("relay")
	for _, id := range []cluster.NodeID{"a", "b"} {
		subscriber, _ := f.startNode(id)
		f.subscribers = append(f.subscribers, subscriber)
	}
	return f
}

func (f *largeFleet) startNode(id cluster.NodeID) (client *metadata.Client, stop func()) {
	options, peerOptions := f.etcd.NewOptions(f.t, newMember(id)), f.fabric.NewOptions(id)
	options.Self.PeerAddress, options.DialMember = string(id), peerOptions.DialMember
	client, err := metadata.NewClient(options)
	if err != nil {
		f.t.Fatal(err)
	}
	stop = peertest.StartService(f.t, func(ctx context.Context) error {
		var group errgroup.Group
		network := peer.NewNetwork(peerOptions)
		group.Go(func() error { return network.Run(ctx) })
		group.Go(func() error { return client.Run(ctx) })
		group.Go(func() error { return client.ServeRelay(ctx, network.Listen(metadata.RelayProtocol)) })
		return group.Wait()
	})
	f.waitForMember(id, true, client)
	return client, stop
}

func (f *largeFleet) waitForMember(id cluster.NodeID, expected bool, clients ...*metadata.Client) {
	f.t.Helper()
	for index, client := range clients {
		testwait.WaitUntil(f.t, relayTestTimeout, func() error {
			if _, actual := client.GetRoster().GetMember(id); actual != expected {
				return fmt.Errorf("roster %d has member %q = %v, expected %v", index, id, actual, expected)
			}
			return nil
		})
	}
}

func (f *largeFleet) waitForSubscriptions(expectedCount int) {
	f.t.Helper()
	testwait.WaitUntil(f.t, relayTestTimeout, func() error {
		actualCount := 0
		for _, client := range f.subscribers {
			if client.IsSubscribed() {
				actualCount++
			}
		}
		if actualCount != expectedCount {
			return fmt.Errorf("%d nodes use a relay, expected %d", actualCount, expectedCount)
		}
		return nil
	})
}

func TestSubscribersFollowMembershipAndReplaceStoppedRelay(t *testing.T) {
	t.Parallel()
	f := startLargeFleet(t, nil)
	for round, subscriptionCount := range []int{2, 1} {
		removed, added := cluster.NodeID(fmt.Sprint("stopped-", round)), cluster.NodeID(fmt.Sprint("added-", round))
		f.waitForSubscriptions(subscriptionCount)
		f.waitForMember(removed, true, f.subscribers...)
		if err := f.direct.RemoveMember(t.Context(), removed); err != nil {
			t.Fatal(err)
		}
		f.waitForMember(removed, false, f.subscribers...)
		f.stopRelay()
		f.etcd.StartClient(t, newMember(added))
		f.waitForMember(added, true, f.subscribers...)
	}
}

// discardingConn loses all that is written to it.
type discardingConn struct{ net.Conn }

func (discardingConn) Write(data []byte) (int, error) { return len(data), nil }

func TestStartingNodeReplacesSilentRelay(t *testing.T) {
	t.Parallel()
	f := startLargeFleet(t, func(_, to cluster.NodeID, connection net.Conn) net.Conn {
		if to == "relay" {
			return discardingConn{connection}
		}
		return connection
	})
	f.waitForSubscriptions(1)
}

func TestSubscribersWatchFencedEtcd(t *testing.T) {
	t.Parallel()
	f := startLargeFleet(t, nil)
	f.waitForSubscriptions(2)
	f.direct.RequireCheckpoint(metadata.Checkpoint{Writer: metadata.Writer{ID: 99}, Revision: 1000})
	f.waitForSubscriptions(0)
	f.startNode("added")
	f.waitForMember("added", true, f.subscribers...)
}
