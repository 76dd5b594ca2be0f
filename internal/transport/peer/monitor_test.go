package peer_test

import (
	"context"
	"fmt"
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/transport/peer"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

const protocolCount = 4

// faultyPath is the connection of one protocol. It counts the writes of both nodes, and can hold them.
type faultyPath struct {
	writeCount atomic.Int64
	isDropping atomic.Bool
	// resumed, unless nil, blocks the reads of node b until it is closed.
	resumed atomic.Pointer[chan struct{}]
}

type faultyConn struct {
	net.Conn
	path     *faultyPath
	canStall bool
}

func (c faultyConn) Write(data []byte) (int, error) {
	c.path.writeCount.Add(1)
	return lossyConn{c.Conn, &c.path.isDropping}.Write(data)
}

func (c faultyConn) Read(buffer []byte) (int, error) {
	length, err := c.Conn.Read(buffer)
	if resumed := c.path.resumed.Load(); c.canStall && resumed != nil {
		<-*resumed
	}
	return length, err
}

// Close sends nothing on a path that drops.
func (c faultyConn) Close() error {
	if c.path.isDropping.Load() {
		return c.SetDeadline(time.Now())
	}
	return c.Conn.Close()
}

type faultyListener struct {
	net.Listener
	paths <-chan *faultyPath
}

func (l faultyListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return faultyConn{Conn: connection, path: <-l.paths, canStall: true}, nil
}

type disconnectCounter struct{ disconnectCount atomic.Int64 }

func (*disconnectCounter) HandleMessage(cluster.NodeID, []byte, []byte) {}
func (c *disconnectCounter) HandleDisconnect(cluster.NodeID)            { c.disconnectCount.Add(1) }

// protocolPair is the session of one protocol between the nodes a and b.
type protocolPair struct {
	faultyPath
	a, b               *peer.Messenger
	handlerA, handlerB disconnectCounter
}

// connectProtocols returns sessions that have been idle for 10 s. The checks of the two nodes are offset apart.
func connectProtocols(t *testing.T, offset time.Duration) (pairs [protocolCount]*protocolPair) {
	fabric, paths := newFabric(), make(chan *faultyPath, 1)
	optionsA, optionsB := fabric.NewOptions("a"), fabric.NewOptions("b")
	optionsB.Listener = faultyListener{optionsB.Listener, paths}
	var dialed atomic.Pointer[faultyPath]
	fabric.WrapConn = func(from, _ cluster.NodeID, connection net.Conn) net.Conn {
		if from == "b" { // Its dials are slow, and have no fault.
			time.Sleep(10 * time.Millisecond)
			return connection
		}
		paths <- dialed.Load()
		return faultyConn{Conn: connection, path: dialed.Load()}
	}
	networkA, networkB := peer.NewNetwork(optionsA), peer.NewNetwork(optionsB)
	peertest.StartService(t, networkA.Run)
	time.Sleep(offset)
	peertest.StartService(t, networkB.Run)
	for index := range pairs {
		pair := new(protocolPair)
		pair.a = peer.NewMessenger(networkA, fmt.Sprint(index), &pair.handlerA)
		pair.b = peer.NewMessenger(networkB, fmt.Sprint(index), &pair.handlerB)
		peertest.StartService(t, pair.a.Run)
		peertest.StartService(t, pair.b.Run)
		dialed.Store(&pair.faultyPath)
		pair.a.SendMessage("b", wrapperspb.Int64(0), nil)
		synctest.Wait()
		pairs[index] = pair
	}
	time.Sleep(10 * time.Second)
	return pairs
}

// forEachOffset runs check with several phases of the two nodes' checks.
func forEachOffset(t *testing.T, check func(t *testing.T, pairs [protocolCount]*protocolPair)) {
	// With the race detector, Go crashes if two threads of one bubble run due timers at once.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for offset := 100 * time.Millisecond; offset < 4*time.Second; offset += 700 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) { check(t, connectProtocols(t, offset)) })
	}
}

// exchangeMessages sends a message in each direction twice a second, for duration.
func (p *protocolPair) exchangeMessages(duration time.Duration) (messageCount int64) {
	for endsAt := time.Now().Add(duration); time.Now().Before(endsAt); time.Sleep(500 * time.Millisecond) {
		p.a.SendMessage("b", wrapperspb.Int64(0), nil)
		p.b.SendMessage("a", wrapperspb.Int64(0), nil)
		messageCount += 2
	}
	return messageCount
}

func (p *protocolPair) checkDisconnects(t *testing.T, expectedA, expectedB int64) {
	t.Helper()
	synctest.Wait()
	if a, b := p.handlerA.disconnectCount.Load(), p.handlerB.disconnectCount.Load(); a != expectedA || b != expectedB {
		t.Errorf("the nodes have %d and %d disconnects, expected %d and %d", a, b, expectedA, expectedB)
	}
}

func takeWriteCount(pairs [protocolCount]*protocolPair) (writeCount int64) {
	synctest.Wait()
	for _, pair := range pairs {
		writeCount += pair.writeCount.Swap(0)
	}
	return writeCount
}

func TestOnlyIdleSessionsSendHeartbeats(t *testing.T) {
	forEachOffset(t, func(t *testing.T, pairs [protocolCount]*protocolPair) {
		takeWriteCount(pairs)
		time.Sleep(140 * time.Second)
		if actual, limit := takeWriteCount(pairs), int64(2*(35+20*(protocolCount-1)+protocolCount)); actual > limit {
			t.Errorf("idle sessions have %d writes in 140 s, expected at most %d: two in 4 s for one, and two in 7 s for each other", actual, limit)
		}
		if messageCount, actual := pairs[2].exchangeMessages(20*time.Second), pairs[2].writeCount.Load(); actual > messageCount {
			t.Errorf("%d messages have caused %d writes, expected no heartbeat", messageCount, actual)
		}
		pairs[2].exchangeMessages(3 * time.Minute)
		for _, pair := range pairs {
			pair.checkDisconnects(t, 0, 0)
		}
	})
}

func TestLostConnectionDoesNotLoseTheAnswersOfAnother(t *testing.T) {
	forEachOffset(t, func(t *testing.T, pairs [protocolCount]*protocolPair) {
		for round := range 28 {
			pairs[0].isDropping.Store(round >= 14)
			pairs[1].a.SendMessage("b", wrapperspb.Int64(0), nil)
			pairs[0].exchangeMessages(time.Second)
		}
		for range 10 {
			pairs[1].a.SendMessage("b", wrapperspb.Int64(0), nil)
			time.Sleep(time.Second)
		}
		pairs[0].checkDisconnects(t, 1, 1)
		pairs[1].checkDisconnects(t, 0, 0)
	})
}

func TestPartitionEndsAllSessionsAtBothNodes(t *testing.T) {
	forEachOffset(t, func(t *testing.T, pairs [protocolCount]*protocolPair) {
		pairs[2].exchangeMessages(20 * time.Second)
		for _, pair := range pairs {
			pair.isDropping.Store(true)
		}
		time.Sleep(14 * time.Second)
		for _, pair := range pairs {
			pair.checkDisconnects(t, 0, 0)
		}
		pairs[1].a.SendMessage("b", wrapperspb.Int64(0), nil) // It gets no timeout of its own.
		time.Sleep(3 * time.Second)
		for _, pair := range pairs {
			pair.checkDisconnects(t, 1, 1)
		}
	})
}

func TestLostConnectionEndsOnlyItsSession(t *testing.T) {
	forEachOffset(t, func(t *testing.T, pairs [protocolCount]*protocolPair) {
		pairs[1].isDropping.Store(true)
		pairs[1].a.SendMessage("b", wrapperspb.Int64(0), nil)
		pairs[0].exchangeMessages(17 * time.Second)
		if actual := pairs[1].handlerA.disconnectCount.Load(); actual != 1 {
			t.Errorf("the sender has %d disconnects after 17 s, expected 1", actual)
		}
		pairs[0].exchangeMessages(3 * time.Second)
		pairs[1].checkDisconnects(t, 1, 1)
		pairs[0].exchangeMessages(time.Minute)
		pairs[0].checkDisconnects(t, 0, 0)
		pairs[2].checkDisconnects(t, 0, 0)
	})
}

// forEachPhase is forEachOffset with each delay in one period of the probes. The first session is busy during the delay.
func forEachPhase(t *testing.T, check func(t *testing.T, pairs [protocolCount]*protocolPair)) {
	for delay := time.Duration(0); delay < 8*time.Second; delay += 500 * time.Millisecond {
		forEachOffset(t, func(t *testing.T, pairs [protocolCount]*protocolPair) {
			pairs[0].exchangeMessages(delay)
			check(t, pairs)
		})
	}
}

func TestLostIdleConnectionEndsItsSessionAtBothNodes(t *testing.T) {
	forEachPhase(t, func(t *testing.T, pairs [protocolCount]*protocolPair) {
		synctest.Wait()
		pairs[1].isDropping.Store(true)
		pairs[0].exchangeMessages(20 * time.Second)
		pairs[0].checkDisconnects(t, 0, 0)
		pairs[1].checkDisconnects(t, 1, 1)
		pairs[2].checkDisconnects(t, 0, 0)
	})
}

// redialSimultaneously gives the last session one connection for each direction. Its faultyPath is that from a to b.
func redialSimultaneously(t *testing.T, pairs [protocolCount]*protocolPair) *protocolPair {
	pair := pairs[protocolCount-1]
	pair.a.DisconnectPeer("b")
	time.Sleep(time.Second)
	pair.checkDisconnects(t, 1, 1)
	pair.b.SendMessage("a", wrapperspb.Int64(0), nil)
	pair.a.SendMessage("b", wrapperspb.Int64(0), nil)
	time.Sleep(time.Second)
	takeWriteCount(pairs)
	pair.b.SendMessage("a", wrapperspb.Int64(0), nil)
	if synctest.Wait(); pair.writeCount.Load() != 0 {
		t.Fatal("node b writes to the connection that a has dialed, expected a second connection")
	}
	time.Sleep(5 * time.Second) // Each message has its answer by then.
	return pair
}

func TestLostDirectionAfterSimultaneousDialsEndsItsSession(t *testing.T) {
	for name, senders := range map[string]struct{ a, b bool }{"both": {true, true}, "a": {a: true}, "b": {b: true}, "none": {}} {
		t.Run("senders="+name, func(t *testing.T) {
			forEachOffset(t, func(t *testing.T, pairs [protocolCount]*protocolPair) {
				pair := redialSimultaneously(t, pairs)
				pair.isDropping.Store(true)
				for endsAt := time.Now().Add(20 * time.Second); time.Now().Before(endsAt); {
					isOpen := pair.handlerA.disconnectCount.Load() == 1 && pair.handlerB.disconnectCount.Load() == 1
					if senders.a && isOpen {
						pair.a.SendMessage("b", wrapperspb.Int64(0), nil)
					}
					if senders.b && isOpen {
						pair.b.SendMessage("a", wrapperspb.Int64(0), nil)
					}
					pairs[0].exchangeMessages(500 * time.Millisecond)
					synctest.Wait()
				}
				pair.checkDisconnects(t, 2, 2)
				for _, other := range pairs[:protocolCount-1] {
					other.checkDisconnects(t, 0, 0)
				}
			})
		})
	}
}

func TestSessionsOutlastAPauseOfTenSeconds(t *testing.T) {
	forEachPhase(t, func(t *testing.T, pairs [protocolCount]*protocolPair) {
		resumed := make(chan struct{})
		for _, pair := range pairs {
			pair.resumed.Store(&resumed)
		}
		time.Sleep(10 * time.Second)
		close(resumed)
		time.Sleep(30 * time.Second)
		for _, pair := range pairs {
			pair.checkDisconnects(t, 0, 0)
		}
	})
}

func TestStalledWriteEndsItsSession(t *testing.T) {
	forEachOffset(t, func(t *testing.T, pairs [protocolCount]*protocolPair) {
		resumed := make(chan struct{})
		defer close(resumed)
		pairs[0].resumed.Store(&resumed)
		pairs[0].a.SendMessage("b", wrapperspb.Int64(0), make([]byte, 1<<20))
		for range 13 { // Node a keeps hearing b until 2 s before the timeout.
			pairs[0].b.SendMessage("a", wrapperspb.Int64(0), nil)
			time.Sleep(time.Second)
		}
		time.Sleep(4 * time.Second)
		if actual := pairs[0].handlerA.disconnectCount.Load(); actual != 1 {
			t.Errorf("the writer has %d disconnects after 17 s, expected 1", actual)
		}
	})
}

// signalingHandler reports each message.
type signalingHandler struct{ received chan struct{} }

func (h signalingHandler) HandleMessage(cluster.NodeID, []byte, []byte) { h.received <- struct{}{} }
func (signalingHandler) HandleDisconnect(cluster.NodeID)                {}

// BenchmarkMessage sends small messages over TCP, one at a time and in turn on 400 sessions. It includes the receiver.
func BenchmarkMessage(b *testing.B) {
	var dialer net.Dialer
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		b.Fatal(err)
	}
	fabric, handler := newFabric(), signalingHandler{make(chan struct{}, 1)}
	senderOptions, receiverOptions := fabric.NewOptions("a"), fabric.NewOptions("b")
	receiverOptions.Listener = listener
	senderOptions.Dial = func(ctx context.Context, _ string) (net.Conn, error) {
		return dialer.DialContext(ctx, "tcp", listener.Addr().String())
	}
	sender, receiver := peer.NewNetwork(senderOptions), peer.NewNetwork(receiverOptions)
	peertest.StartService(b, sender.Run)
	peertest.StartService(b, receiver.Run)
	messengers, message := make([]*peer.Messenger, 400), wrapperspb.Bytes(make([]byte, 100))
	for index := range messengers {
		messengers[index] = peer.NewMessenger(sender, fmt.Sprint(index), handler)
		peertest.StartService(b, messengers[index].Run)
		peertest.StartService(b, peer.NewMessenger(receiver, fmt.Sprint(index), handler).Run)
		messengers[index].SendMessage("b", message, nil)
		<-handler.received
	}
	b.ReportAllocs()
	for index := 0; b.Loop(); index++ {
		messengers[index%len(messengers)].SendMessage("b", message, nil)
		<-handler.received
	}
}
