package metadata_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
	"bitlark.example/bitlark/internal/metadata/store"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

// observedKV calls afterTransaction before it returns each transaction's response.
type observedKV struct {
	etcdserverpb.KVClient
	afterTransaction func()
}

func (k observedKV) Txn(ctx context.Context, request *etcdserverpb.TxnRequest, options ...grpc.CallOption) (*etcdserverpb.TxnResponse, error) {
	defer k.afterTransaction()
	return k.KVClient.Txn(ctx, request, options...)
}

func TestRestoreWaitsForTheFenceOfRunningNodes(t *testing.T) {
	t.Parallel()
	etcd := metadatatest.StartEtcd(t, 1)
	options := etcd.NewOptions(t, newMember("witness"))
	running := newClient(t, etcd.NewOptions(t, newMember("a")))
	waitForRunningNode := runUntilRestored(t, running)
	requireSuccess(t, running.WaitForRegistration(t.Context()))
	options.Position = running.GetPosition()
	options.Position.Revision += 1000
	formerHolder := newClient(t, options)
	var waitForFormerHolder func()
	fenceEtcd := sync.OnceFunc(func() {
		waitForFormerHolder = runUntilRestored(t, formerHolder)
		_ = formerHolder.WaitForRegistration(t.Context()) // The restore fails without the fence.
	})
	maintenance := openMaintenance(t, etcd)
	maintenance.WrapKV(func(next etcdserverpb.KVClient) etcdserverpb.KVClient { return observedKV{next, fenceEtcd} })
	_, err := maintenance.RestoreBackup(t.Context(), time.Now(), metadata.Backup{Version: store.FormatVersion})
	requireSuccess(t, err)
	waitForFormerHolder()
	waitForRunningNode()
}

func TestRestoreOfASmallerEtcdKeepsTheKeysInUse(t *testing.T) {
	t.Parallel()
	etcd := metadatatest.StartEtcd(t, 3)
	running := newClient(t, etcd.NewOptions(t, newMember("a")))
	waitForRestore := runUntilRestored(t, running)
	requireSuccess(t, running.WaitForRegistration(t.Context()))
	key := rotateKey(t, running, "s")
	requireSuccess(t, running.VerifyKey(t.Context(), "s", key))
	stopMembers(etcd)
	etcd.Settings[0].DataDir, etcd.Settings[0].InitialCluster, etcd.Endpoints = t.TempDir(), "", etcd.Endpoints[:1]
	requireSuccess(t, etcd.StartMember(t, 0))
	testwait.WaitUntil(t, time.Minute, func() error {
		if !strings.Contains(fmt.Sprint(etcd.Members[0].CheckHistory()), "initial-cluster") {
			return errors.New("the member has not refused the node")
		}
		return nil
	})
	maintenance := openMaintenance(t, etcd)
	requireSuccess(t, maintenance.RequestRestore(t.Context(), time.Now(), metadata.Backup{Version: store.FormatVersion, Servers: []cluster.NodeID{"a"}}))
	requireSuccess(t, running.ReportRecords(t.Context()))
	waitForRestore()
	requireSuccess(t, etcd.StartClient(t, newMember("b")).VerifyKey(t.Context(), "s", key))
}
