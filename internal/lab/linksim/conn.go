package linksim

import (
	"bytes"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"bitlark.example/bitlark/internal/transport/rawsocket"
)

// lingerTimeout limits how long a closed connection waits for a receiver that does not read.
const lingerTimeout = 10 * time.Minute

// conn is an emulated connection. Writes go through sender; reads go to the socket directly.
type conn struct {
	emulator      *Emulator
	route         route
	socket        net.Conn
	rawSocket     *rawsocket.Conn
	batchedSocket batchedSocket // Nil unless socket is one.
	isClosed      atomic.Bool   // Set under Emulator.mu.

	classifier writeClassifier

	writeMu   sync.Mutex // Keeps concurrent writes from interleaving.
	writeGate gate
	sender    sender

	readMu     sync.Mutex // Guards heldData and heldErr.
	heldData   []byte     // Read from the socket during an inbound partition.
	heldErr    error
	readGate   gate
	deadlineMu sync.Mutex // Orders changes of the socket's read deadline with Close.
}

func (e *Emulator) newConn(socket net.Conn, route route, listenerName string) net.Conn {
	if route.local.Kind == KindController || route.remote.Kind == KindController {
		return socket
	}
	c := &conn{emulator: e, route: route, socket: socket}
	c.sender = sender{conn: c, traffic: e.traffic[route.remote.Kind], windowBytes: ComputeInitialWindow(e.options.InitialWindow)}
	if !route.isBetweenMembers() {
		c.classifier.class.Store(new(string(route.remote.Kind) + listenerName))
	}
	e.mu.Lock()
	e.countWrite(WritePreamble, preambleBytes)
	e.mu.Unlock()
	c.rawSocket, _ = socket.(*rawsocket.Conn)
	c.batchedSocket, _ = socket.(batchedSocket)
	return c
}

func (c *conn) newError(operation string, err error) error {
	return &net.OpError{Op: operation, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: err}
}

func (c *conn) Read(buffer []byte) (int, error) {
	c.readMu.Lock()
	defer c.readMu.Unlock()
	if len(c.heldData) == 0 && c.heldErr == nil {
		length, err := c.socket.Read(buffer)
		c.classifier.observeData(buffer[:length])
		if c.isClosed.Load() {
			return 0, c.newError("read", net.ErrClosed)
		}
		if !c.emulator.partition.Load().blocksInbound(c.route) || errors.Is(err, os.ErrDeadlineExceeded) {
			return length, err
		}
		c.heldData, c.heldErr = bytes.Clone(buffer[:length]), err
	}
	if err := c.waitForInboundPath(); err != nil {
		return 0, c.newError("read", err)
	}
	if len(c.heldData) == 0 {
		return 0, c.heldErr
	}
	length := copy(buffer, c.heldData)
	c.heldData = c.heldData[length:]
	return length, nil
}

func (c *conn) waitForInboundPath() error {
	for !c.isClosed.Load() {
		state := c.emulator.partition.Load()
		if !state.blocksInbound(c.route) {
			return nil
		}
		if err := c.readGate.waitUnless(c.isClosed.Load, state.changed); err != nil {
			return err
		}
	}
	return net.ErrClosed
}

// Write returns when data is in the emulated send buffer.
func (c *conn) Write(data []byte) (int, error) {
	c.writeMu.Lock()
	defer c.writeMu.Unlock()
	c.classifier.observeData(data)
	length := c.writeAfterHold(data)
	for length < len(data) {
		acceptedLength, err := c.enqueueData(data[length:])
		length += acceptedLength
		if err != nil || length == len(data) {
			return length, err
		}
		if err := c.writeGate.waitUnless(c.prepareWriteWait, nil); err != nil {
			return length, c.newError("write", err)
		}
	}
	return length, nil
}

func (c *conn) enqueueData(data []byte) (int, error) {
	if c.writeGate.isExpired() {
		return 0, c.newError("write", os.ErrDeadlineExceeded)
	}
	now := c.emulator.lockAndAdvance()
	defer c.emulator.deliverAndUnlock(now)
	switch {
	case c.sender.isEndQueued:
		return 0, c.newError("write", net.ErrClosed)
	case c.sender.err != nil:
		return 0, c.sender.err
	}
	return c.sender.enqueueData(now, data), nil
}

// prepareWriteWait returns true if Write can proceed, and otherwise asks sender for a wake-up.
func (c *conn) prepareWriteWait() bool {
	c.emulator.mu.Lock()
	defer c.emulator.mu.Unlock()
	sender := &c.sender
	sender.hasBlockedWriter = sender.bufferedCharge >= MaxWindowBytes && !sender.isEndQueued && sender.err == nil
	return !sender.hasBlockedWriter
}

// CloseWrite ends the stream to the receiver after the buffered bytes.
func (c *conn) CloseWrite() error {
	now := c.emulator.lockAndAdvance()
	c.sender.enqueueEnd(now)
	c.emulator.deliverAndUnlock(now)
	c.writeGate.wakeWaiters()
	return nil
}

// Close interrupts Read and Write at once. The socket closes after the buffered bytes arrive.
func (c *conn) Close() error {
	now := c.emulator.lockAndAdvance()
	wasClosed, isEndWritten := c.isClosed.Swap(true), c.sender.isEndWritten
	c.sender.enqueueEnd(now)
	c.emulator.deliverAndUnlock(now)
	if wasClosed {
		return c.newError("close", net.ErrClosed)
	}
	if isEndWritten {
		c.endSocket(true)
	}
	// These calls fail only if the socket is already closed.
	c.deadlineMu.Lock()
	_ = c.socket.SetReadDeadline(time.Unix(1, 0))
	c.deadlineMu.Unlock()
	_ = c.socket.SetWriteDeadline(time.Now().Add(lingerTimeout))
	c.readGate.wakeWaiters()
	c.writeGate.wakeWaiters()
	return nil
}

func (c *conn) SetDeadline(deadline time.Time) error {
	c.writeGate.setDeadline(deadline)
	return c.SetReadDeadline(deadline)
}

func (c *conn) SetReadDeadline(deadline time.Time) error {
	c.deadlineMu.Lock()
	defer c.deadlineMu.Unlock()
	if c.isClosed.Load() {
		return c.newError("set", net.ErrClosed)
	}
	c.readGate.setDeadline(deadline)
	return c.socket.SetReadDeadline(deadline)
}

func (c *conn) SetWriteDeadline(deadline time.Time) error {
	c.writeGate.setDeadline(deadline)
	return nil
}

// NetConn returns the underlying socket. Data must not be written to it.
func (c *conn) NetConn() net.Conn { return c.socket }

func (c *conn) LocalAddr() net.Addr  { return c.socket.LocalAddr() }
func (c *conn) RemoteAddr() net.Addr { return c.socket.RemoteAddr() }
