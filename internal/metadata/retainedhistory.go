package metadata

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata/store"
)

const (
	// endedPrefix has an empty value for each EndedBroadcast that a server has written back. It is never deleted from.
	endedPrefix = store.KeyRoot + "ended-before-restore/"
	// retainedEndCount bounds the writes of each server after a restore.
	retainedEndCount = 1024
	// knownServerLifetime covers the time from the first roster of an etcd that has lost data to its fence.
	knownServerLifetime = 30 * time.Second
)

// RetainedHistory is what a server keeps on disk because a backup may be too old to have it.
type RetainedHistory struct {
	// Servers are those that were recently in the roster of an intact etcd, ascending.
	Servers []cluster.NodeID `json:"servers,omitempty"`
	// ServerAddresses has the last known peer addresses of Servers.
	ServerAddresses map[cluster.NodeID]string `json:"server_addresses,omitempty"`
	// Ends are the latest in the records that this server has stored, or has read after a takedown, oldest first.
	Ends []EndedBroadcast `json:"ends,omitempty"`
	// DiskLosses are those of the last diskLossLifetime.
	DiskLosses DiskLosses `json:"disk_losses,omitempty"`
	// FirstKeys has the keys in use that the KeyTable omits, by stream.
	FirstKeys map[string]StreamKey `json:"first_keys,omitempty"`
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
	mu sync.Mutex // Guards the fields below.
	// serverExpiries has the time at which each server is forgotten unless it is in the roster.
	serverExpiries  map[cluster.NodeID]time.Time
	serverAddresses map[cluster.NodeID]string
	ends            []EndedBroadcast
	// sampledRoster is the last roster of an intact etcd, or nil. sampledServers are its servers.
	sampledRoster  *cluster.Roster
	sampledServers []cluster.NodeID
	// snapshot has the Servers and ServerAddresses of the last RetainedHistory. It is replaced only if they change, so
	// that a comparison of two results finds the same memory and skips the whole fleet.
	snapshot RetainedHistory
}

func newHistoryKeeper(retained RetainedHistory) *historyKeeper {
	keeper := &historyKeeper{
		serverExpiries: make(map[cluster.NodeID]time.Time), ends: slices.Clone(retained.Ends),
		serverAddresses: make(map[cluster.NodeID]string),
	}
	maps.Copy(keeper.serverAddresses, retained.ServerAddresses)
	keeper.keepServers(retained.Servers, knownServerLifetime)
	keeper.updateSnapshot()
	return keeper
}

// updateSnapshot requires k.mu.
func (k *historyKeeper) updateSnapshot() {
	servers := slices.Sorted(maps.Keys(k.serverExpiries))
	if !slices.Equal(servers, k.snapshot.Servers) || !maps.Equal(k.serverAddresses, k.snapshot.ServerAddresses) {
		k.snapshot = RetainedHistory{Servers: servers, ServerAddresses: maps.Clone(k.serverAddresses)}
	}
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

// sampleRoster retains the servers of an intact etcd.
func (c *Membership) sampleRoster() {
	k := c.retained
	k.mu.Lock()
	defer k.mu.Unlock()
	roster := c.GetRoster()
	if !c.isRegistered() || c.etcd.IsHistoryLost() || (roster == k.sampledRoster && len(k.serverExpiries) == len(k.sampledServers)) {
		return
	}
	k.keepServers(k.sampledServers, knownServerLifetime) // The lifetime of one that has left starts now.
	k.sampledRoster = roster
	k.sampledServers = nil
	now := time.Now()
	maps.DeleteFunc(k.serverExpiries, func(_ cluster.NodeID, expiry time.Time) bool { return now.After(expiry) })
	for _, server := range roster.ListMembers(cluster.RoleServer, cluster.AllRegions) {
		k.sampledServers, k.serverAddresses[server.ID] = append(k.sampledServers, server.ID), server.PeerAddress
	}
	k.keepServers(k.sampledServers, knownServerLifetime)
	maps.DeleteFunc(k.serverAddresses, func(id cluster.NodeID, _ string) bool { return k.serverExpiries[id].IsZero() })
	k.updateSnapshot()
}

// GetRetainedHistory returns the value of Options.RetainedHistory for the next process. The caller must not modify it.
func (c *Client) GetRetainedHistory() RetainedHistory {
	c.sampleRoster()
	k, diskLosses, firstKeys := c.Membership.retained, c.members.listDiskLosses(), c.cache.listFirstKeys()
	k.mu.Lock()
	defer k.mu.Unlock()
	history := k.snapshot
	history.Ends = slices.Clip(k.ends) // observeRecord only appends.
	history.DiskLosses, history.FirstKeys = diskLosses, firstKeys
	return history
}

// WriteEndsBack has few transactions in flight, because all servers call it at once.
func (c recoveryNode) WriteEndsBack(ctx context.Context, open store.Fence) error {
	for ends := range slices.Chunk(c.GetRetainedHistory().Ends, store.MaxBatchesInFlight*store.MaxBatchSize) {
		if err := c.etcd.CommitInGeneration(ctx, store.EncodeValue(open), buildEndWrites(ends)); err != nil {
			return fmt.Errorf("write the ended broadcasts back: %w", err)
		}
	}
	return nil
}

// buildEndWrites requires distinct ends.
func buildEndWrites(ends []EndedBroadcast) (writes []clientv3.Op) {
	for _, end := range ends {
		writes = append(writes, store.NewConditionalWrite(end.getKey(), 0, clientv3.OpPut(end.getKey(), "")))
	}
	return writes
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
