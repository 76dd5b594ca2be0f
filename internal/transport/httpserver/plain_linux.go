package httpserver

import (
	"io"
	"net"

	"golang.org/x/sys/unix"

	"bitlark.example/bitlark/internal/transport/rawsocket"
)

func newPlainConn(socket net.Conn, pipes *pipeCache) net.Conn {
	if tcpSocket, isTCP := socket.(*rawsocket.Conn); isTCP {
		return plainConn{tcpSocket, pipes}
	}
	return socket
}

// plainConn sends popular bodies with splice, from pipes.
type plainConn struct {
	*rawsocket.Conn
	pipes *pipeCache
}

// ReadFrom is called after the headers. net/http has then also sent the first bytes of source.
func (c plainConn) ReadFrom(source io.Reader) (int64, error) {
	shared, isShared := source.(*sharedReader)
	if !isShared {
		return c.TCPConn.ReadFrom(source)
	}
	parts, release := c.pipes.acquireParts(shared.body)
	defer release()
	if parts == nil {
		return shared.WriteTo(c.Conn)
	}
	size, err := c.WriteRange(len(shared.body)-shared.Len(), len(shared.body), func(socket uintptr, offset int) (int, unix.Errno) {
		if size, errno := c.pipes.sendPart(int(socket), parts, offset); size > 0 || errno != 0 {
			return size, errno
		}
		return rawsocket.TransferBytes(unix.SYS_SENDTO, socket, shared.body[offset:], unix.MSG_NOSIGNAL)
	})
	return int64(size), err
}
