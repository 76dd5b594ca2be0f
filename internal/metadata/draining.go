package metadata

import (
	"context"
	"errors"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata/store"
	"bitlark.example/bitlark/internal/notify"
)

// ErrTooFewServers indicates that a drain would leave too few servers in service.
var ErrTooFewServers = errors.New("too few other servers are in service")

// SetDrainingIfReplaceable is SetDraining in a transaction that requires minOtherCount other servers to be in
// service. So concurrent calls cannot count on each other's servers. After an error this node is not draining.
func (c *Membership) SetDrainingIfReplaceable(ctx context.Context, minOtherCount int) error {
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
func (c *Membership) storeDraining(ctx context.Context, minOtherCount int) (isStored bool, err error) {
	draining := *c.self.Load()
	draining.Draining = true
	own, err := c.readRegistration(ctx, draining.ID)
	if err != nil {
		return false, err
	}
	stored, err := store.DecodeRead[cluster.Member](own[store.MemberPrefix+string(draining.ID)])
	switch {
	case err != nil:
		return false, err
	case stored.BootID != draining.BootID:
		return false, errors.New("this process is not registered")
	case stored.Draining: // Another copy of the write has been applied.
		return true, nil
	}
	conditions, err := c.compareReplacements(ctx, draining.ID, minOtherCount)
	if err != nil {
		return false, err
	}
	conditions = append(conditions, own.CompareUnchanged()...)
	write := clientv3.OpPut(store.MemberPrefix+string(draining.ID), store.EncodeValue(&draining))
	result, err := c.etcd.CommitMembership(ctx, store.WriteAccess, clientv3.OpTxn(conditions, []clientv3.Op{write}, nil))
	return err == nil && result.Responses[0].GetResponseTxn().Succeeded, err
}

// compareReplacements returns the conditions that count servers other than drainingID stay in service, or ErrTooFewServers.
func (c *Membership) compareReplacements(ctx context.Context, drainingID cluster.NodeID, count int) ([]clientv3.Cmp, error) {
	others := slices.DeleteFunc(slices.Clone(c.GetRoster().ListMembers(cluster.RoleServer, cluster.AllRegions)),
		func(listed cluster.Member) bool { return listed.ID == drainingID })
	for count > 0 {
		ids := selectReplacements(others, count)
		if len(ids) < count {
			return nil, ErrTooFewServers
		}
		current, err := c.readRegistration(ctx, ids...) // Each read can take three round trips between regions.
		if err != nil {
			return nil, err
		}
		for _, id := range ids {
			stored, err := store.DecodeRead[cluster.Member](current[store.MemberPrefix+string(id)])
			if err != nil {
				return nil, err
			}
			other := &others[slices.IndexFunc(others, func(listed cluster.Member) bool { return listed.ID == id })]
			other.Live, other.Draining = store.GetModRevision(current[store.LeasePrefix+string(id)]) != 0, stored.Draining
			other.CertificateUnusable, other.HasDiskFault = stored.CertificateUnusable, stored.HasDiskFault
		}
		if slices.Equal(ids, selectReplacements(others, count)) {
			return current.CompareUnchanged(), nil
		}
	}
	return nil, nil
}

// selectReplacements returns up to count of servers that are in service. Like the holders of a stream, they
// are in different failure domains, unless all servers that are not draining share one. A server that is down counts for that.
func selectReplacements(servers []cluster.Member, count int) (ids []cluster.NodeID) {
	isDomainUsed := make(map[string]bool)
	for _, server := range servers {
		if !server.Draining {
			isDomainUsed[server.GetFailureDomain()] = false
		}
	}
	for _, server := range servers {
		if len(ids) < count && server.Live && server.CanHoldStreams() && !isDomainUsed[server.GetFailureDomain()] {
			ids, isDomainUsed[server.GetFailureDomain()] = append(ids, server.ID), len(isDomainUsed) > 1
		}
	}
	return ids
}
