package node

import (
	"errors"
	"net"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"bitlark.example/bitlark/internal/delivery/egress"
	"bitlark.example/bitlark/internal/transport/rawsocket"
)

// countUnsentBytes returns what the socket of a viewer that reads nothing holds beyond its receive window.
func countUnsentBytes(t *testing.T, capacityBps int64) (unsentBytes int) {
	t.Helper()
	listener, err := rawsocket.ListenTCP("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	tcpSettings{maxUnsentBytes: egress.ComputeMaxUnsentBytes(capacityBps)}.applyTo(listener)
	dialed, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer dialed.Close()
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer accepted.Close()
	socket, err := accepted.(syscall.Conn).SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	_ = socket.Control(func(descriptor uintptr) { // The socket is open.
		err = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_SNDBUF, 1<<20)
		for body := make([]byte, 1<<20); err == nil; {
			_, err = unix.Write(int(descriptor), body)
		}
		if errors.Is(err, unix.EAGAIN) {
			unsentBytes, err = unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQNSD)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	return unsentBytes
}

func TestOnlyASmallServerLimitsTheUnsentBytesOfAViewer(t *testing.T) {
	// 1 ms of the small link, and one offloaded packet by which the kernel may exceed the limit.
	const maxBytes = 50_000 + 64<<10
	if actual := countUnsentBytes(t, 400e6); actual > maxBytes {
		t.Errorf("unsent bytes at 400 Mbit/s = %d, expected at most %d", actual, maxBytes)
	}
	if actual := egress.ComputeMaxUnsentBytes(25e9); actual != 0 {
		t.Errorf("ComputeMaxUnsentBytes(25 Gbit/s) = %d, expected 0", actual)
	}
}
