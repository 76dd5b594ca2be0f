package wire

import (
	"bufio"
	"context"
	"net"
	"net/http"
	"sync"
)

// readBufferBytes holds the headers and a scaled segment, so a response takes one read call.
const readBufferBytes = 2560

var requestBuffers = sync.Pool{New: func() any { return new([]byte) }}

// connection belongs to one exchange, unless it is idle.
type connection struct {
	socket  net.Conn
	address string
	reader  *bufio.Reader

	mu sync.Mutex // Guards the fields below.
	// done is the Done channel of the newest exchange's context. It stays watched while the
	// connection is idle, because a viewer's polls share one context.
	done           <-chan struct{}
	stopWatching   func() bool
	isInUse        bool
	isSocketClosed bool
}

func newConnection(socket net.Conn, address string) *connection {
	return &connection{socket: socket, address: address, reader: bufio.NewReaderSize(socket, readBufferBytes)}
}

// beginExchange makes the end of ctx close c, until endExchange.
func (c *connection) beginExchange(ctx context.Context) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.isInUse = true
	switch done := ctx.Done(); {
	case ctx.Err() != nil:
		c.closeLocked()
	case done != c.done:
		c.unwatchContext()
		c.done, c.stopWatching = done, context.AfterFunc(ctx, func() { c.interruptExchange(done) })
	}
}

func (c *connection) interruptExchange(done <-chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.isInUse && c.done == done {
		c.closeLocked()
	}
}

// endExchange reports whether c is still open.
func (c *connection) endExchange() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.isInUse = false
	return !c.isSocketClosed
}

// sendRequest writes request in one call and returns when the first response byte has arrived.
func (c *connection) sendRequest(request *http.Request) error {
	buffer := requestBuffers.Get().(*[]byte)
	*buffer = appendRequest((*buffer)[:0], request)
	_, err := c.socket.Write(*buffer)
	requestBuffers.Put(buffer)
	if err == nil {
		_, err = c.reader.Peek(1)
	}
	return err
}

func (c *connection) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closeLocked()
}

func (c *connection) closeLocked() {
	c.unwatchContext()
	if !c.isSocketClosed {
		c.isSocketClosed = true
		c.socket.Close()
	}
}

func (c *connection) unwatchContext() {
	if c.stopWatching != nil {
		c.stopWatching()
	}
}
