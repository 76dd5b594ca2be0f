package rawsocket

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// ReadTCPInfo returns the kernel's TCP_INFO of socket. It fails if socket is closed, or is not a TCP socket.
func ReadTCPInfo(socket syscall.Conn) (info *unix.TCPInfo, err error) {
	rawSocket, err := socket.SyscallConn()
	if err != nil {
		return nil, err
	}
	controlErr := rawSocket.Control(func(descriptor uintptr) {
		info, err = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	})
	return info, errors.Join(controlErr, err)
}
