package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	grpcmetadata "google.golang.org/grpc/metadata"

	"bitlark.example/bitlark/internal/metadata/store"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
)

// ComparisonHeader marks the gRPC requests of CompareHistories. A member must answer them while it holds all others.
const ComparisonHeader = "bitlark-history-comparison"

// restoreComparisonTimeout is the time that a restore waits for a member that may be down. A connection takes four round
// trips, a local read one, and a linearizable read through a follower three, or four after another in progress.
const restoreComparisonTimeout = 9 * timeouts.PathAllowance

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
			results[index] = checkHistoryContained(ctx, members[index], members[1-index])
			if errors.Is(results[index], ErrDiverged) {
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
	state, err := ReadMemberState(ctx, source)
	if err != nil {
		return err
	}
	return state.checkContained(ctx, target)
}

// MemberState identifies the history of one etcd member up to Revision.
type MemberState struct {
	ClusterID uint64 `json:"cluster_id"`
	Revision  int64  `json:"revision"`
	MemberID  uint64 `json:"member_id"`
	// Generation and LastWriter are those keys. The second has the writer, revision and count of all transactions.
	Generation keyState `json:"generation"`
	LastWriter keyState `json:"last_writer"`
}

// keyState is zero for an absent key.
type keyState struct {
	Value          string `json:"value"`
	CreateRevision int64  `json:"create_revision"`
	ModRevision    int64  `json:"mod_revision"`
	Version        int64  `json:"version"`
}

// IsEmpty reports whether the member has neither a generation nor a fence.
func (s MemberState) IsEmpty() bool { return s.Generation == keyState{} }

// ReadMemberState returns what member has applied. It needs no quorum.
func ReadMemberState(ctx context.Context, member clientv3.KV) (MemberState, error) {
	return readMemberState(ctx, member, clientv3.WithSerializable())
}

// CheckContinued returns nil if the running member has s, and ErrDiverged if it is of the same cluster and has another
// history. Any other error leaves that unknown. It does not wait for an election.
func (s MemberState) CheckContinued(ctx context.Context, member clientv3.KV) error {
	ctx = grpcmetadata.AppendToOutgoingContext(ctx, ComparisonHeader, "1")
	other, err := ReadMemberState(ctx, member)
	if err != nil {
		return err
	}
	if err := s.CheckCompatible(other); err != nil {
		return err
	}
	var polls sync.WaitGroup
	defer polls.Wait()
	ctx, cancel := context.WithCancelCause(clientv3.WithRequireLeader(ctx))
	defer cancel(nil)
	polls.Go(func() { // etcd requires the leader only when a request arrives, and may then name one that has crashed.
		for timing.SleepFor(ctx, store.FollowInterval) {
			if _, err := ReadMemberState(ctx, member); errors.Is(err, rpctypes.ErrNoLeader) {
				cancel(err)
			}
		}
	})
	if err = s.checkContained(ctx, member); errors.Is(err, rpctypes.ErrCompacted) {
		err = s.checkLastWriteCommitted(ctx, member)
	}
	if errors.Is(err, context.Canceled) && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// checkLastWriteCommitted requires the generation and the last transaction of s in a linearizable read of member, by the evidence
// that nodes use for their checkpoints. That outlasts a compaction. The writer's key may be pruned, so its absence is only ErrCompacted.
func (s MemberState) checkLastWriteCommitted(ctx context.Context, member clientv3.KV) error {
	checkpoint := store.Checkpoint{Revision: s.LastWriter.ModRevision}
	if s.LastWriter != (keyState{}) {
		var err error
		if checkpoint.Writer, err = store.DecodeValue[store.Writer]([]byte(store.LastWriterKey), []byte(s.LastWriter.Value)); err != nil {
			return err
		}
	}
	response, err := member.Txn(ctx).If(
		clientv3.Compare(clientv3.Value(store.GenerationKey), "=", s.Generation.Value),
		store.CompareRevision(store.GenerationKey, s.Generation.ModRevision), checkpoint.CompareCommitted(),
	).Then(clientv3.OpGet(store.GenerationKey)).Commit() // Without a read, etcd would treat the transaction as serializable.
	if err == nil && !response.Succeeded {
		return rpctypes.ErrCompacted
	}
	return err
}

// CheckCompatible returns ErrDiverged if other is of the same cluster and certainly has another history, and nil if it may have the same.
func (s MemberState) CheckCompatible(other MemberState) error {
	if other.ClusterID != s.ClusterID { // etcd refuses its raft messages.
		return fmt.Errorf("the member belongs to cluster %x, expected %x", other.ClusterID, s.ClusterID)
	}
	if s.excludesGeneration(other) || other.excludesGeneration(s) {
		return fmt.Errorf("%w in their generations", ErrDiverged)
	}
	return nil
}

// excludesGeneration reports whether no history has both s and the generation or fence of other, which may lag behind s.
func (s MemberState) excludesGeneration(other MemberState) bool {
	if other.Generation == s.Generation || other.Generation.ModRevision > s.Revision {
		return false
	}
	own, ownErr := store.DecodeValue[store.Fence]([]byte(store.GenerationKey), []byte(s.Generation.Value))
	earlier, err := store.DecodeValue[store.Fence]([]byte(store.GenerationKey), []byte(other.Generation.Value))
	// Only its merge or a restore follows a fence, and a restore raises the minimum number.
	isFenceUnrestored := err == nil && ownErr == nil && earlier.Loss != "" && earlier.ID != own.ID && earlier.MinNumber >= own.MinNumber
	return other.Revision >= s.Generation.ModRevision || isFenceUnrestored
}

// checkContained requires s in a linearizable read of target.
func (s MemberState) checkContained(ctx context.Context, target clientv3.KV) error {
	actual, err := readMemberState(ctx, target, clientv3.WithRev(s.Revision))
	if errors.Is(err, rpctypes.ErrFutureRev) || (err == nil && (actual.Generation != s.Generation || actual.LastWriter != s.LastWriter)) {
		return fmt.Errorf("%w at revision %d", ErrDiverged, s.Revision)
	}
	return err
}

func readMemberState(ctx context.Context, member clientv3.KV, option clientv3.OpOption) (MemberState, error) {
	for {
		response, err := member.Txn(ctx).Then(clientv3.OpGet(store.GenerationKey, option), clientv3.OpGet(store.LastWriterKey, option)).Commit()
		if errors.Is(err, rpctypes.ErrLeaderChanged) {
			continue
		}
		if err != nil {
			return MemberState{}, err
		}
		var keys [2]keyState
		for index, read := range response.Responses {
			for _, entry := range read.GetResponseRange().Kvs {
				keys[index] = keyState{string(entry.Value), entry.CreateRevision, entry.ModRevision, entry.Version}
			}
		}
		header := response.Header
		return MemberState{
			ClusterID: header.ClusterId, Revision: header.Revision, MemberID: header.MemberId, Generation: keys[0], LastWriter: keys[1],
		}, nil
	}
}

// checkMembersAgree fails if two endpoints have different histories. A member that does not answer now
// compares itself with the others before it serves again.
func (m *Operator) checkMembersAgree(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, restoreComparisonTimeout)
	defer cancel()
	var comparisons errgroup.Group
	for index, first := range m.etcd.ListClients() {
		for _, second := range m.etcd.ListClients()[:index] {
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
