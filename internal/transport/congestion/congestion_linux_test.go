package congestion_test

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"bitlark.example/bitlark/internal/lab/realnet"
	"bitlark.example/bitlark/internal/transport/congestion"
	"bitlark.example/bitlark/internal/transport/httpserver"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
	"bitlark.example/bitlark/internal/transport/rawsocket"
)

// recordingListener passes on each connection that it accepts.
type recordingListener struct {
	net.Listener
	accepted chan net.Conn
}

func (l recordingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err == nil {
		l.accepted <- connection
	}
	return connection, err
}

func TestServerChangesTheAlgorithmOfADistantClient(t *testing.T) {
	network, _, listener := startNetwork(t)
	recording := recordingListener{listener, make(chan net.Conn, 1)}
	peertest.StartService(t, func(ctx context.Context) error {
		return httpserver.Serve(ctx, recording, http.NotFoundHandler(), httpserver.Options{CongestionControl: "cubic", Logger: slog.Default()})
	})
	dialed, err := network.Clients.Dial(t.Context(), listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer dialed.Close()
	_, _ = io.WriteString(dialed, "GET / HTTP/1.1\r\nHost: server\r\n\r\n") // The read reports a failure.
	if _, err := dialed.Read([]byte{0}); err != nil {
		t.Fatal(err)
	}
	assertAlgorithm(t, <-recording.accepted, "cubic")
}

func assertAlgorithm(t *testing.T, connection net.Conn, expected string) {
	t.Helper()
	var actual string
	socket, err := connection.(syscall.Conn).SyscallConn()
	if err == nil {
		_ = socket.Control(func(descriptor uintptr) {
			actual, err = unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
		})
	}
	if actual != expected || err != nil {
		t.Errorf("congestion control of the socket at %v = %q, %v, expected %s", connection.LocalAddr(), actual, err, expected)
	}
}

// startNetwork returns a listener whose host has Reno by default, 10 ms from the clients.
func startNetwork(t *testing.T) (*realnet.Network, *realnet.Host, net.Listener) {
	if _, err := exec.LookPath("ip"); err != nil || os.Geteuid() != 0 {
		t.Skip("network namespaces need root and iproute2")
	}
	network, err := realnet.NewNetwork(realnet.Options{RoundTrip: 10 * time.Millisecond, ClientRateBps: 1e8, BurstPackets: 1})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { network.Close() })
	host, err := network.AddHost(0)
	if err != nil {
		t.Fatal(err)
	}
	listener, err := host.Listen(host.FormatAddress(0))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return network, host, listener
}

func TestOnlyDistantConnectionChangesItsAlgorithm(t *testing.T) {
	network, host, listener := startNetwork(t)
	for source, expected := range map[*realnet.Namespace]string{host.Namespace: "reno", network.Clients: "cubic"} {
		dialed, err := source.Dial(t.Context(), listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer dialed.Close()
		accepted, err := listener.Accept()
		if err != nil {
			t.Fatal(err)
		}
		defer accepted.Close()
		_, _ = dialed.Write([]byte{0}) // Further samples keep a stalled handshake from looking distant.
		_, _ = io.CopyN(accepted, accepted, 1)
		_, _ = dialed.Read([]byte{0})
		_, _ = dialed.Write([]byte{0})
		_, _ = accepted.Read([]byte{0})
		congestion.SetAlgorithmIfDistant(accepted, "cubic")
		assertAlgorithm(t, accepted, expected)
	}
}

func TestMissingCongestionControlNamesTheModule(t *testing.T) {
	if err := congestion.CheckAlgorithm("absent"); err == nil || !strings.Contains(err.Error(), "modprobe tcp_absent") {
		t.Errorf("CheckAlgorithm(absent) = %v, expected an error that names modprobe tcp_absent", err)
	}
}

func TestShortenTailLossRecoveryLowersTheTimeout(t *testing.T) {
	listener, err := rawsocket.ListenTCP("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	congestion.ShortenTailLossRecovery(listener.(syscall.Conn))
	var microseconds int
	socket, _ := listener.(syscall.Conn).SyscallConn()
	_ = socket.Control(func(descriptor uintptr) {
		microseconds, err = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US)
	})
	if err != nil {
		t.Skipf("TCP_RTO_MIN_US needs Linux 6.15: %v", err)
	}
	if microseconds < 50_000 || microseconds > 60_000 { // The kernel rounds up to its ticks.
		t.Errorf("minimum retransmission timeout = %d µs, expected about 50000", microseconds)
	}
}
