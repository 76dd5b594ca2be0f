package metadata

import (
	"fmt"
	"math/rand/v2"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/metadata/store"
)

// outboxPrefix has the events that are not yet in the feed, under random keys. Their order is that of the keys' revisions.
const outboxPrefix = store.KeyRoot + "event-outbox/"

// AnnouncedBroadcast is the broadcast whose start has an event, and whose end has none yet.
type AnnouncedBroadcast struct {
	ID string `json:"id,omitempty"`
	// StartedAtMillis is the Unix time of the start's event.
	StartedAtMillis int64 `json:"at"`
}

// buildOutboxWrites returns the writes of events of stream. They must share the conditions of the change that the events describe.
func buildOutboxWrites(now time.Time, stream string, events ...api.Event) []clientv3.Op {
	if len(events) == 0 {
		return nil
	}
	for index := range events {
		events[index].Stream, events[index].Time = stream, now.Truncate(time.Millisecond).UTC()
	}
	return []clientv3.Op{clientv3.OpPut(fmt.Sprintf("%s%016x", outboxPrefix, rand.Uint64()), store.EncodeValue(events))}
}

// announceChanges returns the events of a swap to r, and updates r.Announced to match them.
func (r *StreamRecord) announceChanges(now time.Time, failoverReason string) (events []api.Event) {
	isLive, reason := r.GetLocation().Live && !r.Retired, ""
	// A forced failover clears BroadcastID, but the stream stays live until its timeout or its next broadcast.
	if isLive && r.Announced.StartedAtMillis != 0 && r.BroadcastID != "" && r.BroadcastID != r.Announced.ID {
		reason = api.EventReasonReplacement
	}
	if !isLive || reason != "" {
		events, r.Announced = r.Announced.listEndEvents(reason), AnnouncedBroadcast{}
	}
	if isLive && r.Announced.StartedAtMillis == 0 {
		r.Announced = AnnouncedBroadcast{r.BroadcastID, now.UnixMilli()}
		events = append(events, api.Event{Type: api.EventBroadcastStarted, Broadcast: r.BroadcastID, Reason: reason})
	} else if isLive && failoverReason != "" {
		events = append(events, api.Event{
			Type: api.EventFailover, Broadcast: r.Announced.ID, Reason: failoverReason, Owner: string(r.Owner.ID), Backup: string(r.Backup.ID),
		})
	}
	return events
}

// listEndEvents returns nil for the zero AnnouncedBroadcast.
func (a AnnouncedBroadcast) listEndEvents(reason string) []api.Event {
	if a.StartedAtMillis == 0 {
		return nil
	}
	return []api.Event{{Type: api.EventBroadcastEnded, Broadcast: a.ID, Reason: reason}}
}
