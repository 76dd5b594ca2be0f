package linksim

import (
	"context"
	"errors"
	"net"
	"sync"
	"syscall"

	"bitlark.example/bitlark/internal/notify"
)

// maxAcceptLead is how many sockets a listener accepts while no call of Accept waits. The others
// stay in the kernel's backlog, where they cost the process nothing.
const maxAcceptLead = 4

type acceptResult struct {
	conn net.Conn
	err  error
}

// listener runs each handshake in a short-lived goroutine, so that a stalled one blocks no other.
type listener struct {
	net.Listener
	emulator   *Emulator
	name       string
	results    chan acceptResult
	permits    chan struct{} // Each allows one accept(2).
	closed     context.Context
	markClosed context.CancelFunc
	goroutines sync.WaitGroup
}

// Listen accepts emulated connections to Options.Self. It closes a connection that does not come
// from an Emulator, so no traffic bypasses the model.
func (e *Emulator) Listen(address string) (net.Listener, error) {
	socketListener, err := e.options.ListenSocket(address)
	if err != nil {
		return nil, err
	}
	l := &listener{Listener: socketListener, emulator: e, results: make(chan acceptResult), permits: make(chan struct{}, maxAcceptLead)}
	l.name = e.options.ListenerNames[address]
	for range maxAcceptLead {
		l.permits <- struct{}{}
	}
	l.closed, l.markClosed = context.WithCancel(context.Background())
	l.goroutines.Go(l.acceptSockets)
	return l, nil
}

func (l *listener) acceptSockets() {
	for {
		select {
		case <-l.permits:
		case <-l.closed.Done():
			return
		}
		socket, err := l.Listener.Accept()
		if err == nil {
			l.goroutines.Go(func() { l.answerHandshake(socket) })
		} else if !l.offerResult(acceptResult{err: err}) || errors.Is(err, net.ErrClosed) {
			return
		}
	}
}

func (l *listener) answerHandshake(socket net.Conn) {
	emulator := l.emulator
	stopInterrupt := context.AfterFunc(l.closed, func() { socket.Close() })
	remote, err := emulator.readPreamble(socket)
	route := route{local: emulator.options.Self, remote: remote}
	isEstablished := err == nil && emulator.waitForHandshakePath(l.closed.Done(), route) &&
		writePreamble(socket, route.local) == nil
	if !stopInterrupt() || !isEstablished || !l.offerResult(acceptResult{conn: emulator.newConn(socket, route, l.name)}) {
		socket.Close()
	}
}

// offerResult returns false if the listener closes before Accept takes result.
func (l *listener) offerResult(result acceptResult) bool {
	select {
	case l.results <- result:
		return true
	case <-l.closed.Done():
		return false
	}
}

func (l *listener) Accept() (net.Conn, error) {
	notify.SendSignal(l.permits)
	for {
		select {
		case result := <-l.results:
			return result.conn, result.err
		default:
		}
		select {
		case result := <-l.results:
			return result.conn, result.err
		case l.permits <- struct{}{}:
		case <-l.closed.Done():
			return nil, &net.OpError{Op: "accept", Net: "tcp", Addr: l.Addr(), Err: net.ErrClosed}
		}
	}
}

// SyscallConn lets a server set the backlog of the underlying socket.
func (l *listener) SyscallConn() (syscall.RawConn, error) {
	if withDescriptor, hasDescriptor := l.Listener.(syscall.Conn); hasDescriptor {
		return withDescriptor.SyscallConn()
	}
	return nil, errors.ErrUnsupported
}

func (l *listener) Close() error {
	l.markClosed()
	err := l.Listener.Close()
	l.goroutines.Wait()
	return err
}
