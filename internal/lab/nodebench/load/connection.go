package load

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"sync"
	"time"
)

const readBufferSize = 256 << 10

// connection is one HTTP/1.1 connection. http.Transport would cost more CPU than the servers do.
type connection struct {
	socket  net.Conn
	reader  *bufio.Reader
	buffers *sync.Pool
}

// segmentBody is what remains of a body after it has been read.
type segmentBody struct {
	size      int
	checksum  uint32
	stampedAt time.Time
}

func newBufferPool() *sync.Pool {
	return &sync.Pool{New: func() any { return new([readBufferSize]byte) }}
}

// dialServer returns a connection that closes when ctx ends. It offers the key exchanges that browsers do.
func dialServer(ctx context.Context, spec *Spec, buffers *sync.Pool) (*connection, error) {
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", spec.Address)
	if err != nil {
		return nil, err
	}
	tcpSocket := socket
	context.AfterFunc(ctx, func() { tcpSocket.Close() })
	if spec.TLS {
		// The server is the benchmark's own, in a private network namespace.
		secured := tls.Client(socket, &tls.Config{InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.X25519MLKEM768, tls.X25519}})
		if err := secured.HandshakeContext(ctx); err != nil {
			return nil, err
		}
		if suite := secured.ConnectionState().CipherSuite; suite != tls.TLS_AES_128_GCM_SHA256 {
			return nil, fmt.Errorf("cipher suite is %s, expected TLS_AES_128_GCM_SHA256 on every server", tls.CipherSuiteName(suite))
		}
		socket = secured
	}
	return &connection{socket: socket, reader: bufio.NewReaderSize(socket, 2048), buffers: buffers}, nil
}

// sendRequest returns the response to a GET of target. The caller must read its whole body.
func (c *connection) sendRequest(target *url.URL) (*http.Response, error) {
	if _, err := fmt.Fprintf(c.socket, "GET %s HTTP/1.1\r\nHost: %s\r\n\r\n", target.RequestURI(), target.Host); err != nil {
		return nil, err
	}
	return http.ReadResponse(c.reader, nil)
}

// sendFirstRequest ends the short timeout that servers have for a connection's first request.
// Any status will do.
func (c *connection) sendFirstRequest(address string) error {
	response, err := c.sendRequest(&url.URL{Host: address, Path: "/lookup/none"})
	if err == nil {
		_, err = io.Copy(io.Discard, response.Body)
	}
	return err
}

// fetchText returns the small body of target, which must have expectedStatus.
func (c *connection) fetchText(target *url.URL, expectedStatus int) (string, error) {
	response, err := c.sendRequest(target)
	if err != nil {
		return "", err
	}
	return readText(response, expectedStatus)
}

func readText(response *http.Response, expectedStatus int) (string, error) {
	text, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != expectedStatus {
		err = fmt.Errorf("status is %d with body %.200q, expected %d", response.StatusCode, text, expectedStatus)
	}
	return string(text), err
}

// readBody appends response to body, which is empty or has the earlier parts of the same segment.
func (c *connection) readBody(response *http.Response, body *segmentBody) error {
	if response.StatusCode != http.StatusOK {
		_, err := readText(response, http.StatusOK)
		return err
	}
	if body.size == 0 {
		var stamp [stampSize]byte
		if _, err := io.ReadFull(response.Body, stamp[:]); err != nil {
			return err
		}
		body.size, body.stampedAt = stampSize, time.Unix(0, int64(binary.BigEndian.Uint64(stamp[:])))
	}
	buffer := c.buffers.Get().(*[readBufferSize]byte)
	defer c.buffers.Put(buffer)
	for {
		size, err := response.Body.Read(buffer[:])
		body.size += size
		body.checksum = updateChecksum(body.checksum, buffer[:size])
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

func (b segmentBody) verifyChecksum(expected uint32) error {
	if b.checksum != expected {
		return fmt.Errorf("body of %d bytes has checksum %08x, expected %08x", b.size, b.checksum, expected)
	}
	return nil
}
