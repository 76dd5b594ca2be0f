package e2e

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/store"
)

// BenchmarkEventCost offers the swaps of broadcast starts at a fixed rate for 10 s, with and without events. It has one
// etcd member's share of a full-scale fleet, and no ingest services. Run it with -benchtime 1x.
func BenchmarkEventCost(b *testing.B) {
	for _, rate := range []int{20, 3000} {
		for _, hasEvents := range []bool{false, true} {
			b.Run(fmt.Sprintf("rate=%d/events=%v", rate, hasEvents), func(b *testing.B) { measureEventCost(startEmbeddedFleet(b), rate, hasEvents) })
		}
	}
}

func measureEventCost(f *embeddedFleet, swapsPerSecond int, hasEvents bool) {
	const serverCount, directoryCount, seconds = 240, 9, 10
	ctx := f.b.Context()
	members := append(listEmbeddedMembers(cluster.RoleDirectory, "fleet", directoryCount), listEmbeddedMembers(cluster.RoleServer, "fleet", serverCount)...)
	var clients []*metadata.Client
	var holders []metadata.Holder
	for _, member := range members {
		client, _ := f.startClient(ctx, member)
		clients, holders = append(clients, client), append(holders, metadata.Holder{ID: member.ID, BootID: member.BootID})
		if member.Role == cluster.RoleDirectory {
			f.startFeed(ctx, member, client)
			f.startService(ctx, func(ctx context.Context) error {
				return client.WatchStreams(ctx, &takeoverObserver{moved: make(map[string]bool)})
			})
		}
	}
	f.waitForRosters(clients, members)
	time.Sleep(2 * store.FencingDelay)
	var latencies eventLog[time.Duration]
	f.measureEtcd(func() {
		var swaps sync.WaitGroup
		startedAt := time.Now()
		for index := range seconds * swapsPerSecond {
			dueAt, owner := startedAt.Add(time.Duration(index)*time.Second/time.Duration(swapsPerSecond)), directoryCount+index%serverCount
			time.Sleep(time.Until(dueAt))
			swaps.Go(func() {
				record := metadata.StreamRecord{
					Stream: fmt.Sprint("stream-", index), Epoch: 1, Owner: holders[owner], Backup: holders[owner-1],
					Live: true, BroadcastID: rand.Text(), AwaitsSegment: !hasEvents,
					VoterConfiguration: metadata.VoterConfiguration{
						Voters: holders[owner-8 : owner-1],
					},
				}
				if _, swapped, err := clients[owner].SwapStream(ctx, record, metadata.SwapOptions{}); err == nil && swapped {
					latencies.appendEvent(time.Since(dueAt))
				}
			})
		}
		swaps.Wait()
		if hasEvents {
			f.waitForEventCount(clients[0], len(latencies.listEvents()))
		}
	})
	sorted := slices.Sorted(slices.Values(latencies.listEvents()))
	if len(sorted) != seconds*swapsPerSecond {
		f.b.Fatalf("%d swaps have succeeded, expected %d", len(sorted), seconds*swapsPerSecond)
	}
	f.b.ReportMetric(sorted[len(sorted)/2].Seconds()*1000, "p50-ms")
	f.b.ReportMetric(sorted[len(sorted)*99/100].Seconds()*1000, "p99-ms")
}
