package httpserver

import (
	"crypto/tls"
	"io"
	"net"
	"sync"
	"time"
)

const (
	// maxRecordSize is the payload limit of one TLS record.
	maxRecordSize = 16 << 10
	// batchSize is the plaintext that one system call sends (journal/tls-write-path.md).
	batchSize = 256 << 10
	// batchCapacity adds room for record headers and authentication tags.
	batchCapacity = batchSize + batchSize/64
)

// tlsListener accepts TLS connections that send many records with one system call. crypto/tls
// alone makes one call for each record.
type tlsListener struct {
	net.Listener
	config  *tls.Config
	buffers sync.Pool // Of *[]byte. A connection holds one only during a large write.
}

func newTLSListener(listener net.Listener, config *tls.Config) *tlsListener {
	config = config.Clone()
	// HTTP/2 would split a segment into frames that are written one by one.
	config.NextProtos = []string{"http/1.1"}
	// A player needs the whole segment, so small first records gain nothing.
	config.DynamicRecordSizingDisabled = true
	return &tlsListener{Listener: listener, config: config, buffers: sync.Pool{New: func() any {
		return new(make([]byte, 0, batchCapacity))
	}}}
}

func (l *tlsListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	// The handshake runs in the first Read, for which net/http sets only a read deadline.
	_ = socket.SetWriteDeadline(time.Now().Add(readHeaderTimeout)) // A closed socket fails that Read.
	transport := &batchingConn{Conn: socket}
	connection := &tlsConn{Conn: tls.Server(transport, l.config), transport: transport, buffers: &l.buffers}
	connection.writer = writerFunc(connection.writeBatches)
	if wrapper, isWrapper := socket.(plaintextWrapper); isWrapper {
		connection.writer = wrapper.WrapPlaintext(connection.writer)
	}
	return connection, nil
}

// plaintextWrapper is a socket that must see what is sent before encryption, as an emulated link does.
type plaintextWrapper interface {
	WrapPlaintext(encryptor io.Writer) io.Writer
}

type writerFunc func(data []byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

// tlsConn is the plaintext side of a connection. Its Write is not safe for concurrent use.
type tlsConn struct {
	*tls.Conn
	transport *batchingConn
	buffers   *sync.Pool
	writer    io.Writer
}

func (c *tlsConn) Write(plaintext []byte) (int, error) { return c.writer.Write(plaintext) }

func (c *tlsConn) writeBatches(plaintext []byte) (int, error) {
	if len(plaintext) <= maxRecordSize {
		return c.Conn.Write(plaintext)
	}
	// A batch would hold back the handshake's own messages.
	if err := c.Handshake(); err != nil {
		return 0, err
	}
	buffer := c.buffers.Get().(*[]byte)
	defer c.buffers.Put(buffer)
	for offset := 0; offset < len(plaintext); offset += batchSize {
		c.transport.beginBatch((*buffer)[:0])
		_, encryptErr := c.Conn.Write(plaintext[offset:min(offset+batchSize, len(plaintext))])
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

// batchingConn is the ciphertext side of a connection.
type batchingConn struct {
	net.Conn

	// mu is held during writes: it orders a batch with the alerts and key updates that
	// crypto/tls sends from a concurrent Read.
	mu    sync.Mutex
	batch []byte // nil outside a batch.
}

func (c *batchingConn) Write(record []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.batch == nil {
		return c.Conn.Write(record)
	}
	c.batch = append(c.batch, record...)
	return len(record), nil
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
