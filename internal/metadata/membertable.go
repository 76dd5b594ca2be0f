package metadata

import (
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata/store"
)

// memberTable is a node's copy of store.NodePrefix. It is safe for concurrent use.
type memberTable struct {
	logger *slog.Logger
	// rosterRevision is the revision up to which the Client's roster has the changes.
	rosterRevision atomic.Int64
	// confirmedFenceID names the fence whose reported access policy the Client has applied, or is nil.
	confirmedFenceID atomic.Pointer[string]

	mu sync.Mutex // Guards the fields below.
	// events has the newest event of each key, including the deletions after snapshotRevision.
	events                     map[string]*clientv3.Event
	snapshotRevision, revision int64
	members                    map[string]cluster.Member
	leased                     map[string]bool
	changed                    chan struct{} // Closed and replaced on each change.
	// diskLosses outlasts deletions and snapshots, because a restore needs it.
	diskLosses DiskLosses
}

func (t *memberTable) ResetKeys(entries []*mvccpb.KeyValue, revision int64) {
	events := make([]*clientv3.Event, len(entries))
	for index, entry := range entries {
		events[index] = &clientv3.Event{Type: clientv3.EventTypePut, Kv: entry}
	}
	t.applyChanges(events, revision, true)
}

func (t *memberTable) ApplyEvents(events []*clientv3.Event) {
	t.applyChanges(events, events[len(events)-1].Kv.ModRevision, false)
}

func (t *memberTable) applyChanges(events []*clientv3.Event, revision int64, isSnapshot bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if isSnapshot {
		t.events, t.snapshotRevision = make(map[string]*clientv3.Event, len(events)), revision
		t.members, t.leased = make(map[string]cluster.Member), make(map[string]bool)
	}
	for _, event := range events {
		t.applyEvent(event)
	}
	close(t.changed)
	t.revision, t.changed = revision, make(chan struct{})
}

func (t *memberTable) applyEvent(event *clientv3.Event) {
	key, isPresent := string(event.Kv.Key), event.Type == clientv3.EventTypePut
	t.events[key] = event
	if id, isLease := strings.CutPrefix(key, store.LeasePrefix); isLease {
		t.leased[id] = isPresent
		return
	}
	if strings.HasPrefix(key, store.DiskLossPrefix) {
		if !isPresent {
			return
		}
		if err := t.diskLosses.addEntry(event.Kv); err != nil {
			t.logger.Error("disk loss ignored", "error", err)
		}
		return
	}
	id := strings.TrimPrefix(key, store.MemberPrefix)
	if !isPresent {
		delete(t.members, id)
		return
	}
	member, err := store.DecodeValue[cluster.Member](event.Kv.Key, event.Kv.Value)
	if err != nil {
		t.logger.Error("member record ignored", "error", err)
		return
	}
	t.members[id] = member
}

// listChanges returns the events after revision, or a snapshot with Created set. The header has the table's
// revision, which is 0 before its first snapshot. The channel is closed on the next change.
func (t *memberTable) listChanges(revision int64) (*etcdserverpb.WatchResponse, <-chan struct{}) {
	t.mu.Lock()
	defer t.mu.Unlock()
	changes := &etcdserverpb.WatchResponse{Header: &etcdserverpb.ResponseHeader{Revision: t.revision}, Created: revision < t.snapshotRevision}
	if revision >= t.revision { // A relay asks for each of its subscribers in each store.LeaseRenewalInterval.
		return changes, t.changed
	}
	for _, event := range t.events {
		if changes.Created || event.Kv.ModRevision > revision {
			changes.Events = append(changes.Events, event)
		}
	}
	return changes, t.changed
}

// listMembers also returns a channel that is closed on the next change.
func (t *memberTable) listMembers() ([]cluster.Member, <-chan struct{}) {
	t.mu.Lock()
	defer t.mu.Unlock()
	members := make([]cluster.Member, 0, len(t.members))
	for id, member := range t.members {
		member.Live = t.leased[id]
		members = append(members, member)
	}
	return members, t.changed
}

func (t *memberTable) getRevision() int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.revision
}

func (t *memberTable) countMembers() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.members)
}

func (t *memberTable) CountKeys() (keyCount int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, event := range t.events {
		if event.Type == clientv3.EventTypePut {
			keyCount++
		}
	}
	return keyCount
}
