package httpserver

import (
	"crypto/tls"
	"io"
	"net"
	"sync"
	"sync/atomic"
)

const (
	// maxRecordSize is the payload limit of one TLS record.
	maxRecordSize = 16 << 10
	// A client can read only whole records, so a full one is 3 s of silence at 40 kbit/s, and no
	// measurement of the link. A connection's first initialByteCount bytes use initialRecordSize.
	initialRecordSize = maxRecordSize / 4
	initialByteCount  = 8 * maxRecordSize
	// maxHandshakePacketSize is below the TCP payload of a packet with the minimum MTU of IPv6.
	maxHandshakePacketSize = 1200
	// batchSize is the plaintext that one system call sends. The records fit four offloaded packets of
	// 64 KiB, and one more record would need a fifth (journal/tls-write-path.md).
	batchSize = 15 * maxRecordSize
	// batchCapacity adds room for record headers and authentication tags.
	batchCapacity = batchSize + batchSize/64
)

// batchBuffers has *[]byte. A connection holds one only during a large write.
var batchBuffers = sync.Pool{New: func() any { return new(make([]byte, 0, batchCapacity)) }}

func (s *server) completeTLSConfig() *tls.Config {
	config := s.TLSConfig.Clone()
	// HTTP/2 would split a segment into frames that are written one by one.
	config.NextProtos = []string{"http/1.1"}
	// That sizing counts records, so a few responses without a body would end it.
	config.DynamicRecordSizingDisabled = true
	// crypto/tls calls this once it has read the ClientHello, before any cryptography.
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		c := hello.Conn.(*batchingConn).owner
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
	transport := &batchingConn{Conn: owner.socket, owner: owner}
	encrypted := &tlsConn{Conn: tls.Server(transport, owner.server.TLSConfig), transport: transport}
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

// tlsConn sends many records with one system call, where crypto/tls makes one for each. Its Write
// needs a completed handshake, and is not safe for concurrent use.
type tlsConn struct {
	*tls.Conn
	transport *batchingConn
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
	_, err := c.writeFramedBatches(prefix, data, []byte(emptyLine))
	return err
}

func (c *tlsConn) writeBatches(plaintext []byte) (int, error) {
	if len(plaintext) <= initialRecordSize {
		return c.writeRecords(plaintext)
	}
	return c.writeFramedBatches(nil, plaintext, nil)
}

// writeFramedBatches adds prefix to the first batch of plaintext, which is not empty, and suffix to the last.
func (c *tlsConn) writeFramedBatches(prefix, plaintext, suffix []byte) (int, error) {
	buffer := batchBuffers.Get().(*[]byte)
	defer batchBuffers.Put(buffer)
	for offset := 0; offset < len(plaintext); offset += batchSize {
		c.transport.beginBatch((*buffer)[:0])
		pieces := [...][]byte{prefix, plaintext[offset:min(offset+batchSize, len(plaintext))], nil}
		if prefix = nil; offset+batchSize >= len(plaintext) {
			pieces[2] = suffix
		}
		var encryptErr error
		for index := 0; index < len(pieces) && encryptErr == nil; index++ {
			_, encryptErr = c.writeRecords(pieces[index])
		}
		if err := c.transport.flushBatch(); err != nil {
			// Records are lost, so the connection cannot continue.
			_ = c.transport.Close()
			return offset, err
		}
		if encryptErr != nil {
			return offset, encryptErr
		}
	}
	return len(plaintext), nil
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

// batchingConn is the ciphertext side of a connection.
type batchingConn struct {
	net.Conn
	owner    *connection
	isPrefix atomic.Bool

	// mu is held during writes: it orders a batch with the alerts and key updates that
	// crypto/tls sends from a concurrent Read.
	mu         sync.Mutex
	batch      []byte // nil outside a batch.
	hasWritten bool
}

func (c *batchingConn) Read(buffer []byte) (int, error) { return c.owner.readSocket(buffer) }

func (c *batchingConn) Write(record []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.hasWritten {
		c.hasWritten = true
		return c.writeFirstFlight(record)
	}
	if c.batch != nil {
		c.batch = append(c.batch, record...)
		return len(record), nil
	}
	if socket, isPrefixWriter := c.Conn.(prefixWriter); isPrefixWriter && c.isPrefix.Load() {
		return socket.WritePrefix(record)
	}
	return c.Conn.Write(record)
}

// writeFirstFlight sends no packet of full size. A Linux client derives its receive window from the memory overhead of
// the first such packet. That of a short flight would limit the first segment's slow start (journal/real-peer-comparison.md).
func (c *batchingConn) writeFirstFlight(flight []byte) (offset int, err error) {
	for length := 0; offset < len(flight) && err == nil; offset += length {
		length, err = c.Conn.Write(flight[offset:min(offset+maxHandshakePacketSize, len(flight))])
	}
	return offset, err
}

func (c *batchingConn) beginBatch(buffer []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.batch = buffer
}

func (c *batchingConn) flushBatch() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, err := c.Conn.Write(c.batch)
	c.batch = nil
	return err
}
