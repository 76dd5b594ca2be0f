package store

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/timing"
)

const (
	minListPageSize = 2000
	// maxListPageCount bounds the pages after the first. etcd counts all remaining keys for each page, so a
	// constant page size would cost quadratic time.
	maxListPageCount = 16
)

// PrefixObserver receives the contents of a key prefix from one goroutine.
type PrefixObserver interface {
	// ResetKeys replaces everything that the observer knows.
	ResetKeys(entries []*mvccpb.KeyValue, revision int64)
	ApplyEvents(events []*clientv3.Event)
}

// smallObserver is a PrefixObserver of few keys, which change rarely.
type smallObserver interface{ CountKeys() int }

// exactObserver is a PrefixObserver that must not keep the keys of a lost history. A watch can be ahead of the node's
// position, so the node may not detect that loss.
type exactObserver interface{ ListsAfterColdStart() }

// fleetObserver is a PrefixObserver of keys that every node both writes and follows.
type fleetObserver interface {
	// GetWatchPause returns how long the watch stays closed after each message. etcd then sends the events
	// of that time in one message.
	GetWatchPause() time.Duration
	FollowRelay(ctx context.Context, revision int64) int64
}

func getWatchPause(observer PrefixObserver) time.Duration {
	if fleet, isFleet := observer.(fleetObserver); isFleet {
		return fleet.GetWatchPause()
	}
	return 0
}

// FollowPrefix lists and then watches prefix until ctx ends. It resumes on another member when
// the preferred one changes, and lists again if its revision has been compacted. barrier, if not
// nil, learns each revision that observer has seen.
//
// A fenced etcd knows less than observer does, so the watch continues at the fence without a list.
func (c *Conn) FollowPrefix(ctx context.Context, prefix string, observer PrefixObserver, barrier *WatchBarrier) {
	var revision int64
	hasState := false
	_, isExact := observer.(exactObserver)
	var listedMinimum atomic.Uint64 // The ColdStartMinimum before the last list.
	isListOutdated := func() bool {
		known := c.GetHistory()
		return isExact && known.Loss == nil && known.ColdStartMinimum != listedMinimum.Load()
	}
	for fenceID := c.GetFenceID(); ; {
		if fleet, isFleet := observer.(fleetObserver); isFleet {
			revision = fleet.FollowRelay(ctx, revision)
		}
		if current := c.GetHistory().Fence; current.ID != fenceID && revision != 0 {
			fenceID, revision = current.ID, current.Revision
		}
		var err error
		hasState = hasState || revision != 0
		if revision == 0 || isListOutdated() {
			listedMinimum.Store(c.GetHistory().ColdStartMinimum)
			barrier.resetRevision()
			revision, err = c.loadPrefix(ctx, prefix, observer, hasState)
		} else if small, isSmall := observer.(smallObserver); isSmall {
			revision = c.SkipUnchangedRevisions(ctx, prefix, revision, small.CountKeys())
		}
		if err == nil {
			hasState = true
			watchedFenceID := fenceID // The check can outlast the watch.
			isObsolete := func() bool { return c.GetFenceID() != watchedFenceID || isListOutdated() }
			revision, err = c.watchPrefixUntil(ctx, prefix, revision, observer, barrier, isObsolete)
		}
		if errors.Is(err, rpctypes.ErrCompacted) {
			revision = 0
		}
		c.logger.Debug("etcd watch restarts", "prefix", prefix, "error", err)
		if !timing.SleepFor(ctx, max(RetryDelay, getWatchPause(observer))) {
			return
		}
	}
}

// loadPrefix gives observer the contents of prefix and returns their revision, or 0 with an error. If observer
// has state and etcd has lost data, observer keeps its state and receives only the keys that follow the fence.
func (c *Conn) loadPrefix(ctx context.Context, prefix string, observer PrefixObserver, hasState bool) (int64, error) {
	entries, revision, err := c.ListPrefix(ctx, prefix)
	if err == nil && hasState {
		_, err = c.CommitVerified(ctx, ReadAccess)
	}
	if err == nil {
		observer.ResetKeys(entries, revision)
		return revision, nil
	}
	fence := c.GetHistory().Fence
	if !errors.Is(err, ErrHistoryLost) || fence.ID == "" {
		return 0, err
	}
	slices.SortFunc(entries, func(a, b *mvccpb.KeyValue) int { return cmp.Compare(a.ModRevision, b.ModRevision) })
	var events []*clientv3.Event
	for _, entry := range entries {
		if entry.ModRevision > fence.Revision {
			events = append(events, &clientv3.Event{Type: clientv3.EventTypePut, Kv: entry})
		}
	}
	if len(events) > 0 {
		observer.ApplyEvents(events)
	}
	return revision, nil
}

// SkipUnchangedRevisions returns etcd's current revision if prefix still has exactly the keyCount keys that it
// had at revision, and otherwise revision. etcd decodes every later write of any key for a watch that resumes,
// and applies no write meanwhile.
func (c *Conn) SkipUnchangedRevisions(ctx context.Context, prefix string, revision int64, keyCount int) int64 {
	changed, err := c.ReadKey(ctx, prefix, clientv3.WithPrefix(), clientv3.WithMinModRev(revision+1), clientv3.WithLimit(1))
	if err != nil || len(changed.Kvs) > 0 || changed.Count != int64(keyCount) { // Count ignores the filter.
		return revision
	}
	return max(revision, changed.Header.Revision)
}

// ListPrefix reads all keys under prefix at one revision.
func (c *Conn) ListPrefix(ctx context.Context, prefix string) (entries []*mvccpb.KeyValue, revision int64, err error) {
	return c.listPrefixAt(ctx, prefix, 0)
}

// listPrefixAt is ListPrefix at revision, or at the current one for 0.
func (c *Conn) listPrefixAt(ctx context.Context, prefix string, revision int64) ([]*mvccpb.KeyValue, int64, error) {
	var entries []*mvccpb.KeyValue
	for startKey, pageSize := prefix, int64(minListPageSize); ; {
		page, err := c.ReadKey(ctx, startKey, clientv3.WithRange(clientv3.GetPrefixRangeEnd(prefix)),
			clientv3.WithRev(revision), clientv3.WithLimit(pageSize))
		if err != nil {
			return nil, 0, err
		}
		if revision == 0 {
			revision = page.Header.Revision
		}
		entries = append(entries, page.Kvs...)
		if !page.More {
			return entries, revision, nil
		}
		startKey = string(entries[len(entries)-1].Key) + "\x00"
		pageSize = max(pageSize, page.Count/maxListPageCount)
	}
}

// WatchPrefix delivers the events after revision and returns the last revision that it covered.
func (c *Conn) WatchPrefix(
	ctx context.Context, prefix, fenceID string, revision int64, observer PrefixObserver, barrier *WatchBarrier,
) (int64, error) {
	return c.watchPrefixUntil(ctx, prefix, revision, observer, barrier, func() bool { return c.GetFenceID() != fenceID })
}

// watchPrefixUntil is WatchPrefix, which ends once isObsolete holds.
func (c *Conn) watchPrefixUntil(
	ctx context.Context, prefix string, revision int64, observer PrefixObserver, barrier *WatchBarrier, isObsolete func() bool,
) (int64, error) {
	ctx, cancel := context.WithCancel(clientv3.WithRequireLeader(ctx))
	defer cancel()
	index := c.preferred.Load()
	client := c.clients[index]
	go func() { // Watch itself blocks on an unreachable member, so this check runs beside it.
		for timing.WaitForTick(ctx, RetryDelay) && c.preferred.Load() == index && !isObsolete() {
			continue
		}
		cancel()
	}()
	watcher := client.Watcher
	if barrier != nil { // etcd reports no progress on a gRPC stream while any of its watches starts at a future revision.
		watcher = clientv3.NewWatcher(client)
		defer watcher.Close()
	}
	responses := watcher.Watch(ctx, prefix, clientv3.WithPrefix(), clientv3.WithRev(revision+1), clientv3.WithProgressNotify())
	var progressRetry <-chan time.Time
	for {
		var progressNeeded <-chan struct{}
		if barrier != nil {
			progressNeeded = barrier.progressNeeded
			if !barrier.advanceRevision(revision) && progressRetry == nil {
				// etcd drops a progress request while the watch is catching up, so it is repeated.
				if err := watcher.RequestProgress(ctx); err != nil {
					return revision, err
				}
				progressRetry = time.After(ProgressRetryDelay)
			}
		}
		select {
		case <-progressNeeded:
		case <-progressRetry:
			progressRetry = nil
		case response, open := <-responses:
			switch {
			case !open:
				return revision, ctx.Err()
			case response.Err() != nil:
				return revision, response.Err()
			case response.IsProgressNotify():
				revision = max(revision, response.Header.Revision)
			case len(response.Events) > 0:
				observer.ApplyEvents(response.Events)
				revision = response.Events[len(response.Events)-1].Kv.ModRevision
				if getWatchPause(observer) > 0 {
					return revision, nil
				}
			}
		}
	}
}
