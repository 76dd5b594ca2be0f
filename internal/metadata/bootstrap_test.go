package metadata_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/etcdserver"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

func TestEmptyMinorityWithAnOutdatedListServesNoNode(t *testing.T) {
	t.Parallel()
	etcd := metadatatest.StartEtcd(t, 5)
	client := etcd.StartClient(t, newMember("a"))
	record := swapRecord(t, client, metadata.StreamRecord{Stream: "s"})
	waitForVolumeStates(t, etcd)
	stopMembers(etcd)
	for index := range 2 { // They have the list from before the cluster grew.
		settings := &etcd.Settings[index]
		settings.DataDir, settings.InitialCluster = t.TempDir(), strings.Join(strings.Split(settings.InitialCluster, ",")[:3], ",")
		requireSuccess(t, etcd.StartMember(t, index))
	}
	for _, member := range etcd.Members[:2] {
		testwait.WaitUntil(t, time.Minute, func() error {
			if err := member.CheckHistory(); !client.IsHistoryLost() && !strings.Contains(fmt.Sprint(err), "initial-cluster") {
				return fmt.Errorf("health = %v, expected an error that names initial-cluster", err) //nolint:errorlint // It may be nil.
			}
			return nil
		})
	}
	if client.IsHistoryLost() {
		t.Fatal("the node takes two of five members for the cluster")
	}
	for index := 2; index < 5; index++ {
		requireSuccess(t, etcd.StartMember(t, index))
	}
	testwait.WaitUntil(t, time.Minute, func() error {
		_, err := client.GetStream(t.Context(), "s")
		return err
	})
	swapRecord(t, client, record)
}

func TestAddedMemberStartsBesideAnEmptyOneWithTheOriginalList(t *testing.T) {
	t.Parallel()
	etcd, maintenance := startFirstOfTwoMembers(t)
	original, added := &etcd.Settings[0], &etcd.Settings[1]
	testwait.WaitUntil(t, time.Minute, func() error {
		_, err := maintenance.AddEtcdMember(t.Context(), added.PeerURL)
		return err
	})
	requireSuccess(t, etcd.StartMember(t, 1))
	waitForVolumeStates(t, etcd)
	stopMembers(etcd)
	original.DataDir, original.PeerListenURL = t.TempDir(), "https://127.0.0.1:0" // No raft message reaches it, so it cannot panic.
	requireSuccess(t, etcd.StartMember(t, 0))
	waitForServingMembers(t, etcd.Members[0])
	requireSuccess(t, etcd.StartMember(t, 1))
}

func stopMembers(etcd *metadatatest.Etcd) {
	for _, stop := range etcd.StopMember {
		stop()
	}
}

// waitForVolumeStates returns once each member has described its current state to its next process.
func waitForVolumeStates(t *testing.T, etcd *metadatatest.Etcd) {
	t.Helper()
	waitForServingMembers(t, etcd.Members...)
	response, err := openMaintenance(t, etcd).GetEtcdClient().Get(t.Context(), "/")
	requireSuccess(t, err)
	for _, settings := range etcd.Settings {
		testwait.WaitUntil(t, time.Minute, func() error {
			content, err := os.ReadFile(filepath.Join(settings.DataDir, "etcd", "volume-state.json"))
			var clusterID uint64
			var revision int64
			_, _ = fmt.Sscanf(string(content), `{"state":{"cluster_id":%d,"revision":%d`, &clusterID, &revision) // A failure leaves 0.
			if err == nil && (revision < response.Header.Revision || strings.Count(string(content), "https") < len(etcd.Members)-1) {
				return fmt.Errorf("state = %s, expected all peers and revision %d", content, response.Header.Revision)
			}
			return err
		})
	}
}

func TestRightVolumesReturnOneAtATime(t *testing.T) {
	for name, isEmpty := range map[string]bool{"from empty volumes": true, "from old copies": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			etcd := metadatatest.StartEtcd(t, 3)
			stopMembers(etcd)
			var rightVolumes, wrongVolumes [3]string
			for index, settings := range etcd.Settings {
				if rightVolumes[index], wrongVolumes[index] = settings.DataDir, t.TempDir(); !isEmpty {
					requireSuccess(t, os.CopyFS(wrongVolumes[index], os.DirFS(settings.DataDir)))
				}
				requireSuccess(t, etcd.StartMember(t, index))
			}
			position := useNumbers(t, etcd)
			waitForVolumeStates(t, etcd)
			stopMembers(etcd)
			startOnVolume := func(index int, volume string) error {
				etcd.StopMember[index]()
				etcd.Settings[index].DataDir = volume
				return etcd.StartMember(t, index)
			}
			checkWaits := func(index int) {
				t.Helper()
				if err := startOnVolume(index, rightVolumes[index]); !errors.Is(err, etcdserver.ErrOtherHistoryRuns) {
					t.Fatalf("start of right volume %d beside a wrong one = %v, expected ErrOtherHistoryRuns", index, err)
				}
			}
			requireSuccess(t, errors.Join(startOnVolume(0, wrongVolumes[0]), startOnVolume(1, wrongVolumes[1])))
			options := etcd.NewOptions(t, newMember("witness"))
			options.Position = position
			t.Run("fence", func(t *testing.T) { waitForFence(t, metadatatest.StartClient(t, options)) })

			checkWaits(2) // The wrong members have a quorum.
			checkWaits(0) // One remains.
			for _, index := range []int{1, 0, 2} {
				requireSuccess(t, startOnVolume(index, rightVolumes[index]))
			}
			waitForServingMembers(t, etcd.Members...)
			if record, err := metadatatest.StartClient(t, options).GetStream(t.Context(), "s"); err != nil || record.ReservedLimit != usedReservedLimit {
				t.Errorf("record = %+v, %v; expected the reserved limit %d", record, err, usedReservedLimit)
			}
		})
	}
}

// prepareMixedVolumes returns three stopped members. Only the first has a volume of the right history.
func prepareMixedVolumes(t *testing.T) *metadatatest.Etcd {
	etcd := metadatatest.StartEtcd(t, 3)
	waitForVolumeStates(t, etcd)
	stopMembers(etcd)
	rightVolume := etcd.Settings[0].DataDir
	for index := range etcd.Settings {
		etcd.Settings[index].DataDir = t.TempDir()
		requireSuccess(t, etcd.StartMember(t, index))
	}
	waitForServingMembers(t, etcd.Members...)
	requireSuccess(t, openMaintenance(t, etcd).InitializeCluster(t.Context(), 0))
	waitForVolumeStates(t, etcd)
	stopMembers(etcd)
	etcd.Settings[0].DataDir = rightVolume
	return etcd
}

func TestOneOfTwoMixedVolumesWaitsWithoutAQuorum(t *testing.T) {
	t.Parallel()
	etcd := prepareMixedVolumes(t)
	for _, order := range [][2]int{{0, 1}, {1, 0}} {
		requireSuccess(t, etcd.StartMember(t, order[0]))
		if err := etcd.StartMember(t, order[1]); !errors.Is(err, etcdserver.ErrOtherHistoryRuns) {
			t.Fatalf("start of member %d after member %d = %v, expected ErrOtherHistoryRuns", order[1], order[0], err)
		}
		stopMembers(etcd)
	}
	results := make(chan error)
	for index := range 2 {
		go func() { results <- etcd.StartMember(t, index) }()
	}
	if err := errors.Join(<-results, <-results); err == nil {
		expectSeparation(t, etcd.Members[:2]...)
	} else if !errors.Is(err, etcdserver.ErrOtherHistoryRuns) {
		t.Errorf("concurrent starts = %v, expected ErrOtherHistoryRuns", err)
	}
}

// expectSeparation asserts that the first of members reports a conflict, and that none of them follows a leader or must be replaced.
func expectSeparation(t *testing.T, members ...*etcdserver.Member) {
	t.Helper()
	testwait.WaitUntil(t, time.Minute, func() error {
		if err := members[0].CheckHistory(); !errors.Is(err, etcdserver.ErrOtherHistoryRuns) {
			return fmt.Errorf("health = %v, expected ErrOtherHistoryRuns", err) //nolint:errorlint // It may be nil.
		}
		return nil
	})
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		for index, member := range members {
			if member.Server.Leader() != 0 || len(member.GetDivergence()) > 0 {
				t.Fatalf("member %d has the leader %v and %d divergences, expected neither", index, member.Server.Leader(), len(member.GetDivergence()))
			}
		}
	}
}

func TestMemberThatMissedALossJoinsNoMembersThatStartAfterIt(t *testing.T) {
	t.Parallel()
	etcd := prepareMixedVolumes(t)
	startOthers := func() {
		requireSuccess(t, errors.Join(etcd.StartMember(t, 1), etcd.StartMember(t, 2)))
		waitForServingMembers(t, etcd.Members[1:]...)
	}
	// The others do not know its client URL, so they do not check it.
	stopMembers(etcd)
	for index := 1; index < 3; index++ {
		etcd.Settings[index].DataDir = t.TempDir()
	}
	startOthers()
	requireSuccess(t, openMaintenance(t, etcd).InitializeCluster(t.Context(), 0))
	waitForVolumeStates(t, &metadatatest.Etcd{Secrets: etcd.Secrets, Endpoints: etcd.Endpoints[1:], Members: etcd.Members[1:], Settings: etcd.Settings[1:]})
	if err := etcd.StartMember(t, 0); !errors.Is(err, etcdserver.ErrOtherHistoryRuns) {
		t.Fatalf("start beside the others = %v, expected ErrOtherHistoryRuns", err)
	}
	stopMembers(etcd)
	requireSuccess(t, etcd.StartMember(t, 0))
	startOthers()
	testwait.WaitUntil(t, time.Minute, func() error {
		_, err := openMaintenance(t, etcd).CreateBackup(t.Context(), time.Now())
		return err
	})
	expectSeparation(t, etcd.Members[0])
	if etcd.Members[1].Server.Leader() == etcd.Members[0].Server.MemberID() {
		t.Error("the member that has missed the loss is the leader")
	}
}

// startWithoutContact starts member index, which can open no connection of its own until heal is called.
func startWithoutContact(t *testing.T, etcd *metadatatest.Etcd, index int) (member *etcdserver.Member, heal func()) {
	var isHealed atomic.Bool
	member, err := etcdserver.StartMember(etcd.Settings[index], etcd.Secrets, func(ctx context.Context, address string) (net.Conn, error) {
		if !isHealed.Load() {
			return nil, os.ErrDeadlineExceeded
		}
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	})
	requireSuccess(t, err)
	t.Cleanup(member.Close)
	return member, func() { isHealed.Store(true) }
}

func TestMixedVolumesThatMeetAfterTheirStartElectNoLeader(t *testing.T) {
	t.Parallel()
	etcd := prepareMixedVolumes(t)
	requireSuccess(t, etcd.StartMember(t, 0))
	second, heal := startWithoutContact(t, etcd, 1)
	expectSeparation(t, etcd.Members[0], second)
	heal()
	expectSeparation(t, second, etcd.Members[0])
}

func TestMemberThatStartsAloneJoinsEachKindOfPeer(t *testing.T) {
	for name, preparePeer := range map[string]func(*testing.T, *metadatatest.Etcd){
		"starting": func(t *testing.T, etcd *metadatatest.Etcd) {
			etcd.StopMember[1]()
			requireSuccess(t, etcd.StartMember(t, 1))
		},
		"running without a quorum": func(*testing.T, *metadatatest.Etcd) {},
		"starting without a state file, as in 074a7c2": func(t *testing.T, etcd *metadatatest.Etcd) {
			etcd.StopMember[1]()
			requireSuccess(t, os.Remove(filepath.Join(etcd.Settings[1].DataDir, "etcd", "volume-state.json")))
			requireSuccess(t, etcd.StartMember(t, 1))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			etcd := metadatatest.StartEtcd(t, 3)
			waitForVolumeStates(t, etcd)
			etcd.StopMember[0]()
			etcd.StopMember[2]()
			preparePeer(t, etcd)
			first, heal := startWithoutContact(t, etcd, 0)
			heal()
			waitForServingMembers(t, first, etcd.Members[1])
		})
	}
}
