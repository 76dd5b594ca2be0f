package metadata

import (
	"context"
	"fmt"
	"time"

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
	prefix := fmt.Sprintf("%s%d/", writeBackTimerPrefix, numberFloor)
	startedKey, runningKey := prefix+"started", prefix+"running"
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
	case !isStarted && c.self.Load().Role == cluster.RoleServer:
		timerLease, err := c.endpoints.grantLease(ctx, WriteBackTime)
		if err == nil {
			_, err = c.commitVerified(ctx, writeAccess, newConditionalWrite(startedKey, 0,
				clientv3.OpPut(startedKey, "", clientv3.WithLease(awaitedLease)), clientv3.OpPut(runningKey, "", clientv3.WithLease(timerLease.ID))))
		}
		return false, err
	}
	return false, nil
}
