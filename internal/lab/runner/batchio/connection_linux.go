package batchio

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"bitlark.example/bitlark/internal/notify"
	"bitlark.example/bitlark/internal/transport/rawsocket"
)

// connection is a net.Conn for one reader at a time.
type connection struct {
	poller                      *Poller
	isBatched                   *atomic.Bool
	localAddress, remoteAddress net.Addr
	changed                     chan struct{} // Wakes the reader.
	hasEnded                    atomic.Bool   // The end of the stream or an error follows the data.
	wasHeld                     atomic.Bool   // The socket's unread data has waited for Poller.interval.

	mu           sync.Mutex // Guards the fields below, and each use of descriptor.
	descriptor   int
	isClosed     bool
	isDrained    bool             // The last read has emptied the socket, so an event precedes any further data.
	holdTime     time.Duration    // That wait, for the data of the last read.
	instance     *rawsocket.Epoll // Nil before the first read.
	readDeadline time.Time
}

func (c *connection) Read(buffer []byte) (int, error) {
	for hasEvent := false; len(buffer) > 0; hasEvent = true {
		length, deadline, err := c.readWithoutBlocking(buffer, hasEvent)
		if length > 0 || err != nil {
			return length, err
		}
		if deadline.IsZero() {
			<-c.changed
			continue
		}
		select {
		case <-c.changed:
		case <-time.After(time.Until(deadline)):
		}
	}
	return 0, nil
}

// readWithoutBlocking returns neither bytes nor an error if the reader must wait.
func (c *connection) readWithoutBlocking(buffer []byte, hasEvent bool) (length int, deadline time.Time, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch deadline = c.readDeadline; {
	case c.isClosed:
		return 0, deadline, net.ErrClosed
	case !deadline.IsZero() && time.Until(deadline) <= 0:
		return 0, deadline, os.ErrDeadlineExceeded
	case hasEvent || !c.isDrained || c.hasEnded.Load():
		length, err = c.transferData(unix.SYS_RECVFROM, buffer)
		if c.isDrained = length < len(buffer); length == 0 && err == nil {
			err = io.EOF
		}
		if c.holdTime = 0; c.wasHeld.Swap(false) && length > 0 {
			c.holdTime = c.poller.interval
		}
		if !errors.Is(err, unix.EAGAIN) {
			return length, deadline, err
		}
	}
	return 0, deadline, c.selectEpoll()
}

// selectEpoll moves the socket to the instance for its mode. Data that has arrived raises an event there.
func (c *connection) selectEpoll() error {
	selected := c.poller.immediate
	if c.isBatched.Load() {
		selected = c.poller.batched
	}
	if selected == c.instance {
		return nil
	}
	if c.instance != nil {
		_ = c.instance.SetEvents(unix.EPOLL_CTL_DEL, uintptr(c.descriptor), 0, 0) // A failure only adds wake-ups.
	}
	c.instance = selected
	return selected.SetEvents(unix.EPOLL_CTL_ADD, uintptr(c.descriptor), unix.EPOLLIN|unix.EPOLLRDHUP, int32(c.descriptor))
}

// transferData requires c.mu, and that data is not empty.
func (c *connection) transferData(systemCall uintptr, data []byte) (int, error) {
	length, errno := rawsocket.TransferBytes(systemCall, uintptr(c.descriptor), data, unix.MSG_NOSIGNAL)
	if errno != 0 {
		return 0, errno
	}
	return length, nil
}

// Write fails if data does not fit the socket's send buffer.
func (c *connection) Write(data []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.isClosed {
		return 0, net.ErrClosed
	}
	length, err := c.transferData(unix.SYS_SENDTO, data)
	if err == nil && length < len(data) {
		err = io.ErrShortWrite
	}
	return length, err
}

// WriteWithoutBlocking lets the link emulator write from its timer.
func (c *connection) WriteWithoutBlocking(data []byte) int {
	length, _ := c.Write(data) // The emulator calls Write after a short count.
	return length
}

func (c *connection) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.isClosed {
		return net.ErrClosed
	}
	c.isClosed = true
	c.wakeReader()
	c.poller.mu.Lock()
	delete(c.poller.connections, int32(c.descriptor))
	c.poller.mu.Unlock()
	return unix.Close(c.descriptor)
}

func (c *connection) wakeReader() { notify.SendSignal(c.changed) }

// IsBatched lets the link emulator batch the writes too.
func (c *connection) IsBatched() bool { return c.isBatched.Load() }

// TakeHoldTime returns, once, the least time for which the data of the last read had waited in the socket.
// The link emulator counts it toward the latency of the reply.
func (c *connection) TakeHoldTime() (holdTime time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	holdTime, c.holdTime = c.holdTime, 0
	return holdTime
}

func (c *connection) SetReadDeadline(deadline time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.readDeadline = deadline
	c.wakeReader()
	return nil
}

func (c *connection) SetDeadline(deadline time.Time) error { return c.SetReadDeadline(deadline) }
func (c *connection) SetWriteDeadline(time.Time) error     { return nil }
func (c *connection) LocalAddr() net.Addr                  { return c.localAddress }
func (c *connection) RemoteAddr() net.Addr                 { return c.remoteAddress }
