package metadata_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
	"bitlark.example/bitlark/internal/metadata/store"
	"bitlark.example/bitlark/internal/recovery"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

// startInFence registers options.Self in a fenced etcd. The client runs until the restore finishes or the test ends.
func startInFence(t *testing.T, options metadata.Options) *metadata.Client {
	t.Helper()
	client := newClient(t, options)
	runUntilRestored(t, client)
	requireSuccess(t, client.WaitForRegistration(t.Context()))
	return client
}

// reportServer starts server id in the fenced etcd, and submits its report.
func reportServer(t *testing.T, etcd *metadatatest.Etcd, id cluster.NodeID, retained metadata.RetainedHistory, records ...metadata.StreamRecord) *metadata.Client {
	t.Helper()
	options := etcd.NewOptions(t, newMember(id))
	options.RetainedHistory = retained
	client := startInFence(t, options)
	requireSuccess(t, client.ReportRecords(t.Context(), records...))
	return client
}

// startAfterRestore waits until a node has finished the restore, and returns a node of the new generation.
func startAfterRestore(t *testing.T, etcd *metadatatest.Etcd) *metadata.Client {
	t.Helper()
	maintenance := openMaintenance(t, etcd)
	testwait.WaitUntil(t, time.Minute, func() error {
		_, err := maintenance.CreateBackup(t.Context(), time.Now())
		return err
	})
	return etcd.StartClient(t, newMember("restarted"))
}

// requestRestore returns an empty etcd with a restore request whose backup names servers.
func requestRestore(t *testing.T, servers ...cluster.NodeID) *metadatatest.Etcd {
	t.Helper()
	etcd := metadatatest.StartEmptyEtcd(t, 1)
	requireSuccess(t, openMaintenance(t, etcd).RequestRestore(t.Context(), time.Now(), metadata.Backup{Version: store.FormatVersion, Servers: servers}))
	return etcd
}

func checkMissingServers(t *testing.T, etcd *metadatatest.Etcd, expected ...cluster.NodeID) {
	t.Helper()
	status, err := openMaintenance(t, etcd).ReadRecoveryStatus(t.Context())
	if err != nil || !slices.Equal(status.MissingServers, expected) {
		t.Fatalf("missing servers = %v (%v), expected %v", status.MissingServers, err, expected)
	}
}

// The server "late" may be partitioned and still saving, or may have the only copy of a key's replacement.
func TestNoTimeoutEndsARestoreWithoutTheReportOfAServer(t *testing.T) {
	t.Parallel()
	etcd, digest := metadatatest.StartEmptyEtcd(t, 1), sha256.Sum256([]byte("revoked"))
	maintenance := openMaintenance(t, etcd)
	requireSuccess(t, maintenance.RequestRestore(t.Context(), time.Now().Add(-24*time.Hour), metadata.Backup{
		Version: store.FormatVersion, KeyDigests: map[string][]byte{"s": digest[:]}, Servers: []cluster.NodeID{"first", "late"},
	}))
	first := reportServer(t, etcd, "first", metadata.RetainedHistory{})
	leases, err := maintenance.GetEtcdClient().Leases(t.Context())
	requireSuccess(t, err)
	for _, lease := range leases.Leases { // This is all that time can change in etcd.
		_, err := maintenance.GetEtcdClient().Revoke(t.Context(), lease.ID)
		requireSuccess(t, err)
	}
	if result, err := maintenance.ContinueRestore(t.Context()); err != nil || result.Status.FormatMissingServers() != "late" {
		t.Fatalf(`result = %+v (%v), expected the missing server "late"`, result, err)
	}
	watchRecords(t, first)
	testwait.WaitUntil(t, time.Minute, func() error {
		_, readErr := first.GetStream(t.Context(), "s")
		for _, err := range []error{
			readErr, first.VerifyKey(t.Context(), "s", "revoked"), first.VerifyKey(t.Context(), "s", "current"),
			first.WaitForStreamWatch(t.Context()), first.CheckFormerServersReported(),
		} {
			if !errors.Is(err, metadata.ErrHistoryLost) {
				t.Fatalf("error = %v, expected ErrHistoryLost", err)
			}
			if !strings.Contains(err.Error(), "no report from late:") {
				return err
			}
		}
		return nil
	})
	reportServer(t, etcd, "late", metadata.RetainedHistory{}, liveRecord)
	if actual := getRecord(t, startAfterRestore(t, etcd), "s"); actual.BroadcastID != liveRecord.BroadcastID {
		t.Errorf(`record = %+v, expected that of server "late"`, actual)
	}
}

func TestServerMayServeInAFenceOnceEveryFormerServerHasReported(t *testing.T) {
	t.Parallel()
	etcd := metadatatest.StartEmptyEtcd(t, 1)
	options := etcd.NewOptions(t, cluster.Member{ID: "directory"})
	options.Position.Generation.ID = "lost"
	startInFence(t, options)
	empty := reportServer(t, etcd, "empty", metadata.RetainedHistory{})
	checkMissingServers(t, etcd, recovery.UnknownServers)
	reportServer(t, etcd, "a", metadata.RetainedHistory{Servers: []cluster.NodeID{"a", "b"}})
	if checkMissingServers(t, etcd, "b"); empty.CheckFormerServersReported() == nil {
		t.Error(`CheckFormerServersReported = nil without a report of server "b"`)
	}
	requireSuccess(t, empty.RemoveFormerServers(t.Context(), "b"))
	testwait.WaitUntil(t, time.Minute, empty.CheckFormerServersReported)

	requireSuccess(t, openMaintenance(t, etcd).RequestRestore(t.Context(), time.Now(), metadata.Backup{Version: store.FormatVersion, Servers: []cluster.NodeID{"b"}}))
	checkMissingServers(t, etcd, "a", "empty") // The removal counts for the restore, and the reports do not.
}

// The backup of another cluster names no server that a node knows. Any other may be the only evidence of server "stopped".
func TestRepeatedRestoreAwaitsNoServerOfAForeignBackup(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ replaced, expected []cluster.NodeID }{
		{[]cluster.NodeID{"foreign"}, []cluster.NodeID{"a", "b", "c"}},
		{[]cluster.NodeID{"b", "stopped"}, []cluster.NodeID{"a", "b", "c", "stopped"}},
	} {
		etcd := requestRestore(t, test.replaced...)
		reportServer(t, etcd, "a", metadata.RetainedHistory{Servers: []cluster.NodeID{"a", "b"}})
		backup := metadata.Backup{Version: store.FormatVersion, Servers: []cluster.NodeID{"c"}}
		requireSuccess(t, openMaintenance(t, etcd).RequestRestore(t.Context(), time.Now(), backup))
		checkMissingServers(t, etcd, test.expected...)
	}
}

// Another volume may have run meanwhile, with later records on server "a" and with a new server "b".
func TestColdStartDiscardsTheReportsAndRemovalsOfARestore(t *testing.T) {
	t.Parallel()
	etcd := requestRestore(t, "a", "b", "c")
	requireSuccess(t, reportServer(t, etcd, "a", metadata.RetainedHistory{}).RemoveFormerServers(t.Context(), "b"))
	restartedAt := time.Now()
	replaceVolume(t, etcd, etcd.Settings[0].DataDir)
	reportServer(t, etcd, "c", metadata.RetainedHistory{Servers: []cluster.NodeID{"c"}})
	checkMissingServers(t, etcd, "a", "b")
	if result, err := openMaintenance(t, etcd).FinishRestore(t.Context()); err != nil || result.MinNumber < uint64(restartedAt.UnixMicro()) {
		t.Errorf("result = %+v (%v), expected a minimum number from after %v", result, err, restartedAt)
	}
}

func TestNodeRepeatsAnInterruptedMerge(t *testing.T) {
	t.Parallel()
	etcd := metadatatest.StartEmptyEtcd(t, 1)
	backup := metadata.Backup{Version: store.FormatVersion, KeyDigests: make(map[string][]byte)}
	for index := range 30_000 { // The backup exceeds etcd's limit for a request.
		backup.KeyDigests[fmt.Sprint("stream-", index)] = make([]byte, 32)
	}
	interrupted, observer := openMaintenance(t, etcd), openMaintenance(t, etcd)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	interrupted.WrapKV(func(next etcdserverpb.KVClient) etcdserverpb.KVClient {
		return observedKV{next, func() {
			if keys, err := observer.GetEtcdClient().Get(ctx, "/bitlark/keys/", clientv3.WithPrefix(), clientv3.WithCountOnly()); err == nil && keys.Count > 0 {
				cancel()
			}
		}}
	})
	_, restoreErr := interrupted.RestoreBackup(ctx, time.Now(), backup)
	if status, err := observer.ReadRecoveryStatus(t.Context()); err != nil || status.Phase != recovery.PhaseMerging {
		t.Fatalf("phase after %v = %v (%v), expected PhaseMerging", restoreErr, status.Phase, err)
	}
	runUntilRestored(t, newClient(t, etcd.NewOptions(t, cluster.Member{ID: "directory"})))()
	if restored, err := observer.CreateBackup(t.Context(), time.Now()); err != nil || len(restored.KeyDigests) != len(backup.KeyDigests) {
		t.Errorf("etcd has %d keys (%v), expected %d", len(restored.KeyDigests), err, len(backup.KeyDigests))
	}
}

func TestRestoreOfAnEarlierReleaseThatAwaitsServersBecomesAFence(t *testing.T) {
	t.Parallel()
	etcd := metadatatest.StartEmptyEtcd(t, 1)
	maintenance := openMaintenance(t, etcd)
	for key, value := range map[string]string{
		"generation": `{"version":1,"value":{"id":"restored","number_floor":1000}}`, "awaited/1000/late": "restored", "awaited-address/1000/late/late:7000": "late:7000",
	} {
		_, err := maintenance.GetEtcdClient().Put(t.Context(), "/bitlark/"+key, value)
		requireSuccess(t, err)
	}
	if first := startInFence(t, etcd.NewOptions(t, cluster.Member{ID: "directory"})); !first.IsHistoryLost() {
		t.Fatal("etcd is not fenced")
	}
	requireSuccess(t, maintenance.RequestRestore(t.Context(), time.Now(), metadata.Backup{Version: store.FormatVersion}))
	checkMissingServers(t, etcd, "late", recovery.UnknownServers)
	reportServer(t, etcd, "late", metadata.RetainedHistory{Servers: []cluster.NodeID{"late"}}, liveRecord)
	if actual := getRecord(t, startAfterRestore(t, etcd), "s"); actual.BroadcastID != liveRecord.BroadcastID {
		t.Errorf(`record = %+v, expected that of server "late"`, actual)
	}
}
