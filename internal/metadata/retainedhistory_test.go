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
	"bitlark.example/bitlark/internal/testwait"
)

// restoreAfterChange backs up one etcd and applies change to it. It returns another etcd with that
// backup, and what the only server of the backup has retained.
func restoreAfterChange(t *testing.T, change func(*metadatatest.Etcd, *metadata.Client)) (*metadatatest.Etcd, metadata.RetainedHistory) {
	lost, empty := metadatatest.StartEtcd(t, 1), metadatatest.StartEmptyEtcd(t, 1)
	client := lost.StartClient(t, newMember("a"))
	backup, err := openMaintenance(t, lost).CreateBackup(t.Context(), time.Now())
	requireSuccess(t, err)
	change(lost, client)
	_, err = openMaintenance(t, empty).RestoreBackup(t.Context(), time.Now(), backup)
	requireSuccess(t, err)
	return empty, client.GetRetainedHistory()
}

// returnServer starts server id, and finishes its write-back.
func returnServer(t *testing.T, etcd *metadatatest.Etcd, id cluster.NodeID, retained metadata.RetainedHistory) *metadata.Client {
	options := etcd.NewOptions(t, newMember(id))
	options.RetainedHistory = retained
	client := metadatatest.StartClient(t, options)
	requireSuccess(t, client.FinishWriteBack(t.Context()))
	return client
}

func checkProvisional(t *testing.T, client *metadata.Client, step string, expected bool) {
	t.Helper()
	if actual := getRecord(t, client, "s").IsProvisional; actual != expected {
		t.Errorf("after %s, IsProvisional = %v, expected %v", step, actual, expected)
	}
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
	returnServer(t, etcd, "early", metadata.RetainedHistory{})
	client := returnServer(t, etcd, "a", retained)
	checkProvisional(t, client, "the return of all servers of the backup", true)
	watchRecords(t, client)
	if err := client.WaitForStreamWatch(t.Context()); !errors.Is(err, metadata.ErrServersAwaited) {
		t.Errorf("WaitForStreamWatch = %v, expected ErrServersAwaited, because an absent record proves nothing", err)
	}
	returnServer(t, etcd, "holder", retained)
	checkProvisional(t, client, "the return of the holder", false)
	requireSuccess(t, client.WaitForStreamWatch(t.Context()))
}

func TestRestoreWithoutAListOfServersWaitsForOneThatHasIt(t *testing.T) {
	t.Parallel()
	etcd := metadatatest.StartEmptyEtcd(t, 1)
	_, err := openMaintenance(t, etcd).RestoreBackup(t.Context(), time.Now(), metadata.Backup{Version: metadata.FormatVersion})
	requireSuccess(t, err)
	empty := returnServer(t, etcd, "empty", metadata.RetainedHistory{})
	requireSuccess(t, empty.FinishWriteBack(t.Context())) // It has seen a roster by now.
	checkProvisional(t, empty, "the start of an empty server", true)
	returnServer(t, etcd, "a", metadata.RetainedHistory{Servers: []cluster.NodeID{"a"}})
	checkProvisional(t, empty, "the return of the only former server", false)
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
			_, err := h.maintenance.RestoreBackup(t.Context(), time.Now(), metadata.Backup{Version: metadata.FormatVersion, Servers: test.inBackup})
			requireSuccess(t, err)
			client = returnServer(t, h.etcd, "a", metadata.RetainedHistory{Servers: test.retained})
			checkProvisional(t, client, "the return of the other server", true)
			requireSuccess(t, client.RemoveMember(t.Context(), "holder"))
			checkProvisional(t, client, "a removal after the restore", false)
		})
	}
}

func TestServerThatIsRemovedAfterARestoreIsNotAwaitedAgain(t *testing.T) {
	t.Parallel()
	etcd, _ := restoreAfterChange(t, func(*metadatatest.Etcd, *metadata.Client) {})
	t.Run("start", func(t *testing.T) { etcd.StartClient(t, newMember("gone")).RevokeLeaseOnExit() })
	requireSuccess(t, etcd.StartClient(t, cluster.Member{ID: "directory"}).RemoveMember(t.Context(), "gone"))
	checkProvisional(t, returnServer(t, etcd, "a", metadata.RetainedHistory{Servers: []cluster.NodeID{"a", "gone"}}), "the return of the other server", false)
}

// Holders that reach neither etcd nor a node of the new generation may still save.
func TestRecordStaysProvisionalWhileItsHoldersMayBeCutOff(t *testing.T) {
	t.Parallel()
	etcd, _ := restoreAfterChange(t, func(*metadatatest.Etcd, *metadata.Client) {})
	checkProvisional(t, returnServer(t, etcd, "other", metadata.RetainedHistory{}), "the restore", true)
}

// An etcd outage keeps the last result, so it must follow the write-back without a call of WaitForStreamWatch.
func TestStreamsAreCompleteOnlyAfterTheWriteBack(t *testing.T) {
	t.Parallel()
	etcd, retained := restoreAfterChange(t, func(*metadatatest.Etcd, *metadata.Client) {})
	directory := etcd.StartClient(t, cluster.Member{ID: "directory"})
	watchRecords(t, directory)
	for _, err := range []error{directory.CheckStreamsComplete(), directory.WaitForStreamWatch(t.Context()), directory.CheckStreamsComplete()} {
		if !errors.Is(err, metadata.ErrServersAwaited) {
			t.Errorf("error while server a is awaited = %v, expected ErrServersAwaited", err)
		}
	}
	returnServer(t, etcd, "a", retained)
	testwait.WaitUntil(t, time.Minute, directory.CheckStreamsComplete)
}
