package rtmp

import (
	"net"
	"syscall"
	"time"

	"bitlark.example/bitlark/internal/transport/rawsocket"
)

const (
	// keepAliveInterval is the shortest that the kernel accepts. It sends no probe while media arrives.
	keepAliveInterval = time.Second
	// keepAliveCount is so high that the timeouts of package ingress close a silent connection before the kernel does.
	keepAliveCount = 120
	// maxAcknowledgementAge leaves 500 ms for the round trip of a probe.
	maxAcknowledgementAge = keepAliveInterval * 3 / 2
)

// tcpSocket is implemented by *net.TCPConn, and by each type that embeds one.
type tcpSocket interface {
	syscall.Conn
	SetKeepAliveConfig(net.KeepAliveConfig) error
}

// getTCPSocket returns nil for another transport.
func (c *connection) getTCPSocket() tcpSocket {
	socket, _ := rawsocket.UnwrapConn(c.Conn).(tcpSocket)
	return socket
}

// startKeepAlive uses TCP's probes, because an encoder answers no RTMP ping while it waits for its first frame.
func (c *connection) startKeepAlive() {
	if socket := c.getTCPSocket(); socket != nil {
		// The next read reports a closed connection.
		_ = socket.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: keepAliveInterval, Interval: keepAliveInterval, Count: keepAliveCount})
	}
}

// IsResponsive is true if the kernel does not report the age of the peer's latest acknowledgement.
func (c *connection) IsResponsive() bool {
	socket := c.getTCPSocket()
	return socket == nil || readAcknowledgementAge(socket) < maxAcknowledgementAge
}
