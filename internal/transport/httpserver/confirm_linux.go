package httpserver

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

var errClientGone = errors.New("the client has closed its connection")

// readInputAge returns the time since the kernel last received data, which includes a pause of the
// process. It returns errClientGone after the peer's FIN or reset.
func (s tcpSender) readInputAge() (time.Duration, error) {
	info, err := s.readTCPInfo()
	if err != nil {
		return 0, err
	}
	if info.State != unix.BPF_TCP_ESTABLISHED {
		return 0, errClientGone
	}
	return time.Duration(info.Last_data_recv) * time.Millisecond, nil
}

func (s tcpSender) readTCPInfo() (info *unix.TCPInfo, err error) {
	rawSocket, err := s.SyscallConn()
	if err != nil {
		return nil, err
	}
	controlErr := rawSocket.Control(func(descriptor uintptr) {
		info, err = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	})
	return info, errors.Join(controlErr, err)
}
