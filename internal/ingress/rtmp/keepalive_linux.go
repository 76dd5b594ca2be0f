package rtmp

import (
	"math"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// readAcknowledgementAge returns the time since the peer's latest data or acknowledgement, or the maximum for a closed socket.
func readAcknowledgementAge(socket *net.TCPConn) time.Duration {
	age := time.Duration(math.MaxInt64)
	if rawSocket, err := socket.SyscallConn(); err == nil {
		_ = rawSocket.Control(func(descriptor uintptr) { // It fails only for a closed socket.
			age = 0
			if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				age = time.Duration(min(info.Last_ack_recv, info.Last_data_recv)) * time.Millisecond
			}
		})
	}
	return age
}
