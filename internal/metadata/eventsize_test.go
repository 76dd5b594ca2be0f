package metadata_test

import (
	"context"
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
)

// BenchmarkDayOfEvents passes 20 events a second of 150,000 streams through the outbox, without waiting. It reports the
// size of etcd's file after a defragmentation, and the time of a read and of a trim. Run it with -benchtime 1x.
func BenchmarkDayOfEvents(b *testing.B) {
	const eventCount, streamCount = 20 * 86400, 150_000
	checkError := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	etcd := metadatatest.StartEtcd(b, 1)
	client, now := etcd.StartClient(b, newMember("a")), time.Now()
	outbox, broadcasts, names := startOutbox(b, client), make(map[string]string), make([]string, streamCount)
	for index := range names {
		names[index] = "user-" + rand.Text()[:10]
	}
	for writtenCount := 0; writtenCount < eventCount; writtenCount += metadata.MaxSequencedCount {
		events := make([]api.Event, metadata.MaxSequencedCount)
		for index := range events {
			stream := names[mathrand.IntN(streamCount)]
			now = now.Add(mathrand.N(100 * time.Millisecond))
			events[index] = api.Event{Type: api.EventBroadcastEnded, Stream: stream, Time: now, Broadcast: broadcasts[stream]}
			if broadcasts[stream] = ""; events[index].Broadcast == "" {
				broadcasts[stream] = rand.Text()
				events[index].Type, events[index].Broadcast = api.EventBroadcastStarted, broadcasts[stream]
			}
		}
		checkError(client.WriteOutbox(b.Context(), events))
		for entryCount, _ := outbox.GetBacklog(); entryCount < len(events); entryCount, _ = outbox.GetBacklog() {
			<-outbox.Changed
		}
		_, err := outbox.SequenceEvents(b.Context(), now)
		checkError(err)
	}
	maintenance, err := metadata.NewMaintenance(etcd.NewOptions(b, newMember("")))
	checkError(err)
	defer maintenance.Close()
	checkError(maintenance.ReclaimSpace(b.Context()))
	b.ReportMetric(float64(etcd.Members[0].Server.Backend().Size())/1e6, "MB")
	oldest, err := client.ReadEvents(b.Context(), "", 1)
	checkError(err)
	for name, call := range map[string]func(context.Context) error{
		"read": func(ctx context.Context) error {
			_, err := client.ReadEvents(ctx, oldest.Next, api.MaxPageSize)
			return err
		},
		"trim": func(ctx context.Context) error { return client.TrimEvents(ctx, now.Add(-time.Hour)) },
	} {
		const callCount = 50
		startedAt := time.Now()
		for range callCount {
			checkError(call(b.Context()))
		}
		b.ReportMetric(time.Since(startedAt).Seconds()*1000/callCount, fmt.Sprint(name, "-ms"))
	}
}
