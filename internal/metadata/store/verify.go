package store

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

type AccessMode bool

const (
	ReadAccess  AccessMode = false
	WriteAccess AccessMode = true
)

// TransactionResult is the outcome of a transaction, or one request's part of it.
type TransactionResult struct {
	Responses []*etcdserverpb.ResponseOp
	Revision  int64
	// IsRepeated is true if the transaction may have been applied more than once.
	IsRepeated bool
	// recheckAt is the end of a FencingDelay within which the transaction began, or zero.
	recheckAt time.Time
}

// CommitVerified applies operations in one transaction, and returns their result only if no node
// has detected a loss. All access to stream records and keys uses it.
func (c *Conn) CommitVerified(ctx context.Context, mode AccessMode, operations ...clientv3.Op) (TransactionResult, error) {
	result, err := c.CommitAtPosition(ctx, mode, operations...)
	for check := result; err == nil && !check.recheckAt.IsZero(); {
		if !timing.SleepFor(ctx, time.Until(check.recheckAt)) {
			return TransactionResult{}, fmt.Errorf("etcd has answered for less than %v: %w", FencingDelay, ctx.Err())
		}
		check, err = c.CommitAtPosition(ctx, ReadAccess)
	}
	return result, err
}

// CommitMembership applies operations also after a loss, because holders must stay reachable. Its
// first attempt detects the loss before a registration can raise etcd's revision.
func (c *Conn) CommitMembership(ctx context.Context, mode AccessMode, operations ...clientv3.Op) (TransactionResult, error) {
	if result, err := c.CommitAtPosition(ctx, mode, operations...); !errors.Is(err, ErrHistoryLost) {
		return result, err
	}
	return c.CommitUnverified(ctx, operations...)
}

// CommitAtPosition applies operations if etcd has this node's position and no fence.
func (c *Conn) CommitAtPosition(ctx context.Context, mode AccessMode, operations ...clientv3.Op) (TransactionResult, error) {
	known := c.GetHistory()
	if known.Fence.ID != "" {
		return TransactionResult{}, c.CheckHistoryIntact()
	}
	if known.Loss != nil {
		return TransactionResult{}, known.Loss
	}
	return c.CommitIfContinued(ctx, known.Position, mode, operations...)
}

// CommitIfContinued is CommitAtPosition without regard to an earlier loss.
func (c *Conn) CommitIfContinued(
	ctx context.Context, position Position, mode AccessMode, operations ...clientv3.Op,
) (TransactionResult, error) {
	startedAt := time.Now()
	hasGeneration := clientv3.Compare(clientv3.Value(GenerationKey), "=", EncodeValue(position.Generation))
	hasCheckpoint := position.Checkpoint.CompareCommitted()
	operations = slices.Clip(operations)
	if mode == WriteAccess {
		writer := c.GetWriter()
		operations = append(operations, clientv3.OpPut(writer.getKey(), ""), clientv3.OpPut(LastWriterKey, EncodeValue(writer)))
	}
	operations = append(operations, clientv3.OpGet(ColdStartKey), clientv3.OpGet(LastWriterKey))

	type answer struct {
		*clientv3.TxnResponse
		answeringSince time.Time
	}
	var attemptCount atomic.Int32
	response, err := CallEtcd(ctx, c, func(ctx context.Context, client *clientv3.Client) (answer, error) {
		attemptCount.Add(1)
		response, err := client.Txn(ctx).If(hasGeneration, hasCheckpoint).Then(operations...).Commit()
		if err == nil && !response.Succeeded { // The writer's key may have been pruned.
			response, err = client.Txn(ctx).If(hasGeneration, compareHorizonAbove(position.Checkpoint.Revision)).Then(operations...).Commit()
		}
		if err != nil {
			return answer{}, err
		}
		return answer{response, c.connections[client].recordAnswer()}, nil
	})
	if err != nil {
		return TransactionResult{}, err
	}
	revision := response.Header.Revision
	if !response.Succeeded || revision < position.Revision {
		return TransactionResult{}, c.recordLoss(fmt.Errorf("etcd at revision %d is fenced or lacks the position %+v of node %q: %w",
			revision, position, c.nodeID, ErrHistoryLost))
	}
	coldStartMinimum, err := DecodeRead[uint64](response.Responses[len(operations)-2])
	if err != nil {
		return TransactionResult{}, err
	}
	c.UpdateHistory(func(known *History) {
		if known.ColdStartMinimum != coldStartMinimum {
			known.ColdStartMinimum, known.ColdStartSeenAt = coldStartMinimum, time.Now()
		}
	})
	result := TransactionResult{Responses: response.Responses, Revision: revision, IsRepeated: attemptCount.Load() > 1}
	if trustedAt := response.answeringSince.Add(FencingDelay); startedAt.Before(trustedAt) {
		result.recheckAt = trustedAt
		return result, nil
	}
	checkpoint, err := decodeCheckpoint(response.Responses[len(operations)-1])
	c.advancePosition(revision, checkpoint)
	if err == nil {
		c.verifiedAt.Store(&startedAt)
	}
	return result, err
}

// GetVerificationTime returns the start of the transaction that has last confirmed and advanced the position, or the zero Time.
func (c *Conn) GetVerificationTime() time.Time { return *c.verifiedAt.Load() }

func (c *Conn) GetWriter() Writer {
	return Writer{ID: uint64(c.bootID), MinNumber: c.GetPosition().Generation.MinNumber}
}

// recordLoss makes this node fence etcd, and returns loss.
func (c *Conn) recordLoss(loss error) error {
	c.UpdateHistory(func(current *History) { current.Loss = loss })
	notify.SendSignal(c.CheckNeeded)
	return loss
}

// decodeCheckpoint decodes a read of LastWriterKey.
func decodeCheckpoint(read *etcdserverpb.ResponseOp) (Checkpoint, error) {
	writer, err := DecodeRead[Writer](read)
	if err != nil || writer == (Writer{}) {
		return Checkpoint{}, err
	}
	return Checkpoint{Writer: writer, Revision: GetModRevision(read)}, nil
}

// CommitUnverified is a CommitFunc that ignores this node's position.
func (c *Conn) CommitUnverified(ctx context.Context, operations ...clientv3.Op) (TransactionResult, error) {
	response, err := c.CommitOperations(ctx, operations...)
	if err != nil {
		return TransactionResult{}, err
	}
	return TransactionResult{Responses: response.Responses, Revision: response.Header.Revision}, nil
}
