package httpserver

import (
	"cmp"

	"golang.org/x/sys/unix"
)

func readSendProgress(socket tcpSocket) (sendProgress, error) {
	rawSocket, err := socket.SyscallConn()
	if err != nil {
		return sendProgress{}, err
	}
	var info *unix.TCPInfo
	controlErr := rawSocket.Control(func(descriptor uintptr) {
		info, err = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	})
	if err = cmp.Or(controlErr, err); err != nil {
		return sendProgress{}, err
	}
	return sendProgress{info.Bytes_acked, int(info.Snd_wnd), info.Unacked > 0 || info.Notsent_bytes > 0}, nil
}
