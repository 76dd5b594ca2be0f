package rtmp

import (
	"errors"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"bitlark.example/bitlark/internal/ingress/ingresstest"
	"bitlark.example/bitlark/internal/transport/rawsocket"
)

// connectIdleEncoder returns both ends of a connection that waits for its first frame.
func connectIdleEncoder(t *testing.T) (encoder *net.TCPConn, accepted *connection) {
	t.Helper()
	listener, err := rawsocket.ListenTCP("127.0.0.1:0") // The listener of a node.
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if encoder, err = net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr)); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { encoder.Close() })
	socket, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { socket.Close() })
	accepted = newConnection(socket)
	go func() { _ = accepted.ReceiveMedia(ingresstest.NewRecorder()) }() // It ends with socket.
	return encoder, accepted
}

func TestEncoderWithoutMediaIsResponsiveUntilItsPathBreaks(t *testing.T) {
	t.Parallel()
	encoder, accepted := connectIdleEncoder(t)
	waitForResponsiveness := func(expected bool) {
		t.Helper()
		// Without the probes of startKeepAlive, the first acknowledgement would follow after 15 s.
		for deadline := time.Now().Add(10 * time.Second); accepted.IsResponsive() != expected; time.Sleep(20 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("IsResponsive = %t, expected %t", !expected, expected)
			}
		}
	}
	rawSocket, err := encoder.SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	setFilter := func(acceptedBytes uint32) {
		t.Helper()
		controlErr := rawSocket.Control(func(descriptor uintptr) {
			err = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER,
				&unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: acceptedBytes}})
		})
		if err := errors.Join(controlErr, err); err != nil {
			t.Fatal(err)
		}
	}
	time.Sleep(maxAcknowledgementAge + keepAliveInterval/2) // The acknowledgement of the status message has expired.
	waitForResponsiveness(true)
	setFilter(0)
	waitForResponsiveness(false)
	setFilter(1 << 20)
	waitForResponsiveness(true)
}
