package host

import (
	"net"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"bitlark.example/bitlark/internal/transport/rawsocket"
)

// Every Linux kernel has Reno and allows it, and none uses it by default.
func TestAcceptedConnectionInheritsTheCongestionControl(t *testing.T) {
	listener, err := rawsocket.ListenTCP("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if err := SetCongestionControl(listener.(syscall.Conn), "reno"); err != nil {
		t.Fatal(err)
	}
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
	var actual string
	socket, _ := accepted.(syscall.Conn).SyscallConn()
	_ = socket.Control(func(descriptor uintptr) {
		actual, err = unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	})
	if actual != "reno" || err != nil {
		t.Errorf("congestion control of the accepted socket = %q, %v, expected reno", actual, err)
	}
}

func TestMissingCongestionControlNamesTheModule(t *testing.T) {
	if err := CheckCongestionControl("absent"); err == nil || !strings.Contains(err.Error(), "modprobe tcp_absent") {
		t.Errorf("CheckCongestionControl(absent) = %v, expected an error that names modprobe tcp_absent", err)
	}
}
