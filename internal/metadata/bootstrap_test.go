package metadata_test

import (
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/knownissue"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
)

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
