package limit

import (
	"errors"
	"io"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// socketTimeout bounds each blocking call, so that a failure of one end cannot hang the other.
const socketTimeout = 10 * time.Second

// socket is a blocking TCP socket without Go's poller. Of net.Conn, only Read and Write may be called.
type socket struct {
	net.Conn
	descriptor int
	// counts receives the calls and the sent bytes. It is nil at a client.
	counts *Cost
}

func (s *socket) Read(buffer []byte) (int, error) {
	length, err := retryInterrupted(func() (int, error) { return unix.Read(s.descriptor, buffer) })
	if s.counts != nil {
		s.counts.SystemCalls++
	}
	if length == 0 && err == nil {
		err = io.EOF
	}
	return max(length, 0), os.NewSyscallError("read", err)
}

func (s *socket) Write(data []byte) (int, error) {
	length, err := retryInterrupted(func() (int, error) { return unix.Write(s.descriptor, data) })
	if s.counts != nil {
		s.counts.SystemCalls++
		s.counts.Writes++
		s.counts.Bytes += float64(length)
	}
	if err == nil && length < len(data) {
		err = io.ErrShortWrite
	}
	return max(length, 0), os.NewSyscallError("write", err)
}

// retryInterrupted is needed because a socket with a timeout is not restarted after a signal.
func retryInterrupted(call func() (int, error)) (int, error) {
	for {
		if result, err := call(); !errors.Is(err, unix.EINTR) {
			return result, err
		}
	}
}

// network opens connections on the loopback interface, and owns their sockets.
type network struct {
	listener int
	address  unix.Sockaddr
	sockets  []*socket
}

func openSocket() (int, error) {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return -1, os.NewSyscallError("socket", err)
	}
	timeout := unix.NsecToTimeval(socketTimeout.Nanoseconds())
	return descriptor, errors.Join( // Accepted sockets inherit these options.
		unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1),
		unix.SetsockoptTimeval(descriptor, unix.SOL_SOCKET, unix.SO_RCVTIMEO, &timeout),
		unix.SetsockoptTimeval(descriptor, unix.SOL_SOCKET, unix.SO_SNDTIMEO, &timeout))
}

func (n *network) startListener() (err error) {
	if n.listener, err = openSocket(); err != nil {
		return err
	}
	if err := errors.Join(unix.Bind(n.listener, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}),
		unix.Listen(n.listener, connectionCount)); err != nil {
		return os.NewSyscallError("listen", err)
	}
	n.address, err = unix.Getsockname(n.listener)
	return err
}

func (n *network) dialSocket(counts *Cost) (*socket, error) {
	descriptor, err := openSocket()
	dialed := &socket{descriptor: descriptor, counts: counts}
	if n.sockets = append(n.sockets, dialed); err != nil {
		return nil, err
	}
	_, err = retryInterrupted(func() (int, error) { return 0, unix.Connect(descriptor, n.address) })
	if errors.Is(err, unix.EISCONN) { // An interrupted call has succeeded.
		err = nil
	}
	return dialed, os.NewSyscallError("connect", err)
}

func (n *network) acceptSocket(counts *Cost) (*socket, error) {
	descriptor, err := retryInterrupted(func() (int, error) {
		descriptor, _, err := unix.Accept4(n.listener, unix.SOCK_CLOEXEC)
		return descriptor, err
	})
	if err != nil {
		return nil, os.NewSyscallError("accept", err)
	}
	counts.SystemCalls++
	accepted := &socket{descriptor: descriptor, counts: counts}
	n.sockets = append(n.sockets, accepted)
	return accepted, nil
}

// countPackets returns the TCP packets that all open sockets have sent.
func (n *network) countPackets() (count float64) {
	for _, open := range n.sockets {
		if info, err := unix.GetsockoptTCPInfo(open.descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			count += float64(info.Segs_out)
		}
	}
	return count
}

func (n *network) closeSockets() {
	for _, open := range n.sockets {
		unix.Close(open.descriptor)
	}
	n.sockets = nil
}
