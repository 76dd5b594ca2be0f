package labtls

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http/httptrace"

	"bitlark.example/bitlark/internal/lab/linksim"
)

// clientConn sends its plaintext through writer.
type clientConn struct {
	*tls.Conn
	writer io.Writer
}

func (c *clientConn) Write(plaintext []byte) (int, error) { return c.writer.Write(plaintext) }

// DialFunc opens a connection to a host:port address.
type DialFunc = func(ctx context.Context, address string) (net.Conn, error)

// WrapDialer adds a TLS handshake to dialSocket, unless identity is nil. It reports both steps to
// the context's httptrace.ClientTrace.
func WrapDialer(dialSocket DialFunc, identity *Identity) DialFunc {
	return func(ctx context.Context, address string) (net.Conn, error) {
		socket, err := dialSocket(ctx, address)
		if err != nil {
			return nil, err
		}
		hooks := httptrace.ContextClientTrace(ctx)
		if hooks != nil && hooks.ConnectDone != nil {
			hooks.ConnectDone("tcp", address, nil)
		}
		if identity == nil {
			return socket, nil
		}
		encrypted := tls.Client(socket, identity.loadConfig)
		// The key exchange needs a stack of 32 KiB or more, which the caller's goroutine would keep.
		handshakeErr := make(chan error)
		go func() { handshakeErr <- encrypted.HandshakeContext(ctx) }()
		if err := <-handshakeErr; err != nil {
			socket.Close()
			return nil, fmt.Errorf("TLS handshake with %s: %w", address, err)
		}
		if hooks != nil && hooks.TLSHandshakeDone != nil {
			hooks.TLSHandshakeDone(encrypted.ConnectionState(), nil)
		}
		if emulated, isEmulated := socket.(linksim.PlaintextWrapper); isEmulated {
			return &clientConn{Conn: encrypted, writer: emulated.WrapPlaintext(encrypted)}, nil
		}
		return encrypted, nil
	}
}
