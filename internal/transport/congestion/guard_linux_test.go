package congestion

import (
	"io"
	"net"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func TestGuardReportsEachCollapseOnce(t *testing.T) {
	var guard EstimateGuard
	for index, step := range []struct {
		estimate     uint64
		hasCollapsed bool
	}{{0, false}, {900, false}, {0, false}, {300, false}, {299, true}, {299, false}, {100, false}, {2000, false}, {600, true}} {
		if actual := guard.observeEstimate(step.estimate); actual != step.hasCollapsed {
			t.Errorf("step %d: observeEstimate(%d) = %t, expected %t", index, step.estimate, actual, step.hasCollapsed)
		}
	}
}

func TestLargeWriteRestartsBBRAfterACollapse(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	sender, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer sender.Close()
	receiver, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer receiver.Close()
	if err := SetAlgorithm(sender.(syscall.Conn), DefaultAlgorithm); err != nil {
		t.Skip(err)
	}
	// The reply acknowledges the request, so no later sample changes the estimate.
	for _, pair := range [][2]net.Conn{{sender, receiver}, {receiver, sender}} {
		_, _ = pair[0].Write(make([]byte, 1000)) // The read reports a failure.
		if _, err := io.CopyN(io.Discard, pair[1], 1000); err != nil {
			t.Fatal(err)
		}
	}
	socket, _ := sender.(syscall.Conn).SyscallConn()
	assertEstimate := func(when string, isExpected bool) {
		t.Helper()
		_ = socket.Control(func(descriptor uintptr) {
			algorithm, _ := unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
			info, err := unix.GetsockoptTCPCCBBRInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CC_INFO)
			if err != nil || algorithm != DefaultAlgorithm || (info.Bw_lo|info.Bw_hi != 0) != isExpected {
				t.Errorf("%s: %s has %+v (%v), expected bbr and an estimate: %t", when, algorithm, info, err, isExpected)
			}
		})
	}
	guard := &EstimateGuard{socket: socket}
	guard.PrepareWrite(minGuardedWriteBytes)
	assertEstimate("at the peak", true)
	guard.peakEstimate.Store(guard.peakEstimate.Load() * (collapseFactor + 1))
	guard.PrepareWrite(minGuardedWriteBytes - 1)
	assertEstimate("before a small write", true)
	guard.PrepareWrite(minGuardedWriteBytes)
	assertEstimate("before a large write", false)
}
