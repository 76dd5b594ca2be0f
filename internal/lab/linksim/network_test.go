package linksim

import (
	"context"
	"io"
	"net"
	"testing"
	"time"
)

const (
	localRoundTrip  = 500 * time.Microsecond
	remoteRoundTrip = 80 * time.Millisecond
	segmentBytes    = 1500
	fullBytes       = 1_500_000
)

func newReferenceClient() Endpoint { return Endpoint{Kind: KindClient, RateBps: ReferenceRateBps} }

func newSegmentBody(index uint32) []byte {
	return GenerateBody(BodySpec{Series: 7, Index: index, Bytes: segmentBytes, FullBytes: fullBytes})
}

// pipeListener is an in-memory socket listener, because real sockets stop synctest's clock.
type pipeListener struct {
	sockets chan net.Conn
	closed  chan struct{}
}

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case socket := <-l.sockets:
		return socket, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Close() error   { close(l.closed); return nil }
func (l *pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

// testNetwork has two regions. Each of its emulators stands for one process.
type testNetwork struct {
	t         testing.TB
	listeners map[string]*pipeListener // Nil for real sockets.
}

func newPipeNetwork(t testing.TB) *testNetwork {
	// Registered first, so it runs last and lets closed connections finish.
	t.Cleanup(func() { time.Sleep(2 * lingerTimeout) })
	return &testNetwork{t: t, listeners: make(map[string]*pipeListener)}
}

func (n *testNetwork) newEmulator(self Endpoint) *Emulator {
	options := Options{
		RoundTrips: [][]time.Duration{{localRoundTrip, remoteRoundTrip}, {remoteRoundTrip, localRoundTrip}},
		Self:       self,
	}
	if n.listeners != nil {
		options.ListenSocket = func(address string) (net.Listener, error) {
			n.listeners[address] = &pipeListener{sockets: make(chan net.Conn), closed: make(chan struct{})}
			return n.listeners[address], nil
		}
		options.DialSocket = func(_ context.Context, address string) (net.Conn, error) {
			local, remote := net.Pipe()
			n.listeners[address].sockets <- remote
			return local, nil
		}
	}
	emulator, err := New(options)
	requireNoError(n.t, err)
	return emulator
}

type testNode struct {
	*Emulator
	t        testing.TB
	listener net.Listener
	address  string
}

func (n *testNetwork) startNode(self Endpoint) *testNode {
	node := &testNode{Emulator: n.newEmulator(self), t: n.t, address: "127.0.0.1:0"}
	if n.listeners != nil {
		node.address = string(rune('a' + len(n.listeners)))
	}
	var err error
	node.listener, err = node.Listen(node.address)
	requireNoError(n.t, err)
	n.t.Cleanup(func() { node.listener.Close() })
	if n.listeners == nil {
		node.address = node.listener.Addr().String()
	}
	return node
}

// connectFrom returns both ends of a new connection to the node.
func (n *testNode) connectFrom(dialer *Emulator, local Endpoint) (dialed, accepted net.Conn) {
	dialed, err := dialer.DialAs(n.t.Context(), local, n.address)
	requireNoError(n.t, err)
	accepted, err = n.listener.Accept()
	requireNoError(n.t, err)
	n.t.Cleanup(func() {
		dialed.Close()
		accepted.Close()
	})
	return dialed, accepted
}

func (n *testNode) connectFromNode(dialer *testNode) (dialed, accepted net.Conn) {
	return n.connectFrom(dialer.Emulator, dialer.options.Self)
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// measureTransfer returns the time from writing data to reading its last byte.
func measureTransfer(t testing.TB, writer, reader net.Conn, data []byte) time.Duration {
	t.Helper()
	startedAt := time.Now()
	if _, err := writer.Write(data); err != nil {
		t.Errorf("write: %v", err)
	}
	expectBytes(t, reader, data)
	return time.Since(startedAt)
}

func expectBytes(t testing.TB, reader io.Reader, expected []byte) {
	t.Helper()
	actual := make([]byte, len(expected))
	if _, err := io.ReadFull(reader, actual); err != nil || string(actual) != string(expected) {
		t.Errorf("read of %d bytes returned error %v or other bytes than were written", len(expected), err)
	}
}

func expectDuration(t testing.TB, name string, actual, expected, tolerance time.Duration) {
	t.Helper()
	if (actual - expected).Abs() > tolerance {
		t.Errorf("%s = %v, expected %v ± %v", name, actual, expected, tolerance)
	}
}
