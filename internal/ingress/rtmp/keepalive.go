package rtmp

import (
	"crypto/tls"
	"net"
	"time"
)

const (
	// keepAliveInterval is the shortest that the kernel accepts. It sends no probe while media arrives.
	keepAliveInterval = time.Second
	// keepAliveCount is so high that the timeouts of package ingress close a silent connection before the kernel does.
	keepAliveCount = 120
	// maxAcknowledgementAge leaves 500 ms for the round trip of a probe.
	maxAcknowledgementAge = keepAliveInterval * 3 / 2
)

// getTCPSocket returns nil for another transport.
func (c *connection) getTCPSocket() *net.TCPConn {
	socket := c.Conn
	if encrypted, isEncrypted := socket.(*tls.Conn); isEncrypted {
		socket = encrypted.NetConn()
	}
	tcpSocket, _ := socket.(*net.TCPConn)
	return tcpSocket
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
