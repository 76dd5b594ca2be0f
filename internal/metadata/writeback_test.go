package metadata_test

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

// writeCountingKV counts the puts of each transaction, whether or not their conditions hold.
type writeCountingKV struct {
	etcdserverpb.KVClient
	putCount *atomic.Int64
}

func (k writeCountingKV) Txn(ctx context.Context, request *etcdserverpb.TxnRequest, options ...grpc.CallOption) (*etcdserverpb.TxnResponse, error) {
	k.countPuts(request)
	return k.KVClient.Txn(ctx, request, options...)
}

func (k writeCountingKV) countPuts(request *etcdserverpb.TxnRequest) {
	for _, operation := range request.GetSuccess() {
		if k.countPuts(operation.GetRequestTxn()); operation.GetRequestPut() != nil {
			k.putCount.Add(1)
		}
	}
}

func TestWriteBackRepeatsNoServerThatTheRestoreKnows(t *testing.T) {
	t.Parallel()
	var servers []cluster.NodeID
	for index := range 1200 {
		servers = append(servers, cluster.NodeID(fmt.Sprint("server-", index)))
	}
	etcd := requestRestore(t, servers[:1199]...)
	options := etcd.NewOptions(t, newMember(servers[0]))
	options.RetainedHistory.Servers = servers
	client := newClient(t, options)
	var putCount atomic.Int64
	client.WrapKV(func(next etcdserverpb.KVClient) etcdserverpb.KVClient { return writeCountingKV{next, &putCount} })
	peertest.StartService(t, client.Run)
	requireSuccess(t, client.WaitForRegistration(t.Context()))
	requireSuccess(t, client.ReportRecords(t.Context()))
	if actual := putCount.Load(); actual > 100 {
		t.Errorf("the server has sent %d writes, expected far fewer than the %d servers", actual, len(servers))
	}
	checkMissingServers(t, etcd, slices.Sorted(slices.Values(servers[1:]))...)
}
