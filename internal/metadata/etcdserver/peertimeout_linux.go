package etcdserver

import (
	"net"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// setPeerTimeout makes the kernel close each connection of the listener at address whose bytes stay unacknowledged
// for peerTimeout. etcd exposes no socket of its listener, so this finds them among the descriptors of the process.
// Later connections inherit the option.
func setPeerTimeout(address net.Addr) error {
	listening, isTCP := address.(*net.TCPAddr)
	if !isTCP {
		return nil
	}
	descriptors, err := os.ReadDir("/proc/self/fd")
	if err != nil {
		return err
	}
	for _, entry := range descriptors {
		descriptor, _ := strconv.Atoi(entry.Name())
		local, _ := unix.Getsockname(descriptor) // It is nil for any other file.
		ipv4, isIPv4 := local.(*unix.SockaddrInet4)
		ipv6, isIPv6 := local.(*unix.SockaddrInet6)
		if (isIPv4 && ipv4.Port == listening.Port) || (isIPv6 && ipv6.Port == listening.Port) {
			// It fails for one that has just closed.
			_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(peerTimeout.Milliseconds()))
		}
	}
	return nil
}
