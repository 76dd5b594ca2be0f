package metadata_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/lease"
	"google.golang.org/grpc"
	grpcmetadata "google.golang.org/grpc/metadata"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/etcdserver"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
	"bitlark.example/bitlark/internal/metadata/store"
	"bitlark.example/bitlark/internal/recovery"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

// divergeMember gives one member a write that the others lack. Raft leaves the same state when it appends the
// log of one history to that of another, but then the leader may also panic, which no test in its process survives.
func divergeMember(member *etcdserver.Member) {
	write := member.Server.KV().Write(traceutil.TODO())
	write.Put([]byte("/bitlark/last-writer"), []byte(`{"version":1,"value":{"id":99}}`), lease.NoLease)
	write.End()
}

func waitForServingMembers(t *testing.T, members ...*etcdserver.Member) {
	t.Helper()
	for _, member := range members {
		testwait.WaitUntil(t, time.Minute, member.CheckHistory)
	}
}

func TestMemberWithAnotherHistoryLeavesTheCluster(t *testing.T) {
	t.Parallel()
	etcd := metadatatest.StartEtcd(t, 3)
	waitForServingMembers(t, etcd.Members...)
	divergeMember(etcd.Members[0])
	select {
	case err := <-etcd.Members[0].GetDivergence():
		if !errors.Is(err, etcdserver.ErrMinorityHistory) || etcd.Members[0].CheckHistory() == nil {
			t.Errorf("the member reported %v and has the health %v, expected ErrMinorityHistory and an error", err, etcd.Members[0].CheckHistory())
		}
	case <-time.After(time.Minute):
		t.Fatal("the member with another history has not detected it")
	}
	etcd.StopMember[0]()
	if err := etcd.StartMember(t, 0); !errors.Is(err, etcdserver.ErrMinorityHistory) {
		t.Errorf("restart of the member = %v, expected ErrMinorityHistory", err)
	}
	swapRecord(t, etcd.StartClient(t, newMember("a")), metadata.StreamRecord{Stream: "s"})
}

func TestQuorumOfTwoHistoriesServesNobody(t *testing.T) {
	t.Parallel()
	etcd := metadatatest.StartEtcd(t, 3)
	waitForServingMembers(t, etcd.Members...)
	etcd.StopMember[2]()
	divergeMember(etcd.Members[0])
	for _, member := range etcd.Members[:2] {
		testwait.WaitUntil(t, time.Minute, func() error {
			if err := member.CheckHistory(); !errors.Is(err, recovery.ErrDiverged) {
				return fmt.Errorf("health = %w, expected ErrDiverged", err)
			}
			return nil
		})
	}
	maintenance := openMaintenance(t, etcd)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := maintenance.CreateBackup(ctx, time.Now()); err == nil {
		t.Error("a read succeeded, expected a timeout")
	}
	if _, err := maintenance.RestoreBackup(t.Context(), time.Now(), metadata.Backup{Version: store.FormatVersion}); err == nil {
		t.Error("the restore succeeded, expected an error")
	}
	requireSuccess(t, etcd.StartMember(t, 2))
	waitForServingMembers(t, etcd.Members[1:]...)
}

func TestMemberWithoutAQuorumIsRefusedOnlyIfItCannotBeLagging(t *testing.T) {
	t.Parallel()
	etcd := metadatatest.StartEtcd(t, 3)
	options := etcd.NewOptions(t, newMember("witness"))
	options.Position.Generation = metadata.Generation{ID: "lost", MinNumber: 100}
	t.Run("fence", func(t *testing.T) { waitForFence(t, metadatatest.StartClient(t, options)) })
	member := openMaintenance(t, etcd).GetEtcdClient()
	_, err := member.Get(t.Context(), "/") // The member has now applied the fence.
	requireSuccess(t, err)
	fenced, err := recovery.ReadMemberState(t.Context(), member)
	requireSuccess(t, err)
	etcd.StopMember[1]()
	etcd.StopMember[2]()
	testwait.WaitUntil(t, time.Minute, func() error {
		if etcd.Members[0].Server.Leader() != 0 {
			return errors.New("the member has a leader")
		}
		return nil
	})
	for name, test := range map[string]struct {
		minNumber, laterCount int64
		isDiverged            bool
	}{
		"a restore that the member has missed":  {200, 1000, false},
		"a restore at a revision that it has":   {200, 0, true},
		"the generation whose loss it recorded": {100, 1000, true},
	} {
		own := fenced
		own.Revision += test.laterCount
		own.Generation.ModRevision, own.Generation.Value = own.Revision, fmt.Sprintf(`{"version":1,"value":{"id":"own","number_floor":%d}}`, test.minNumber)
		if err := own.CheckContinued(t.Context(), member); err == nil || errors.Is(err, recovery.ErrDiverged) != test.isDiverged {
			t.Errorf("check against %s = %v, expected an error that is ErrDiverged: %v", name, err, test.isDiverged)
		}
	}
}

func TestRestoreRefusesEndpointsWithDifferentHistories(t *testing.T) {
	t.Parallel()
	etcd, other := metadatatest.StartEtcd(t, 1), metadatatest.StartEtcd(t, 1)
	other.StartClient(t, cluster.Member{ID: "a"})
	waitForServingMembers(t, etcd.Members...)
	etcd.Endpoints = append(etcd.Endpoints, other.Endpoints...)
	// With these single members, the longer round trip gives the comparison the time that it takes through distant followers.
	for _, roundTrip := range []time.Duration{0, 550 * time.Millisecond} {
		options := etcd.NewOptions(t, cluster.Member{})
		options.Dial = metadatatest.NewDelayedDial(func() time.Duration { return roundTrip })
		maintenance, err := metadata.NewMaintenance(options)
		requireSuccess(t, err)
		t.Cleanup(maintenance.Close)
		if _, err := maintenance.RestoreBackup(t.Context(), time.Now(), metadata.Backup{Version: store.FormatVersion}); !errors.Is(err, recovery.ErrDiverged) {
			t.Errorf("restore with a round trip of %v = %v, expected ErrDiverged", roundTrip, err)
		}
	}
}

func TestMemberThatNeverHadAQuorumStops(t *testing.T) {
	t.Parallel()
	etcd := metadatatest.StartEtcd(t, 3)
	for _, stop := range etcd.StopMember {
		stop()
	}
	member, err := etcdserver.StartMember(etcd.Settings[0], etcd.Secrets, etcd.NewOptions(t, cluster.Member{}).Dial)
	requireSuccess(t, err)
	stopped := make(chan struct{})
	go func() { member.Close(); close(stopped) }()
	select {
	case <-stopped:
	case <-time.After(time.Minute):
		t.Fatal("Close has not returned")
	}
}

func TestSecondMemberOnOneDataDirectoryFails(t *testing.T) {
	t.Parallel()
	running, other := metadatatest.StartEtcd(t, 1), metadatatest.StartEtcd(t, 1)
	other.StopMember[0]()
	other.Settings[0].DataDir = running.Settings[0].DataDir
	result := make(chan error, 1)
	go func() { result <- other.StartMember(t, 0) }()
	select {
	case err := <-result:
		if !errors.Is(err, fileutil.ErrLocked) {
			t.Errorf("second start = %v, expected ErrLocked", err)
		}
	case <-time.After(time.Minute):
		t.Fatal("the second start has not returned")
	}
}

// earlyReadKV lets each linearizable read pass etcd's test for a leader, as one does that arrives just after the leader's crash.
type earlyReadKV struct{ etcdserverpb.KVClient }

func (k earlyReadKV) Txn(ctx context.Context, request *etcdserverpb.TxnRequest, options ...grpc.CallOption) (*etcdserverpb.TxnResponse, error) {
	if !request.Success[0].GetRequestRange().GetSerializable() {
		ctx = grpcmetadata.NewOutgoingContext(ctx, grpcmetadata.Pairs(recovery.ComparisonHeader, "1"))
	}
	return k.KVClient.Txn(ctx, request, options...)
}

func TestCheckOfAMemberEndsOnceThatMissesItsLeader(t *testing.T) {
	t.Parallel()
	etcd := metadatatest.StartEtcd(t, 3)
	waitForServingMembers(t, etcd.Members...)
	maintenance := openMaintenance(t, etcd)
	maintenance.WrapKV(func(next etcdserverpb.KVClient) etcdserverpb.KVClient { return earlyReadKV{next} })
	member := maintenance.GetEtcdClient()
	state, err := recovery.ReadMemberState(t.Context(), member)
	requireSuccess(t, err)
	etcd.StopMember[1]()
	etcd.StopMember[2]()
	if err := state.CheckContinued(t.Context(), member); !errors.Is(err, rpctypes.ErrNoLeader) {
		t.Errorf("check = %v, expected ErrNoLeader", err)
	}
}

func TestCompactedRevisionIsAgreementOnlyWithItsLastWrite(t *testing.T) {
	t.Parallel()
	etcd := metadatatest.StartEtcd(t, 1)
	client, member := etcd.StartClient(t, newMember("a")), openMaintenance(t, etcd).GetEtcdClient()
	state, err := recovery.ReadMemberState(t.Context(), member)
	requireSuccess(t, err)
	_, err = member.Compact(t.Context(), swapRecord(t, client, metadata.StreamRecord{Stream: "s"}).Revision)
	requireSuccess(t, err)
	if err := state.CheckContinued(t.Context(), member); err != nil {
		t.Errorf("check of a compacted revision of the same history = %v, expected nil", err)
	}
	otherWriter, laterWrite := state, state
	otherWriter.LastWriter.Value = store.EncodeValue(metadata.Writer{ID: 1})
	laterWrite.LastWriter.ModRevision += 1000
	for _, other := range []recovery.MemberState{otherWriter, laterWrite} {
		if err := other.CheckContinued(t.Context(), member); !errors.Is(err, rpctypes.ErrCompacted) || errors.Is(err, recovery.ErrDiverged) {
			t.Errorf("check of a compacted revision with the lost write %+v = %v, expected ErrCompacted", other.LastWriter, err)
		}
	}
}
