package httpserver

import (
	"crypto/tls"
	"io"
	"net"
	"sync/atomic"

	"bitlark.example/bitlark/internal/transport/tlsbatch"
)

const (
	// A client can read only whole records, so a full one is 3 s of silence at 40 kbit/s, and no
	// measurement of the link. A connection's first initialByteCount bytes use initialRecordSize.
	initialRecordSize = tlsbatch.MaxRecordSize / 4
	initialByteCount  = 8 * tlsbatch.MaxRecordSize
	// maxHandshakePacketSize is below the TCP payload of a packet with the minimum MTU of IPv6.
	maxHandshakePacketSize = 1200
)

func (s *server) completeTLSConfig() *tls.Config {
	config := s.TLSConfig.Clone()
	// HTTP/2 would split a segment into frames that are written one by one.
	config.NextProtos = []string{"http/1.1"}
	// That sizing counts records, so a few responses without a body would end it.
	config.DynamicRecordSizingDisabled = true
	// crypto/tls calls this once it has read the ClientHello, before any cryptography.
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		c := hello.Conn.(*tlsbatch.Socket).Conn.(*ciphertextConn).owner
		if isDisconnected(c.socket) {
			return nil, net.ErrClosed
		}
		defer c.setFINReaction(finIgnored)
		return nil, s.handshakes.waitForAdmission(c.ctx, c.acceptedAt.Add(readHeaderTimeout))
	}
	return config
}

func newTLSConn(owner *connection) *tlsConn {
	owner.events.fin.reaction = finCancels // Until the handshake is admitted.
	encrypted := &tlsConn{transport: ciphertextConn{Conn: owner.socket, owner: owner}}
	encrypted.batches.Conn = &encrypted.transport
	encrypted.Conn = tls.Server(&encrypted.batches, owner.server.TLSConfig)
	encrypted.writer = writerFunc(encrypted.writeBatches)
	if wrapper, isWrapper := owner.socket.(plaintextWrapper); isWrapper {
		encrypted.writer = wrapper.WrapPlaintext(encrypted.writer)
	}
	return encrypted
}

// plaintextWrapper is a socket that must see what is sent before encryption, as an emulated link does.
type plaintextWrapper interface {
	WrapPlaintext(encryptor io.Writer) io.Writer
}

type writerFunc func(data []byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

// tlsConn sends records in batches. Its Write needs a completed handshake, and is not safe for concurrent use.
type tlsConn struct {
	*tls.Conn
	batches   tlsbatch.Socket
	transport ciphertextConn
	writer    io.Writer
	// sentByteCount counts plaintext.
	sentByteCount int64
}

func (c *tlsConn) Write(plaintext []byte) (int, error) { return c.writer.Write(plaintext) }

func (c *tlsConn) WritePrefix(plaintext []byte) (int, error) {
	c.transport.isPrefix.Store(true)
	defer c.transport.isPrefix.Store(false)
	return c.Write(plaintext)
}

// canJoinWrites is false on an emulated link, which must see each write by itself.
func (c *tlsConn) canJoinWrites() bool {
	_, isWrapped := c.transport.Conn.(plaintextWrapper)
	return !isWrapped
}

// writeChunk sends the bytes that precede a chunk's data, data and the chunk's end with the system calls that data alone needs.
func (c *tlsConn) writeChunk(prefix, data []byte) error {
	_, err := c.batches.WriteBatches(prefix, data, []byte(emptyLine), c.writeRecords)
	return err
}

func (c *tlsConn) writeBatches(plaintext []byte) (int, error) {
	if len(plaintext) <= initialRecordSize {
		return c.writeRecords(plaintext)
	}
	return c.batches.WriteBatches(nil, plaintext, nil, c.writeRecords)
}

func (c *tlsConn) writeRecords(plaintext []byte) (offset int, err error) {
	for offset < len(plaintext) && err == nil {
		length := len(plaintext) - offset
		if c.sentByteCount < initialByteCount {
			length = min(length, initialRecordSize)
		}
		length, err = c.Conn.Write(plaintext[offset : offset+length])
		offset, c.sentByteCount = offset+length, c.sentByteCount+int64(length)
	}
	return offset, err
}

// ciphertextConn is below the tlsbatch.Socket of a connection, which serializes its writes.
type ciphertextConn struct {
	net.Conn
	owner      *connection
	isPrefix   atomic.Bool
	hasWritten bool
}

func (c *ciphertextConn) Read(buffer []byte) (int, error) { return c.owner.readSocket(buffer) }

func (c *ciphertextConn) Write(record []byte) (int, error) {
	if !c.hasWritten {
		c.hasWritten = true
		return c.writeFirstFlight(record)
	}
	if socket, isPrefixWriter := c.Conn.(prefixWriter); isPrefixWriter && c.isPrefix.Load() {
		return socket.WritePrefix(record)
	}
	return c.Conn.Write(record)
}

// writeFirstFlight sends no packet of full size. A Linux client derives its receive window from the memory overhead of
// the first such packet. That of a short flight would limit the first segment's slow start (journal/real-peer-comparison.md).
func (c *ciphertextConn) writeFirstFlight(flight []byte) (offset int, err error) {
	for length := 0; offset < len(flight) && err == nil; offset += length {
		length, err = c.Conn.Write(flight[offset:min(offset+maxHandshakePacketSize, len(flight))])
	}
	return offset, err
}
