package metadata_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/peer/peertest"
)

func TestRunningNodeWithoutALeaseIsNotRemoved(t *testing.T) {
	t.Parallel()
	h := newReplayHarness(t)
	_, endLease := h.startNode("a", metadata.Position{})
	endLease()
	var hasStopped atomic.Bool
	options := h.etcd.NewOptions(t, newMember("directory"))
	options.IsRunning = func(context.Context, cluster.Member) bool { return !hasStopped.Load() }
	directory, err := metadata.NewClient(options)
	requireSuccess(t, err)
	peertest.StartService(t, directory.Run)
	requireSuccess(t, directory.WaitForRegistration(t.Context()))

	if err := directory.RemoveMember(t.Context(), "a"); !errors.Is(err, metadata.ErrMemberLive) {
		t.Fatalf("RemoveMember() of a running node = %v, expected ErrMemberLive", err)
	}
	hasStopped.Store(true)
	requireSuccess(t, directory.RemoveMember(t.Context(), "a"))
}
