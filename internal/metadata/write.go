package metadata

import (
	"context"
	"errors"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
)

// A copy of a write can reach etcd at any later time: callEtcd hedges, TCP retransmits, and a paused
// member forwards its proposals when it resumes. So every write obeys one rule:
//
//	It has a condition that the write itself, and every later write of the same subject, makes false for good.
//
// "The key is absent" is such a condition only for a key that is never deleted. A deletion must otherwise also
// modify a key that stays, such as those of commandPrefix and removalPrefix, or collectionKey when those are deleted.
// A failed condition may be the effect of another copy of the same write, so the caller reads again before it concludes anything.
//
// Only the keys of Writer are exempt: they count transactions, including those that change nothing.
// TestLateCopiesOfAllWritesChangeNothing enforces the rule, and must include each new write.

var errGenerationChanged = errors.New("a restore or a loss of data has changed etcd's generation")

// readSet has the results of reading single keys in one transaction, by key.
type readSet map[string]*etcdserverpb.ResponseOp

type commitFunc func(ctx context.Context, operations ...clientv3.Op) (transactionResult, error)

func readKeys(ctx context.Context, commit commitFunc, keys ...string) (readSet, error) {
	reads := make([]clientv3.Op, len(keys))
	for index, key := range keys {
		reads[index] = clientv3.OpGet(key)
	}
	result, err := commit(ctx, reads...)
	if err != nil {
		return nil, err
	}
	set := make(readSet, len(keys))
	for index, key := range keys {
		set[key] = result.responses[index]
	}
	return set, nil
}

// compareUnchanged returns conditions that hold until one of the keys changes.
func (s readSet) compareUnchanged() (conditions []clientv3.Cmp) {
	for key, read := range s {
		conditions = append(conditions, compareRevision(key, getModRevision(read)))
	}
	return conditions
}

// compareRevision holds if key was last changed at revision, which is 0 for an absent key.
func compareRevision(key string, revision int64) clientv3.Cmp {
	return clientv3.Compare(clientv3.ModRevision(key), "=", revision)
}

// compareNotChangedAfter holds if key is absent, or was last changed at or before revision.
func compareNotChangedAfter(key string, revision int64) clientv3.Cmp {
	return clientv3.Compare(clientv3.ModRevision(key), "<", revision+1)
}

// compareGeneration holds while generationKey has the encoded value.
func compareGeneration(value string) clientv3.Cmp {
	return clientv3.Compare(clientv3.Value(generationKey), "=", value)
}

// newConditionalWrite applies writes if key was last changed at revision, which is 0 for an absent key.
func newConditionalWrite(key string, revision int64, writes ...clientv3.Op) clientv3.Op {
	return clientv3.OpTxn([]clientv3.Cmp{compareRevision(key, revision)}, writes, nil)
}

// getValue returns the encoded value of a read of one key, or "" if the key is absent.
func getValue(read *etcdserverpb.ResponseOp) string {
	if entries := read.GetResponseRange().Kvs; len(entries) > 0 {
		return string(entries[0].Value)
	}
	return ""
}

// commitInGeneration applies writes in any order, in transactions of up to maxBatchSize, while generationKey has
// generationValue. That suffices as the condition of a write only if its subject has no other write until then.
func (s *endpointSet) commitInGeneration(ctx context.Context, generationValue string, writes []clientv3.Op) error {
	const maxConcurrentCount = 32 // A restore of 100,000 streams must not wait for thousands of round trips.
	transactions, ctx := errgroup.WithContext(ctx)
	transactions.SetLimit(maxConcurrentCount)
	for _, batch := range splitWrites(writes) {
		transactions.Go(func() error {
			response, err := s.commitOperations(ctx, clientv3.OpTxn([]clientv3.Cmp{compareGeneration(generationValue)}, batch, nil))
			if err == nil && !response.Responses[0].GetResponseTxn().Succeeded {
				return errGenerationChanged
			}
			return err
		})
	}
	return transactions.Wait()
}
