package peer_test

import (
	"bytes"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/transport/credentials"
	"bitlark.example/bitlark/internal/transport/peer"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

type recorder struct {
	mu              sync.Mutex
	numbers         []int64
	lastPayload     []byte
	disconnectCount int
}

func (r *recorder) HandleMessage(_ cluster.NodeID, header, payload []byte) {
	var number wrapperspb.Int64Value
	if err := proto.Unmarshal(header, &number); err != nil {
		panic(err)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.numbers, r.lastPayload = append(r.numbers, number.Value), payload
}

func (r *recorder) HandleDisconnect(cluster.NodeID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.disconnectCount++
}

func (r *recorder) checkCounts(t *testing.T, expectedMessages, expectedDisconnects int) {
	t.Helper()
	synctest.Wait()
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.numbers) != expectedMessages || r.disconnectCount != expectedDisconnects {
		t.Fatalf("%d messages and %d disconnects, expected %d and %d", len(r.numbers), r.disconnectCount, expectedMessages, expectedDisconnects)
	}
	for index, number := range r.numbers {
		if number != int64(index) {
			t.Fatalf("message %d has number %d", index, number)
		}
	}
}

func newFabric() *peertest.Fabric {
	return peertest.NewFabric(cluster.Member{ID: "a"}, cluster.Member{ID: "b"})
}

func startMessenger(t *testing.T, options peer.Options) (*peer.Messenger, *recorder) {
	network := peer.NewNetwork(options)
	peertest.StartService(t, network.Run)
	received := new(recorder)
	messenger := peer.NewMessenger(network, "test", received)
	peertest.StartService(t, messenger.Run)
	return messenger, received
}

func TestSimultaneousDialsKeepOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fabric := newFabric()
		a, receivedByA := startMessenger(t, fabric.NewOptions("a"))
		b, receivedByB := startMessenger(t, fabric.NewOptions("b"))
		payload := bytes.Repeat([]byte("payload"), 3000)
		for number := range int64(100) {
			a.SendMessage("b", wrapperspb.Int64(number), payload)
			b.SendMessage("a", wrapperspb.Int64(number), nil)
		}
		time.Sleep(time.Minute) // Heartbeats keep the session open.
		receivedByA.checkCounts(t, 100, 0)
		receivedByB.checkCounts(t, 100, 0)
		if !bytes.Equal(receivedByB.lastPayload, payload) {
			t.Fatal("received payload differs from the sent payload")
		}
	})
}

// lossyConn discards writes while dropping is true.
type lossyConn struct {
	net.Conn
	dropping *atomic.Bool
}

func (c lossyConn) Write(data []byte) (int, error) {
	if c.dropping.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestSilentSessionEndsAndReopens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fabric := newFabric()
		var dropping atomic.Bool
		fabric.WrapConn = func(_, _ cluster.NodeID, connection net.Conn) net.Conn { return lossyConn{connection, &dropping} }
		a, receivedByA := startMessenger(t, fabric.NewOptions("a"))
		_, receivedByB := startMessenger(t, fabric.NewOptions("b"))
		a.SendMessage("b", wrapperspb.Int64(0), nil)
		receivedByB.checkCounts(t, 1, 0)
		dropping.Store(true)
		time.Sleep(20 * time.Second)
		receivedByA.checkCounts(t, 0, 1)
		dropping.Store(false)
		a.SendMessage("b", wrapperspb.Int64(1), nil)
		receivedByB.checkCounts(t, 2, 1)
	})
}

func TestOnlyHoldersOfASecretAreAccepted(t *testing.T) {
	oldSecret, newSecret := []byte("old secret"), []byte("new secret")
	for name, testCase := range map[string]struct {
		sender, receiver credentials.Secrets
		expectedCount    int
	}{
		"other secret":    {credentials.Secrets{newSecret, oldSecret}, credentials.Secrets{oldSecret}, 0},
		"during rotation": {credentials.Secrets{newSecret, oldSecret}, credentials.Secrets{oldSecret, newSecret}, 1},
	} {
		for _, encrypted := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					fabric := newFabric()
					startNode := func(id cluster.NodeID, secrets credentials.Secrets) (*peer.Messenger, *recorder) {
						options := fabric.NewOptions(id)
						options.Secrets = secrets
						if encrypted {
							var err error
							if options.TLS, err = secrets.NewClusterTLS(); err != nil {
								t.Fatal(err)
							}
						}
						return startMessenger(t, options)
					}
					a, _ := startNode("a", testCase.sender)
					_, received := startNode("b", testCase.receiver)
					a.SendMessage("b", wrapperspb.Int64(0), nil)
					time.Sleep(time.Second)
					received.checkCounts(t, testCase.expectedCount, 0)
				})
			})
		}
	}
}
