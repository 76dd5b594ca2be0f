package recovery

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/time/rate"

	"bitlark.example/bitlark/internal/metadata/store"
	"bitlark.example/bitlark/internal/notify"
	"bitlark.example/bitlark/internal/timing"
)

// ErrRestored indicates that a restore has started a new generation, or that etcd has its lost data
// back. The node must discard its memory and start again.
var ErrRestored = errors.New("etcd was restored")

func newFence(minNumber uint64, loss string) *store.Fence {
	return &store.Fence{Generation: store.Generation{ID: rand.Text(), MinNumber: minNumber}, Loss: loss}
}

// buildFenceWrites returns the writes that accompany a new fence. The raids of an old etcd may have been
// canceled since. Running servers keep theirs; see FollowPrefix.
func buildFenceWrites() []clientv3.Op {
	return []clientv3.Op{clientv3.OpDelete(store.RaidPrefix, clientv3.WithPrefix()), clientv3.OpDelete(restoreRequestKey)}
}

// JoinGeneration returns true once etcd is known to continue this node's position, or is fenced.
func (m *Participant) JoinGeneration(ctx context.Context) bool {
	failureLog := rate.Sometimes{Interval: store.FailureLogInterval}
	for {
		// A restart of all nodes waits for each of these round trips, so none repeats what an earlier one has shown.
		found, err := m.fenceUnfinishedRestore(ctx)
		if own := m.etcd.GetPosition().Generation; err == nil && (own.ID == "" || found != own) {
			err = m.adoptGeneration(ctx)
		}
		if err == nil {
			err = m.createFirstCheckpoint(ctx)
		}
		if err == nil {
			_ = m.etcd.DetectColdStart(ctx) // As in checkHistory.
		} else if errors.Is(err, store.ErrHistoryLost) {
			err = m.checkHistory(ctx)
		}
		if err == nil || errors.Is(err, ErrRestored) { // guardHistory reports the restore.
			close(m.joined)
			return true
		}
		if errors.Is(err, ErrUninitialized) && !notify.IsClosed(m.uninitialized) {
			close(m.uninitialized)
			failureLog = rate.Sometimes{Interval: store.FailureLogInterval}
		}
		if !timing.SleepFor(ctx, store.RetryDelay) {
			return false
		}
		message := "waiting for etcd; check etcd-endpoints and secret-file"
		if errors.Is(err, ErrUninitialized) {
			message = "waiting for the cluster's initialization"
		}
		failureLog.Do(func() { m.logger.Warn(message, "error", err) })
	}
}

// adoptGeneration moves the position to etcd's generation, if the node has none or an earlier one.
func (m *Participant) adoptGeneration(ctx context.Context) error {
	own := m.etcd.GetPosition().Generation
	current, err := m.updateGeneration(ctx, func(current store.Fence) (*store.Fence, error) {
		if current.ID == "" && m.etcd.GetPosition() == (store.Position{}) { // Any other position makes the node fence etcd.
			return nil, ErrUninitialized
		}
		return nil, nil
	})
	if err != nil || (own.ID != "" && current.MinNumber <= own.MinNumber) {
		return err
	}
	if current.Loss != "" {
		current.ID = "" // The node has seen nothing that a later etcd could lack.
	}
	checkpoint := m.etcd.GetPosition().Checkpoint
	m.etcd.UpdateHistory(func(known *store.History) {
		*known = store.History{Position: store.Position{Generation: current.Generation}, IsAdopted: own.ID == ""}
	})
	m.etcd.RequireCheckpoint(checkpoint)
	return nil
}

// createFirstCheckpoint also keeps a new cluster from opening its ports within the store.FencingDelay,
// when it could answer no request.
func (m *Participant) createFirstCheckpoint(ctx context.Context) error {
	result, err := m.etcd.CommitAtPosition(ctx, store.ReadAccess, clientv3.OpGet(store.LastWriterKey))
	if err == nil && store.GetModRevision(result.Responses[0]) == 0 {
		_, err = m.etcd.CommitVerified(ctx, store.WriteAccess)
	}
	return err
}

// guardHistory checks etcd periodically and on each new connection. Its only error is ErrRestored.
func (m *Participant) guardHistory(ctx context.Context) error {
	for delay := store.FencingDelay; ; {
		select {
		case <-ctx.Done():
			return nil
		case <-m.etcd.CheckNeeded:
		case <-time.After(delay):
			// Any verified transaction is such a check, and a server sends one for each renewal of its access lease.
			delay = store.LeaseRenewalInterval - time.Since(m.etcd.GetVerificationTime())
			if delay > 0 && m.etcd.CheckHistoryIntact() == nil {
				_ = m.etcd.ConfirmUptime(ctx) // As in checkHistory.
				m.node.SampleRoster()
				continue
			}
		}
		switch err := m.checkHistory(ctx); {
		case errors.Is(err, ErrRestored):
			return err
		case err != nil:
			delay = store.RetryDelay
		default:
			delay = store.LeaseRenewalInterval
			m.node.SampleRoster()
		}
	}
}

// checkHistory advances the position, or else makes sure that etcd is fenced.
func (m *Participant) checkHistory(ctx context.Context) error {
	_, loss := m.etcd.CommitAtPosition(ctx, store.ReadAccess)
	if loss == nil {
		_ = m.etcd.ConfirmUptime(ctx) // A full etcd must not keep the node from joining. A swap that needs the minimum number repeats the call.
	}
	if !errors.Is(loss, store.ErrHistoryLost) {
		return loss
	}
	minNumber, loss := m.etcd.GetPosition().Generation.MinNumber, cmp.Or(m.etcd.GetHistory().Loss, loss)
	current, err := m.updateGeneration(ctx, func(current store.Fence) (next *store.Fence, err error) {
		if current.Loss == "" && current.MinNumber <= minNumber {
			next, err = newFence(minNumber, loss.Error()), m.confirmLoss(ctx, current)
		}
		return next, err
	})
	switch {
	case err != nil:
		return err
	case current.MinNumber > minNumber:
		return ErrRestored
	case current.ID != m.etcd.GetFenceID():
		IsDisproved, err := m.isPositionDisproved(ctx, current)
		if err != nil {
			return err
		}
		m.etcd.UpdateHistory(func(known *store.History) { known.Fence, known.IsDisproved = current, known.IsDisproved || IsDisproved })
		m.logger.Error("etcd is fenced: new broadcasts and takeovers need a restore", "error", current.Loss)
		m.node.RegisterAgain()
	}
	return nil
}

// isPositionDisproved reports whether the node has all of its position from the etcd that has the fence current.
func (m *Participant) isPositionDisproved(ctx context.Context, current store.Fence) (bool, error) {
	known := m.etcd.GetHistory()
	if !known.IsAdopted {
		return false, nil
	}
	conditions := []clientv3.Cmp{store.CompareGeneration(store.EncodeValue(current)), known.Position.Checkpoint.CompareCommitted()}
	response, err := store.CallEtcd(ctx, m.etcd, func(ctx context.Context, client *clientv3.Client) (*clientv3.TxnResponse, error) {
		return client.Txn(ctx).If(conditions...).Commit()
	})
	return err == nil && response.Succeeded, err
}

// confirmLoss returns nil if the unfenced etcd with the generation current lacks this node's position, and
// ErrRestored if it has it. The loss may have been that of a wrong volume, which the right one has replaced.
func (m *Participant) confirmLoss(ctx context.Context, current store.Fence) error {
	known := m.etcd.GetHistory()
	if known.IsDisproved && current.ID != "" {
		m.etcd.UpdateHistory(func(known *store.History) { known.Position = store.Position{} })
		return ErrRestored
	}
	_, err := m.etcd.CommitIfContinued(ctx, known.Position, store.ReadAccess)
	if errors.Is(err, store.ErrHistoryLost) {
		return nil
	}
	return cmp.Or(err, ErrRestored)
}

// updateGeneration stores the result of replace until that is nil, and returns the stored value.
func (m *Participant) updateGeneration(ctx context.Context, replace func(current store.Fence) (*store.Fence, error)) (store.Fence, error) {
	for {
		response, err := m.etcd.CommitOperations(ctx, clientv3.OpGet(store.GenerationKey))
		if err != nil {
			return store.Fence{}, err
		}
		current, err := store.DecodeRead[store.Fence](response.Responses[0])
		if err != nil {
			return store.Fence{}, err
		}
		current.Revision = store.GetModRevision(response.Responses[0])
		next, err := replace(current)
		if next == nil || err != nil {
			return current, err
		}
		writes := append(buildFenceWrites(), clientv3.OpPut(store.GenerationKey, store.EncodeValue(next)))
		write := clientv3.OpTxn(store.CompareSameGeneration(response.Responses[0]), writes, nil)
		if _, err := m.etcd.CommitOperations(ctx, write); err != nil {
			return store.Fence{}, err
		}
	}
}
