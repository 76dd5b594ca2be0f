package metadata

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"bitlark.example/bitlark/internal/cluster"
)

const (
	// endedPrefix has an empty value for each EndedBroadcast that a server has written back. Only a restore deletes from it.
	endedPrefix = keyRoot + "ended-before-restore/"
	// retainedEndCount bounds the writes of each server after a restore.
	retainedEndCount = 1024
	// knownServerLifetime covers the time from the first roster of an etcd that has lost data to its fence.
	knownServerLifetime = 30 * time.Second
)

// RetainedHistory is what a server keeps on disk because a backup may be too old to have it.
type RetainedHistory struct {
	// NumberFloor is that of the latest generation that has received this history.
	NumberFloor uint64 `json:"number_floor,omitempty"`
	// Servers are those that were recently in the roster of an intact etcd, ascending.
	Servers []cluster.NodeID `json:"servers,omitempty"`
	// ServerAddresses has the last known peer addresses of Servers.
	ServerAddresses map[cluster.NodeID]string `json:"server_addresses,omitempty"`
	// Ends are the latest in the records that this server has stored, or has read after a takedown, oldest first.
	Ends []EndedBroadcast `json:"ends,omitempty"`
	// IsRecoveryPending is the result of Client.IsRecoveryPending.
	IsRecoveryPending bool `json:"recovery_pending,omitempty"`
}

// EndedBroadcast is one element of the StreamRecord.EndedBroadcasts of Stream.
type EndedBroadcast struct {
	Stream string `json:"stream"`
	Hash   uint64 `json:"hash"`
}

// HashBroadcastID returns the element of StreamRecord.EndedBroadcasts for broadcastID.
func HashBroadcastID(broadcastID string) uint64 { return xxh3.HashString(broadcastID) }

// historyKeeper maintains a RetainedHistory. It is safe for concurrent use.
type historyKeeper struct {
	// startGeneration is that of the position with which the process has started.
	startGeneration Generation
	// unwrittenEnds are the ends of earlier processes that FinishWriteBack, their only user, has not written yet.
	unwrittenEnds     []EndedBroadcast
	isRecoveryPending atomic.Bool

	mu          sync.Mutex // Guards the fields below.
	numberFloor uint64
	// serverExpiries has the time at which each server is forgotten unless it is in the roster.
	serverExpiries  map[cluster.NodeID]time.Time
	serverAddresses map[cluster.NodeID]string
	ends            []EndedBroadcast
}

func newHistoryKeeper(retained RetainedHistory, startGeneration Generation) *historyKeeper {
	keeper := &historyKeeper{
		startGeneration: startGeneration, numberFloor: retained.NumberFloor, serverExpiries: make(map[cluster.NodeID]time.Time), ends: slices.Clone(retained.Ends),
		unwrittenEnds: retained.Ends, serverAddresses: make(map[cluster.NodeID]string),
	}
	keeper.isRecoveryPending.Store(retained.IsRecoveryPending)
	maps.Copy(keeper.serverAddresses, retained.ServerAddresses)
	keeper.keepServers(retained.Servers, knownServerLifetime)
	return keeper
}

// keepServers requires k.mu.
func (k *historyKeeper) keepServers(ids []cluster.NodeID, lifetime time.Duration) {
	expiry := time.Now().Add(lifetime)
	for _, id := range ids {
		k.serverExpiries[id] = expiry
	}
}

func (k *historyKeeper) observeRecord(record StreamRecord) {
	if len(record.EndedBroadcasts) == 0 {
		return
	}
	end := EndedBroadcast{strings.Clone(record.Stream), record.EndedBroadcasts[len(record.EndedBroadcasts)-1]}
	k.mu.Lock()
	defer k.mu.Unlock()
	if !slices.Contains(k.ends, end) {
		k.ends = append(k.ends[max(len(k.ends)+1-retainedEndCount, 0):], end)
	}
}

// GetRetainedHistory returns the value of Options.RetainedHistory for the next process. It also samples the
// roster, so a server must call it regularly.
func (c *Client) GetRetainedHistory() RetainedHistory {
	k := c.retained
	k.mu.Lock()
	defer k.mu.Unlock()
	if c.isRegistered() && !c.IsHistoryLost() && k.numberFloor == c.GetPosition().Generation.NumberFloor {
		now := time.Now()
		if !c.IsRecoveryPending() { // It awaits the stopped servers.
			maps.DeleteFunc(k.serverExpiries, func(_ cluster.NodeID, expiry time.Time) bool { return now.After(expiry) })
		}
		for _, server := range c.GetRoster().ListMembers(cluster.RoleServer, cluster.AllRegions) {
			k.serverExpiries[server.ID], k.serverAddresses[server.ID] = now.Add(knownServerLifetime), server.PeerAddress
		}
		maps.DeleteFunc(k.serverAddresses, func(id cluster.NodeID, _ string) bool { return k.serverExpiries[id].IsZero() })
	}
	return RetainedHistory{
		NumberFloor: k.numberFloor, Servers: slices.Sorted(maps.Keys(k.serverExpiries)), ServerAddresses: maps.Clone(k.serverAddresses), Ends: slices.Clone(k.ends),
		IsRecoveryPending: c.IsRecoveryPending(),
	}
}

// FinishWriteBack gives a restored etcd this server's RetainedHistory and revocations, and then states that the server has
// nothing more to write back. After an error, the next call continues with what is missing. Calls must not overlap.
func (c *Client) FinishWriteBack(ctx context.Context) error {
	retained, generation := c.GetRetainedHistory(), c.GetPosition().Generation
	released := []cluster.NodeID{c.self.Load().ID}
	if retained.NumberFloor != generation.NumberFloor {
		var writes errgroup.Group
		writes.Go(func() error { return c.writeServersBack(ctx, generation, retained) })
		writes.Go(func() error { return c.writeEndsBack(ctx, generation) })
		if err := writes.Wait(); err != nil {
			return fmt.Errorf("write back %d former servers and %d ended broadcasts: %w", len(retained.Servers), len(retained.Ends), err)
		}
		if err := c.restoreRetainedKeys(ctx); err != nil {
			return err
		}
		// A data-dir of 074a7c2 has a position and no list, and waiting would bring none.
		if start := c.retained.startGeneration; len(retained.Servers) > 0 || (start.ID != "" && start != generation) {
			released = append(released, UnknownServers)
		}
	}
	var releases errgroup.Group
	for _, id := range released {
		releases.Go(func() error {
			_, err := c.ReleaseAwaitedServer(ctx, id)
			return err
		})
	}
	if err := releases.Wait(); err != nil {
		return err
	}
	c.retained.mu.Lock()
	defer c.retained.mu.Unlock()
	if c.retained.numberFloor != generation.NumberFloor {
		c.retained.numberFloor = generation.NumberFloor
		c.retained.keepServers(retained.Servers, WriteBackTime) // Another loss may precede their return.
	}
	return nil
}

// writeServersBack omits the servers that are released, or awaited at their retained address. Each server would otherwise cause a write for every other.
func (c *Client) writeServersBack(ctx context.Context, generation Generation, retained RetainedHistory) error {
	floor := generation.NumberFloor
	stored, err := c.endpoints.commitOperations(ctx, clientv3.OpGet(getAddressPrefix(floor), clientv3.WithPrefix(), clientv3.WithKeysOnly()),
		clientv3.OpGet(getWriteBackKey(floor), clientv3.WithPrefix(), clientv3.WithKeysOnly()))
	if err != nil {
		return err
	}
	isStored := make(map[string]bool)
	for _, response := range stored.Responses {
		for _, entry := range response.GetResponseRange().Kvs {
			isStored[string(entry.Key)] = true
		}
	}
	ids := slices.DeleteFunc(slices.Clone(retained.Servers), func(id cluster.NodeID) bool {
		return isStored[getAddressKey(floor, id, retained.ServerAddresses[id])] || isStored[getWriteBackKey(floor)+string(id)]
	})
	if len(ids) == 0 {
		return nil
	}
	writes, err := c.buildAwaitedWrites(ctx, ids, retained.ServerAddresses)
	if err != nil {
		return err
	}
	return c.endpoints.commitInGeneration(ctx, encodeValue(generation), writes)
}

// writeEndsBack has few transactions in flight, because all servers call it at once.
func (c *Client) writeEndsBack(ctx context.Context, generation Generation) error {
	for ends := range slices.Chunk(c.retained.unwrittenEnds, maxBatchesInFlight*maxBatchSize) {
		if err := c.writeEnds(ctx, generation, ends); err != nil {
			return err
		}
		c.retained.unwrittenEnds = c.retained.unwrittenEnds[len(ends):]
	}
	return nil
}

// WriteBackTakenDownEnds writes the ends of retired back if a takedown has reached its epoch. retired succeeds a
// held record from before the restore, which that takedown may not have seen. The call precedes FinishWriteBack.
func (c *Client) WriteBackTakenDownEnds(ctx context.Context, retired StreamRecord) error {
	current, err := c.ReadRevocation(ctx, retired.Stream)
	if err != nil || current.Takedown.Epoch < retired.Epoch {
		return err
	}
	var ends []EndedBroadcast
	for _, hash := range retired.EndedBroadcasts {
		ends = append(ends, EndedBroadcast{retired.Stream, hash})
	}
	return c.writeEnds(ctx, c.GetPosition().Generation, ends)
}

func (c *Client) writeEnds(ctx context.Context, generation Generation, ends []EndedBroadcast) error {
	var writes []clientv3.Op
	for _, end := range ends {
		key := end.getKey()
		writes = append(writes, newConditionalWrite(key, 0, clientv3.OpPut(key, "")))
	}
	return c.endpoints.commitInGeneration(ctx, encodeValue(generation), writes)
}

func getEndedPrefix(stream string) string { return endedPrefix + stream + "/" }

func (e EndedBroadcast) getKey() string {
	return getEndedPrefix(e.Stream) + strconv.FormatUint(e.Hash, 10)
}

// addEndedBroadcasts adds the result of a read below getEndedPrefix to r.
func (r *StreamRecord) addEndedBroadcasts(read *etcdserverpb.ResponseOp) {
	for _, entry := range read.GetResponseRange().Kvs {
		hash, err := strconv.ParseUint(string(entry.Key[len(getEndedPrefix(r.Stream)):]), 10, 64)
		if err == nil && !slices.Contains(r.EndedBroadcasts, hash) {
			r.EndedBroadcasts = slices.Insert(r.EndedBroadcasts, 0, hash)
		}
	}
}
