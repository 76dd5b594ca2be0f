package metadata_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
	"bitlark.example/bitlark/internal/testkit/testwait"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

func TestDuplicateIDIsRefusedAfterTheLeaseOfTheRunningProcessHasEnded(t *testing.T) {
	t.Parallel()
	h := newReplayHarness(t)
	_, endLease := h.startNode("a", metadata.Position{})
	endLease()
	options := h.etcd.NewOptions(t, newMember("a"))
	options.IsRunning = func(context.Context, cluster.Member) bool { return true }
	duplicate, err := metadata.NewClient(options)
	requireSuccess(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if err := duplicate.Run(ctx); !errors.Is(err, metadata.ErrDuplicateID) {
		t.Errorf("Run() = %v, expected ErrDuplicateID", err)
	}
}

func TestConcurrentDrainsLeaveTwoServersInService(t *testing.T) {
	t.Parallel()
	h := newReplayHarness(t)
	h.repeats.Store(true)
	var clients []*metadata.Client
	for _, id := range []cluster.NodeID{"a", "b", "c", "d", "e"} {
		client, _ := h.startNode(id, metadata.Position{})
		clients = append(clients, client)
	}
	var calls sync.WaitGroup
	var acceptedCount atomic.Int64
	for _, client := range clients {
		testwait.WaitUntil(t, time.Minute, func() error {
			if actual := len(client.GetRoster().ListMembers(cluster.RoleServer, cluster.AllRegions)); actual != len(clients) {
				return fmt.Errorf("the roster has %d servers, expected %d", actual, len(clients))
			}
			return nil
		})
	}
	for _, client := range clients {
		calls.Go(func() {
			if err := client.SetDrainingIfReplaceable(t.Context(), 2); err == nil {
				acceptedCount.Add(1)
			} else if !errors.Is(err, metadata.ErrTooFewServers) {
				t.Errorf("SetDrainingIfReplaceable() = %v, expected nil or ErrTooFewServers", err)
			}
		})
	}
	if calls.Wait(); acceptedCount.Load() != 3 {
		t.Errorf("%d of 5 drains were accepted, expected 3", acceptedCount.Load())
	}
	h.checkReplay("concurrent drains")
}

func TestDrainDoesNotCountAServerThatAcceptsNoClients(t *testing.T) {
	t.Parallel()
	h := newReplayHarness(t)
	drained, _ := h.startNode("a", metadata.Position{})
	recovering, _ := h.startNode("b", metadata.Position{})
	recovering.SetCertificateUnusable(true)
	testwait.WaitUntil(t, time.Minute, func() error {
		if member, _ := drained.GetRoster().GetMember("b"); !member.Live || member.AcceptsClients() {
			return fmt.Errorf("member b = %+v, expected a live one that accepts no clients", member)
		}
		return nil
	})
	if err := drained.SetDrainingIfReplaceable(t.Context(), 1); !errors.Is(err, metadata.ErrTooFewServers) {
		t.Errorf("SetDrainingIfReplaceable() = %v, expected ErrTooFewServers", err)
	}
}

func TestDrainDoesNotCountAServerWithADiskFault(t *testing.T) {
	t.Parallel()
	h := newReplayHarness(t)
	drained, _ := h.startNode("a", metadata.Position{})
	faulty, _ := h.startNode("b", metadata.Position{})
	for _, expected := range []error{metadata.ErrTooFewServers, nil} {
		faulty.SetDiskFault(expected != nil)
		testwait.WaitUntil(t, time.Minute, func() error {
			if member, _ := drained.GetRoster().GetMember("b"); !member.Live || member.HasDiskFault != (expected != nil) {
				return fmt.Errorf("member b = %+v, expected a live one with HasDiskFault = %t", member, expected != nil)
			}
			return nil
		})
		if actual := drained.SetDrainingIfReplaceable(t.Context(), 1); !errors.Is(actual, expected) {
			t.Errorf("SetDrainingIfReplaceable() = %v, expected %v", actual, expected)
		}
	}
}

// delayingKV delays the next transaction on key after delays is set, and closes started when that begins.
type delayingKV struct {
	etcdserverpb.KVClient
	key     string
	delays  *atomic.Bool
	started chan struct{}
}

func (d delayingKV) Txn(ctx context.Context, request *etcdserverpb.TxnRequest, options ...grpc.CallOption) (*etcdserverpb.TxnResponse, error) {
	if strings.Contains(request.String(), d.key) && d.delays.CompareAndSwap(true, false) {
		close(d.started)
		time.Sleep(300 * time.Millisecond)
	}
	return d.KVClient.Txn(ctx, request, options...)
}

func TestRegistrationThatBeganBeforeADrainDoesNotUndoIt(t *testing.T) {
	t.Parallel()
	const memberKey = "/bitlark/nodes/member/a"
	h := newReplayHarness(t)
	client, err := metadata.NewClient(h.etcd.NewOptions(t, newMember("a")))
	requireSuccess(t, err)
	delayed := delayingKV{key: memberKey, delays: new(atomic.Bool), started: make(chan struct{})}
	client.WrapKV(func(next etcdserverpb.KVClient) etcdserverpb.KVClient {
		delayed.KVClient = next
		return delayed
	})
	peertest.StartService(t, client.Run)
	requireSuccess(t, client.WaitForRegistration(t.Context()))
	delayed.delays.Store(true)
	client.SetCertificateUnusable(true)
	<-delayed.started
	requireSuccess(t, client.SetDrainingIfReplaceable(t.Context(), 0))
	client.SetCertificateUnusable(false)

	// The last registration has the drain, and not the certificate.
	isDraining := false
	for response := range h.direct.Watch(t.Context(), memberKey, clientv3.WithRev(1)) {
		for _, event := range response.Events {
			record, wasDraining := string(event.Kv.Value), isDraining
			if isDraining = strings.Contains(record, `"draining":true`); wasDraining && !isDraining {
				t.Fatalf("record after the drain = %s, expected it to stay draining", record)
			}
			if isDraining && !strings.Contains(record, "certificate_unusable") {
				return
			}
		}
	}
	t.Fatal("the watch ended before the last registration")
}

func TestDrainLeavesServersOnTwoHostsOrAllOnOne(t *testing.T) {
	t.Parallel()
	etcd := metadatatest.StartEtcd(t, 1)
	clients, stops := make(map[cluster.NodeID]*metadata.Client), make(map[cluster.NodeID]func())
	for _, id := range []cluster.NodeID{"a1", "a2", "b1", "b2"} {
		member := newMember(id)
		member.PeerAddress = fmt.Sprintf("%c.invalid:%c", id[0], id[1])
		client, err := metadata.NewClient(etcd.NewOptions(t, member))
		requireSuccess(t, err)
		client.RevokeLeaseOnExit()
		clients[id], stops[id] = client, peertest.StartService(t, client.Run)
		requireSuccess(t, client.WaitForRegistration(t.Context()))
	}
	drainAtServerCount := func(expected int) error {
		testwait.WaitUntil(t, time.Minute, func() error {
			if actual := len(clients["b1"].GetRoster().ListMembers(cluster.RoleServer, cluster.AllRegions)); actual != expected {
				return fmt.Errorf("the roster has %d servers, expected %d", actual, expected)
			}
			return nil
		})
		return clients["b1"].SetDrainingIfReplaceable(t.Context(), 2)
	}
	stops["b2"]()
	if err := drainAtServerCount(4); !errors.Is(err, metadata.ErrTooFewServers) {
		t.Fatalf("drain of b1 while b2 is down = %v, expected ErrTooFewServers", err)
	}
	requireSuccess(t, clients["a1"].RemoveMember(t.Context(), "b2"))
	requireSuccess(t, drainAtServerCount(3))
}
