package metadata

import (
	"context"
	"fmt"
	"maps"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata/store"
)

// diskLossLifetime is how long a node retains a loss. It leaves an hour for the difference between clocks.
const diskLossLifetime = api.UsageRetention + time.Hour

// DiskLosses has the time at which each server was last removed, or started without its earlier disk.
type DiskLosses map[cluster.NodeID]time.Time

// addEntry takes a key of store.DiskLossPrefix.
func (l DiskLosses) addEntry(entry *mvccpb.KeyValue) error {
	lostAt, err := store.DecodeValue[time.Time](entry.Key, entry.Value)
	id, _, _ := strings.Cut(strings.TrimPrefix(string(entry.Key), store.DiskLossPrefix), "/")
	if err == nil && lostAt.After(l[cluster.NodeID(id)]) {
		l[cluster.NodeID(id)] = lostAt
	}
	return err
}

func decodeDiskLosses(entries []*mvccpb.KeyValue) (DiskLosses, error) {
	losses := make(DiskLosses)
	for _, entry := range entries {
		if err := losses.addEntry(entry); err != nil {
			return nil, err
		}
	}
	return losses, nil
}

// ListDiskLosses reads etcd. It covers at least diskLossLifetime.
func (c *Membership) ListDiskLosses(ctx context.Context) (map[cluster.NodeID]time.Time, error) {
	entries, _, err := c.etcd.ListPrefix(ctx, store.DiskLossPrefix)
	if err != nil {
		return nil, err
	}
	return decodeDiskLosses(entries)
}

// listDiskLosses returns a copy of the losses of the last diskLossLifetime, including those that etcd has lost since.
func (t *memberTable) listDiskLosses() DiskLosses {
	t.mu.Lock()
	defer t.mu.Unlock()
	maps.DeleteFunc(t.diskLosses, func(_ cluster.NodeID, lostAt time.Time) bool { return time.Since(lostAt) > diskLossLifetime })
	if len(t.diskLosses) == 0 {
		return nil
	}
	return maps.Clone(t.diskLosses)
}

// WriteDiskLossesBack gives each time its own key, so that an earlier loss of a server never replaces a later one.
func (c recoveryNode) WriteDiskLossesBack(ctx context.Context, open store.Fence) error {
	retained := c.members.listDiskLosses()
	if len(retained) == 0 {
		return nil
	}
	read, err := c.etcd.CommitUnverified(ctx, clientv3.OpGet(store.DiskLossPrefix, clientv3.WithPrefix()))
	if err != nil {
		return err
	}
	stored, err := decodeDiskLosses(read.Responses[0].GetResponseRange().Kvs)
	if err != nil {
		return err
	}
	var writes []clientv3.Op
	for id, lostAt := range retained {
		if key := fmt.Sprintf("%s%s/%d", store.DiskLossPrefix, id, lostAt.UnixNano()); lostAt.After(stored[id]) {
			writes = append(writes, store.NewConditionalWrite(key, 0, clientv3.OpPut(key, store.EncodeValue(lostAt))))
		}
	}
	return c.etcd.CommitInGeneration(ctx, store.EncodeValue(open), writes)
}
