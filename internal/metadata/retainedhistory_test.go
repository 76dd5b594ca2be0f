package metadata_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
	"bitlark.example/bitlark/internal/metadata/store"
	"bitlark.example/bitlark/internal/recovery"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

// restoreAfterChange backs up one etcd and applies change to it. It returns another etcd with a request
// to restore that backup, and what the only server of the backup has retained.
func restoreAfterChange(t *testing.T, change func(*metadatatest.Etcd, *metadata.Client)) (*metadatatest.Etcd, metadata.RetainedHistory) {
	lost, empty := metadatatest.StartEtcd(t, 1), metadatatest.StartEmptyEtcd(t, 1)
	client := lost.StartClient(t, newMember("a"))
	backup, err := openMaintenance(t, lost).CreateBackup(t.Context(), time.Now())
	requireSuccess(t, err)
	change(lost, client)
	requireSuccess(t, openMaintenance(t, empty).RequestRestore(t.Context(), time.Now(), backup))
	return empty, client.GetRetainedHistory()
}

// returnServer submits the last missing report, that of server id, and returns a node of the new generation.
func returnServer(t *testing.T, etcd *metadatatest.Etcd, id cluster.NodeID, retained metadata.RetainedHistory, records ...metadata.StreamRecord) *metadata.Client {
	reportServer(t, etcd, id, retained, records...)
	return startAfterRestore(t, etcd)
}

func TestRestoreWaitsForAServerThatIsNewerThanItsBackup(t *testing.T) {
	t.Parallel()
	etcd, retained := restoreAfterChange(t, func(lost *metadatatest.Etcd, client *metadata.Client) {
		lost.StartClient(t, newMember("early"))
		swapRecord(t, lost.StartClient(t, newMember("holder")), metadata.StreamRecord{Stream: "s", Epoch: 1, Owner: metadata.Holder{ID: "holder"}, Live: true})
		testwait.WaitUntil(t, time.Minute, func() error {
			if _, found := client.GetRoster().GetMember("holder"); !found {
				return errors.New("the roster lacks the holder")
			}
			return nil
		})
	})
	reportServer(t, etcd, "early", metadata.RetainedHistory{})
	reportServer(t, etcd, "a", retained)
	checkMissingServers(t, etcd, "holder")
	returnServer(t, etcd, "holder", retained)
}

func TestRestoreWithoutAListOfServersWaitsForOneThatHasIt(t *testing.T) {
	t.Parallel()
	etcd := requestRestore(t)
	empty := reportServer(t, etcd, "empty", metadata.RetainedHistory{})
	requireSuccess(t, empty.ReportRecords(t.Context())) // It has seen a roster by now.
	checkMissingServers(t, etcd, recovery.UnknownServers)
	returnServer(t, etcd, "a", metadata.RetainedHistory{Servers: []cluster.NodeID{"a"}})
}

func TestRestoreKeepsABroadcastEndedThatIsNewerThanItsBackup(t *testing.T) {
	t.Parallel()
	etcd, retained := restoreAfterChange(t, func(_ *metadatatest.Etcd, client *metadata.Client) {
		record := swapRecord(t, client, metadata.StreamRecord{Stream: "s", Epoch: 2, EndedBroadcasts: []uint64{7}})
		record.Epoch, record.Retired, record.EndedBroadcasts = 3, true, []uint64{7, 8}
		swapRecord(t, client, record)
	})
	client := returnServer(t, etcd, "a", retained)
	if actual, expected := slices.Sorted(slices.Values(getRecord(t, client, "s").EndedBroadcasts)), []uint64{7, 8}; !slices.Equal(actual, expected) {
		t.Errorf("ended broadcasts = %v, expected %v", actual, expected)
	}
}

func TestCanceledRaidDoesNotReturnWithAnOldEtcd(t *testing.T) {
	t.Parallel()
	for name, lastSteps := range map[string][]string{"fenced": {"start", "fence"}, "restored": {"restore", "start"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			k := &keyLoss{T: t, etcd: metadatatest.StartEtcd(t, 1), volume: t.TempDir()}
			k.options = k.etcd.NewOptions(t, newMember("a"))
			k.startServer()
			k.runStep("key")
			requireSuccess(t, k.server.StoreRaid(t.Context(), "s", api.Raid{To: "target"}, time.Hour))
			k.runStep("stop")
			k.runStep("image")
			k.startServer()
			requireSuccess(t, k.server.DeleteRaid(t.Context(), "s"))
			for _, step := range append([]string{"backup", "stop", "loss"}, lastSteps...) {
				k.runStep(step)
			}
			ctx, cancel := context.WithCancel(t.Context())
			k.server.WatchRaids(ctx, func(raids map[string]api.Raid) {
				if cancel(); len(raids) > 0 {
					t.Errorf("raids = %v, expected none", raids)
				}
			})
		})
	}
}

// An etcd from an old copy has the removal, but not the return of that ID.
func TestRestoreWaitsForAServerThatHasReturnedAfterItsRemoval(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ inBackup, retained []cluster.NodeID }{
		"the backup names it":  {[]cluster.NodeID{"a", "holder"}, nil},
		"a server has kept it": {[]cluster.NodeID{"a"}, []cluster.NodeID{"a", "holder"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := newReplayHarness(t)
			_, stopHolder := h.startNode("holder", metadata.Position{})
			stopHolder()
			client, stop := h.startNode("a", metadata.Position{})
			requireSuccess(t, client.RemoveMember(t.Context(), "holder"))
			stop()
			requireSuccess(t, h.maintenance.RequestRestore(t.Context(), time.Now(), metadata.Backup{Version: store.FormatVersion, Servers: test.inBackup}))
			client = reportServer(t, h.etcd, "a", metadata.RetainedHistory{Servers: test.retained})
			checkMissingServers(t, h.etcd, "holder")
			requireSuccess(t, client.RemoveMember(t.Context(), "holder"))
			startAfterRestore(t, h.etcd)
		})
	}
}

func TestLaterReportDoesNotUndoARemovalInAFence(t *testing.T) {
	t.Parallel()
	etcd := requestRestore(t, "a")
	t.Run("start", func(t *testing.T) { etcd.StartClient(t, newMember("gone")).RevokeLeaseOnExit() })
	requireSuccess(t, startInFence(t, etcd.NewOptions(t, cluster.Member{ID: "directory"})).RemoveMember(t.Context(), "gone"))
	returnServer(t, etcd, "a", metadata.RetainedHistory{Servers: []cluster.NodeID{"a", "gone"}})
}

// A server compares its history with the saved one twice a second, which takes constant time only for the same memory.
func TestRetainedServersKeepTheirMemoryWhileTheyDoNotChange(t *testing.T) {
	t.Parallel()
	client := metadatatest.StartEtcd(t, 1).StartClient(t, newMember("a"))
	before := client.GetRetainedHistory()
	client.SetDraining()
	testwait.WaitUntil(t, time.Minute, func() error {
		if member, _ := client.GetRoster().GetMember("a"); !member.Draining {
			return errors.New("the roster has not changed")
		}
		return nil
	})
	if after := client.GetRetainedHistory(); &after.Servers[0] != &before.Servers[0] {
		t.Errorf("the servers %v are a copy, expected the previous slice", after.Servers)
	}
}
