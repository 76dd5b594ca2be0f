package metadata_test

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
	"bitlark.example/bitlark/internal/testkit/knownissue"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

// writeDelayingKV calls delay before each transaction that may put a key with keySuffix, as a proxy that holds the request.
type writeDelayingKV struct {
	etcdserverpb.KVClient
	keySuffix string
	delay     func()
}

func (kv writeDelayingKV) Txn(ctx context.Context, request *etcdserverpb.TxnRequest, options ...grpc.CallOption) (*etcdserverpb.TxnResponse, error) {
	if slices.ContainsFunc(request.GetSuccess(), kv.putsKey) {
		kv.delay()
	}
	return kv.KVClient.Txn(ctx, request, options...)
}

func (kv writeDelayingKV) putsKey(operation *etcdserverpb.RequestOp) bool {
	return strings.HasSuffix(string(operation.GetRequestPut().GetKey()), kv.keySuffix) ||
		slices.ContainsFunc(operation.GetRequestTxn().GetSuccess(), kv.putsKey)
}

// startDelayedClient starts a client whose first write of a key with keySuffix waits for one call of delay.
func startDelayedClient(t *testing.T, etcd *metadatatest.Etcd, keySuffix string, delay func()) *metadata.Client {
	client, err := metadata.NewClient(etcd.NewOptions(t, newMember("a")))
	requireSuccess(t, err)
	delay = sync.OnceFunc(delay)
	client.WrapKV(func(kv etcdserverpb.KVClient) etcdserverpb.KVClient { return writeDelayingKV{kv, keySuffix, delay} })
	peertest.StartService(t, client.Run)
	requireSuccess(t, client.WaitForRegistration(t.Context()))
	return client
}

// The renewal of the uptime lease simulates a start of etcd that changes no connection.
func TestSwapThatAProxyDelaysAcrossAStartOfAnExternalEtcdConflicts(t *testing.T) {
	t.Parallel()
	etcd := startExternalEtcd(t)
	etcdClient := openMaintenance(t, etcd).GetEtcdClient()
	client := startDelayedClient(t, etcd, "/s", func() {
		if _, err := etcdClient.KeepAliveOnce(t.Context(), uptimeLeaseID); err != nil {
			t.Errorf("renew the uptime lease: %v", err)
		}
	})
	_, isSwapped, err := client.SwapStream(t.Context(), getRecord(t, client, "s"), metadata.SwapOptions{IsUnsealed: true})
	requireSuccess(t, err)
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if isSwapped {
			t.Error("the swap was applied under the minimum number from before the start")
		}
	})
}
