package httpserver

import (
	"cmp"

	"golang.org/x/sys/unix"
)

// readSendProgress returns the bytes that the peer has acknowledged, and whether more are queued.
func readSendProgress(socket tcpSocket) (acknowledgedBytes uint64, hasBacklog bool, err error) {
	rawSocket, err := socket.SyscallConn()
	if err != nil {
		return 0, false, err
	}
	var info *unix.TCPInfo
	controlErr := rawSocket.Control(func(descriptor uintptr) {
		info, err = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	})
	if err = cmp.Or(controlErr, err); err != nil {
		return 0, false, err
	}
	return info.Bytes_acked, info.Unacked > 0 || info.Notsent_bytes > 0, nil
}
