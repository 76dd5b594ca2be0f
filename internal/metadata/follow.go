package metadata

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/timing"
)

const listPageSize = 2000

// prefixObserver receives the contents of a key prefix from one goroutine.
type prefixObserver interface {
	// resetKeys replaces everything that the observer knows.
	resetKeys(entries []*mvccpb.KeyValue, revision int64)
	applyEvents(events []*clientv3.Event)
}

// smallObserver is a prefixObserver of few keys, which change rarely.
type smallObserver interface{ countKeys() int }

// fleetObserver is a prefixObserver of keys that every node both writes and follows.
type fleetObserver interface {
	// getWatchPause returns how long the watch stays closed after each message. etcd then sends the events
	// of that time in one message.
	getWatchPause() time.Duration
	followRelay(ctx context.Context, revision int64) int64
}

func getWatchPause(observer prefixObserver) time.Duration {
	if fleet, isFleet := observer.(fleetObserver); isFleet {
		return fleet.getWatchPause()
	}
	return 0
}

// followPrefix lists and then watches prefix until ctx ends. It resumes on another member when
// the preferred one changes, and lists again if its revision has been compacted. barrier, if not
// nil, learns each revision that observer has seen.
//
// A fenced etcd knows less than observer does, so the watch continues at the fence without a list.
func (c *Client) followPrefix(ctx context.Context, prefix string, observer prefixObserver, barrier *watchBarrier) {
	var revision int64
	hasState := false
	for fenceID := c.GetFenceID(); ; {
		if fleet, isFleet := observer.(fleetObserver); isFleet {
			revision = fleet.followRelay(ctx, revision)
		}
		if current := c.history.getHistory().fence; current.ID != fenceID && revision != 0 {
			fenceID, revision = current.ID, current.revision
		}
		var err error
		if hasState = hasState || revision != 0; revision == 0 {
			revision, err = c.loadPrefix(ctx, prefix, observer, hasState)
		} else if small, isSmall := observer.(smallObserver); isSmall {
			revision = c.skipUnchangedRevisions(ctx, prefix, revision, small.countKeys())
		}
		if err == nil {
			hasState = true
			revision, err = c.watchPrefix(ctx, prefix, fenceID, revision, observer, barrier)
		}
		if errors.Is(err, rpctypes.ErrCompacted) {
			revision = 0
		}
		c.logger.Debug("etcd watch restarts", "prefix", prefix, "error", err)
		if !timing.SleepFor(ctx, max(retryDelay, getWatchPause(observer))) {
			return
		}
	}
}

// loadPrefix gives observer the contents of prefix and returns their revision, or 0 with an error. If observer
// has state and etcd has lost data, observer keeps its state and receives only the keys that follow the fence.
func (c *Client) loadPrefix(ctx context.Context, prefix string, observer prefixObserver, hasState bool) (int64, error) {
	entries, revision, err := c.listPrefix(ctx, prefix)
	if err == nil && hasState {
		_, err = c.commitVerified(ctx, readAccess)
	}
	if err == nil {
		observer.resetKeys(entries, revision)
		return revision, nil
	}
	fence := c.history.getHistory().fence
	if !errors.Is(err, ErrHistoryLost) || fence.ID == "" {
		return 0, err
	}
	slices.SortFunc(entries, func(a, b *mvccpb.KeyValue) int { return cmp.Compare(a.ModRevision, b.ModRevision) })
	var events []*clientv3.Event
	for _, entry := range entries {
		if entry.ModRevision > fence.revision {
			events = append(events, &clientv3.Event{Type: clientv3.EventTypePut, Kv: entry})
		}
	}
	if len(events) > 0 {
		observer.applyEvents(events)
	}
	return revision, nil
}

// skipUnchangedRevisions returns etcd's current revision if prefix still has exactly the keyCount keys that it
// had at revision, and otherwise revision. etcd decodes every later write of any key for a watch that resumes,
// and applies no write meanwhile.
func (c *Client) skipUnchangedRevisions(ctx context.Context, prefix string, revision int64, keyCount int) int64 {
	changed, err := c.endpoints.readKey(ctx, prefix, clientv3.WithPrefix(), clientv3.WithMinModRev(revision+1), clientv3.WithLimit(1))
	if err != nil || len(changed.Kvs) > 0 || changed.Count != int64(keyCount) { // Count ignores the filter.
		return revision
	}
	return max(revision, changed.Header.Revision)
}

// listPrefix reads all keys under prefix at one revision.
func (c *Client) listPrefix(ctx context.Context, prefix string) (entries []*mvccpb.KeyValue, revision int64, err error) {
	return c.listPrefixAt(ctx, prefix, 0)
}

// listPrefixAt is listPrefix at revision, or at the current one for 0.
func (c *Client) listPrefixAt(ctx context.Context, prefix string, revision int64) ([]*mvccpb.KeyValue, int64, error) {
	var entries []*mvccpb.KeyValue
	for startKey := prefix; ; {
		page, err := c.endpoints.readKey(ctx, startKey, clientv3.WithRange(clientv3.GetPrefixRangeEnd(prefix)),
			clientv3.WithRev(revision), clientv3.WithLimit(listPageSize))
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
	}
}

// watchPrefix delivers the events after revision and returns the last revision that it covered.
func (c *Client) watchPrefix(ctx context.Context, prefix, fenceID string, revision int64, observer prefixObserver, barrier *watchBarrier) (int64, error) {
	ctx, cancel := context.WithCancel(clientv3.WithRequireLeader(ctx))
	defer cancel()
	index := c.endpoints.preferred.Load()
	client := c.endpoints.clients[index]
	go func() { // Watch itself blocks on an unreachable member, so this check runs beside it.
		for timing.WaitForTick(ctx, retryDelay) && c.endpoints.preferred.Load() == index && c.GetFenceID() == fenceID {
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
				progressRetry = time.After(progressRetryDelay)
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
				observer.applyEvents(response.Events)
				revision = response.Events[len(response.Events)-1].Kv.ModRevision
				if getWatchPause(observer) > 0 {
					return revision, nil
				}
			}
		}
	}
}
