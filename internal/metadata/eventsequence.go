package metadata

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/metadata/store"
	"bitlark.example/bitlark/internal/notify"
)

const (
	// EventRetention is the least time for which the feed keeps an event, unless maxEventCount later ones follow it.
	EventRetention = 24 * time.Hour
	// maxEventCount keeps the feed below about 1 GB of etcd's quota of 8 GB.
	maxEventCount = 1 << 24
	// MaxSequencedCount is the number of outbox entries in one transaction. etcd subtracts the operations of each enclosing
	// transaction from its limit of 128, so the deletions are nested in groups of deletionGroupSize.
	MaxSequencedCount = 1024
	deletionGroupSize = 64
	// trimmedPageCount is the number of pages that one transaction of TrimEvents reads.
	trimmedPageCount = 32
)

// Outbox is one sequencer's copy of the events that are not yet in the feed.
type Outbox struct {
	subject
	// Changed receives a signal after each change.
	Changed chan struct{}

	mu sync.Mutex // Guards entries.
	// entries ascend by revision and key. Each sequencer deletes a prefix of that order, so
	// while the first entry exists in etcd, all later ones do.
	entries []*mvccpb.KeyValue
}

// NewOutbox returns an empty Outbox. The caller must call FollowChanges.
func (c *EventStore) NewOutbox() *Outbox {
	return &Outbox{subject: c.subject, Changed: make(chan struct{}, 1)}
}

// FollowChanges keeps o current until ctx ends.
func (o *Outbox) FollowChanges(ctx context.Context) { o.etcd.FollowPrefix(ctx, outboxPrefix, o, nil) }

// ResetKeys implements store.PrefixObserver.
func (o *Outbox) ResetKeys(entries []*mvccpb.KeyValue, _ int64) {
	o.updateEntries(entries, func(*mvccpb.KeyValue) bool { return true })
}

// ApplyEvents implements store.PrefixObserver.
func (o *Outbox) ApplyEvents(changes []*clientv3.Event) {
	var added []*mvccpb.KeyValue
	deletedKeys := make(map[string]bool)
	for _, change := range changes {
		if change.Type == clientv3.EventTypePut {
			added = append(added, change.Kv)
		} else {
			deletedKeys[string(change.Kv.Key)] = true
		}
	}
	isDeleted := func(entry *mvccpb.KeyValue) bool { return deletedKeys[string(entry.Key)] }
	o.updateEntries(slices.DeleteFunc(added, isDeleted), isDeleted)
}

// updateEntries removes the first entries for which isDeleted holds. added has whole revisions, which follow all earlier entries.
func (o *Outbox) updateEntries(added []*mvccpb.KeyValue, isDeleted func(*mvccpb.KeyValue) bool) {
	slices.SortFunc(added, compareOutboxEntries)
	o.mu.Lock()
	defer o.mu.Unlock()
	for len(o.entries) > 0 && isDeleted(o.entries[0]) {
		o.entries[0], o.entries = nil, o.entries[1:]
	}
	o.entries = append(o.entries, added...)
	notify.SendSignal(o.Changed)
}

func compareOutboxEntries(a, b *mvccpb.KeyValue) int {
	return cmp.Or(cmp.Compare(a.ModRevision, b.ModRevision), bytes.Compare(a.Key, b.Key))
}

// GetBacklog returns the number of entries, and a value that identifies the oldest, or "".
func (o *Outbox) GetBacklog() (entryCount int, oldestKey string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.entries) == 0 {
		return 0, ""
	}
	return len(o.entries), string(o.entries[0].Key)
}

// SequenceEvents moves up to MaxSequencedCount of the oldest entries to the feed. It returns the number of their events,
// or 0 if another sequencer, or another copy of its own transaction, has changed the feed first.
func (o *Outbox) SequenceEvents(ctx context.Context, now time.Time) (eventCount int, err error) {
	o.mu.Lock()
	entries := slices.Clone(o.entries[:min(len(o.entries), MaxSequencedCount)])
	o.mu.Unlock()
	if len(entries) == 0 {
		return 0, nil
	}
	current, err := o.etcd.ReadBatched(ctx, eventHeadKey)
	if err != nil {
		return 0, fmt.Errorf("read the head of the event feed: %w", err)
	}
	head, err := store.DecodeRead[feedHead](current[eventHeadKey])
	if err != nil {
		return 0, err
	}
	pageOffset := head.Next - head.Next%eventsPerPage
	events, err := o.readPage(ctx, pageOffset, head.Next)
	if err != nil {
		return 0, err
	}
	var writes []clientv3.Op
	for group := range slices.Chunk(entries, deletionGroupSize) {
		deletions := make([]clientv3.Op, len(group))
		for index, entry := range group {
			decoded, err := store.DecodeValue[[]api.Event](entry.Key, entry.Value)
			if err != nil {
				return 0, err
			}
			events, eventCount, deletions[index] = append(events, decoded...), eventCount+len(decoded), clientv3.OpDelete(string(entry.Key))
		}
		writes = append(writes, clientv3.OpTxn(nil, deletions, nil))
	}
	for page := range slices.Chunk(events, eventsPerPage) {
		writes, pageOffset = append(writes, clientv3.OpPut(getEventPageKey(pageOffset), encodeEventPage(now, page))), pageOffset+eventsPerPage
	}
	head.Next += uint64(eventCount)
	conditions := append(current.CompareUnchanged(), store.CompareRevision(string(entries[0].Key), entries[0].ModRevision))
	result, err := o.etcd.CommitVerified(ctx, store.WriteAccess,
		clientv3.OpTxn(conditions, append(writes, clientv3.OpPut(eventHeadKey, store.EncodeValue(head))), nil))
	if getCommitRevision(result, err) == 0 {
		return 0, err
	}
	o.updateEntries(nil, func(entry *mvccpb.KeyValue) bool { return compareOutboxEntries(entry, entries[len(entries)-1]) <= 0 })
	return eventCount, nil
}

// readPage returns the events of the page at pageOffset, which had those below nextOffset before the call.
func (o *Outbox) readPage(ctx context.Context, pageOffset, nextOffset uint64) ([]api.Event, error) {
	if pageOffset == nextOffset {
		return nil, nil
	}
	key := getEventPageKey(pageOffset)
	reads, err := o.etcd.ReadBatched(ctx, key)
	if err != nil {
		return nil, fmt.Errorf("read the last page of the event feed: %w", err)
	}
	return decodeEventPages(reads[key].GetResponseRange().Kvs)
}

// TrimEvents deletes the complete pages that are older than EventRetention at now, and those beyond maxEventCount.
// The next call deletes what a concurrent change of the feed has left.
func (c *EventStore) TrimEvents(ctx context.Context, now time.Time) error {
	for {
		result, err := c.etcd.CommitVerified(ctx, store.ReadAccess,
			clientv3.OpGet(eventHeadKey), clientv3.OpGet(eventPagePrefix, clientv3.WithPrefix(), clientv3.WithLimit(trimmedPageCount)))
		if err != nil {
			return fmt.Errorf("read the oldest events: %w", err)
		}
		head, err := store.DecodeRead[feedHead](result.Responses[0])
		if err != nil {
			return err
		}
		var writes []clientv3.Op
		for _, entry := range result.Responses[1].GetResponseRange().Kvs {
			page, err := store.DecodeValue[eventPage](entry.Key, entry.Value)
			if err != nil {
				return err
			}
			pageEnd := head.First + eventsPerPage
			if pageEnd > head.Next || now.Sub(page.WrittenAt) <= EventRetention && head.Next-pageEnd < maxEventCount {
				break
			}
			writes, head.First = append(writes, clientv3.OpDelete(string(entry.Key))), pageEnd
		}
		if len(writes) == 0 {
			return nil
		}
		result, err = c.etcd.CommitVerified(ctx, store.WriteAccess,
			store.NewConditionalWrite(eventHeadKey, store.GetModRevision(result.Responses[0]),
				append(writes, clientv3.OpPut(eventHeadKey, store.EncodeValue(head)))...))
		if getCommitRevision(result, err) == 0 {
			return err
		}
	}
}
