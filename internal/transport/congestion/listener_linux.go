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
	setListenerOption(listener, unix.TCP_RTO_MIN_US, int(minRetransmissionTimeout.Microseconds()))
}

// LimitUnsentBytes makes a write to a connection of listener wait while its socket holds maxBytes that TCP has not
// sent yet. Bytes in flight do not count, so the limit does not depend on the round trip. 0 selects the host's default.
func LimitUnsentBytes(listener syscall.Conn, maxBytes int) {
	setListenerOption(listener, unix.TCP_NOTSENT_LOWAT, maxBytes)
}

// setListenerOption sets a TCP option that later connections inherit. They work without it, so it ignores errors.
func setListenerOption(listener syscall.Conn, option, value int) {
	if socket, err := listener.SyscallConn(); err == nil {
		_ = socket.Control(func(descriptor uintptr) { _ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, option, value) })
	}
}
