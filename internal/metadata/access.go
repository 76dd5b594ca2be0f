package metadata

import (
	"context"
	"fmt"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata/store"
)

// accessPrefix has the cluster.AccessVersion of each stream that has one. It is never deleted from, because a
// restore would otherwise revive an earlier version.
const accessPrefix = store.KeyRoot + "access/"

// SetStreamAccess makes stream private or public, and adds that change to the key table. The stream need not exist.
func (c *CommandStore) SetStreamAccess(ctx context.Context, stream string, isPrivate bool) error {
	err := c.commitCommand(ctx, stream, commandSetAccess, func(current KeyEntry) (streamChange, error) {
		next := cluster.AccessVersion(max(uint64(current.Access)+1, firstCountedOrder+c.etcd.GetLostHistoryBound()))
		if next.IsPrivate() != isPrivate {
			next++
		}
		return streamChange{writes: []clientv3.Op{buildAccessWrite(stream, next)}, access: next}, nil
	})
	if err != nil {
		return fmt.Errorf("set access of stream %q: %w", stream, err)
	}
	return nil
}

func buildAccessWrite(stream string, version cluster.AccessVersion) clientv3.Op {
	return clientv3.OpPut(accessPrefix+stream, store.EncodeValue(version))
}

// addAccessVersions sets the Access of entries, which may lack some streams of versions, and returns entries.
func addAccessVersions(entries KeyEntries, versions map[string]cluster.AccessVersion) KeyEntries {
	for stream, version := range versions {
		entry := entries[stream]
		entry.Access = version
		entries[stream] = entry
	}
	return entries
}

// getAccessRevision returns a revision of etcd up to which the table has every change of access.
func (f *keyFollower) getAccessRevision() int64 {
	if cursor := f.table.GetCursor(); cursor == f.buildCursor(cursor.Revision) {
		return cursor.Revision
	}
	return 0
}

// mergeAccessRead adds a read of the access of stream to the table.
func (f *keyFollower) mergeAccessRead(stream string, read *etcdserverpb.ResponseOp) error {
	version, err := store.DecodeRead[cluster.AccessVersion](read)
	f.table.MergeAccess(stream, version)
	return err
}
