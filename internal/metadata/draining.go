package metadata

import (
	"context"
	"errors"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/notify"
)

// ErrTooFewServers indicates that a drain would leave too few servers in service.
var ErrTooFewServers = errors.New("too few other servers are in service")

// SetDrainingIfReplaceable is SetDraining in a transaction that requires minOtherCount other servers to be in
// service. So concurrent calls cannot count on each other's servers. After an error this node is not draining.
func (c *Client) SetDrainingIfReplaceable(ctx context.Context, minOtherCount int) error {
	if err := c.registration.Acquire(ctx, 1); err != nil {
		return fmt.Errorf("wait for the registration of %q: %w", c.self.Load().ID, err)
	}
	defer c.registration.Release(1)
	for !c.self.Load().Draining {
		isStored, err := c.storeDraining(ctx, minOtherCount)
		if err != nil {
			notify.SendSignal(c.selfChanged) // The next registration undoes the write, or precedes it and makes it fail.
			return fmt.Errorf("register the drain of %q: %w", c.self.Load().ID, err)
		}
		if isStored {
			c.SetDraining()
		}
	}
	return nil
}

// storeDraining returns false if a registration has changed since it was read.
func (c *Client) storeDraining(ctx context.Context, minOtherCount int) (isStored bool, err error) {
	draining := *c.self.Load()
	draining.Draining = true
	own, err := c.readRegistration(ctx, draining.ID)
	if err != nil {
		return false, err
	}
	stored, err := decodeRead[cluster.Member](own[memberPrefix+string(draining.ID)])
	switch {
	case err != nil:
		return false, err
	case stored.BootID != draining.BootID:
		return false, errors.New("this process is not registered")
	case stored.Draining: // Another copy of the write has been applied.
		return true, nil
	}
	conditions, otherCount := own.compareUnchanged(), 0
	var candidates []cluster.NodeID
	for _, listed := range c.GetRoster().ListMembers(cluster.RoleServer, cluster.AllRegions) {
		if listed.Live && !listed.Draining && listed.ID != draining.ID {
			candidates = append(candidates, listed.ID)
		}
	}
	for otherCount < minOtherCount && len(candidates) > 0 {
		ids := candidates[:min(minOtherCount-otherCount, len(candidates))]
		candidates = candidates[len(ids):]
		current, err := c.readRegistration(ctx, ids...) // Each read can take three round trips between regions.
		if err != nil {
			return false, err
		}
		for _, id := range ids {
			other, err := decodeRead[cluster.Member](current[memberPrefix+string(id)])
			if err != nil {
				return false, err
			}
			if getModRevision(current[leasePrefix+string(id)]) != 0 && !other.Draining {
				for _, key := range listRegistrationKeys(id) {
					conditions = append(conditions, compareRevision(key, getModRevision(current[key])))
				}
				otherCount++
			}
		}
	}
	if otherCount < minOtherCount {
		return false, ErrTooFewServers
	}
	write := clientv3.OpPut(memberPrefix+string(draining.ID), encodeValue(&draining))
	result, err := c.commitMembership(ctx, writeAccess, clientv3.OpTxn(conditions, []clientv3.Op{write}, nil))
	return err == nil && result.responses[0].GetResponseTxn().Succeeded, err
}
