package httpserver

import (
	"cmp"
	"time"

	"golang.org/x/sys/unix"
)

func (s tcpSender) ReadSendProgress() (acknowledgedBytes uint64, pendingBytes int, busyTime time.Duration, err error) {
	rawSocket, err := s.SyscallConn()
	if err != nil {
		return 0, 0, 0, err
	}
	var info *unix.TCPInfo
	var infoErr, queueErr error
	err = rawSocket.Control(func(descriptor uintptr) {
		info, infoErr = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		pendingBytes, queueErr = unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ)
	})
	if err = cmp.Or(err, infoErr, queueErr); err != nil {
		return 0, 0, 0, err
	}
	return info.Bytes_acked, pendingBytes, time.Duration(info.Busy_time) * time.Microsecond, nil
}
