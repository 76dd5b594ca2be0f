package httpserver

import (
	"io"
	"net"

	"bitlark.example/bitlark/internal/rawsocket"
)

func newPlainConn(socket net.Conn, files *fileCache) net.Conn {
	if tcpSocket, isTCP := socket.(*rawsocket.Conn); isTCP {
		return plainConn{tcpSocket, files}
	}
	return socket
}

// plainConn sends popular bodies with sendfile, from memory files.
type plainConn struct {
	*rawsocket.Conn
	files *fileCache
}

// ReadFrom is called after the headers. net/http has then also sent the first bytes of source.
func (c plainConn) ReadFrom(source io.Reader) (int64, error) {
	shared, isShared := source.(*sharedReader)
	if !isShared {
		return c.TCPConn.ReadFrom(source)
	}
	file, release := c.files.acquireFile(shared.body)
	defer release()
	if file == nil {
		return shared.WriteTo(c.Conn)
	}
	return c.SendFile(file, shared.Size()-int64(shared.Len()), shared.Size())
}
