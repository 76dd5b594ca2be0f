package store

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"
)

// countingKV answers ranges of its sorted keys, and counts the keys that etcd would visit.
type countingKV struct {
	etcdserverpb.KVClient
	keys         []string
	visitedCount int
}

func (c *countingKV) Range(_ context.Context, request *etcdserverpb.RangeRequest, _ ...grpc.CallOption) (*etcdserverpb.RangeResponse, error) {
	start, _ := slices.BinarySearch(c.keys, string(request.Key))
	end, _ := slices.BinarySearch(c.keys, string(request.RangeEnd))
	c.visitedCount += end - start
	response := &etcdserverpb.RangeResponse{Header: &etcdserverpb.ResponseHeader{Revision: 1}, Count: int64(end - start)}
	response.More = response.Count > request.Limit
	for _, key := range c.keys[start:min(end, start+int(request.Limit))] {
		response.Kvs = append(response.Kvs, &mvccpb.KeyValue{Key: []byte(key)})
	}
	return response, nil
}

func TestListingVisitsEachKeyABoundedNumberOfTimes(t *testing.T) {
	for _, keyCount := range []int{1, 2001, 200_000} {
		member := new(countingKV)
		for index := range keyCount {
			member.keys = append(member.keys, fmt.Sprintf("/keys/%06d", index))
		}
		client := &clientv3.Client{KV: clientv3.NewKVFromKVClient(member, nil)}
		conn := &Conn{endpointSet: &endpointSet{clients: []*clientv3.Client{client}, hedgeLimiter: rate.NewLimiter(hedgesPerSecond, hedgeBurst)}}
		entries, _, err := conn.ListPrefix(t.Context(), "/keys/")
		if err != nil || !slices.EqualFunc(entries, member.keys, func(entry *mvccpb.KeyValue, key string) bool { return string(entry.Key) == key }) {
			t.Errorf("listing has %d entries (%v), expected the %d keys in order", len(entries), err, keyCount)
		}
		if member.visitedCount > 10*keyCount {
			t.Errorf("visits of %d keys = %d, expected at most 10 for each", keyCount, member.visitedCount)
		}
	}
}
