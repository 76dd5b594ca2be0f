package congestion

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// minRetransmissionTimeout replaces Linux's 200 ms, which also delay the probe for a lone unacknowledged packet. It is
// above the 40 ms by which Linux delays an acknowledgement.
const minRetransmissionTimeout = 50 * time.Millisecond

// ShortenTailLossRecovery speeds the retransmission of the last packet of a handshake or a response, on the connections of
// listener. Use it only if distant clients get BBR, which keeps its rate after a needless timeout.
// A kernel before 6.15 keeps its own timeout.
func ShortenTailLossRecovery(listener syscall.Conn) {
	socket, err := listener.SyscallConn()
	if err != nil {
		return
	}
	_ = socket.Control(func(descriptor uintptr) { // Accept reports a closed listener.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(minRetransmissionTimeout.Microseconds()))
	})
}
