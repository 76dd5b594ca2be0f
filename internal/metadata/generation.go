package metadata

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/time/rate"

	"bitlark.example/bitlark/internal/notify"
	"bitlark.example/bitlark/internal/timing"
)

// ErrRestored indicates that a restore has started a new generation, or that etcd has its lost data
// back. The node must discard its memory and start again.
var ErrRestored = errors.New("etcd was restored")

// Generation identifies the contents of etcd from the cluster's creation, or from one restore.
type Generation struct {
	ID string `json:"id"`
	// NumberFloor is above every segment number and epoch of all earlier generations.
	NumberFloor uint64 `json:"number_floor"`
}

// fence is the value of generationKey from a detected loss until a restore. Its ID is new, so it
// matches the position of no node. Without Loss, the value is an ordinary Generation.
type fence struct {
	Generation
	Loss string `json:"loss,omitempty"`
	// MergeID is unique to one attempt of the merge, and empty before PhaseMerging.
	MergeID string `json:"merge_id,omitempty"`

	revision int64
}

func newFence(numberFloor uint64, loss string) *fence {
	return &fence{Generation: Generation{ID: rand.Text(), NumberFloor: numberFloor}, Loss: loss}
}

// buildFenceWrites returns the writes that accompany a new fence. The raids of an old etcd may have been
// canceled since. Running servers keep theirs; see followPrefix.
func buildFenceWrites() []clientv3.Op {
	return []clientv3.Op{clientv3.OpDelete(raidPrefix, clientv3.WithPrefix()), clientv3.OpDelete(restoreRequestKey)}
}

// GetFenceID returns "" unless etcd is fenced. A further loss changes the result.
func (c *Client) GetFenceID() string { return c.history.getHistory().fence.ID }

// IsHistoryLost reports whether etcd is fenced, or a restore is running or was interrupted.
func (c *Client) IsHistoryLost() bool {
	known := c.history.getHistory()
	return known.loss != nil || known.fence.ID != ""
}

// joinGeneration returns true once etcd is known to continue this node's position, or is fenced.
func (c *Client) joinGeneration(ctx context.Context) bool {
	failureLog := rate.Sometimes{Interval: failureLogInterval}
	for {
		err := c.fenceUnfinishedRestore(ctx)
		if err == nil {
			err = c.adoptGeneration(ctx)
		}
		if err == nil {
			err = c.createFirstCheckpoint(ctx)
		}
		if err == nil || errors.Is(err, ErrHistoryLost) {
			err = c.checkHistory(ctx)
		}
		if err == nil || errors.Is(err, ErrRestored) { // guardHistory reports the restore.
			close(c.joined)
			return true
		}
		if errors.Is(err, ErrUninitialized) && !notify.IsClosed(c.uninitialized) {
			close(c.uninitialized)
			failureLog = rate.Sometimes{Interval: failureLogInterval}
		}
		if !timing.SleepFor(ctx, retryDelay) {
			return false
		}
		message := "waiting for etcd; check etcd-endpoints and secret-file"
		if errors.Is(err, ErrUninitialized) {
			message = "waiting for the cluster's initialization"
		}
		failureLog.Do(func() { c.logger.Warn(message, "error", err) })
	}
}

// adoptGeneration moves the position to etcd's generation, if the node has none or an earlier one.
func (c *Client) adoptGeneration(ctx context.Context) error {
	own := c.GetPosition().Generation
	current, err := c.updateGeneration(ctx, func(current fence) (*fence, error) {
		if current.ID == "" && c.GetPosition() == (Position{}) { // Any other position makes the node fence etcd.
			return nil, ErrUninitialized
		}
		return nil, nil
	})
	if err != nil || (own.ID != "" && current.NumberFloor <= own.NumberFloor) {
		return err
	}
	if current.Loss != "" {
		current.ID = "" // The node has seen nothing that a later etcd could lack.
	}
	checkpoint := c.GetPosition().Checkpoint
	c.history.updateHistory(func(known *history) {
		*known = history{position: Position{Generation: current.Generation}, isAdopted: own.ID == ""}
	})
	c.RequireCheckpoint(checkpoint)
	return nil
}

// createFirstCheckpoint also keeps a new cluster from opening its ports within the FencingDelay,
// when it could answer no request.
func (c *Client) createFirstCheckpoint(ctx context.Context) error {
	result, err := c.commitAtPosition(ctx, readAccess, clientv3.OpGet(lastWriterKey))
	if err == nil && getModRevision(result.responses[0]) == 0 {
		_, err = c.commitVerified(ctx, writeAccess)
	}
	return err
}

// guardHistory checks etcd periodically and on each new connection. Its only error is ErrRestored.
func (c *Client) guardHistory(ctx context.Context) error {
	for delay := FencingDelay; ; {
		select {
		case <-ctx.Done():
			return nil
		case <-c.checkNeeded:
		case <-time.After(delay):
		}
		switch err := c.checkHistory(ctx); {
		case errors.Is(err, ErrRestored):
			return err
		case err != nil:
			delay = retryDelay
		default:
			delay = LeaseRenewalInterval
			c.sampleRoster()
		}
	}
}

// checkHistory advances the position, or else makes sure that etcd is fenced.
func (c *Client) checkHistory(ctx context.Context) error {
	_, loss := c.commitAtPosition(ctx, readAccess)
	if !errors.Is(loss, ErrHistoryLost) {
		return loss
	}
	floor, loss := c.GetPosition().Generation.NumberFloor, cmp.Or(c.history.getHistory().loss, loss)
	current, err := c.updateGeneration(ctx, func(current fence) (next *fence, err error) {
		if current.Loss == "" && current.NumberFloor <= floor {
			next, err = newFence(floor, loss.Error()), c.confirmLoss(ctx, current)
		}
		return next, err
	})
	switch {
	case err != nil:
		return err
	case current.NumberFloor > floor:
		return ErrRestored
	case current.ID != c.GetFenceID():
		isDisproved, err := c.isPositionDisproved(ctx, current)
		if err != nil {
			return err
		}
		c.history.updateHistory(func(known *history) { known.fence, known.isDisproved = current, known.isDisproved || isDisproved })
		c.logger.Error("etcd is fenced: new broadcasts and takeovers need a restore", "error", current.Loss)
		notify.SendSignal(c.selfChanged)
	}
	return nil
}

// isPositionDisproved reports whether the node has all of its position from the etcd that has the fence current.
func (c *Client) isPositionDisproved(ctx context.Context, current fence) (bool, error) {
	known := c.history.getHistory()
	if !known.isAdopted {
		return false, nil
	}
	conditions := []clientv3.Cmp{compareGeneration(encodeValue(current)), known.position.Checkpoint.compareCommitted()}
	response, err := callEtcd(ctx, c.endpoints, func(ctx context.Context, client *clientv3.Client) (*clientv3.TxnResponse, error) {
		return client.Txn(ctx).If(conditions...).Commit()
	})
	return err == nil && response.Succeeded, err
}

// confirmLoss returns nil if the unfenced etcd with the generation current lacks this node's position, and
// ErrRestored if it has it. The loss may have been that of a wrong volume, which the right one has replaced.
func (c *Client) confirmLoss(ctx context.Context, current fence) error {
	known := c.history.getHistory()
	if known.isDisproved && current.ID != "" {
		c.history.updateHistory(func(known *history) { known.position = Position{} })
		return ErrRestored
	}
	_, err := c.commitIfContinued(ctx, known.position, readAccess)
	if errors.Is(err, ErrHistoryLost) {
		return nil
	}
	return cmp.Or(err, ErrRestored)
}

// updateGeneration stores the result of replace until that is nil, and returns the stored value.
func (c *Client) updateGeneration(ctx context.Context, replace func(current fence) (*fence, error)) (fence, error) {
	for {
		response, err := c.endpoints.commitOperations(ctx, clientv3.OpGet(generationKey))
		if err != nil {
			return fence{}, err
		}
		current, err := decodeRead[fence](response.Responses[0])
		if err != nil {
			return fence{}, err
		}
		current.revision = getModRevision(response.Responses[0])
		next, err := replace(current)
		if next == nil || err != nil {
			return current, err
		}
		writes := append(buildFenceWrites(), clientv3.OpPut(generationKey, encodeValue(next)))
		write := clientv3.OpTxn(compareSameGeneration(response.Responses[0]), writes, nil)
		if _, err := c.endpoints.commitOperations(ctx, write); err != nil {
			return fence{}, err
		}
	}
}

// compareSameGeneration returns conditions that hold until generationKey differs from read. They include
// the value, because another history of etcd can have the same revision.
func compareSameGeneration(read *etcdserverpb.ResponseOp) []clientv3.Cmp {
	conditions := []clientv3.Cmp{compareRevision(generationKey, getModRevision(read))}
	if getModRevision(read) != 0 {
		conditions = append(conditions, compareGeneration(getValue(read)))
	}
	return conditions
}

// replaceGeneration applies writes and stores the unique value in generationKey, if conditions hold. It reports
// whether the key then has value, which another copy of the transaction may have stored.
func (c *Client) replaceGeneration(ctx context.Context, conditions []clientv3.Cmp, value string, writes ...clientv3.Op) (bool, error) {
	response, err := c.endpoints.commitOperations(ctx,
		clientv3.OpTxn(conditions, append(writes, clientv3.OpPut(generationKey, value)), nil), clientv3.OpGet(generationKey))
	return err == nil && getValue(response.Responses[1]) == value, err
}
