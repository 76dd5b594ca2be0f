package metadata

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/segment"
)

const (
	// awaitedPrefix has a key for each server that may still write records back after a restore. Its value, like that
	// of the first key of writeBackPrefix, is the ID of the restore, which is that of its generation.
	awaitedPrefix = keyRoot + "awaited/"
	// writeBackPrefix has one key for the WriteBackTime of each restore, and below it one for each released server.
	// They share the lease of the awaited servers.
	writeBackPrefix = keyRoot + "write-back/"
	// awaitedAddressPrefix has a key for each peer address, or "", that anyone knows of an awaited server, under the same
	// lease. Nothing shows which of them is the newest: a backup and a data-dir can both be old.
	awaitedAddressPrefix = keyRoot + "awaited-address/"
	// restoreIDKey has the ID of a restore from before its wait for the running servers. Unlike the ID of a fence, which
	// returns with its volume, no node can have read it while another volume still started epochs.
	restoreIDKey = keyRoot + "restore-id"
	// UnknownServers is awaited after a restore whose backup names no server, until a server has named the others.
	UnknownServers cluster.NodeID = "unknown-servers"
	// awaitedLeaseTTL exceeds any wait for the former servers.
	awaitedLeaseTTL = 10 * 365 * 24 * time.Hour
	// WriteBackTime is how long restored nodes notify the former servers.
	WriteBackTime = segment.WindowDuration + 15*time.Second
)

// ErrServersAwaited indicates that etcd may lack records which servers have not written back yet.
var ErrServersAwaited = errors.New("some servers have not started since the restore of etcd; start or remove them")

// AwaitedError wraps ErrServersAwaited. No awaited server has the successor of an epoch above NumberFloor.
type AwaitedError struct{ NumberFloor uint64 }

func (AwaitedError) Error() string { return ErrServersAwaited.Error() }
func (AwaitedError) Unwrap() error { return ErrServersAwaited }

// buildAwaitedCount returns a read whose Count is the number of awaited servers. It returns the first of their keys.
func buildAwaitedCount(numberFloor uint64) clientv3.Op {
	return clientv3.OpGet(getAwaitedPrefix(numberFloor), clientv3.WithPrefix(), clientv3.WithLimit(1))
}

// getAwaitedPrefix is unique to one generation, so a late deletion cannot affect the next.
func getAwaitedPrefix(numberFloor uint64) string {
	return fmt.Sprintf("%s%d/", awaitedPrefix, numberFloor)
}

func getWriteBackKey(numberFloor uint64) string {
	return fmt.Sprintf("%s%d/", writeBackPrefix, numberFloor)
}

func getAddressPrefix(numberFloor uint64) string {
	return fmt.Sprintf("%s%d/", awaitedAddressPrefix, numberFloor)
}

func getAddressKey(numberFloor uint64, id cluster.NodeID, address string) string {
	return getAddressPrefix(numberFloor) + string(id) + "/" + address
}

// parseAddressKey returns the server of an entry below prefix, which is a result of getAddressPrefix.
func parseAddressKey(prefix string, entry *mvccpb.KeyValue) cluster.NodeID {
	return cluster.NodeID(entry.Key[len(prefix) : len(entry.Key)-len(entry.Value)-len("/")])
}

// buildAwaitedPuts returns the writes that await server id. Its addresses are distinct, and may include "".
func buildAwaitedPuts(generation Generation, id cluster.NodeID, lease clientv3.LeaseID, addresses ...string) []clientv3.Op {
	writes := []clientv3.Op{clientv3.OpPut(getAwaitedPrefix(generation.NumberFloor)+string(id), generation.ID, clientv3.WithLease(lease))}
	for _, address := range addresses {
		writes = append(writes, clientv3.OpPut(getAddressKey(generation.NumberFloor, id, address), address, clientv3.WithLease(lease)))
	}
	return writes
}

// getLease returns the lease of a read of one key, or clientv3.NoLease.
func getLease(read *etcdserverpb.ResponseOp) clientv3.LeaseID {
	if entries := read.GetResponseRange().Kvs; len(entries) > 0 {
		return clientv3.LeaseID(entries[0].Lease)
	}
	return clientv3.NoLease
}

// buildAwaitedWrites returns writes that await, at its address, each of ids that is neither released nor removed since the restore, or none after the WriteBackTime.
func (c *Client) buildAwaitedWrites(ctx context.Context, ids []cluster.NodeID, addresses map[cluster.NodeID]string) (writes []clientv3.Op, err error) {
	floor := c.GetPosition().Generation.NumberFloor
	current, err := c.commitVerified(ctx, readAccess, clientv3.OpGet(getWriteBackKey(floor)))
	if err != nil || getLease(current.responses[0]) == clientv3.NoLease {
		return nil, err
	}
	generation, lease := Generation{ID: getValue(current.responses[0]), NumberFloor: floor}, getLease(current.responses[0])
	for _, id := range ids {
		key := getAddressKey(floor, id, addresses[id])
		hasNoLaterRemoval := clientv3.Compare(clientv3.ModRevision(removalPrefix+string(id)), "<", getModRevision(current.responses[0]))
		conditions := []clientv3.Cmp{compareRevision(key, 0), compareRevision(getWriteBackKey(floor)+string(id), 0), hasNoLaterRemoval}
		writes = append(writes, clientv3.OpTxn(conditions, buildAwaitedPuts(generation, id, lease, addresses[id]), nil))
	}
	return writes, nil
}

// listRegisteredServers returns the peer address of each registered server.
func (c *Client) listRegisteredServers(ctx context.Context) (map[cluster.NodeID]string, error) {
	members, _, err := listValues[cluster.Member](ctx, c, memberPrefix)
	if err != nil {
		return nil, err
	}
	addresses := make(map[cluster.NodeID]string)
	for _, member := range members {
		if member.Role == cluster.RoleServer {
			addresses[member.ID] = member.PeerAddress
		}
	}
	return addresses, nil
}

// listAwaitedServers returns one known peer address, or "", of each server that the restore with numberFloor awaits.
func (c *Client) listAwaitedServers(ctx context.Context, numberFloor uint64) (map[cluster.NodeID]string, error) {
	idPrefix, addressPrefix := getAwaitedPrefix(numberFloor), getAddressPrefix(numberFloor)
	stored, err := c.endpoints.commitOperations(ctx, clientv3.OpGet(idPrefix, clientv3.WithPrefix()), clientv3.OpGet(addressPrefix, clientv3.WithPrefix()))
	if err != nil {
		return nil, err
	}
	addresses := make(map[cluster.NodeID]string)
	for _, entry := range stored.Responses[0].GetResponseRange().Kvs {
		addresses[cluster.NodeID(entry.Key[len(idPrefix):])] = ""
	}
	for _, entry := range stored.Responses[1].GetResponseRange().Kvs { // The empty address of a server is its first.
		id := parseAddressKey(addressPrefix, entry)
		if _, isAwaited := addresses[id]; isAwaited {
			addresses[id] = string(entry.Value)
		}
	}
	return addresses, nil
}

// listFormerServers returns the known peer addresses of the registered servers and those of backup. It ignores removals: an old copy
// of etcd does not show whether a removed ID has returned.
func (c *Client) listFormerServers(ctx context.Context, backup Backup) (map[cluster.NodeID][]string, error) {
	registered, err := c.listRegisteredServers(ctx)
	if err != nil {
		return nil, err
	}
	addresses := make(map[cluster.NodeID][]string)
	for id, address := range registered {
		addresses[id] = []string{address}
	}
	for _, id := range backup.Servers {
		if address := backup.ServerAddresses[id]; !slices.Contains(addresses[id], address) {
			addresses[id] = append(addresses[id], address)
		}
	}
	return addresses, nil
}

// awaitServers makes the records from before generation, and the absent ones, provisional until each server of addresses is released.
func (c *Client) awaitServers(ctx context.Context, generation Generation, addresses map[cluster.NodeID][]string) error {
	lease, err := c.endpoints.grantLease(ctx, awaitedLeaseTTL)
	if err != nil {
		return err
	}
	writes := []clientv3.Op{clientv3.OpPut(getWriteBackKey(generation.NumberFloor), generation.ID, clientv3.WithLease(lease.ID))}
	for id, knownAddresses := range addresses {
		writes = append(writes, buildAwaitedPuts(generation, id, lease.ID, knownAddresses...)...)
	}
	return c.endpoints.commitInGeneration(ctx, newRestoringValue(generation), writes)
}

// ListAbsentServers returns the ID with each known PeerAddress of each former server that is not live, for the
// WriteBackTime after a restore.
func (c *Client) ListAbsentServers(ctx context.Context) (servers []cluster.Member, err error) {
	prefix := getAddressPrefix(c.GetPosition().Generation.NumberFloor)
	entries, _, err := c.listPrefix(ctx, prefix)
	for _, entry := range entries {
		id := parseAddressKey(prefix, entry)
		if registered, _ := c.GetRoster().GetMember(id); !registered.Live && len(entry.Value) > 0 {
			servers = append(servers, cluster.Member{ID: id, PeerAddress: string(entry.Value)})
		}
	}
	return servers, err
}

// RemoveAwaitedServer is ReleaseAwaitedServer for the operator's removal of a server that the roster lacks. It
// returns ErrMemberLive while that server holds a lease, or answers at a known peer address.
func (c *Client) RemoveAwaitedServer(ctx context.Context, id cluster.NodeID) (bool, error) {
	floor := c.GetPosition().Generation.NumberFloor
	if floor == 0 {
		return false, nil
	}
	current, err := c.commitVerified(ctx, readAccess, clientv3.OpGet(getAwaitedPrefix(floor)+string(id)), clientv3.OpGet(leasePrefix+string(id)))
	if err != nil {
		return false, fmt.Errorf("read awaited server %q: %w", id, err)
	}
	if getModRevision(current.responses[0]) == 0 {
		return false, nil
	}
	if getModRevision(current.responses[1]) != 0 {
		return false, ErrMemberLive
	}
	if err := c.checkProcessStopped(ctx, id); err != nil {
		return false, err
	}
	return c.ReleaseAwaitedServer(ctx, id)
}

// ReleaseAwaitedServer states that server id has no more records to write back after the last restore. It
// reports whether the server was awaited.
func (c *Client) ReleaseAwaitedServer(ctx context.Context, id cluster.NodeID) (bool, error) {
	floor := c.GetPosition().Generation.NumberFloor
	if floor == 0 {
		return false, nil
	}
	key, releasedKey := getAwaitedPrefix(floor)+string(id), getWriteBackKey(floor)+string(id)
	current, err := c.commitVerified(ctx, readAccess, clientv3.OpGet(key), clientv3.OpGet(getWriteBackKey(floor)))
	isAwaited := err == nil && getModRevision(current.responses[0]) != 0
	// Another server may name this one later.
	if err == nil && getLease(current.responses[1]) != clientv3.NoLease && (isAwaited || id == c.self.Load().ID) {
		_, err = c.commitVerified(ctx, writeAccess,
			newConditionalWrite(releasedKey, 0, clientv3.OpDelete(key), clientv3.OpPut(releasedKey, "", clientv3.WithLease(getLease(current.responses[1])))))
	}
	if err != nil {
		return false, fmt.Errorf("release awaited server %q: %w", id, err)
	}
	return isAwaited, nil
}
