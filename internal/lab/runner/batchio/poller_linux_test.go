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
