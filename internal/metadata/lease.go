package metadata

import (
	"context"
	"errors"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/time/rate"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata/store"
	"bitlark.example/bitlark/internal/notify"
)

const (
	// maxContactGap covers store.LeaseRenewalInterval and an election.
	maxContactGap = 5 * time.Second
)

// ErrDuplicateID indicates that two running processes have one node ID.
var ErrDuplicateID = errors.New("each node needs an id of its own")

// RevokeLeaseOnExit makes Run revoke the lease when its context ends, so that other nodes see the exit at
// once. Call it at most once.
func (c *Membership) RevokeLeaseOnExit() { close(c.resigned) }

func (c *Membership) isRegistered() bool { return notify.IsClosed(c.registered) }

// holdLease keeps this process registered. Its only error is ErrDuplicateID.
func (c *Membership) holdLease(ctx context.Context) error {
	var lease clientv3.LeaseID
	var publishedRevision int64
	isPublished := false
	failureLog := rate.Sometimes{Interval: store.FailureLogInterval}
	for {
		sentAt := time.Now()
		renewed, err := c.etcd.RenewLease(ctx, lease)
		if err == nil && (renewed != lease || !isPublished) {
			lease = renewed
			err = c.publishMember(ctx, lease, &publishedRevision)
			isPublished = err == nil
		}
		delay := store.RetryDelay
		switch {
		case err == nil:
			c.recordContact(sentAt)
			delay = store.LeaseRenewalInterval
		case errors.Is(err, ErrDuplicateID):
			return err
		case ctx.Err() == nil:
			failureLog.Do(func() { c.logger.Warn("etcd lease renewal failed", "error", err) })
		}
		select {
		case <-ctx.Done():
			if notify.IsClosed(c.resigned) {
				c.etcd.RevokeLease(context.WithoutCancel(ctx), lease)
			}
			return nil
		case <-c.selfChanged:
			isPublished = false
		case <-time.After(delay):
		}
	}
}

// recordContact notes a confirmed renewal that was sent at sentAt.
func (c *Membership) recordContact(sentAt time.Time) {
	if c.isContactLate() {
		c.lateContactAt.Store(new(time.Now()))
	}
	c.lastContact.Store(&sentAt)
}

func (c *Membership) isContactLate() bool {
	lastContact := c.GetLastContact()
	return !lastContact.IsZero() && time.Since(lastContact) > maxContactGap
}

// isExpiryReliable reports whether this node's own renewals have been on time for a whole lease.
// Otherwise etcd may be overloaded, and the leases of running nodes may have expired.
func (c *Membership) isExpiryReliable() bool {
	return !c.isContactLate() && time.Since(*c.lateContactAt.Load()) > store.LeaseTTLSeconds*time.Second
}

// publishMember registers this process and updates publishedRevision. It replaces a predecessor that
// no longer answers, without waiting for its lease to expire, unless mayPredecessorRun. It never replaces a successor.
func (c *Membership) publishMember(ctx context.Context, lease clientv3.LeaseID, publishedRevision *int64) error {
	if err := c.registration.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.registration.Release(1)
	self := c.self.Load()
	memberKey, leaseKey := store.MemberPrefix+string(self.ID), store.LeasePrefix+string(self.ID)
	current, err := c.readRegistration(ctx, self.ID)
	if err != nil {
		return err
	}
	leaseRevision, previousPatterns := store.GetModRevision(current[leaseKey]), ""
	var writes []clientv3.Op
	if store.GetModRevision(current[memberKey]) != 0 { // A process that cannot reach etcd has no lease, but runs.
		holder, err := store.DecodeRead[cluster.Member](current[memberKey])
		if err != nil {
			return err
		}
		previousPatterns = holder.Privacy.Patterns
		// A rollback brings a predecessor back, and makes revisions incomparable.
		isSuccessor := *publishedRevision != 0 && leaseRevision > *publishedRevision && c.etcd.GetHistory().Loss == nil
		if holder.BootID != self.BootID && (isSuccessor || (c.isRunning != nil && c.isRunning(ctx, holder))) {
			return fmt.Errorf("id %q is in use by the %s at %s: %w", self.ID, holder.Role, holder.PeerAddress, ErrDuplicateID)
		}
		if *publishedRevision == 0 && c.mayPredecessorRun(ctx, holder) {
			return fmt.Errorf(
				"server %q at %s does not answer, and may only be cut off; use another id, or run `bitlark remove %[1]s` if it has stopped for good",
				self.ID, holder.PeerAddress)
		}
		if *publishedRevision == 0 && holder.Role == cluster.RoleServer && holder.BootID != self.BootID {
			c.predecessorBootID.Store(uint64(holder.BootID))
		}
	}
	// An etcd that has lost data may lack the registration of a predecessor.
	mayHavePredecessor := c.GetPredecessorBootID() != 0 || self.Role == cluster.RoleServer && c.etcd.IsHistoryLost()
	if *publishedRevision == 0 && c.hasStartedEmpty && mayHavePredecessor {
		writes = append(writes, store.NewDiskLossWrite(self.ID))
	}
	writes = append(writes,
		clientv3.OpPut(memberKey, store.EncodeValue(self)),
		clientv3.OpPut(leaseKey, store.EncodeValue(self.BootID), clientv3.WithLease(lease)),
	)
	if self.Privacy.Patterns != previousPatterns {
		writes = append(writes, clientv3.OpPut(privacyVersionKey, ""))
	}
	result, err := c.etcd.CommitMembership(ctx, store.WriteAccess, clientv3.OpTxn(current.CompareUnchanged(), writes, nil))
	if err != nil {
		return err
	}
	if !result.Responses[0].GetResponseTxn().Succeeded {
		return fmt.Errorf("registration of id %q changed after revision %d", self.ID, leaseRevision)
	}
	*publishedRevision = result.Revision
	return nil
}

// mayPredecessorRun reports whether this server has neither the data-dir nor the address of predecessor, and cannot tell that it has
// stopped. The proof that a pair has stopped tolerates duplicates in only one failure domain.
func (c *Membership) mayPredecessorRun(ctx context.Context, predecessor cluster.Member) bool {
	return predecessor.Role == cluster.RoleServer && c.hasStartedEmpty && predecessor.PeerAddress != c.self.Load().PeerAddress &&
		c.hasStopped != nil && !c.hasStopped(ctx, predecessor)
}

// readRegistration reads the keys on which a change of the registration of each of ids depends. A restore may delete it.
func (c *Membership) readRegistration(ctx context.Context, ids ...cluster.NodeID) (store.ReadSet, error) {
	keys := []string{store.GenerationKey, collectionKey}
	for _, id := range ids {
		keys = append(keys, store.ListRegistrationKeys(id)...)
	}
	return store.ReadKeys(ctx, func(ctx context.Context, reads ...clientv3.Op) (store.TransactionResult, error) {
		return c.etcd.CommitMembership(ctx, store.ReadAccess, reads...)
	}, keys...)
}
