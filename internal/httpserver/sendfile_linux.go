package httpserver

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"os"

	"golang.org/x/sys/unix"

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

// setCork ignores errors: they mean that the socket is closed, which its next write reports.
func (c plainConn) setCork(isCorked bool) {
	value := 0
	if isCorked {
		value = 1
	}
	if socket, err := c.SyscallConn(); err == nil {
		_ = socket.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CORK, value)
		})
	}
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
	return c.sendFile(file, shared.Size()-int64(shared.Len()), shared.Size())
}

// sendFile passes its own offset, because many connections share file.
func (c plainConn) sendFile(file *os.File, start, end int64) (int64, error) {
	socket, err := c.SyscallConn()
	if err != nil {
		return 0, err
	}
	offset := start
	var sendErr error
	err = socket.Write(func(descriptor uintptr) (isDone bool) {
		for offset < end && sendErr == nil {
			_, sendErr = unix.Sendfile(int(descriptor), int(file.Fd()), &offset, int(end-offset))
			if errors.Is(sendErr, unix.EAGAIN) {
				sendErr = nil
				return false
			} else if errors.Is(sendErr, unix.EINTR) {
				sendErr = nil
			}
		}
		return true
	})
	if err = cmp.Or(err, sendErr); err != nil {
		return offset - start, fmt.Errorf("sendfile: %w", err)
	}
	return offset - start, nil
}
