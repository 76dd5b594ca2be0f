package metadata_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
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
	options.Position = etcd.StartClient(t, newMember("a")).GetPosition()
	options.Position.Revision += 1000
	witness, err := metadata.NewClient(options)
	requireSuccess(t, err)
	var witnessRun sync.WaitGroup
	t.Cleanup(witnessRun.Wait)
	fenceEtcd := sync.OnceFunc(func() {
		witnessRun.Go(func() { _ = witness.Run(t.Context()) }) // The restore ends it with ErrRestored.
		_ = witness.WaitForRegistration(t.Context())           // The restore fails without the fence.
	})
	maintenance := openMaintenance(t, etcd)
	maintenance.WrapKV(func(next etcdserverpb.KVClient) etcdserverpb.KVClient { return observedKV{next, fenceEtcd} })
	_, err = maintenance.RestoreBackup(t.Context(), time.Now(), metadata.Backup{Version: metadata.FormatVersion})
	requireSuccess(t, err)
}
