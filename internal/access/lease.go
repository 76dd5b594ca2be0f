package access

import (
	"context"
	"maps"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"bitlark.example/bitlark/internal/host/suspension"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
)

const (
	// LeaseDuration leaves a request's last response the time to reach its viewer within timeouts.FreshnessBound.
	LeaseDuration = timeouts.FreshnessBound - timeouts.PathAllowance
	// renewalInterval separates two reads of the policy's version in etcd.
	renewalInterval = 1500 * time.Millisecond
	// fallbackAge is the age of the lease from etcd at which holders ask their lease groups. The rest of
	// LeaseDuration covers a new connection, the answer, and its way to every replica.
	fallbackAge = 2 * renewalInterval
)

// Lease permits a server to send a stream's bytes under Policy, for LeaseDuration from IssuedAt.
type Lease struct {
	// IssuedAt is a lower bound on this process's monotonic clock. It is zero without a lease.
	IssuedAt time.Time
	Policy   Policy
}

// IsValid reports whether l has not expired.
func (l Lease) IsValid() bool { return time.Since(l.IssuedAt) < LeaseDuration }

// streamLease is the part of a Lease that the PolicyStore does not keep.
type streamLease struct {
	issuedAt  time.Time
	isPrivate bool
}

// Leases holds the leases of one server. It is safe for concurrent use.
type Leases struct {
	policies    PolicyStore
	suspensions *suspension.Detector
	// renewedAt dates the lease from etcd, which covers all streams.
	renewedAt atomic.Pointer[time.Time]
	// renewalErr is the result of the latest renewal from etcd.
	renewalErr   atomic.Pointer[error]
	firstRenewal chan struct{} // Closed once renewalErr is set.

	mu       sync.RWMutex // Guards the fields below.
	byStream map[string]streamLease
	// leaseSignals has a channel for each stream whose lease a request awaits. The next lease or renewal closes and deletes it.
	leaseSignals map[string]chan struct{}
}

// NewLeases returns a table without any lease. The caller must call RenewFromEtcd.
func NewLeases(policies PolicyStore) *Leases {
	leases := &Leases{
		policies: policies, suspensions: suspension.NewDetector(nil), firstRenewal: make(chan struct{}),
		byStream: make(map[string]streamLease), leaseSignals: make(map[string]chan struct{}),
	}
	leases.renewedAt.Store(new(time.Time))
	leases.renewalErr.Store(new(error))
	return leases
}

// RenewFromEtcd renews the lease for all streams until ctx ends. confirmPolicy returns nil once the PolicyStore has
// every change that etcd had committed before the call.
func (l *Leases) RenewFromEtcd(ctx context.Context, confirmPolicy func(context.Context) error) {
	var renewals sync.WaitGroup
	defer renewals.Wait()
	markAttempted := sync.OnceFunc(func() { close(l.firstRenewal) })
	for isRunning := true; isRunning; isRunning = timing.WaitForTick(ctx, renewalInterval) {
		renewals.Go(func() { // A request to a failed member of etcd must not delay the next one.
			ctx, cancel := context.WithTimeout(ctx, LeaseDuration)
			defer cancel()
			sentAt := time.Now()
			l.recordRenewal(sentAt, confirmPolicy(ctx))
			markAttempted()
		})
	}
}

// recordRenewal also deletes the expired leases of single streams.
func (l *Leases) recordRenewal(sentAt time.Time, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if sentAt.After(*l.renewedAt.Load()) {
		l.renewalErr.Store(&err)
		if err == nil {
			l.renewedAt.Store(&sentAt)
		}
	}
	maps.DeleteFunc(l.byStream, func(_ string, lease streamLease) bool { return time.Since(lease.issuedAt) >= LeaseDuration })
	for _, signal := range l.leaseSignals {
		close(signal)
	}
	clear(l.leaseSignals)
}

// waitForLease returns the lease of stream once it is valid, or once ctx ends.
func (l *Leases) waitForLease(ctx context.Context, stream string) Lease {
	for {
		l.mu.Lock()
		signal := l.leaseSignals[stream]
		if signal == nil {
			signal = make(chan struct{})
			l.leaseSignals[strings.Clone(stream)] = signal
		}
		l.mu.Unlock()
		if lease := l.GetLease(stream); lease.IsValid() || ctx.Err() != nil {
			return lease
		}
		select {
		case <-signal:
		case <-ctx.Done():
		}
	}
}

// WaitForFirstRenewal returns once one renewal from etcd has succeeded or failed, or ctx has ended.
func (l *Leases) WaitForFirstRenewal(ctx context.Context) {
	_ = timing.WaitForChange(ctx, l.firstRenewal, LeaseDuration) // The caller observes ctx itself.
}

func (l *Leases) getEtcdLeaseTime() time.Time {
	return l.suspensions.GetHistory().BackdateTime(*l.renewedAt.Load())
}

// HasEtcdLease reports whether the lease from etcd is valid.
func (l *Leases) HasEtcdLease() bool { return Lease{IssuedAt: l.getEtcdLeaseTime()}.IsValid() }

// IsRenewalOverdue reports whether the server needs leases from other servers.
func (l *Leases) IsRenewalOverdue() bool { return time.Since(l.getEtcdLeaseTime()) >= fallbackAge }

// GetOwnPolicy returns the policy of stream without regard to any lease.
func (l *Leases) GetOwnPolicy(stream string) Policy { return l.policies.GetPolicy(stream) }

// GetLease returns the lease of stream, which may have expired. It does not allocate, and takes no lock while etcd answers.
func (l *Leases) GetLease(stream string) Lease {
	newest := streamLease{issuedAt: l.getEtcdLeaseTime()}
	if time.Since(newest.issuedAt) >= fallbackAge {
		l.mu.RLock()
		stored := l.byStream[stream]
		l.mu.RUnlock()
		stored.issuedAt = l.suspensions.GetHistory().BackdateTime(stored.issuedAt)
		if stored.issuedAt.After(newest.issuedAt) {
			newest = stored
		}
	}
	policy := l.policies.GetPolicy(stream) // Read last, because it is applied before its lease is stored.
	policy.IsPrivate = policy.IsPrivate || newest.isPrivate
	return Lease{IssuedAt: newest.issuedAt, Policy: policy}
}

// AddLease applies the policy of a lease from other servers, and keeps the lease if it is the stream's newest.
func (l *Leases) AddLease(stream string, lease Lease) {
	if lease.Policy != (Policy{}) {
		l.policies.MergePolicy(stream, lease.Policy)
	}
	if !lease.IsValid() || !lease.IssuedAt.After(l.getEtcdLeaseTime()) {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if stored := l.byStream[stream]; lease.IssuedAt.After(stored.issuedAt) || lease.IssuedAt.Equal(stored.issuedAt) && lease.Policy.IsPrivate {
		l.byStream[stream] = streamLease{issuedAt: lease.IssuedAt, isPrivate: lease.Policy.IsPrivate}
	}
	if signal := l.leaseSignals[stream]; signal != nil {
		close(signal)
		delete(l.leaseSignals, stream)
	}
}
