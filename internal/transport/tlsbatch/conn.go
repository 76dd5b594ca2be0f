package tlsbatch

import (
	"crypto/tls"
	"net"
	"sync"
)

// conn is a tls.Conn on a Socket.
type conn struct {
	*tls.Conn
	socket *Socket
	// writeMu is held during Write.
	writeMu sync.Mutex
}

// NewConn returns a TLS connection that sends large writes in batches. newTLSConn is tls.Client or tls.Server.
func NewConn(connection net.Conn, config *tls.Config, newTLSConn func(net.Conn, *tls.Config) *tls.Conn) net.Conn {
	socket := &Socket{Conn: connection}
	return &conn{Conn: newTLSConn(socket, config), socket: socket}
}

func (c *conn) Write(plaintext []byte) (int, error) {
	c.writeMu.Lock()
	defer c.writeMu.Unlock()
	if len(plaintext) <= MaxRecordSize {
		return c.Conn.Write(plaintext)
	}
	if err := c.Handshake(); err != nil {
		return 0, err
	}
	return c.socket.WriteBatches(nil, plaintext, nil, c.Conn.Write)
}

// Close interrupts a blocked Write, as tls.Conn does for its own, instead of queueing an alert behind it.
func (c *conn) Close() error {
	if !c.writeMu.TryLock() {
		return c.socket.Close()
	}
	defer c.writeMu.Unlock()
	return c.Conn.Close()
}
