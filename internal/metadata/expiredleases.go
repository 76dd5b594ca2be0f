package metadata

import (
	"context"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata/store"
)

// compareStoppedHolders returns the conditions for options.ExpiredHolders and options.RemovedHolders, or ErrMemberLive.
func (c *StreamStore) compareStoppedHolders(ctx context.Context, options SwapOptions) ([]clientv3.Cmp, error) {
	conditions, err := c.compareExpiredLeases(ctx, options.ExpiredHolders)
	if err != nil {
		return nil, err
	}
	for _, id := range options.RemovedHolders {
		key := store.MemberPrefix + string(id)
		result, err := c.etcd.Reads.CommitOperations(ctx, key, clientv3.OpGet(key))
		if err != nil {
			return nil, err
		}
		if store.GetModRevision(result.Responses[0]) != 0 {
			return nil, fmt.Errorf("holder %q is registered: %w", id, ErrMemberLive)
		}
		conditions = append(conditions, store.CompareRevision(key, 0))
	}
	return conditions, nil
}

// compareExpiredLeases returns conditions that hold only while none of holders has its lease, or
// ErrMemberLive. A roster cannot replace them: it may be outdated, and a write may arrive late.
func (c *StreamStore) compareExpiredLeases(ctx context.Context, holders []Holder) ([]clientv3.Cmp, error) {
	var conditions []clientv3.Cmp
	for _, holder := range holders {
		key := store.LeasePrefix + string(holder.ID)
		result, err := c.etcd.Reads.CommitOperations(ctx, key, clientv3.OpGet(key))
		if err != nil {
			return nil, err
		}
		bootID, err := store.DecodeRead[cluster.BootID](result.Responses[0])
		if err != nil {
			return nil, err
		}
		revision := store.GetModRevision(result.Responses[0])
		if revision != 0 && bootID == holder.BootID {
			return nil, fmt.Errorf("holder %q: %w", holder.ID, ErrMemberLive)
		}
		conditions = append(conditions, clientv3.Compare(clientv3.ModRevision(key), "=", revision))
	}
	return conditions, nil
}
