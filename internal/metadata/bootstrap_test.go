package metadata_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/knownissue"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
	"bitlark.example/bitlark/internal/peer/peertest"
)

func TestEmptyNodesDoNotTrustAWipedEtcd(t *testing.T) {
	t.Parallel()
	const usedCeiling = 1000
	etcd := metadatatest.StartEtcd(t, 1)
	t.Run("the only holder, which then does not reach etcd", func(t *testing.T) {
		swapRecord(t, etcd.StartClient(t, newMember("holder")), metadata.StreamRecord{Stream: "s", FirstNumber: 1, Ceiling: usedCeiling})
	})
	replaceVolume(t, etcd, t.TempDir())
	empty, err := metadata.NewClient(etcd.NewOptions(t, newMember("empty")))
	requireSuccess(t, err)
	peertest.StartService(t, empty.Run)

	knownissue.ExpectFailure(t, func(t testing.TB) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if empty.WaitForRegistration(ctx) != nil {
			return
		}
		if record, err := empty.GetStream(ctx, "s"); err == nil && record.Ceiling < usedCeiling {
			t.Errorf("the stream continues above number %d, expected a refusal or at least %d", record.Ceiling, usedCeiling)
		}
	})
}

func TestEmptyMinorityWithAnOutdatedListStartsNoCluster(t *testing.T) {
	t.Parallel()
	etcd := metadatatest.StartEtcd(t, 5)
	waitForServingMembers(t, etcd.Members...)
	for _, stop := range etcd.StopMember {
		stop()
	}
	for index := range 2 { // They have the list from before the cluster grew.
		settings := &etcd.Settings[index]
		settings.DataDir, settings.InitialCluster = t.TempDir(), strings.Join(strings.Split(settings.InitialCluster, ",")[:3], ",")
		requireSuccess(t, etcd.StartMember(t, index))
	}
	knownissue.ExpectFailure(t, func(t testing.TB) {
		for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
			if etcd.Members[0].CheckHistory() == nil {
				t.Fatal("two of five members serve a cluster of their own")
			}
		}
	})
}
