package peertest

import (
	"errors"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc/test/bufconn"
)

// newConnectionPair returns both ends of a connection. They hold timerMu whenever bufconn starts a timer that has already expired,
// because two goroutines of a synctest bubble that do so at once can crash the race detector (journal/bug-flaky-unit-tests.md).
func newConnectionPair(timerMu *sync.Mutex) (dialed, accepted net.Conn) {
	timerMu.Lock()
	defer timerMu.Unlock()
	source := bufconn.Listen(connectionBufferBytes) // It is never closed, so neither call fails.
	var acceptor sync.WaitGroup
	acceptor.Go(func() { accepted, _ = source.Accept() })
	dialed, _ = source.Dial()
	acceptor.Wait()
	return connectionEnd{dialed, timerMu}, connectionEnd{accepted, timerMu}
}

type connectionEnd struct {
	net.Conn
	timerMu *sync.Mutex
}

func (c connectionEnd) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

func (c connectionEnd) SetReadDeadline(deadline time.Time) error {
	return c.applyDeadline(c.Conn.SetReadDeadline, deadline)
}

func (c connectionEnd) SetWriteDeadline(deadline time.Time) error {
	return c.applyDeadline(c.Conn.SetWriteDeadline, deadline)
}

func (c connectionEnd) applyDeadline(setDeadline func(time.Time) error, deadline time.Time) error {
	if !deadline.IsZero() && !deadline.After(time.Now()) { // Needless locking would hide data races.
		c.timerMu.Lock()
		defer c.timerMu.Unlock()
	}
	return setDeadline(deadline)
}
