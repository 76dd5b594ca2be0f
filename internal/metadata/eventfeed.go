package metadata

import (
	"bytes"
	"compress/flate"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/metadata/store"
)

const (
	// eventHeadKey has the feedHead. Each change of the pages modifies it, and only a restore deletes it.
	eventHeadKey = store.KeyRoot + "event-head"
	// eventPagePrefix has one eventPage for each eventsPerPage offsets. Only the last page is incomplete.
	eventPagePrefix = store.KeyRoot + "event-pages/"
	eventsPerPage   = 128
)

// EventStore keeps the event feed (journal/event-feed.md). The transaction that changes a stream also writes its events to
// an outbox. A sequencer moves the oldest of those to the end of the feed, in one transaction, which gives each its offset.
// Any number of sequencers may run. A restore empties the feed, and each cursor names its generation.
type EventStore struct{ subject }

// feedHead has the offsets of the oldest retained event and of the next event. First is a multiple of eventsPerPage.
type feedHead struct {
	First uint64 `json:"first"`
	Next  uint64 `json:"next"`
}

type eventPage struct {
	// WrittenAt is when the last event was added.
	WrittenAt time.Time `json:"written_at"`
	// Events is a JSON array of events without IDs, compressed with DEFLATE.
	Events []byte `json:"events"`
}

// compressors has *flate.Writer values, each of which allocates about 1 MB.
var compressors = sync.Pool{New: func() any {
	compressor, _ := flate.NewWriter(nil, flate.DefaultCompression) // Only an invalid level fails.
	return compressor
}}

func getEventPageKey(offset uint64) string {
	return fmt.Sprintf("%s%016x", eventPagePrefix, offset/eventsPerPage)
}

func encodeEventPage(now time.Time, events []api.Event) string {
	var compressed bytes.Buffer
	compressor := compressors.Get().(*flate.Writer)
	defer compressors.Put(compressor)
	compressor.Reset(&compressed)
	_ = json.NewEncoder(compressor).Encode(events) // The events were decoded from JSON, and a bytes.Buffer does not fail.
	_ = compressor.Close()
	return store.EncodeValue(eventPage{now.UTC(), compressed.Bytes()})
}

func decodeEventPages(entries []*mvccpb.KeyValue) (events []api.Event, err error) {
	for _, entry := range entries {
		page, err := store.DecodeValue[eventPage](entry.Key, entry.Value)
		if err != nil {
			return nil, err
		}
		var decoded []api.Event
		if err := json.NewDecoder(flate.NewReader(bytes.NewReader(page.Events))).Decode(&decoded); err != nil {
			return nil, fmt.Errorf("decode the events of etcd key %q: %w", entry.Key, err)
		}
		events = append(events, decoded...)
	}
	return events, nil
}

// eventCursor is the offset of the next event to read, in the feed of one generation.
type eventCursor struct{ generation, offset uint64 }

func (c eventCursor) String() string { return fmt.Sprintf("%012x-%d", c.generation, c.offset) }

func parseEventCursor(text string) (cursor eventCursor, err error) {
	generationText, offsetText, _ := strings.Cut(text, "-")
	cursor.generation, _ = strconv.ParseUint(generationText, 16, 48) // The comparison below detects each error.
	cursor.offset, _ = strconv.ParseUint(offsetText, 10, 63)
	if cursor.String() != text {
		return eventCursor{}, api.NewInvalidRequest("%s is %.80q, expected the value of next, an event's id, or %q",
			api.QueryAfter, text, api.CursorLatest)
	}
	return cursor, nil
}

// ReadEvents returns up to limit events that follow the cursor after, which may be "" or api.CursorLatest. It does not wait for one.
// The error is an *api.Problem if the cursor is malformed, has expired, or precedes a restore.
func (c *EventStore) ReadEvents(ctx context.Context, after string, limit int) (api.EventPage, error) {
	var cursor eventCursor
	var err error
	pageCount := uint64(limit/eventsPerPage + 2)
	reads := []clientv3.Op{clientv3.OpGet(eventHeadKey)}
	if after == "" {
		reads = append(reads, clientv3.OpGet(eventPagePrefix, clientv3.WithPrefix(), clientv3.WithLimit(int64(pageCount))))
	} else if after != api.CursorLatest {
		if cursor, err = parseEventCursor(after); err != nil {
			return api.EventPage{}, err
		}
		reads = append(reads, clientv3.OpGet(getEventPageKey(cursor.offset),
			clientv3.WithRange(getEventPageKey(cursor.offset+pageCount*eventsPerPage))))
	}
	result, err := c.etcd.CommitVerified(ctx, store.ReadAccess, reads...)
	if err != nil {
		return api.EventPage{}, fmt.Errorf("read the event feed: %w", err)
	}
	head, err := store.DecodeRead[feedHead](result.Responses[0])
	if err != nil {
		return api.EventPage{}, err
	}
	switch generation := xxh3.HashString(store.EncodeValue(c.etcd.GetPosition().Generation)) >> 16; {
	case after == api.CursorLatest:
		return api.EventPage{Events: []api.Event{}, Next: eventCursor{generation, head.Next}.String()}, nil
	case after == "":
		cursor = eventCursor{generation, head.First}
	case cursor.generation != generation || cursor.offset > head.Next:
		return api.EventPage{}, newExpiredCursorProblem(after, "is from before a restore of etcd, or from another cluster")
	case cursor.offset < head.First:
		return api.EventPage{}, newExpiredCursorProblem(after,
			fmt.Sprintf("is too old: its next %d events have been deleted", head.First-cursor.offset))
	}
	events, err := decodeEventPages(result.Responses[1].GetResponseRange().Kvs)
	if err != nil {
		return api.EventPage{}, err
	}
	page := api.EventPage{Events: []api.Event{}}
	for index := int(cursor.offset % eventsPerPage); index < len(events) && len(page.Events) < limit; index++ {
		cursor.offset++
		events[index].ID = cursor.String()
		page.Events = append(page.Events, events[index])
	}
	page.Next = cursor.String()
	return page, nil
}

func newExpiredCursorProblem(cursor, cause string) error {
	return api.NewProblem(http.StatusGone, api.ProblemCursorExpired,
		"cursor %q %s; get a new one with %s=%s, and then list the live streams again",
		cursor, cause, api.QueryAfter, api.CursorLatest)
}

// WatchEventFeed calls observeChange after the feed has changed, until ctx ends.
func (c *EventStore) WatchEventFeed(ctx context.Context, observeChange func()) {
	store.FollowValues(ctx, c.etcd, eventHeadKey, func(map[string]feedHead) { observeChange() })
}

// buildEventDeletions returns the writes by which a restore empties the feed.
func buildEventDeletions() (writes []clientv3.Op) {
	for _, prefix := range []string{outboxPrefix, eventHeadKey, eventPagePrefix, webhookPrefix} {
		writes = append(writes, clientv3.OpDelete(prefix, clientv3.WithPrefix()))
	}
	return writes
}
