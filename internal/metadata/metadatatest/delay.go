package metadatatest

import (
	"bytes"
	"context"
	"net"
	"sync"
	"time"
)

// delayedConnection delays each write, and keeps their order.
type delayedConnection struct {
	net.Conn
	getDelay func() time.Duration

	mu          sync.Mutex // Guards lastWritten.
	lastWritten chan struct{}
}

// NewDelayedDial returns a metadata.Options.Dial whose connections have a round trip of getDelay.
func NewDelayedDial(getDelay func() time.Duration) func(context.Context, string) (net.Conn, error) {
	return func(ctx context.Context, address string) (net.Conn, error) {
		time.Sleep(getDelay())
		connection, err := dialTCP(ctx, address)
		if err != nil {
			return nil, err
		}
		return &delayedConnection{Conn: connection, getDelay: getDelay}, nil
	}
}

func (c *delayedConnection) Write(data []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	data, previous, written := bytes.Clone(data), c.lastWritten, make(chan struct{})
	c.lastWritten = written
	time.AfterFunc(c.getDelay(), func() {
		defer close(written)
		if previous != nil {
			<-previous
		}
		_, _ = c.Conn.Write(data) // The next read reports a failed connection.
	})
	return len(data), nil
}
