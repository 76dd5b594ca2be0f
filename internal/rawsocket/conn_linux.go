package rawsocket

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

// transferBytes makes one read or write system call with buffer, which must not be empty.
func transferBytes(number, descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	for {
		size, _, errno := syscall.RawSyscall(number, descriptor, uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)))
		if errno != syscall.EINTR {
			return max(int(size), 0), errno
		}
	}
}

func (c *Conn) Read(buffer []byte) (size int, err error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	var errno syscall.Errno
	err = c.raw.Read(func(descriptor uintptr) (isDone bool) {
		size, errno = transferBytes(syscall.SYS_READ, descriptor, buffer)
		return errno != syscall.EAGAIN
	})
	if err = c.describeError("read", err, errno); err == nil && size == 0 {
		return 0, io.EOF
	}
	return size, err
}

func (c *Conn) Write(data []byte) (int, error) { return c.writeBytes(data, true) }

// WriteAvailable writes what the socket accepts at once. The next Write reports any error.
func (c *Conn) WriteAvailable(data []byte) int {
	size, _ := c.writeBytes(data, false)
	return size
}

func (c *Conn) writeBytes(data []byte, mayWait bool) (size int, err error) {
	var errno syscall.Errno
	err = c.raw.Write(func(descriptor uintptr) (isDone bool) {
		for errno = 0; size < len(data) && errno == 0; {
			var writtenSize int
			writtenSize, errno = transferBytes(syscall.SYS_WRITE, descriptor, data[size:])
			size += writtenSize
		}
		return errno != syscall.EAGAIN || !mayWait
	})
	return size, c.describeError("write", err, errno)
}

// describeError returns the error that *net.TCPConn would. pollErr is nil or a *net.OpError.
func (c *Conn) describeError(operation string, pollErr error, errno syscall.Errno) error {
	if failure, isFailure := pollErr.(*net.OpError); isFailure { //nolint:errorlint // It is not wrapped.
		failure.Op = operation
	}
	if pollErr != nil || errno == 0 {
		return pollErr
	}
	return &net.OpError{Op: operation, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError(operation, errno)}
}
