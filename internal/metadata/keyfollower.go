package metadata

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/semaphore"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata/store"
	"bitlark.example/bitlark/internal/timing"
)

// maxReplayedChangeCount changes take a round trip each. A node that has missed more lists the table.
const maxReplayedChangeCount = 32

// keyChange is the value of revocationKey. Each transaction that changes the key table writes one, so the
// revisions of that key are the table's log.
type keyChange struct {
	Entries KeyEntries `json:"entries,omitempty"`
	// TableDigest replaces Entries at a restore, which may change any entry. It is the computeTableDigest of the result.
	TableDigest string `json:"table_digest,omitempty"`
}

// keyFollower keeps the KeyTable and the keyCache of a Client current.
type keyFollower struct {
	keys  *KeyStore
	table *KeyTable
	// loaded is closed once the table has received the takedowns of etcd, fenced or not.
	loaded     chan struct{}
	markLoaded func()

	catchUpLock *semaphore.Weighted // Serializes the reads of missed changes, and guards mergedCopies.
	// mergedCopies has the keys below tableCopyPrefix whose entries the table has.
	mergedCopies map[string]bool
}

func newKeyFollower(keys *KeyStore, records []KeyTableRecord) *keyFollower {
	loaded := make(chan struct{})
	return &keyFollower{
		keys: keys, table: NewKeyTable(records), loaded: loaded, markLoaded: sync.OnceFunc(func() { close(loaded) }),
		catchUpLock: semaphore.NewWeighted(1),
	}
}

// GetKeyTable returns this node's table. Run keeps it current.
func (c *KeyStore) GetKeyTable() *KeyTable { return c.keyFollower.table }

// SyncKeyTable returns nil once the table has every change that was committed before the call. That takes one
// read if the table is current.
func (c *KeyStore) SyncKeyTable(ctx context.Context) error {
	_, err := c.keyFollower.syncTable(ctx)
	return err
}

// WatchTakedowns calls observe with all takedowns, by stream, once this node has read those of etcd, and then
// with each new one until ctx ends.
func (c *KeyStore) WatchTakedowns(ctx context.Context, observe func(map[string]Takedown)) {
	select {
	case <-c.keyFollower.loaded:
		c.GetKeyTable().ObserveTakedowns(ctx, observe)
		<-ctx.Done()
	case <-ctx.Done():
	}
}

func (f *keyFollower) followChanges(ctx context.Context) {
	listedFenceID := ""
	for ok := true; ok; ok = timing.SleepFor(ctx, store.RetryDelay) {
		var err error
		switch fenceID := f.keys.etcd.GetFenceID(); fenceID {
		case "":
			err = f.watchChanges(ctx)
		case listedFenceID:
			timing.SleepFor(ctx, store.FencingDelay)
			err = f.keys.MergeKeyCopies(ctx)
		default:
			if err = f.loadFencedTakedowns(ctx); err == nil {
				listedFenceID = fenceID
			}
		}
		if err != nil {
			f.keys.logger.Debug("key table is not followed", "error", err)
		}
	}
}

// loadFencedTakedowns merges the takedowns and the access of an old copy of etcd, and the tables that nodes have written back.
func (f *keyFollower) loadFencedTakedowns(ctx context.Context) error {
	takedowns, _, err := store.ListValues[Takedown](ctx, f.keys.etcd, takedownPrefix)
	if err != nil {
		return err
	}
	versions, _, err := store.ListValues[cluster.AccessVersion](ctx, f.keys.etcd, accessPrefix)
	if err != nil {
		return err
	}
	f.table.MergeEntries(addAccessVersions(BuildKeyEntries(nil, takedowns), versions))
	if err := f.keys.MergeKeyCopies(ctx); err != nil {
		return err
	}
	f.markLoaded()
	return nil
}

func (f *keyFollower) watchChanges(ctx context.Context) error {
	revision, err := f.syncTable(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	_, err = f.keys.etcd.WatchPrefix(ctx, revocationKey, "", revision, eventFunc(func(event *clientv3.Event) {
		if _, err := f.applyChange(event.Kv); err != nil {
			cancel(err)
		} else if ctx.Err() == nil { // Otherwise an earlier change may be missing.
			f.table.moveCursor(KeyCursor{}, f.buildCursor(event.Kv.ModRevision))
		}
	}), nil)
	return err
}

// eventFunc is a store.PrefixObserver for a watch without a list.
type eventFunc func(*clientv3.Event)

func (eventFunc) ResetKeys([]*mvccpb.KeyValue, int64) {}

func (applyEvent eventFunc) ApplyEvents(events []*clientv3.Event) {
	for _, event := range events {
		applyEvent(event)
	}
}

func (f *keyFollower) buildCursor(revision int64) KeyCursor {
	generation := f.keys.etcd.GetPosition().Generation
	return KeyCursor{generation.ID, generation.MinNumber, revision}
}

// applyChange merges one revision of revocationKey.
func (f *keyFollower) applyChange(stored *mvccpb.KeyValue) (keyChange, error) {
	change, err := store.DecodeValue[keyChange](stored.Key, stored.Value)
	f.applyEntries(change.Entries, stored.ModRevision)
	return change, err
}

// applyEntries records that etcd had entries at revision.
func (f *keyFollower) applyEntries(entries KeyEntries, revision int64) {
	for stream, entry := range entries {
		f.keys.cache.storeKey(stream, entry.Key, revision, time.Time{})
	}
	f.table.MergeEntries(entries)
}

// syncTable is SyncKeyTable, and returns a revision of etcd up to which the table is complete.
func (f *keyFollower) syncTable(ctx context.Context) (int64, error) {
	previous := f.table.GetCursor()
	current, err := f.keys.etcd.CommitVerified(ctx, store.ReadAccess, clientv3.OpGet(revocationKey, clientv3.WithKeysOnly()))
	if err != nil {
		return 0, err
	}
	if latest := f.buildCursor(store.GetModRevision(current.Responses[0])); latest != previous {
		if err := f.catchUp(ctx, previous, latest); err != nil {
			return 0, fmt.Errorf("update the key table from %+v to %+v: %w", previous, latest, err)
		}
	}
	f.markLoaded()
	return current.Revision, nil
}

func (f *keyFollower) catchUp(ctx context.Context, previous, latest KeyCursor) error {
	if err := f.catchUpLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer f.catchUpLock.Release(1)
	if current := f.table.GetCursor(); current != previous && current.Compare(latest) >= 0 {
		return nil
	}
	isComplete, err := f.replayChanges(ctx, f.table.GetCursor(), latest)
	if err == nil && !isComplete {
		f.keys.cache.recordMissedChanges(latest.Revision)
		err = f.listTable(ctx)
	}
	if err == nil {
		f.table.moveCursor(previous, latest)
	}
	return err
}

// replayChanges merges the changes from latest back to previous, and reports whether the table is then complete. A watch
// from previous would fail once that revision is compacted, however recent the missed changes are.
func (f *keyFollower) replayChanges(ctx context.Context, previous, latest KeyCursor) (bool, error) {
	revision := latest.Revision
	if previous.GenerationID == "" || revision == 0 {
		return false, nil
	}
	for range maxReplayedChangeCount {
		stored, err := f.keys.etcd.ReadKey(ctx, revocationKey, clientv3.WithRev(revision))
		if errors.Is(err, rpctypes.ErrCompacted) {
			return false, nil
		} else if err != nil {
			return false, err
		}
		if len(stored.Kvs) == 0 {
			return previous == f.buildCursor(0), nil
		}
		if previous == f.buildCursor(stored.Kvs[0].ModRevision) {
			return true, nil
		}
		if change, err := f.applyChange(stored.Kvs[0]); err != nil || change.TableDigest != "" {
			return err == nil && change.TableDigest == computeTableDigest(f.table.listEntries()),
				nil //nolint:nilerr // The list replaces an unreadable change.
		}
		revision = stored.Kvs[0].ModRevision - 1
	}
	return false, nil
}

func (f *keyFollower) listTable(ctx context.Context) error {
	entries, _, err := f.keys.listKeyEntries(ctx)
	if err == nil {
		_, err = f.keys.etcd.CommitVerified(ctx, store.ReadAccess)
	}
	if err != nil {
		return err
	}
	for stream, entry := range entries {
		entries[stream] = migrateCurrentEntry(entry, f.table.GetEntry(stream).Takedown)
	}
	f.table.MergeEntries(entries)
	return nil
}

// listKeyEntries returns the entry of every stream at one revision, including the first keys.
func (c *KeyStore) listKeyEntries(ctx context.Context) (KeyEntries, int64, error) {
	takedowns, revision, err := store.ListValues[Takedown](ctx, c.etcd, takedownPrefix)
	if err != nil {
		return nil, 0, err
	}
	var orders map[string]keyOrder
	var versions map[string]cluster.AccessVersion
	var orderErr, accessErr error
	var lists sync.WaitGroup
	lists.Go(func() {
		versions, _, accessErr = store.ListValuesAt[cluster.AccessVersion](ctx, c.etcd, accessPrefix, revision)
	})
	lists.Go(func() { orders, _, orderErr = store.ListValuesAt[keyOrder](ctx, c.etcd, orderPrefix, revision) })
	digests, _, err := store.ListValuesAt[[]byte](ctx, c.etcd, digestPrefix, revision)
	lists.Wait()
	return addAccessVersions(BuildKeyEntries(buildStreamKeys(digests, orders), takedowns), versions),
		revision, errors.Join(err, orderErr, accessErr)
}

func buildStreamKeys[Order ~uint64](digests map[string][]byte, orders map[string]Order) map[string]StreamKey {
	keys := make(map[string]StreamKey, len(digests))
	for stream, digest := range digests {
		keys[stream] = StreamKey{Digest: digest}
	}
	for stream, order := range orders {
		keys[stream] = StreamKey{Digest: digests[stream], Order: uint64(order)}
	}
	return keys
}

// BuildKeyEntries joins the keys and the takedowns of one source, which are by stream.
func BuildKeyEntries(keys map[string]StreamKey, takedowns map[string]Takedown) KeyEntries {
	entries := make(KeyEntries, len(keys))
	for stream, key := range keys {
		entries[stream] = KeyEntry{Key: key}
	}
	for stream, takedown := range takedowns {
		entries[stream] = KeyEntry{Key: keys[stream], Takedown: takedown}
	}
	return entries
}
