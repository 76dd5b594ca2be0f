package linksim

import (
	"context"
	"errors"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

// sendAndProbe writes one byte and reports whether it arrives within a second.
func sendAndProbe(t *testing.T, writer, reader net.Conn) bool {
	t.Helper()
	_, err := writer.Write([]byte("x"))
	requireNoError(t, err)
	requireNoError(t, reader.SetReadDeadline(time.Now().Add(time.Second)))
	_, err = reader.Read(make([]byte, 1))
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		requireNoError(t, err)
	}
	requireNoError(t, reader.SetReadDeadline(time.Time{}))
	return err == nil
}

func TestPartitionHoldsBytesUntilHealed(t *testing.T) {
	for name, test := range map[string]struct {
		partition               Partition
		peer                    Endpoint
		holdsInput, holdsOutput bool
	}{
		"two-way":       {Partition{true, true, false}, Endpoint{Kind: KindServer}, true, true},
		"inbound":       {Partition{true, false, false}, Endpoint{Kind: KindDirectory}, true, false},
		"outbound":      {Partition{false, true, false}, Endpoint{Kind: KindMetadata}, false, true},
		"client":        {Partition{true, true, false}, newReferenceClient(), false, false},
		"inside region": {Partition{true, true, true}, Endpoint{Kind: KindServer}, false, false},
		"across region": {Partition{true, true, true}, Endpoint{Kind: KindServer, Region: 1}, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := newPipeNetwork(t)
				isolated := network.startNode(Endpoint{Kind: KindServer})
				peerConn, isolatedConn := isolated.connectFrom(network.newEmulator(Endpoint{}), test.peer)
				isolated.SetPartition(test.partition)
				holdsInput, holdsOutput := !sendAndProbe(t, peerConn, isolatedConn), !sendAndProbe(t, isolatedConn, peerConn)
				if holdsInput != test.holdsInput || holdsOutput != test.holdsOutput {
					t.Fatalf("holds input, output = %v, %v, expected %v, %v", holdsInput, holdsOutput, test.holdsInput, test.holdsOutput)
				}
				time.AfterFunc(time.Second, func() { isolated.SetPartition(Partition{}) })
				if holdsInput {
					expectBytes(t, isolatedConn, []byte("x"))
				}
				if holdsOutput {
					expectBytes(t, peerConn, []byte("x"))
				}
			})
		})
	}
}

func TestPartitionHoldsBytesInFlightAndEndOfStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newPipeNetwork(t)
		isolated := network.startNode(Endpoint{Kind: KindServer})
		peerConn, isolatedConn := isolated.connectFromNode(network.startNode(Endpoint{Kind: KindServer, Region: 1}))
		_, err := isolatedConn.Write([]byte("x"))
		requireNoError(t, err)
		time.Sleep(time.Millisecond)
		isolated.SetPartition(Partition{Inbound: true, Outbound: true})
		requireNoError(t, peerConn.SetDeadline(time.Now().Add(time.Second)))
		if _, err := peerConn.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("Read of a byte in flight returned %v, expected a timeout", err)
		}
		requireNoError(t, peerConn.Close())
		startedAt := time.Now()
		time.AfterFunc(time.Minute, func() { isolated.SetPartition(Partition{}) })
		if _, err := isolatedConn.Read(make([]byte, 1)); err == nil || time.Since(startedAt) != time.Minute {
			t.Errorf("Read returned %v after %v, expected the end of the stream after 1m", err, time.Since(startedAt))
		}
	})
}

func TestDialHangsDuringPartition(t *testing.T) {
	for _, partition := range []Partition{{Inbound: true}, {Outbound: true}} {
		synctest.Test(t, func(t *testing.T) {
			network := newPipeNetwork(t)
			isolated, peer := network.startNode(Endpoint{Kind: KindServer}), network.startNode(Endpoint{Kind: KindServer})
			isolated.SetPartition(partition)
			for _, pair := range [][2]*testNode{{isolated, peer}, {peer, isolated}} {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				if _, err := pair[0].Dial(ctx, pair[1].address); !errors.Is(err, context.DeadlineExceeded) {
					t.Errorf("Dial during %+v returned %v, expected a timeout", partition, err)
				}
				cancel()
			}
			isolated.connectFrom(peer.Emulator, newReferenceClient())
			isolated.connectFrom(peer.Emulator, Endpoint{Kind: KindController})

			startedAt := time.Now()
			time.AfterFunc(time.Minute, func() { isolated.SetPartition(Partition{}) })
			isolated.connectFromNode(peer)
			expectDuration(t, "dial across the heal", time.Since(startedAt), time.Minute, time.Millisecond)
		})
	}
}
