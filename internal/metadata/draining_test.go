package metadata_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/testwait"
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
