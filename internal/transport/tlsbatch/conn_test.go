package tlsbatch

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/transport/credentials"
)

type countingConn struct {
	net.Conn
	writeCount atomic.Int64
}

func (c *countingConn) Write(data []byte) (int, error) {
	c.writeCount.Add(1)
	return c.Conn.Write(data)
}

// connectPipe returns both ends of an unbuffered connection, before their handshake, and the sender's socket.
func connectPipe(t *testing.T) (sender, receiver net.Conn, socket *countingConn) {
	certificate, err := credentials.IssueCertificate(&x509.Certificate{NotAfter: time.Now().Add(time.Hour)}, nil)
	if err != nil {
		t.Fatal(err)
	}
	near, far := net.Pipe()
	t.Cleanup(func() { near.Close(); far.Close() })
	socket = &countingConn{Conn: near}
	return NewConn(socket, &tls.Config{InsecureSkipVerify: true}, tls.Client),
		NewConn(far, &tls.Config{Certificates: []tls.Certificate{*certificate}, SessionTicketsDisabled: true}, tls.Server), socket
}

func TestLargeWriteTakesOneSocketWriteForEachBatch(t *testing.T) {
	const batchCount, handshakeWriteCount = 4, 2
	sender, receiver, socket := connectPipe(t)
	expected := make([]byte, batchCount*BatchSize-1)
	_, _ = rand.Read(expected)
	go func() { _, _ = sender.Write(expected) }() // The read reports a failure.
	actual := make([]byte, len(expected))
	if _, err := io.ReadFull(receiver, actual); err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("read of %d bytes failed or differs from what was written: %v", len(expected), err)
	}
	if actual := socket.writeCount.Load(); actual != batchCount+handshakeWriteCount {
		t.Errorf("socket writes = %d, expected %d", actual, batchCount+handshakeWriteCount)
	}
}

func TestCloseEndsBlockedWriteAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sender, receiver, _ := connectPipe(t)
		writeErrors := make(chan error)
		go func() {
			_, err := sender.Write(make([]byte, BatchSize))
			writeErrors <- err
		}()
		if _, err := receiver.Read(make([]byte, 1)); err != nil {
			t.Fatal(err)
		}
		synctest.Wait()
		closedAt := time.Now()
		sender.Close()
		if err := <-writeErrors; err == nil || time.Since(closedAt) > 0 {
			t.Errorf("Write returned %v, %v after Close, expected an error at once", err, time.Since(closedAt))
		}
	})
}
