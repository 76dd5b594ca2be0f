package rawsocket

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// TransferBytes makes one recvfrom or sendto system call with buffer, which must not be empty.
func TransferBytes(number, descriptor uintptr, buffer []byte, flags uintptr) (int, syscall.Errno) {
	for {
		size, _, errno := syscall.RawSyscall6(number, descriptor, uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), flags, 0, 0)
		if errno != syscall.EINTR {
			return max(int(size), 0), errno
		}
	}
}

// HasEvent reports whether descriptor has one of the events of poll(2), a hang-up or an error. It does not wait.
func HasEvent(descriptor uintptr, events int16) bool {
	request, timeout := unix.PollFd{Fd: int32(descriptor), Events: events}, unix.Timespec{}
	_, _, errno := syscall.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&request)), 1, uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
	return errno == 0 && request.Revents != 0
}

// transfer is one Read or Write. It is pooled with its callbacks, because closures that are passed
// to a syscall.RawConn escape to the heap.
type transfer struct {
	buffer      []byte
	flags       uintptr // Of sendto.
	size        int
	errno       syscall.Errno
	read, write func(descriptor uintptr) (isDone bool)
}

var transfers = sync.Pool{New: func() any {
	t := new(transfer)
	t.read, t.write = t.readOnce, t.writeRemainder
	return t
}}

func startTransfer(buffer []byte, flags uintptr) *transfer {
	t := transfers.Get().(*transfer)
	t.buffer, t.flags, t.size, t.errno = buffer, flags, 0, 0
	return t
}

// finishTransfer releases t.
func (t *transfer) finishTransfer() (size int, errno syscall.Errno) {
	size, errno, t.buffer = t.size, t.errno, nil
	transfers.Put(t)
	return size, errno
}

func (t *transfer) readOnce(descriptor uintptr) (isDone bool) {
	t.size, t.errno = TransferBytes(unix.SYS_RECVFROM, descriptor, t.buffer, 0)
	return t.errno != syscall.EAGAIN
}

func (t *transfer) writeRemainder(descriptor uintptr) (isDone bool) {
	for t.errno = 0; t.size < len(t.buffer) && t.errno == 0; {
		var writtenSize int
		writtenSize, t.errno = TransferBytes(unix.SYS_SENDTO, descriptor, t.buffer[t.size:], t.flags|unix.MSG_NOSIGNAL)
		t.size += writtenSize
	}
	return t.errno != syscall.EAGAIN || t.flags&unix.MSG_DONTWAIT != 0
}

func (c *Conn) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	started := startTransfer(buffer, 0)
	err := c.raw.Read(started.read)
	size, errno := started.finishTransfer()
	if err = c.describeError("read", err, errno); err == nil && size == 0 {
		return 0, io.EOF
	}
	return size, err
}

func (c *Conn) Write(data []byte) (int, error) { return c.writeBytes(data, 0) }

// WritePrefix is Write for data that shares a packet with the next write, which must follow at once.
func (c *Conn) WritePrefix(data []byte) (int, error) { return c.writeBytes(data, unix.MSG_MORE) }

// WriteAvailable writes what the socket accepts at once. The next Write reports any error.
func (c *Conn) WriteAvailable(data []byte) int {
	size, _ := c.writeBytes(data, unix.MSG_DONTWAIT)
	return size
}

func (c *Conn) writeBytes(data []byte, flags uintptr) (int, error) {
	started := startTransfer(data, flags)
	err := c.raw.Write(started.write)
	size, errno := started.finishTransfer()
	return size, c.describeError("write", err, errno)
}

// WriteRange writes the bytes of a source from start to end. send must not block: it writes some bytes
// from offset to socket, or fails, or both.
func (c *Conn) WriteRange(start, end int, send func(socket uintptr, offset int) (int, syscall.Errno)) (int, error) {
	offset := start
	var errno syscall.Errno
	err := c.raw.Write(func(socket uintptr) (isDone bool) {
		for errno = 0; offset < end && errno == 0; {
			var size int
			size, errno = send(socket, offset)
			offset += size
		}
		return errno != syscall.EAGAIN
	})
	return offset - start, c.describeError("write", err, errno)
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
