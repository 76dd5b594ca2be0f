package store

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/semaphore"

	"bitlark.example/bitlark/internal/timing"
)

// An external etcd does not raise ColdStartKey at its start, so the nodes do. They detect a start by a lease that
// nobody renews: etcd keeps a lease's expiry only in its leader's memory, and each new leader postpones it.
const (
	// uptimeKey has the leaseExpiry of that lease at the last raise.
	uptimeKey             = KeyRoot + "uptime"
	uptimeLeaseID         = 0x6269746c61726b // "bitlark".
	uptimeLeaseTTLSeconds = 10 * 365 * 24 * 60 * 60
	// maxExpiryError is the widest leaseExpiry that can show an unchanged leader. etcd's rounding takes 1 s of it.
	maxExpiryError = 2 * time.Second
)

// leaseExpiry bounds the wall clock time at which a lease expires.
type leaseExpiry struct {
	Earliest time.Time `json:"earliest"`
	Latest   time.Time `json:"latest"`
}

// uptimeMonitor tracks whether an external etcd may have restarted since the last DetectColdStart.
type uptimeMonitor struct {
	// changeCount counts the connections that have first answered or have ended. A restart causes both.
	changeCount  atomic.Int64
	checkedCount atomic.Int64
	// requestCount counts the calls of ConfirmUptime, and confirmedCount those that have preceded a completed measurement.
	requestCount   atomic.Int64
	confirmedCount atomic.Int64

	checkLock *semaphore.Weighted // Guards lastExpiry and measuredAt.
	// lastExpiry is this node's newest measurement that ColdStartKey covers. measuredAt is its start.
	lastExpiry leaseExpiry
	measuredAt time.Time
	// detectableAt is the time from which a new leader's leaseExpiry cannot overlap the stored one.
	detectableAt atomic.Pointer[time.Time]
}

// coldStartCheckKey marks the context of a request that must follow DetectColdStart. Its value is the *Conn.
type coldStartCheckKey struct{}

// coldStartCheck runs once gRPC has chosen the connection of a request. A check before the call would miss a
// connection that begins while the request waits, and that may lead to an old copy of etcd.
type coldStartCheck struct{ connection *connection }

func (coldStartCheck) RequireTransportSecurity() bool { return false }

func (c coldStartCheck) GetRequestMetadata(ctx context.Context, _ ...string) (map[string]string, error) {
	if conn, isMarked := ctx.Value(coldStartCheckKey{}).(*Conn); isMarked {
		if !c.connection.hasAnswered() {
			conn.uptime.changeCount.Add(1)
		}
		return nil, conn.DetectColdStart(context.WithValue(ctx, coldStartCheckKey{}, nil))
	}
	return nil, nil
}

// IsExternal returns the option of that name.
func (c *Conn) IsExternal() bool { return c.isExternal }

// ConfirmUptime is DetectColdStart, but also detects a start that has changed no connection, as behind a proxy. Concurrent calls
// share one request.
func (c *Conn) ConfirmUptime(ctx context.Context) error {
	if !c.isExternal {
		return nil
	}
	if err := c.measureUptimeAgain(ctx); err != nil {
		return fmt.Errorf("check whether etcd has restarted: %w", err)
	}
	return c.DetectColdStart(ctx)
}

// measureUptimeAgain counts a change unless the leader is older than this node's last measurement. It does not use uptimeKey, so
// neither a slow answer nor the clock of another node raises ColdStartKey at each call.
func (c *Conn) measureUptimeAgain(ctx context.Context) error {
	monitor := &c.uptime
	requestNumber := monitor.requestCount.Add(1)
	if err := monitor.checkLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer monitor.checkLock.Release(1)
	if monitor.confirmedCount.Load() >= requestNumber || monitor.checkedCount.Load() != monitor.changeCount.Load() {
		return nil // In the second case, the measurement of DetectColdStart follows.
	}
	requestCount, startedAt := monitor.requestCount.Load(), time.Now()
	current, err := c.measureUptimeLease(ctx)
	if err != nil {
		return err
	}
	latestElectionTime := current.Latest.Add(-uptimeLeaseTTLSeconds * time.Second)
	if current.Earliest.Before(monitor.lastExpiry.Latest) && latestElectionTime.Before(monitor.measuredAt) {
		monitor.lastExpiry, monitor.measuredAt = current, startedAt
	} else {
		monitor.changeCount.Add(1)
	}
	monitor.confirmedCount.Store(requestCount)
	return nil
}

// WaitUntilStartIsDetectable is ConfirmUptime, and then waits until any later start of an external etcd raises ColdStartKey.
// That takes a few seconds after an election. The wait is followed by another ConfirmUptime.
func (c *Conn) WaitUntilStartIsDetectable(ctx context.Context) error {
	for {
		if err := c.ConfirmUptime(ctx); err != nil {
			return err
		}
		detectableAt := c.uptime.detectableAt.Load()
		if detectableAt == nil || !time.Now().Before(*detectableAt) {
			return nil
		}
		if !timing.SleepFor(ctx, time.Until(*detectableAt)) {
			return fmt.Errorf("etcd has just elected a leader: %w", ctx.Err())
		}
	}
}

// adoptStoredExpiry follows a read or a write of uptimeKey.
func (m *uptimeMonitor) adoptStoredExpiry(stored leaseExpiry) {
	remaining := time.Until(stored.Latest) + maxExpiryError - uptimeLeaseTTLSeconds*time.Second
	m.detectableAt.Store(new(time.Now().Add(remaining)))
}

// DetectColdStart raises ColdStartKey if an external etcd has had a new leader since the last raise. It makes no request
// unless a connection has changed since its last success.
func (c *Conn) DetectColdStart(ctx context.Context) error {
	monitor := &c.uptime
	if !c.isExternal || monitor.checkedCount.Load() == monitor.changeCount.Load() {
		return nil
	}
	if err := monitor.checkLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer monitor.checkLock.Release(1)
	for changeCount := monitor.changeCount.Load(); monitor.checkedCount.Load() != changeCount; changeCount = monitor.changeCount.Load() {
		if err := c.compareUptime(ctx); err != nil {
			return fmt.Errorf("check whether etcd has restarted: %w", err)
		}
		monitor.checkedCount.Store(changeCount)
	}
	return nil
}

// compareUptime requires checkLock.
func (c *Conn) compareUptime(ctx context.Context) error {
	keys, err := ReadKeys(ctx, func(ctx context.Context, reads ...clientv3.Op) (TransactionResult, error) {
		return c.CommitAtPosition(ctx, ReadAccess, reads...)
	}, uptimeKey, ColdStartKey)
	if err != nil {
		return err
	}
	stored, storedErr := DecodeRead[leaseExpiry](keys[uptimeKey])
	minNumber, minNumberErr := DecodeRead[uint64](keys[ColdStartKey])
	startedAt := time.Now()
	current, err := c.measureUptimeLease(ctx)
	if err = errors.Join(storedErr, minNumberErr, err); err != nil {
		return err
	}
	// An expiry that has moved back shows a wrong clock, whose stored value would hide a later start.
	if current.Earliest.Before(stored.Latest) && stored.Earliest.Before(current.Latest) &&
		current.Latest.Sub(current.Earliest) <= maxExpiryError {
		c.uptime.adoptStoredExpiry(stored)
		c.uptime.lastExpiry, c.uptime.measuredAt = current, startedAt
		return nil
	}
	// If the condition fails, another node has raised the minimum number since the read.
	result, err := c.CommitAtPosition(ctx, WriteAccess, clientv3.OpTxn(keys.CompareUnchanged(),
		[]clientv3.Op{clientv3.OpPut(uptimeKey, EncodeValue(current)), buildColdStartWrite(minNumber, time.Now()), clientv3.OpGet(uptimeKey)},
		[]clientv3.Op{clientv3.OpGet(uptimeKey)}))
	if err != nil {
		return err
	}
	if result.Responses[0].GetResponseTxn().Succeeded {
		c.uptime.lastExpiry, c.uptime.measuredAt = current, startedAt
	}
	responses := result.Responses[0].GetResponseTxn().Responses
	if stored, err = DecodeRead[leaseExpiry](responses[len(responses)-1]); err == nil {
		c.uptime.adoptStoredExpiry(stored)
	}
	return err
}

// BuildUptimeWrites returns the writes with which a new cluster on an external etcd starts without a cold-start minimum.
func (c *Conn) BuildUptimeWrites(ctx context.Context) ([]clientv3.Op, error) {
	if !c.isExternal {
		return nil, nil
	}
	current, err := c.measureUptimeLease(ctx)
	return []clientv3.Op{clientv3.OpPut(uptimeKey, EncodeValue(current))}, err
}

// measureUptimeLease grants the lease if etcd lacks it.
func (c *Conn) measureUptimeLease(ctx context.Context) (leaseExpiry, error) {
	return CallEtcd(ctx, c, func(ctx context.Context, client *clientv3.Client) (leaseExpiry, error) {
		for {
			sentAt := time.Now()
			lease, err := client.TimeToLive(ctx, uptimeLeaseID)
			if err != nil {
				return leaseExpiry{}, err
			}
			if remaining := time.Duration(lease.TTL) * time.Second; remaining > 0 { // etcd rounds down.
				return leaseExpiry{sentAt.Add(remaining).UTC(), time.Now().Add(remaining + time.Second).UTC()}, nil
			}
			_, err = clientv3.RetryLeaseClient(client).LeaseGrant(ctx,
				&etcdserverpb.LeaseGrantRequest{ID: uptimeLeaseID, TTL: uptimeLeaseTTLSeconds})
			if err != nil && !errors.Is(rpctypes.Error(err), rpctypes.ErrLeaseExist) {
				return leaseExpiry{}, err
			}
		}
	})
}
