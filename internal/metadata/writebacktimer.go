package metadata

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/timing"
)

const (
	// writeBackTimerPrefix has two keys from the first registration of a server after each restore: "started" has the lease
	// of the awaited servers, and "running" has a lease of WriteBackTime.
	writeBackTimerPrefix = keyRoot + "write-back-timer/"
	// awaitedLeaseTTL exceeds any time from a restore to the start of a server. runWriteBackTimer revokes that lease.
	awaitedLeaseTTL = 10 * 365 * 24 * time.Hour
)

// runWriteBackTimer ends the wait for the former servers WriteBackTime after the first server of the restored cluster has registered.
func (c *Client) runWriteBackTimer(ctx context.Context) {
	floor := c.GetPosition().Generation.NumberFloor
	var deadline time.Time
	for ok := floor > 0 && c.WaitForRegistration(ctx) == nil; ok; ok = timing.SleepFor(ctx, LeaseRenewalInterval) {
		if hasEnded, _ := c.advanceWriteBackTimer(ctx, floor, &deadline); hasEnded { // The next call repeats a failed request.
			return
		}
	}
}

// advanceWriteBackTimer starts the timer of the restore with numberFloor, or revokes the lease of the awaited servers
// after its expiry. hasEnded is true if that lease was already revoked.
//
// Each election in etcd renews all leases, so the first call that finds the timer started also sets deadline, on the monotonic clock.
func (c *Client) advanceWriteBackTimer(ctx context.Context, numberFloor uint64, deadline *time.Time) (hasEnded bool, err error) {
	startedKey, runningKey := getWriteBackTimerKeys(numberFloor)
	current, err := c.commitVerified(ctx, readAccess, clientv3.OpGet(getWriteBackKey(numberFloor)), clientv3.OpGet(startedKey), clientv3.OpGet(runningKey))
	if err != nil {
		return false, err
	}
	awaitedLease, isStarted, isRunning := getLease(current.responses[0]), getModRevision(current.responses[1]) != 0, getModRevision(current.responses[2]) != 0
	if isStarted && deadline.IsZero() {
		*deadline = time.Now().Add(WriteBackTime)
	}
	switch {
	case awaitedLease == clientv3.NoLease:
		return true, nil
	case isStarted && (!isRunning || time.Now().After(*deadline)):
		c.revokeLease(ctx, awaitedLease)
	case !isStarted && (c.self.Load().Role == cluster.RoleServer ||
		slices.ContainsFunc(c.GetRoster().ListMembers(cluster.RoleServer, cluster.AllRegions), isLiveLegacyServer)):
		writes, err := c.buildTimerStart(ctx, numberFloor, awaitedLease)
		if err == nil {
			_, err = c.commitVerified(ctx, writeAccess, newConditionalWrite(startedKey, 0, writes...))
		}
		return false, err
	}
	return false, nil
}

func getWriteBackTimerKeys(numberFloor uint64) (startedKey, runningKey string) {
	prefix := fmt.Sprintf("%s%d/", writeBackTimerPrefix, numberFloor)
	return prefix + "started", prefix + "running"
}

// buildTimerStart grants the lease of the timer of the restore with numberFloor, and returns the writes of its keys.
func (c *Client) buildTimerStart(ctx context.Context, numberFloor uint64, awaitedLease clientv3.LeaseID) ([]clientv3.Op, error) {
	timerLease, err := c.endpoints.grantLease(ctx, WriteBackTime)
	if err != nil {
		return nil, err
	}
	startedKey, runningKey := getWriteBackTimerKeys(numberFloor)
	return []clientv3.Op{clientv3.OpPut(startedKey, "", clientv3.WithLease(awaitedLease)), clientv3.OpPut(runningKey, "", clientv3.WithLease(timerLease.ID))}, nil
}

// isLiveLegacyServer reports whether member is a live server of 074a7c2. It starts no timer, so the restore or another node must.
func isLiveLegacyServer(member cluster.Member) bool {
	return member.Live && member.Role == cluster.RoleServer && member.PrivacySummary == ""
}

// hasLiveLegacyServer reports whether isLiveLegacyServer is true for a member in etcd.
func (m *Maintenance) hasLiveLegacyServer(ctx context.Context) (bool, error) {
	members, _, memberErr := listValues[cluster.Member](ctx, m.client, memberPrefix)
	leases, _, leaseErr := m.client.listPrefix(ctx, leasePrefix)
	return slices.ContainsFunc(leases, func(lease *mvccpb.KeyValue) bool {
		member := members[string(lease.Key[len(leasePrefix):])]
		member.Live = true
		return isLiveLegacyServer(member)
	}), errors.Join(memberErr, leaseErr)
}
