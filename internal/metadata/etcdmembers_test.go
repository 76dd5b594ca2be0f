package metadata_test

import (
	"fmt"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
	"bitlark.example/bitlark/internal/metadata/store"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

// startFirstOfTwoMembers runs an initialized cluster of one member. The second has the settings to join it.
func startFirstOfTwoMembers(t *testing.T) (*metadatatest.Etcd, *metadata.Maintenance) {
	t.Helper()
	etcd := metadatatest.StartEmptyEtcd(t, 2)
	stopMembers(etcd)
	original, added := &etcd.Settings[0], &etcd.Settings[1]
	original.DataDir, original.InitialCluster, added.DataDir, added.JoinExisting = t.TempDir(), "", t.TempDir(), true
	requireSuccess(t, etcd.StartMember(t, 0))
	waitForServingMembers(t, etcd.Members[0])
	maintenance := openMaintenance(t, etcd)
	requireSuccess(t, maintenance.InitializeCluster(t.Context(), 0))
	return etcd, maintenance
}

func TestSecondMemberVotesOnlyOnceItHasStarted(t *testing.T) {
	t.Parallel()
	etcd, maintenance := startFirstOfTwoMembers(t)
	added := etcd.Settings[1]
	addMember := func() error {
		_, err := maintenance.AddEtcdMember(t.Context(), added.PeerURL)
		return err
	}
	testwait.WaitUntil(t, time.Minute, addMember)
	etcd.StopMember[0]()
	requireSuccess(t, etcd.StartMember(t, 0))
	waitForServingMembers(t, etcd.Members[0])
	testwait.WaitUntil(t, time.Minute, func() error {
		_, err := maintenance.CreateBackup(t.Context(), time.Now())
		return err
	})
	_, err := maintenance.RemoveEtcdMember(t.Context(), added.PeerURL)
	requireSuccess(t, err)

	testwait.WaitUntil(t, time.Minute, addMember)
	requireSuccess(t, etcd.StartMember(t, 1))
	testwait.WaitUntil(t, time.Minute, func() error {
		if members := etcd.Members[0].Server.Cluster().Members(); len(members) != 2 || members[0].IsLearner || members[1].IsLearner {
			return fmt.Errorf("members = %v, expected 2 with a vote", members)
		}
		return nil
	})
	waitForServingMembers(t, etcd.Members...)
}

func TestMemberThatMissedACompactionCausesNoColdStart(t *testing.T) {
	t.Parallel()
	etcd := metadatatest.StartEtcd(t, 3)
	waitForVolumeStates(t, etcd)
	etcd.StopMember[2]()
	client := openMaintenance(t, etcd).GetEtcdClient()
	testwait.WaitUntil(t, time.Minute, func() error {
		written, err := client.Put(t.Context(), "/unrelated", "")
		if err == nil {
			_, err = client.Compact(t.Context(), written.Header.Revision, clientv3.WithCompactPhysical())
		}
		return err
	})
	requireSuccess(t, etcd.StartMember(t, 2))
	waitForServingMembers(t, etcd.Members...)
	etcd.Endpoints = etcd.Endpoints[2:]
	var stored *clientv3.GetResponse
	client = openMaintenance(t, etcd).GetEtcdClient()
	testwait.WaitUntil(t, time.Minute, func() (err error) {
		stored, err = client.Get(t.Context(), store.ColdStartKey)
		return err
	})
	if stored.Count != 0 {
		t.Errorf("cold-start minimum = %s, expected none beside a running quorum", stored.Kvs[0].Value)
	}
}
