package httpserver

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

func (s tcpSender) ReadSendProgress() (acknowledgedBytes uint64, pendingBytes int, busyTime time.Duration, err error) {
	rawSocket, err := s.SyscallConn()
	if err != nil {
		return 0, 0, 0, err
	}
	var info unix.TCPInfo
	var queuedBytes int32
	var errno unix.Errno
	// Neither call blocks. Package rawsocket explains why they bypass the scheduler.
	err = rawSocket.Control(func(descriptor uintptr) {
		infoSize := uint32(unix.SizeofTCPInfo)
		_, _, errno = unix.RawSyscall6(unix.SYS_GETSOCKOPT, descriptor, unix.IPPROTO_TCP, unix.TCP_INFO,
			uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&infoSize)), 0)
		if errno == 0 {
			_, _, errno = unix.RawSyscall(unix.SYS_IOCTL, descriptor, unix.SIOCOUTQ, uintptr(unsafe.Pointer(&queuedBytes)))
		}
	})
	if errno != 0 {
		err = errno
	}
	if err != nil {
		return 0, 0, 0, err
	}
	return info.Bytes_acked, int(queuedBytes), time.Duration(info.Busy_time) * time.Microsecond, nil
}
