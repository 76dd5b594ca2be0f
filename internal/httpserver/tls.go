package httpserver

import (
	"crypto/tls"
	"net"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/httpserver/tlsrecord"
)

const (
	// batchSize is the plaintext that one system call sends (journal/tls-write-path.md).
	batchSize = 16 * tlsrecord.FullPayloadSize
	// batchCapacity adds room for record headers and authentication tags.
	batchCapacity = batchSize + batchSize/64
	// closeTimeout bounds the write of the closing alert.
	closeTimeout = time.Second
)

// tlsListener accepts TLS connections that send many records with one system call. crypto/tls
// alone makes one call for each record.
type tlsListener struct {
	net.Listener
	config  *tls.Config
	buffers sync.Pool // Of *[]byte. A connection holds one only during a write.
}

func newTLSListener(listener net.Listener, original *tls.Config) *tlsListener {
	config := original.Clone()
	// HTTP/2 would split a segment into frames that are written one by one.
	config.NextProtos = []string{"http/1.1"}
	// A player needs the whole segment, so small first records gain nothing.
	config.DynamicRecordSizingDisabled = true
	if tlsrecord.IsSupported() {
		// Session tickets still use the keys of config, so clients can resume.
		config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			connectionConfig := config.Clone()
			connectionConfig.KeyLogWriter = secretRecorder{hello.Conn.(*recordConn)}
			return connectionConfig, nil
		}
	}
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
	records := &recordConn{Conn: socket}
	return &tlsConn{Conn: tls.Server(records, l.config), records: records, buffers: &l.buffers}, nil
}

// tlsConn is the plaintext side of a connection. Its Write is not safe for concurrent use.
type tlsConn struct {
	*tls.Conn
	records *recordConn
	buffers *sync.Pool
}

func (c *tlsConn) Write(plaintext []byte) (int, error) {
	// A batch would hold back the handshake's own messages.
	if err := c.Handshake(); err != nil {
		return 0, err
	}
	buffer := c.buffers.Get().(*[]byte)
	defer c.buffers.Put(buffer)
	for offset := 0; offset < len(plaintext); offset += batchSize {
		if err := c.records.sendBatch(c.Conn, *buffer, plaintext[offset:min(offset+batchSize, len(plaintext))]); err != nil {
			_ = c.records.Close() // Records are lost, so the connection cannot continue.
			return offset, err
		}
	}
	return len(plaintext), nil
}

func (c *tlsConn) CloseWrite() error {
	c.records.sendCloseNotify()
	return c.Conn.CloseWrite()
}

func (c *tlsConn) Close() error {
	c.records.sendCloseNotify()
	return c.Conn.Close()
}
