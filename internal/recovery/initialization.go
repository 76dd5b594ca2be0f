package recovery

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/metadata/store"
	"bitlark.example/bitlark/internal/timing"
)

// initializationKey exists only while InitializeCluster runs.
const initializationKey = store.KeyRoot + "initialization"

var (
	// ErrUninitialized indicates that etcd has no generation. A node without a position cannot tell
	// whether the cluster is new or has lost its data, so only an operator may create one.
	ErrUninitialized = errors.New(
		"etcd is empty; run `bitlark etcd init` if this cluster is new, or `bitlark etcd restore` if it has run before")
	// ErrAlreadyInitialized indicates that InitializeCluster has changed nothing, because the cluster has a history.
	ErrAlreadyInitialized = errors.New("the cluster is already initialized")
)

// InitializeCluster creates the first generation, whose numbers start at 1, in an etcd without any key of
// Bitlark. It first gives nodes that have a position fencingDelay to fence that etcd.
func (m *Operator) InitializeCluster(ctx context.Context, fencingDelay time.Duration) error {
	// An empty etcd is no condition that stays false, because a loss makes it true again. The lease is one:
	// etcd chooses its ID, and refuses a transaction that names a lease which it has not granted.
	lease, err := m.etcd.GrantLease(ctx, fencingDelay+store.RequestTimeout)
	if err != nil {
		return err
	}
	defer m.etcd.RevokeLease(ctx, lease.ID)
	if !timing.SleepFor(ctx, fencingDelay) {
		return ctx.Err()
	}
	writes, err := m.etcd.BuildUptimeWrites(ctx)
	if err != nil {
		return err
	}
	isStored, err := m.etcd.ReplaceGeneration(ctx, []clientv3.Cmp{store.CompareRevision(store.KeyRoot, 0).WithPrefix()},
		store.EncodeValue(store.Generation{ID: rand.Text()}),
		append(writes, clientv3.OpPut(initializationKey, "", clientv3.WithLease(lease.ID)))...)
	if isStored || err != nil {
		return err
	}
	if _, err := m.readIntactGeneration(ctx); errors.Is(err, store.ErrHistoryLost) {
		return fmt.Errorf("%w, and %w", ErrAlreadyInitialized, store.ErrHistoryLost)
	}
	return ErrAlreadyInitialized
}

// EnsureInitialized is InitializeCluster for a cluster in which no node has a position. It accepts an initialized etcd.
func (m *Operator) EnsureInitialized(ctx context.Context) error {
	if err := m.InitializeCluster(ctx, 0); !errors.Is(err, ErrAlreadyInitialized) {
		return err
	}
	return nil
}

// GetInitializationChannels returns a channel that is closed once the node has found etcd empty, and one that is
// closed once it has found a generation or a fence.
func (m *Participant) GetInitializationChannels() (uninitialized, joined <-chan struct{}) {
	return m.uninitialized, m.joined
}
