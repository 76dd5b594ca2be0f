package store

import (
	"context"
	"errors"
	"fmt"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
)

// A copy of a write can reach etcd at any later time: CallEtcd hedges, TCP retransmits, and a paused
// member forwards its proposals when it resumes. So every write obeys one rule:
//
//	It has a condition that the write itself, and every later write of the same subject, makes false permanently.
//
// "The key is absent" is such a condition only for a key that is never deleted. A deletion must otherwise also
// modify a key that stays, such as those of commandPrefix and RemovalPrefix, or collectionKey when those are deleted.
// A failed condition may be the effect of another copy of the same write, so the caller reads again before it concludes anything.
//
// Only the keys of Writer are exempt: they count transactions, including those that change nothing.
// TestLateCopiesOfAllWritesChangeNothing enforces the rule, and must include each new write.

var ErrGenerationChanged = errors.New("a restore or a loss of data has changed etcd's generation")

// ReadSet has the results of reading single keys in one transaction, by key.
type ReadSet map[string]*etcdserverpb.ResponseOp

type CommitFunc func(ctx context.Context, operations ...clientv3.Op) (TransactionResult, error)

func ReadKeys(ctx context.Context, commit CommitFunc, keys ...string) (ReadSet, error) {
	reads := make([]clientv3.Op, len(keys))
	for index, key := range keys {
		reads[index] = clientv3.OpGet(key)
	}
	result, err := commit(ctx, reads...)
	if err != nil {
		return nil, err
	}
	set := make(ReadSet, len(keys))
	for index, key := range keys {
		set[key] = result.Responses[index]
	}
	return set, nil
}

// CompareUnchanged returns conditions that hold until one of the keys changes.
func (s ReadSet) CompareUnchanged() (conditions []clientv3.Cmp) {
	for key, read := range s {
		conditions = append(conditions, CompareRevision(key, GetModRevision(read)))
	}
	return conditions
}

// CompareRevision holds if key was last changed at revision, which is 0 for an absent key.
func CompareRevision(key string, revision int64) clientv3.Cmp {
	return clientv3.Compare(clientv3.ModRevision(key), "=", revision)
}

// CompareNotChangedAfter holds if key is absent, or was last changed at or before revision.
func CompareNotChangedAfter(key string, revision int64) clientv3.Cmp {
	return clientv3.Compare(clientv3.ModRevision(key), "<", revision+1)
}

// CompareGeneration holds while GenerationKey has the encoded value.
func CompareGeneration(value string) clientv3.Cmp {
	return clientv3.Compare(clientv3.Value(GenerationKey), "=", value)
}

// NewConditionalWrite applies writes if key was last changed at revision, which is 0 for an absent key.
func NewConditionalWrite(key string, revision int64, writes ...clientv3.Op) clientv3.Op {
	return clientv3.OpTxn([]clientv3.Cmp{CompareRevision(key, revision)}, writes, nil)
}

// GetValue returns the encoded value of a read of one key, or "" if the key is absent.
func GetValue(read *etcdserverpb.ResponseOp) string {
	if entries := read.GetResponseRange().Kvs; len(entries) > 0 {
		return string(entries[0].Value)
	}
	return ""
}

// CommitInGeneration applies writes in any order, in transactions of up to MaxBatchSize, while GenerationKey has
// generationValue. That suffices as the condition of a write only if its subject has no other write until then.
func (c *Conn) CommitInGeneration(ctx context.Context, generationValue string, writes []clientv3.Op) error {
	const maxConcurrentCount = 32 // A restore of 100,000 streams must not wait for thousands of round trips.
	transactions, ctx := errgroup.WithContext(ctx)
	transactions.SetLimit(maxConcurrentCount)
	for _, batch := range SplitWrites(writes) {
		transactions.Go(func() error {
			response, err := c.CommitOperations(ctx, clientv3.OpTxn([]clientv3.Cmp{CompareGeneration(generationValue)}, batch, nil))
			if err == nil && !response.Responses[0].GetResponseTxn().Succeeded {
				return ErrGenerationChanged
			}
			return err
		})
	}
	return transactions.Wait()
}

// compareHorizonAbove holds if the writer keys up to revision may have been deleted. Their checkpoints count as present.
func compareHorizonAbove(revision int64) clientv3.Cmp {
	return clientv3.Compare(clientv3.Value(HorizonKey), ">", EncodeHorizon(revision))
}

// EncodeHorizon pads revision, because etcd compares values as strings.
func EncodeHorizon(revision int64) string { return EncodeValue(fmt.Sprintf("%020d", revision)) }

// ReadBatched reads keys in a transaction that it shares with concurrent reads.
func (c *Conn) ReadBatched(ctx context.Context, keys ...string) (ReadSet, error) {
	return ReadKeys(ctx, func(ctx context.Context, reads ...clientv3.Op) (TransactionResult, error) {
		return c.Reads.CommitOperations(ctx, keys[0], reads...)
	}, keys...)
}
