package batchio

import (
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/lab/linksim"
)

func requireResult[Result any](result Result, err error) Result {
	if err != nil {
		panic(err)
	}
	return result
}

func connectPair(t *testing.T, interval time.Duration, isBatched *atomic.Bool) (client net.Conn, server *net.TCPConn) {
	poller, listener := requireResult(StartPoller(interval)), requireResult(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	client = requireResult(poller.Dial(WithMode(t.Context(), isBatched), listener.Addr().String()))
	server = requireResult(listener.Accept()).(*net.TCPConn)
	t.Cleanup(func() {
		client.Close()
		server.Close()
		poller.Close()
	})
	return client, server
}

func TestEndOfStreamThatSharesAnEventWithDataIsRead(t *testing.T) {
	var isBatched atomic.Bool
	for _, mode := range []bool{false, true} {
		isBatched.Store(mode)
		client, server := connectPair(t, 20*time.Millisecond, &isBatched)
		requireResult(io.WriteString(server, "data"))
		server.Close()
		if content, err := io.ReadAll(client); string(content) != "data" || err != nil {
			t.Errorf("read with isBatched %v = %q, %v; expected \"data\"", mode, content, err)
		}
	}
}

func TestOnlyBatchedReadWaitsForInterval(t *testing.T) {
	var isBatched atomic.Bool
	isBatched.Store(true)
	client, server := connectPair(t, time.Hour, &isBatched)
	requireResult(io.WriteString(server, "data"))
	buffer := make([]byte, 8)
	_ = client.SetReadDeadline(time.Now().Add(20 * time.Millisecond))
	<-client.(*connection).changed // The change of the deadline would cause a read.
	if _, err := client.Read(buffer); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("batched read = %v, expected a timeout", err)
	}
	isBatched.Store(false)
	_ = client.SetReadDeadline(time.Time{})
	<-client.(*connection).changed
	if length, err := client.Read(buffer); length != 4 {
		t.Fatalf("immediate read = %d bytes, %v; expected 4", length, err)
	}
}

func TestResetAndCloseEndRead(t *testing.T) {
	client, server := connectPair(t, 0, new(atomic.Bool))
	_ = server.SetLinger(0)
	server.Close()
	if _, err := io.ReadAll(client); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("read after a reset = %v, expected ECONNRESET", err)
	}
	client, _ = connectPair(t, 0, new(atomic.Bool))
	time.AfterFunc(10*time.Millisecond, func() { client.Close() })
	if _, err := io.ReadAll(client); !errors.Is(err, net.ErrClosed) {
		t.Errorf("read during Close = %v, expected net.ErrClosed", err)
	}
}

func TestHoldTimeCountsTowardTheLatencyOfOneRequest(t *testing.T) {
	const interval, tolerance = 10 * time.Millisecond, time.Millisecond
	for _, nodeRoundTrip := range []time.Duration{0, 40 * time.Millisecond} {
		roundTrips, poller := [][]time.Duration{{nodeRoundTrip}}, requireResult(StartPoller(interval))
		defer poller.Close()
		listener := requireResult(requireResult(linksim.New(linksim.Options{RoundTrips: roundTrips, Self: linksim.Endpoint{Kind: linksim.KindServer}})).Listen("127.0.0.1:0"))
		defer listener.Close()
		var isBatched atomic.Bool
		emulator := requireResult(linksim.New(linksim.Options{RoundTrips: roundTrips, BatchInterval: interval, DialSocket: poller.Dial}))
		client := requireResult(emulator.DialAs(WithMode(t.Context(), &isBatched), linksim.Endpoint{Kind: linksim.KindClient}, listener.Addr().String()))
		defer client.Close()
		server := requireResult(listener.Accept()).(interface{ NetConn() net.Conn }).NetConn()
		defer server.Close()
		isBatched.Store(true)

		buffer, startedAt := make([]byte, 8), time.Now()
		requireResult(server.Write(buffer[:1]))
		requireResult(client.Read(buffer))
		for _, name := range []string{"response", "first request"} {
			requireResult(client.Write(buffer[:1]))
			requireResult(server.Read(buffer))
			if actual, expected := time.Since(startedAt), (nodeRoundTrip+linksim.ClientRoundTrip)/2; actual < expected-tolerance {
				t.Errorf("a request arrived %v after the %s, expected at least %v", actual, name, expected)
			}
			startedAt = time.Now()
		}
	}
}
