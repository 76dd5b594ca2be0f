package linksim

import (
	"errors"
	"io"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func TestBytesAreUnacknowledgedUntilOneWayDelayAfterArrival(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newPipeNetwork(t)
		server := network.startNode(Endpoint{Kind: KindServer})
		client, accepted := server.connectFrom(network.newEmulator(Endpoint{}), Endpoint{Kind: KindClient, RateBps: 3e6})
		go func() { _, _ = io.Copy(io.Discard, client) }()
		startedAt := time.Now()
		_, err := accepted.Write(newSegmentBody(0))
		requireNoError(t, err)
		for _, step := range []struct {
			at               time.Duration
			minimum, maximum int
		}{{0, segmentBytes, segmentBytes}, {2100 * time.Millisecond, 700, 800}, {4015 * time.Millisecond, 1, 200}, {4025 * time.Millisecond, 0, 0}} {
			time.Sleep(step.at - time.Since(startedAt))
			acknowledgedBytes, pendingBytes, busyTime, err := accepted.(*conn).ReadSendProgress()
			requireNoError(t, err)
			if pendingBytes < step.minimum || pendingBytes > step.maximum || int(acknowledgedBytes)+pendingBytes != segmentBytes {
				t.Errorf("after %v, %d bytes are acknowledged and %d pending, expected %d to %d pending",
					step.at, acknowledgedBytes, pendingBytes, step.minimum, step.maximum)
			}
			expectDuration(t, "busy time", busyTime, min(step.at, 4*time.Second+ClientRoundTrip), time.Millisecond)
		}
	})
}

func TestResetFreesTheLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newPipeNetwork(t)
		worker, server := network.newEmulator(Endpoint{}), network.startNode(Endpoint{Kind: KindServer, RateBps: 3e6})
		client, accepted := server.connectFrom(worker, newReferenceClient())
		_, reset := server.connectFrom(worker, newReferenceClient())
		_, err := reset.Write(newSegmentBody(0))
		requireNoError(t, err)
		time.AfterFunc(200*time.Millisecond, reset.(*conn).ResetConnection)
		actual := measureTransfer(t, accepted, client, newSegmentBody(0))
		expectDuration(t, "transfer that shares the link for 200 ms", actual, 4100*time.Millisecond+clientLatency, time.Millisecond)
	})
}

func TestResetDiscardsUnsentBytes(t *testing.T) {
	network := &testNetwork{t: t}
	server := network.startNode(Endpoint{Kind: KindServer})
	client, accepted := server.connectFrom(network.newEmulator(Endpoint{}), Endpoint{Kind: KindClient, RateBps: 1e5})
	_, err := accepted.Write(newSegmentBody(0))
	requireNoError(t, err)
	accepted.(*conn).ResetConnection()
	if received, err := io.ReadAll(client); len(received) == segmentBytes || !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("ReadAll returned %d bytes and %v, expected an incomplete body and ECONNRESET", len(received), err)
	}
}
