package realnet

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/replica"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/transport/credentials"
	"bitlark.example/bitlark/internal/transport/peer"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

const (
	firstCopyRoundTrip = 150 * time.Millisecond
	// firstCopyIdleTime covers the warm-up, and several retransmission timeouts without traffic after it.
	firstCopyIdleTime = 6 * time.Second
)

// BenchmarkFirstCopy measures the start of a replica on real TCP, at 1 Gbit/s and firstCopyRoundTrip
// from its origin. It needs root. Run it with -benchtime 1x.
func BenchmarkFirstCopy(b *testing.B) {
	for _, congestionControl := range []string{"cubic", "bbr"} {
		for _, segmentCount := range []int{1, 3} {
			for _, isGateway := range []bool{false, true} {
				b.Run(fmt.Sprintf("%s/segments=%d/gateway=%t", congestionControl, segmentCount, isGateway), func(b *testing.B) {
					var total time.Duration
					for range b.N {
						origin, subscriber := startHubs(b, congestionControl, isGateway)
						total += measureFirstCopy(b, origin, subscriber, segmentCount)
					}
					b.ReportMetric(float64(total)/float64(b.N), "ns/op")
				})
			}
		}
	}
}

func requireSuccess(b *testing.B, err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

func startHubs(b *testing.B, congestionControl string, isGateway bool) (origin, subscriber *replica.Hub) {
	network, err := NewNetwork(Options{
		RoundTrip: firstCopyRoundTrip, ClientRateBps: 1e9, CongestionControl: congestionControl, BurstPackets: MaxBurstPackets, InitialWindow: 32})
	requireSuccess(b, err)
	b.Cleanup(func() { network.Close() })
	host, err := network.AddHost(0)
	requireSuccess(b, err)
	requireSuccess(b, network.Clients.SetParameters(map[string]string{"ipv4/tcp_rmem": "4096 131072 16777216"}))
	roster := cluster.NewRoster([]cluster.Member{
		{ID: "origin", Role: cluster.RoleServer, Region: "west", Live: true, PeerAddress: host.FormatAddress(7000)},
		// A draining server is no gateway.
		{ID: "subscriber", Role: cluster.RoleServer, Region: "east", Live: true, PeerAddress: clientAddress + ":7000", Draining: !isGateway},
	})
	startHub := func(id cluster.NodeID, namespace *Namespace) *replica.Hub {
		member, _ := roster.GetMember(id)
		listener, err := namespace.Listen(member.PeerAddress)
		requireSuccess(b, err)
		peers := peer.NewNetwork(peer.Options{Self: id, Roster: roster, Secrets: credentials.Secrets{[]byte("benchmark secret")},
			Listener: listener, Dial: namespace.Dial, Logger: slog.New(slog.DiscardHandler)})
		hub := replica.New(replica.Options{Self: id, Network: peers, Roster: roster, Locator: fixedLocator{}, ChargeEgress: func(int) {}})
		peertest.StartService(b, peers.Run)
		peertest.StartService(b, hub.Run)
		return hub
	}
	return startHub("origin", host.Namespace), startHub("subscriber", network.Clients)
}

type fixedLocator struct{}

func (fixedLocator) LocateStream(_ context.Context, key cluster.ReplicaKey) (cluster.StreamLocation, []cluster.NodeID, error) {
	stream := string(key)
	return cluster.StreamLocation{Stream: stream, Epoch: 1, Owner: "origin", BitrateBps: 6e6, Live: true}, nil, nil
}

func measureFirstCopy(b *testing.B, origin, subscriber *replica.Hub, segmentCount int) time.Duration {
	location, _, _ := fixedLocator{}.LocateStream(b.Context(), "alpha")
	body := make([]byte, 1_500_000)
	for number := uint64(1); number <= uint64(firstCopyIdleTime/time.Second); number++ {
		info := segment.Info{Number: number, PreviousNumber: number - 1, Size: len(body), Digest: sha256.Sum256(body)}
		origin.PublishSegment(location, &segment.Segment{Info: info, SavedAt: time.Now(), Body: body})
		time.Sleep(time.Second)
		origin.PublishProof(location, segment.Proof{NewestNumber: number, ValidAt: time.Now()})
	}
	startedAt := time.Now()
	copied, err := subscriber.AcquireReplica(b.Context(), location.GetReplicaKey())
	requireSuccess(b, err)
	if segmentCount > 1 {
		copied.PrefetchPredecessors()
	}
	// Snapshot.Changed does not signal a segment below the newest.
	for ; len(copied.GetSnapshot().Segments) < segmentCount; time.Sleep(time.Millisecond) {
		if time.Since(startedAt) > 10*time.Second {
			b.Fatalf("replica has %d segments after 10 s, expected %d", len(copied.GetSnapshot().Segments), segmentCount)
		}
	}
	return time.Since(startedAt)
}
