package labtls

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"

	"bitlark.example/bitlark/internal/lab/linksim"
)

// clientConn sends its plaintext through writer.
type clientConn struct {
	*tls.Conn
	writer io.Writer
}

func (c *clientConn) Write(plaintext []byte) (int, error) { return c.writer.Write(plaintext) }

// StartClient performs the client's handshake on socket, which it closes if that fails.
func (i *Identity) StartClient(ctx context.Context, socket net.Conn) (net.Conn, error) {
	encrypted := tls.Client(socket, i.ClientConfig)
	if err := encrypted.HandshakeContext(ctx); err != nil {
		socket.Close()
		return nil, fmt.Errorf("TLS handshake with %s: %w", socket.RemoteAddr(), err)
	}
	if emulated, isEmulated := socket.(linksim.PlaintextWrapper); isEmulated {
		return &clientConn{Conn: encrypted, writer: emulated.WrapPlaintext(encrypted)}, nil
	}
	return encrypted, nil
}
