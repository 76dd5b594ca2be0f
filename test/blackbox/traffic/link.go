package traffic

import (
	"errors"
	"net"
	"net/http"
	"syscall"
)

// smallBufferBytes holds less than 1 s of the slowest link.
const smallBufferBytes = 4096

// newViewerTransport returns a viewer's own connections. With a small receive buffer, the server's kernel
// sees the rate of a limited link. Without, it sees a fast link, as it does behind a buffering proxy.
func newViewerTransport(hasSmallBuffer bool) *http.Transport {
	if !hasSmallBuffer {
		return &http.Transport{}
	}
	dialer := &net.Dialer{Control: func(_, _ string, connection syscall.RawConn) error {
		var optionError error
		err := connection.Control(func(descriptor uintptr) {
			optionError = errors.Join(
				syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, smallBufferBytes),
				syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, packetBytes))
		})
		return errors.Join(err, optionError)
	}}
	return &http.Transport{DialContext: dialer.DialContext}
}
