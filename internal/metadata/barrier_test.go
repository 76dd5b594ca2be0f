package metadata_test

import (
	"context"
	"sync/atomic"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

// barrierContextKey marks the context of WatchStreams, from which the barrier's reads inherit it.
type barrierContextKey struct{}

// heldReadKV holds the first read of the barrier until released is closed.
type heldReadKV struct {
	etcdserverpb.KVClient
	readCount      atomic.Int32
	held, released chan struct{}
}

func (k *heldReadKV) Txn(ctx context.Context, request *etcdserverpb.TxnRequest, options ...grpc.CallOption) (*etcdserverpb.TxnResponse, error) {
	if ctx.Value(barrierContextKey{}) != nil && k.readCount.Add(1) == 1 {
		close(k.held)
		select {
		case <-k.released:
		case <-ctx.Done():
		}
	}
	return k.KVClient.Txn(ctx, request, options...)
}

// Far from etcd, two consecutive reads exceed the time that a join of an offline stream has.
func TestBarrierDoesNotWaitForTheReadOfAnEarlierCaller(t *testing.T) {
	t.Parallel()
	client := newClient(t, metadatatest.StartEtcd(t, 1).NewOptions(t, newMember("a")))
	kv := &heldReadKV{held: make(chan struct{}), released: make(chan struct{})}
	client.WrapKV(func(next etcdserverpb.KVClient) etcdserverpb.KVClient { kv.KVClient = next; return kv })
	peertest.StartService(t, client.Run)
	requireSuccess(t, client.WaitForRegistration(t.Context()))
	set := new(recordSet)
	peertest.StartService(t, func(ctx context.Context) error {
		return client.WatchStreams(context.WithValue(ctx, barrierContextKey{}, true), set)
	})
	firstResult := make(chan error, 1)
	go func() { firstResult <- client.WaitForStreamWatch(t.Context()) }()
	<-kv.held

	swapRecord(t, client, metadata.StreamRecord{Stream: "s"})
	checkObserved(t, client, set, "s", true)
	close(kv.released)
	if err := <-firstResult; err != nil {
		t.Errorf("the first call = %v, expected it to be in progress until the second had returned", err)
	}
}
