package metadata

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/notify"
	"bitlark.example/bitlark/internal/timing"
)

// FencingDelay is the time that nodes get to fence an etcd that has just started to answer. A node
// with an empty disk cannot detect a rollback itself, so no node uses an earlier result.
const FencingDelay = time.Second

// DetectionTime is the time in which a running node fences an etcd that has lost data. The node may notice the end of its
// connection only at its next renewal.
const DetectionTime = LeaseRenewalInterval + FencingDelay

// ErrHistoryLost indicates that etcd lacks changes that some node has seen. Its records could assign
// a segment number again, so no node reads or changes a record or a key until a restore.
var ErrHistoryLost = errors.New("etcd was emptied, rolled back or restored, or belongs to another cluster; " +
	"see `bitlark etcd restore --help`")

type accessMode bool

const (
	readAccess  accessMode = false
	writeAccess accessMode = true
)

// transactionResult is the outcome of a transaction, or one request's part of it.
type transactionResult struct {
	responses []*etcdserverpb.ResponseOp
	revision  int64
	// isRepeated is true if the transaction may have been applied more than once.
	isRepeated bool
	// recheckAt is the end of a FencingDelay within which the transaction began, or zero.
	recheckAt time.Time
}

// commitVerified applies operations in one transaction, and returns their result only if no node
// has detected a loss. All access to stream records and keys uses it.
func (c *Client) commitVerified(ctx context.Context, mode accessMode, operations ...clientv3.Op) (transactionResult, error) {
	result, err := c.commitAtPosition(ctx, mode, operations...)
	for check := result; err == nil && !check.recheckAt.IsZero(); {
		if !timing.SleepFor(ctx, time.Until(check.recheckAt)) {
			return transactionResult{}, fmt.Errorf("etcd has answered for less than %v: %w", FencingDelay, ctx.Err())
		}
		check, err = c.commitAtPosition(ctx, readAccess)
	}
	return result, err
}

// commitMembership applies operations also after a loss, because holders must stay reachable. Its
// first attempt detects the loss before a registration can raise etcd's revision.
func (c *Client) commitMembership(ctx context.Context, mode accessMode, operations ...clientv3.Op) (transactionResult, error) {
	if result, err := c.commitAtPosition(ctx, mode, operations...); !errors.Is(err, ErrHistoryLost) {
		return result, err
	}
	return c.commitUnverified(ctx, operations...)
}

// commitAtPosition applies operations if etcd has this node's position and no fence.
func (c *Client) commitAtPosition(ctx context.Context, mode accessMode, operations ...clientv3.Op) (transactionResult, error) {
	known := c.history.getHistory()
	if known.fence.ID != "" {
		return transactionResult{}, c.CheckHistoryIntact()
	}
	if known.loss != nil {
		return transactionResult{}, known.loss
	}
	return c.commitIfContinued(ctx, known.position, mode, operations...)
}

// commitIfContinued is commitAtPosition without regard to an earlier loss.
func (c *Client) commitIfContinued(ctx context.Context, position Position, mode accessMode, operations ...clientv3.Op) (transactionResult, error) {
	startedAt := time.Now()
	hasGeneration := clientv3.Compare(clientv3.Value(generationKey), "=", encodeValue(position.Generation))
	hasCheckpoint := position.Checkpoint.compareCommitted()
	if operations = slices.Clip(operations); mode == writeAccess {
		writer := c.getWriter()
		operations = append(operations, clientv3.OpPut(writer.getKey(), ""), clientv3.OpPut(lastWriterKey, encodeValue(writer)))
	}
	operations = append(operations, clientv3.OpGet(coldStartKey), clientv3.OpGet(lastWriterKey))

	type answer struct {
		*clientv3.TxnResponse
		answeringSince time.Time
	}
	var attemptCount atomic.Int32
	response, err := callEtcd(ctx, c.endpoints, func(ctx context.Context, client *clientv3.Client) (answer, error) {
		attemptCount.Add(1)
		response, err := client.Txn(ctx).If(hasGeneration, hasCheckpoint).Then(operations...).Commit()
		if err == nil && !response.Succeeded { // The writer's key may have been pruned.
			response, err = client.Txn(ctx).If(hasGeneration, compareHorizonAbove(position.Checkpoint.Revision)).Then(operations...).Commit()
		}
		if err != nil {
			return answer{}, err
		}
		return answer{response, c.endpoints.connections[client].recordAnswer()}, nil
	})
	if err != nil {
		return transactionResult{}, err
	}
	revision := response.Header.Revision
	if !response.Succeeded || revision < position.Revision {
		return transactionResult{}, c.recordLoss(fmt.Errorf("etcd at revision %d is fenced or lacks the position %+v of node %q: %w",
			revision, position, c.self.Load().ID, ErrHistoryLost))
	}
	coldStartFloor, err := decodeRead[uint64](response.Responses[len(operations)-2])
	if err != nil {
		return transactionResult{}, err
	}
	c.history.updateHistory(func(known *history) { known.coldStartFloor = coldStartFloor })
	result := transactionResult{responses: response.Responses, revision: revision, isRepeated: attemptCount.Load() > 1}
	if trustedAt := response.answeringSince.Add(FencingDelay); startedAt.Before(trustedAt) {
		result.recheckAt = trustedAt
		return result, nil
	}
	checkpoint, err := decodeCheckpoint(response.Responses[len(operations)-1])
	c.history.advancePosition(revision, checkpoint)
	return result, err
}

func (c *Client) getWriter() Writer {
	return Writer{ID: uint64(c.self.Load().BootID), NumberFloor: c.GetPosition().Generation.NumberFloor}
}

// recordLoss makes this node fence etcd, and returns loss.
func (c *Client) recordLoss(loss error) error {
	c.history.updateHistory(func(current *history) { current.loss = loss })
	notify.SendSignal(c.checkNeeded)
	return loss
}

// decodeCheckpoint decodes a read of lastWriterKey.
func decodeCheckpoint(read *etcdserverpb.ResponseOp) (Checkpoint, error) {
	writer, err := decodeRead[Writer](read)
	if err != nil || writer == (Writer{}) {
		return Checkpoint{}, err
	}
	return Checkpoint{Writer: writer, Revision: getModRevision(read)}, nil
}
