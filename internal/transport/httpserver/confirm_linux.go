package httpserver

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"bitlark.example/bitlark/internal/transport/rawsocket"
)

var errClientGone = errors.New("the client has closed its connection")

// readInputAge returns the time since the kernel last received data, which includes a pause of the
// process. It returns errClientGone after the peer's FIN or reset.
func (s tcpSender) readInputAge() (time.Duration, error) {
	info, err := rawsocket.ReadTCPInfo(s.tcpSocket)
	if err != nil {
		return 0, err
	}
	if info.State != unix.BPF_TCP_ESTABLISHED {
		return 0, errClientGone
	}
	return time.Duration(info.Last_data_recv) * time.Millisecond, nil
}
