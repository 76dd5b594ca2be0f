package metadata

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/segment"
)

const (
	// awaitedPrefix has an empty value for each server that may still write records back after a restore.
	awaitedPrefix = keyRoot + "awaited/"
	// formerServersKey has, during a fence, the servers that running servers knew before the loss.
	formerServersKey = keyRoot + "former-servers"
	// WriteBackTime is how long after a restore provisional records wait for the former servers.
	WriteBackTime = segment.WindowDuration + 15*time.Second
)

// getAwaitedPrefix is unique to one generation, so a late deletion cannot affect the next.
func getAwaitedPrefix(numberFloor uint64) string {
	return fmt.Sprintf("%s%d/", awaitedPrefix, numberFloor)
}

// RepublishServers adds ids to the servers that the restore of a fenced etcd waits for.
func (c *Client) RepublishServers(ctx context.Context, ids []cluster.NodeID) error {
	for {
		stored, revision, err := c.readRepublishedServers(ctx)
		merged := slices.Compact(slices.Sorted(slices.Values(slices.Concat(stored, ids))))
		if err != nil || len(merged) == len(stored) {
			return err
		}
		write := newConditionalWrite(formerServersKey, revision, clientv3.OpPut(formerServersKey, encodeValue(merged)))
		if err := c.endpoints.commitInGeneration(ctx, encodeValue(c.history.getHistory().fence), []clientv3.Op{write}); err != nil {
			return fmt.Errorf("republish %d servers: %w", len(ids), err)
		}
	}
}

func (c *Client) readRepublishedServers(ctx context.Context) (ids []cluster.NodeID, revision int64, err error) {
	response, err := c.endpoints.commitOperations(ctx, clientv3.OpGet(formerServersKey))
	if err != nil {
		return nil, 0, fmt.Errorf("read the republished servers: %w", err)
	}
	ids, err = decodeRead[[]cluster.NodeID](response.Responses[0])
	return ids, getModRevision(response.Responses[0]), err
}

// listFormerServers returns the registered servers, and the recorded and republished ones that have not been removed, ascending.
func (c *Client) listFormerServers(ctx context.Context, recorded []cluster.NodeID) ([]cluster.NodeID, error) {
	members, _, err := listValues[cluster.Member](ctx, c, memberPrefix)
	if err != nil {
		return nil, err
	}
	removals, _, err := c.listPrefix(ctx, removalPrefix)
	if err != nil {
		return nil, fmt.Errorf("list removed nodes: %w", err)
	}
	republished, _, err := c.readRepublishedServers(ctx)
	if err != nil {
		return nil, err
	}
	ids := make(map[cluster.NodeID]bool)
	for _, id := range slices.Concat(recorded, republished) {
		ids[id] = true
	}
	for _, removal := range removals {
		delete(ids, cluster.NodeID(removal.Key[len(removalPrefix):]))
	}
	for _, member := range members {
		if member.Role == cluster.RoleServer {
			ids[member.ID] = true
		}
	}
	return slices.Sorted(maps.Keys(ids)), nil
}

// awaitServers makes the records from before generation, and the absent ones, provisional until each of ids is released, or for WriteBackTime.
func (c *Client) awaitServers(ctx context.Context, generation Generation, ids []cluster.NodeID) error {
	if len(ids) == 0 {
		return nil
	}
	lease, err := c.endpoints.grantLease(ctx, WriteBackTime)
	if err != nil {
		return err
	}
	var writes []clientv3.Op
	for _, id := range ids {
		writes = append(writes, clientv3.OpPut(getAwaitedPrefix(generation.NumberFloor)+string(id), "", clientv3.WithLease(lease.ID)))
	}
	return c.endpoints.commitInGeneration(ctx, newRestoringValue(generation), writes)
}

// ReleaseAwaitedServer states that server id has no more records to write back after the last restore. It
// reports whether the server was awaited.
func (c *Client) ReleaseAwaitedServer(ctx context.Context, id cluster.NodeID) (bool, error) {
	floor := c.GetPosition().Generation.NumberFloor
	if floor == 0 {
		return false, nil
	}
	key := getAwaitedPrefix(floor) + string(id)
	current, err := c.commitVerified(ctx, readAccess, clientv3.OpGet(key))
	isAwaited := err == nil && getModRevision(current.responses[0]) != 0
	if isAwaited {
		_, err = c.commitVerified(ctx, writeAccess, newConditionalWrite(key, getModRevision(current.responses[0]), clientv3.OpDelete(key)))
	}
	if err != nil {
		return false, fmt.Errorf("release awaited server %q: %w", id, err)
	}
	return isAwaited, nil
}
