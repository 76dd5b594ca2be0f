package metadata_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/testkit/testwait"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

// replacementCase describes a new process with the ID of the server "a", which does not answer.
type replacementCase struct{ hasSameAddress, hasDataDirectory, hasStopped bool }

// startReplacement returns once the process has registered, or has begun its third attempt.
func startReplacement(t *testing.T, test replacementCase) (replacement, bystander *metadata.Client, isRegistered bool) {
	h := newReplayHarness(t)
	bystander, _ = h.startNode("b", metadata.Position{})
	predecessor, endLease := h.startNode("a", metadata.Position{})
	swapRecord(t, predecessor, metadata.StreamRecord{Stream: "s"})
	endLease()
	options := h.etcd.NewOptions(t, newMember("a"))
	if !test.hasSameAddress {
		options.Self.PeerAddress = "replacement.invalid:7070"
	}
	if test.hasDataDirectory {
		options.Position = predecessor.GetPosition()
	}
	var attemptCount atomic.Int64
	options.IsRunning = func(context.Context, cluster.Member) bool { attemptCount.Add(1); return false }
	options.HasStopped = func(context.Context, cluster.Member) bool { return test.hasStopped }
	replacement, err := metadata.NewClient(options)
	requireSuccess(t, err)
	peertest.StartService(t, replacement.Run)
	testwait.WaitUntil(t, time.Minute, func() error {
		if isRegistered = !replacement.GetLastContact().IsZero(); !isRegistered && attemptCount.Load() < 3 {
			return errors.New("the replacement has neither registered nor made 3 attempts")
		}
		return nil
	})
	return replacement, bystander, isRegistered
}

func TestReplacementOfASilentServerWaitsForItsRemoval(t *testing.T) {
	t.Parallel()
	replacement, bystander, isRegistered := startReplacement(t, replacementCase{})
	if isRegistered {
		t.Fatal("the replacement has registered, although its predecessor may be running")
	}
	requireSuccess(t, bystander.RemoveMember(t.Context(), "a"))
	requireSuccess(t, replacement.WaitForRegistration(t.Context()))
}

func TestReplacementOfAStoppedServerNeedsNoRemoval(t *testing.T) {
	t.Parallel()
	if _, _, isRegistered := startReplacement(t, replacementCase{hasStopped: true}); !isRegistered {
		t.Error("the replacement waits, although its predecessor has stopped")
	}
}

// A restart and a duplicate look the same. TestDuplicateOfAPartitionedHolderGivesNoSecondOwner in test/e2e covers the duplicate.
func TestServerWithItsAddressOrItsDiskRestartsWithoutARemoval(t *testing.T) {
	t.Parallel()
	for _, test := range []replacementCase{{hasSameAddress: true}, {hasDataDirectory: true}} {
		if _, _, isRegistered := startReplacement(t, test); !isRegistered {
			t.Errorf("the replacement %+v waits, expected it to register", test)
		}
	}
}
