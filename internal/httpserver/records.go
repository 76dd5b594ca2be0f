package httpserver

import (
	"bytes"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"net"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/httpserver/tlsrecord"
)

// recordConn is the ciphertext side of a TLS connection. At first crypto/tls encrypts, and
// recordConn only batches its records. If the connection qualifies, a tlsrecord.Sealer takes over
// after the first batch.
type recordConn struct {
	net.Conn

	// mu guards the fields below. It is held during writes: it orders a batch with the alerts
	// and key updates that crypto/tls sends from a concurrent Read.
	mu             sync.Mutex
	batch          []byte // nil outside a batch.
	lastRecordSize int    // Of batch.
	secret         []byte // Set from the handshake until the first batch.
	sealer         *tlsrecord.Sealer
	isKeyUpdateDue bool
	isWriteClosed  bool
}

// Write receives the records of crypto/tls, one in each call once the handshake is complete.
func (c *recordConn) Write(record []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.sealer != nil:
		// record repeats a nonce of the sealer, so it must never be sent. It is an alert, after
		// which the connection closes, or the reply to the client's request for a key update.
		c.isKeyUpdateDue = c.isKeyUpdateDue || len(record) == tlsrecord.KeyUpdateRecordSize
	case c.batch != nil:
		c.batch, c.lastRecordSize = append(c.batch, record...), len(record)
	default:
		return c.Conn.Write(record)
	}
	return len(record), nil
}

// sendBatch encrypts plaintext into the empty buffer, and sends that with one write.
func (c *recordConn) sendBatch(secured *tls.Conn, buffer, plaintext []byte) error {
	c.mu.Lock()
	if c.sealer == nil {
		c.batch = buffer
		c.mu.Unlock()
		_, err := secured.Write(plaintext)
		return errors.Join(err, c.flushBatch())
	}
	defer c.mu.Unlock()
	if c.isWriteClosed {
		return net.ErrClosed
	}
	if c.isKeyUpdateDue {
		buffer, c.isKeyUpdateDue = c.sealer.AppendKeyUpdate(buffer), false
	}
	_, err := c.Conn.Write(c.sealer.AppendData(buffer, plaintext))
	return err
}

func (c *recordConn) flushBatch() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	batch := c.batch
	c.batch = nil
	if len(batch) == 0 {
		return nil
	}
	if c.secret != nil {
		// With another cipher suite the record does not decrypt, and the sealer stays nil.
		c.sealer, c.secret = tlsrecord.NewSealer(c.secret, batch[len(batch)-c.lastRecordSize:]), nil
	}
	_, err := c.Conn.Write(batch)
	return err
}

// sendCloseNotify does for the sealer what crypto/tls does for itself. Like crypto/tls, it does
// not wait for a blocked write.
func (c *recordConn) sendCloseNotify() {
	if !c.mu.TryLock() {
		_ = c.Close() // This ends the write, whose caller reports the failure.
		return
	}
	defer c.mu.Unlock()
	if c.sealer != nil && !c.isWriteClosed {
		c.isWriteClosed = true
		if c.SetWriteDeadline(time.Now().Add(closeTimeout)) == nil {
			_, _ = c.Conn.Write(c.sealer.AppendCloseNotify(nil)) // The connection ends either way.
		}
	}
}

// secretRecorder is a tls.Config.KeyLogWriter that keeps the sending secret of one connection in
// memory, and discards everything else.
type secretRecorder struct{ records *recordConn }

func (r secretRecorder) Write(line []byte) (int, error) {
	fields := bytes.Fields(line)
	if len(fields) != 3 || string(fields[0]) != "SERVER_TRAFFIC_SECRET_0" {
		return len(line), nil
	}
	secret, err := hex.AppendDecode(nil, fields[2])
	r.records.mu.Lock()
	defer r.records.mu.Unlock()
	r.records.secret = secret
	return len(line), err
}
