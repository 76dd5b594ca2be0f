package metadata_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"bitlark.example/bitlark/internal/metadata/metadatatest"
	"bitlark.example/bitlark/internal/testkit/testwait"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

// failingKV fails each transaction while isFailing is set, so that only the watches of its client advance.
type failingKV struct {
	etcdserverpb.KVClient
	isFailing *atomic.Bool
}

func (kv failingKV) Txn(ctx context.Context, request *etcdserverpb.TxnRequest, options ...grpc.CallOption) (*etcdserverpb.TxnResponse, error) {
	if kv.isFailing.Load() {
		return nil, errors.New("planted failure")
	}
	return kv.KVClient.Txn(ctx, request, options...)
}

func TestWatchForgetsARecordThatAnUndetectedRollbackHasLost(t *testing.T) {
	t.Parallel()
	etcd := metadatatest.StartEtcd(t, 1)
	var isFailing atomic.Bool
	client := newClient(t, etcd.NewOptions(t, newMember("watcher")))
	client.WrapKV(func(kv etcdserverpb.KVClient) etcdserverpb.KVClient { return failingKV{kv, &isFailing} })
	peertest.StartService(t, client.Run)
	requireSuccess(t, client.WaitForRegistration(t.Context()))
	set := watchRecords(t, client)
	checkObserved(t, client, set, "s", false)
	waitForRecord := func(expected bool) {
		testwait.WaitUntil(t, 30*time.Second, func() error {
			if _, actual := set.records.Load("s"); actual != expected {
				return fmt.Errorf("the record is observed = %v, expected %v", actual, expected)
			}
			return nil
		})
	}
	isFailing.Store(true)
	image := copyVolume(t, etcd)
	useNumbers(t, etcd)
	waitForRecord(true)
	replaceVolume(t, etcd, image)
	isFailing.Store(false)
	waitForRecord(false)
}
