package metadata

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	grpcmetadata "google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"
)

// ComparisonHeader marks the gRPC requests of CompareHistories. A member must answer them while it holds all others.
const ComparisonHeader = "bitlark-history-comparison"

// restoreComparisonTimeout is the time that a restore waits for a member that may be down.
const restoreComparisonTimeout = 2 * time.Second

// ErrDiverged indicates that two members of one etcd cluster have different contents at one revision. Raft
// does not detect that after a majority has lost data: it takes entries of equal index and term for equal.
var ErrDiverged = errors.New("the etcd members have different histories")

// CompareHistories returns nil if each of two members has what the other has committed, and ErrDiverged if
// one has not. Any other error leaves that unknown.
func CompareHistories(ctx context.Context, first, second clientv3.KV) error {
	ctx, cancel := context.WithCancel(grpcmetadata.AppendToOutgoingContext(ctx, ComparisonHeader, "1"))
	defer cancel()
	members, results := [2]clientv3.KV{first, second}, [2]error{}
	var checks sync.WaitGroup
	for index := range members {
		checks.Go(func() {
			// A member that cannot apply the leader's log answers no linearizable read, so one result must suffice.
			if results[index] = checkHistoryContained(ctx, members[index], members[1-index]); errors.Is(results[index], ErrDiverged) {
				cancel()
			}
		})
	}
	checks.Wait()
	if index := slices.IndexFunc(results[:], func(err error) bool { return errors.Is(err, ErrDiverged) }); index >= 0 {
		return results[index]
	}
	return errors.Join(results[:]...)
}

// checkHistoryContained requires the state that source has applied in a later linearizable read of target.
func checkHistoryContained(ctx context.Context, source, target clientv3.KV) error {
	expected, revision, err := readFingerprint(ctx, source, clientv3.WithSerializable())
	if err != nil {
		return err
	}
	actual, _, err := readFingerprint(ctx, target, clientv3.WithRev(revision))
	isEqual := slices.EqualFunc(actual, expected, func(a, b *mvccpb.KeyValue) bool { return proto.Equal(a, b) })
	if errors.Is(err, rpctypes.ErrFutureRev) || (err == nil && !isEqual) {
		return fmt.Errorf("%w at revision %d", ErrDiverged, revision)
	}
	return err
}

// readFingerprint reads the keys that identify a history: its generation, and the writer, revision and count of its transactions.
func readFingerprint(ctx context.Context, member clientv3.KV, option clientv3.OpOption) (entries []*mvccpb.KeyValue, revision int64, err error) {
	for {
		response, err := member.Txn(ctx).Then(clientv3.OpGet(generationKey, option), clientv3.OpGet(lastWriterKey, option)).Commit()
		if errors.Is(err, rpctypes.ErrLeaderChanged) {
			continue
		}
		if err != nil {
			return nil, 0, err
		}
		for _, read := range response.Responses {
			entries = append(entries, read.GetResponseRange().Kvs...)
		}
		return entries, response.Header.Revision, nil
	}
}

// checkMembersAgree fails if two endpoints have different histories. A member that does not answer now
// compares itself with the others before it serves again.
func (m *Maintenance) checkMembersAgree(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, restoreComparisonTimeout)
	defer cancel()
	var comparisons errgroup.Group
	for index, first := range m.client.endpoints.clients {
		for _, second := range m.client.endpoints.clients[:index] {
			comparisons.Go(func() error {
				if err := CompareHistories(ctx, first, second); errors.Is(err, ErrDiverged) {
					return fmt.Errorf("%s and %s: %w; replace the member that differs from the majority, or empty the data-dir of all",
						second.Endpoints()[0], first.Endpoints()[0], err)
				}
				return nil
			})
		}
	}
	return comparisons.Wait()
}
