package linksim

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestReferenceJoinMatchesFloor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newPipeNetwork(t)
		worker := network.newEmulator(Endpoint{})
		directory := network.startNode(Endpoint{Kind: KindDirectory})
		server := network.startNode(Endpoint{Kind: KindServer, RateBps: 25e9})
		header := bytes.Repeat([]byte("h"), 400)

		startedAt := time.Now()
		client, accepted := directory.connectFrom(worker, newReferenceClient())
		measureTransfer(t, client, accepted, header)
		measureTransfer(t, accepted, client, header)
		client, accepted = server.connectFrom(worker, newReferenceClient())
		measureTransfer(t, client, accepted, header)
		measureTransfer(t, accepted, client, slices.Concat(header, newSegmentBody(0)))

		roundTrip := ClientRoundTrip + localRoundTrip
		floor := ComputeJoinFloor(roundTrip, Path{RoundTrip: roundTrip, RateBps: ReferenceRateBps}, fullBytes)
		expectDuration(t, "floor", floor, 268*time.Millisecond, time.Millisecond)
		expectDuration(t, "join", time.Since(startedAt), floor, 6*earlyTolerance)
	})
}

func TestTransfersMatchClosedFormAndKeepWindowAfterIdle(t *testing.T) {
	for name, test := range map[string]struct {
		receiver Endpoint
		path     Path
	}{
		"reference client": {newReferenceClient(), Path{RoundTrip: ClientRoundTrip + localRoundTrip, RateBps: ReferenceRateBps}},
		"slow client":      {Endpoint{KindClient, 0, 3e6}, Path{RoundTrip: ClientRoundTrip + localRoundTrip, RateBps: 3e6}},
		"remote client":    {Endpoint{KindClient, 1, 1e8}, Path{RoundTrip: ClientRoundTrip + remoteRoundTrip, RateBps: 1e8}},
		"local server":     {Endpoint{KindServer, 0, 1e6}, Path{RoundTrip: localRoundTrip, RateBps: 25e9}},
		"remote server":    {Endpoint{KindServer, 1, 1e6}, Path{RoundTrip: remoteRoundTrip, RateBps: 25e9}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := newPipeNetwork(t)
				server := network.startNode(Endpoint{Kind: KindServer, RateBps: 25e9})
				receiver, sender := server.connectFrom(network.newEmulator(Endpoint{}), test.receiver)
				windowBytes := int64(InitialWindowBytes)
				for index := range uint32(3) {
					var sendDuration time.Duration
					sendDuration, windowBytes = test.path.ComputeTransfer(fullBytes, windowBytes)
					actual := measureTransfer(t, sender, receiver, newSegmentBody(index))
					expectDuration(t, "transfer", actual, sendDuration+test.path.RoundTrip/2, time.Millisecond)
					time.Sleep(time.Minute)
				}
			})
		})
	}
}

func TestHeadersArriveBeforeBodyAndSlowBodyMakesProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newPipeNetwork(t)
		server := network.startNode(Endpoint{Kind: KindServer})
		client, accepted := server.connectFrom(network.newEmulator(Endpoint{}), Endpoint{Kind: KindClient, RateBps: 3e6})
		startedAt := time.Now()
		_, err := accepted.Write(slices.Concat([]byte("header"), newSegmentBody(0)))
		requireNoError(t, err)
		expectBytes(t, client, []byte("header"))
		expectDuration(t, "time to header", time.Since(startedAt), clientLatency, time.Millisecond)
		for range segmentBytes {
			requireNoError(t, client.SetReadDeadline(time.Now().Add(progressInterval+time.Millisecond)))
			_, err := client.Read(make([]byte, 1))
			requireNoError(t, err)
		}
		expectDuration(t, "time to last byte", time.Since(startedAt), 4*time.Second+clientLatency, time.Millisecond)
	})
}

func TestEgressIsSharedMaxMinFairly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newPipeNetwork(t)
		worker := network.newEmulator(Endpoint{})
		server := network.startNode(Endpoint{Kind: KindServer, RateBps: 106e6})
		// The 6 Mbit/s client keeps its rate, and the other ten share 100 Mbit/s.
		rates := append([]int64{6e6}, slices.Repeat([]int64{1e8}, 10)...)
		var pairs [][2]net.Conn
		for _, rate := range rates {
			client, accepted := server.connectFrom(worker, Endpoint{Kind: KindClient, RateBps: rate})
			measureTransfer(t, accepted, client, newSegmentBody(0)) // Opens the window.
			pairs = append(pairs, [2]net.Conn{accepted, client})
		}
		var transfers sync.WaitGroup
		for index, pair := range pairs {
			expected := 1200 * time.Millisecond
			if index == 0 {
				expected = 2 * time.Second
			}
			transfers.Go(func() {
				actual := measureTransfer(t, pair[0], pair[1], newSegmentBody(1))
				expectDuration(t, "transfer", actual, expected+clientLatency, time.Millisecond)
			})
		}
		transfers.Wait()
	})
}

func TestWindowLimitsThroughputAndFullBufferBlocksWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newPipeNetwork(t)
		server := network.startNode(Endpoint{Kind: KindServer, RateBps: 25e9})
		receiver, sender := server.connectFromNode(network.startNode(Endpoint{Kind: KindServer, Region: 1}))
		data := bytes.Repeat(newSegmentBody(0), 200)

		requireNoError(t, sender.SetWriteDeadline(time.Now().Add(time.Millisecond)))
		length, err := sender.Write(data)
		if expected := (MaxWindowBytes/fullBytes + 1) * segmentBytes; length != expected || !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("Write = %d, %v, expected %d and a timeout", length, err, expected)
		}
		requireNoError(t, sender.SetWriteDeadline(time.Time{}))
		go func() { _, _ = sender.Write(slices.Concat(data[length:], data)) }()
		expectBytes(t, receiver, data)
		startedAt := time.Now()
		expectBytes(t, receiver, data)
		expected := remoteRoundTrip * 200 * fullBytes / MaxWindowBytes
		expectDuration(t, "time for 300 MB", time.Since(startedAt), expected, time.Millisecond)
	})
}

func TestRoundTripChangeKeepsOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newPipeNetwork(t)
		server := network.startNode(Endpoint{Kind: KindServer})
		receiver, sender := server.connectFromNode(network.startNode(Endpoint{Kind: KindServer, Region: 1}))
		server.SetRoundTrip(1, 0, time.Second)
		_, err := sender.Write([]byte("first"))
		requireNoError(t, err)
		startedAt := time.Now()
		time.Sleep(time.Millisecond)
		server.SetRoundTrip(0, 1, remoteRoundTrip)
		_, err = sender.Write([]byte("second"))
		requireNoError(t, err)
		expectBytes(t, receiver, []byte("firstsecond"))
		expectDuration(t, "delayed transfer", time.Since(startedAt), time.Second/2, time.Millisecond)
		expectDuration(t, "later transfer", measureTransfer(t, sender, receiver, []byte("x")), remoteRoundTrip/2, time.Millisecond)
	})
}

func TestCloseDeliversPendingBytesAndInterruptsRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newPipeNetwork(t)
		server := network.startNode(Endpoint{Kind: KindServer})
		client, accepted := server.connectFrom(network.newEmulator(Endpoint{}), newReferenceClient())
		readErrors := make(chan error, 1)
		go func() {
			_, err := accepted.Read(make([]byte, 1))
			readErrors <- err
		}()
		synctest.Wait()
		_, err := accepted.Write(newSegmentBody(0))
		requireNoError(t, err)
		closedAt := time.Now()
		requireNoError(t, accepted.Close())
		if err := <-readErrors; !errors.Is(err, net.ErrClosed) || time.Since(closedAt) != 0 {
			t.Errorf("Read returned %v after %v, expected net.ErrClosed at once", err, time.Since(closedAt))
		}
		if _, err := accepted.Write([]byte("x")); !errors.Is(err, net.ErrClosed) {
			t.Errorf("Write after Close returned %v, expected net.ErrClosed", err)
		}
		if actual, err := io.ReadAll(client); err != nil || !bytes.Equal(actual, newSegmentBody(0)) {
			t.Errorf("ReadAll returned %d bytes and %v, expected the segment and the end of the stream", len(actual), err)
		}
	})
}

func TestCoalescedHeadersArriveWithAFastBodyOnly(t *testing.T) {
	for rateBps, expected := range map[int64]time.Duration{ReferenceRateBps: 120*time.Millisecond + clientLatency, 3e6: clientLatency} {
		synctest.Test(t, func(t *testing.T) {
			network := newPipeNetwork(t)
			server := network.startNode(Endpoint{Kind: KindServer})
			server.options.CoalesceResponses = true
			client, accepted := server.connectFrom(network.newEmulator(Endpoint{}), Endpoint{Kind: KindClient, RateBps: rateBps})
			measureTransfer(t, accepted, client, newSegmentBody(0)) // Opens the window.
			startedAt := time.Now()
			_, err := accepted.Write(slices.Concat([]byte("header"), newSegmentBody(1)))
			requireNoError(t, err)
			expectBytes(t, client, []byte("header"))
			expectDuration(t, "time to header", time.Since(startedAt), expected, time.Millisecond)
			expectBytes(t, client, newSegmentBody(1))
		})
	}
}

func TestCoalescedMessageBetweenServersIsOneWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newPipeNetwork(t)
		source := network.startNode(Endpoint{Kind: KindServer})
		source.options.CoalesceResponses = true
		subscriber, accepted := source.connectFrom(network.newEmulator(Endpoint{}), Endpoint{Kind: KindServer})
		measureTransfer(t, accepted, subscriber, newSegmentBody(0))
		message := slices.Concat([]byte("header"), newSegmentBody(1))
		_, err := accepted.Write(message)
		requireNoError(t, err)
		if byteCount, err := subscriber.Read(make([]byte, 2*len(message))); byteCount != len(message) {
			t.Errorf("first read = %d bytes, %v, expected %d", byteCount, err, len(message))
		}
	})
}

func TestCoalescedCopyCrossesTheBackbone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newPipeNetwork(t)
		source, remote := network.startNode(Endpoint{Kind: KindServer}), Endpoint{Kind: KindServer, Region: 1}
		source.options.CoalesceResponses = true
		subscriber, accepted := source.connectFrom(network.newEmulator(remote), remote)
		measureTransfer(t, accepted, subscriber, newSegmentBody(0))
		bodyBytes := source.TakeInterRegionBytes(remote.Region)
		measureTransfer(t, accepted, subscriber, slices.Concat([]byte("header"), newSegmentBody(1)))
		if actual := source.TakeInterRegionBytes(remote.Region); bodyBytes == 0 || actual < bodyBytes {
			t.Errorf("coalesced copy has %d bytes between regions, expected at least the %d of a separate body", actual, bodyBytes)
		}
	})
}

func TestBatchIntervalDelaysOnlyBytesAfterTheFirstBody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newPipeNetwork(t)
		server := network.startNode(Endpoint{Kind: KindServer})
		server.options.BatchInterval = time.Second
		startedAt := time.Now()
		client, accepted := server.connectFrom(network.newEmulator(Endpoint{}), newReferenceClient())
		measureTransfer(t, client, accepted, []byte("request"))
		measureTransfer(t, accepted, client, newSegmentBody(0))
		floor := Path{RoundTrip: ClientRoundTrip + localRoundTrip, RateBps: ReferenceRateBps}.ComputeColdFetch(fullBytes)
		expectDuration(t, "end of the first body", time.Since(startedAt), floor, 2*time.Millisecond)
		measureTransfer(t, accepted, client, newSegmentBody(1))
		expectDuration(t, "end of the second body", time.Since(startedAt), time.Second, time.Millisecond)
	})
}

func TestListenerLeavesSocketsInTheBacklogUntilAccept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newPipeNetwork(t)
		server, dialer := network.startNode(Endpoint{Kind: KindServer}), network.newEmulator(newReferenceClient())
		dialErrors := make(chan error, 3*maxAcceptLead)
		for range cap(dialErrors) {
			go func() {
				_, err := dialer.Dial(t.Context(), server.address)
				dialErrors <- err
			}()
		}
		time.Sleep(time.Second)
		if len(dialErrors) != maxAcceptLead {
			t.Errorf("%d dials completed before Accept, expected %d", len(dialErrors), maxAcceptLead)
		}
		for range cap(dialErrors) {
			_, err := server.listener.Accept()
			requireNoError(t, err)
			requireNoError(t, <-dialErrors)
		}
	})
}
