package httpserver

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"bitlark.example/bitlark/internal/timing"
)

const (
	// responsePrefix starts every response.
	responsePrefix = "HTTP/1."
	// acknowledgementPollInterval is far below the delay of an acknowledgement, which may be 40 ms.
	acknowledgementPollInterval = 2 * time.Millisecond
)

// ConfirmClient returns nil if the client of the request with ctx still had its connection open at some time during the call,
// and the request's last byte arrived at most maxAge before. It sends the next byte of the response ahead, which
// a closed socket resets and an open one acknowledges. Only the handler may call it, before it writes and up to len(responsePrefix) times.
//
// It returns nil for a request of another server, and on a platform that cannot observe a socket.
func ConfirmClient(ctx context.Context, maxAge time.Duration) error {
	c := getConnection(ctx)
	if c == nil {
		return nil
	}
	socket, isTCP := c.bodyWatch.sender.(tcpSender)
	if !isTCP {
		return nil
	}
	c.writeDeadline = time.Now().Add(writeTimeout)
	_ = c.SetWriteDeadline(c.writeDeadline) // A closed socket fails the write.
	c.events.fin.mu.Lock()
	err := c.sendPrefixByte()
	if c.events.fin.mu.Unlock(); err != nil {
		return err
	}
	for {
		_, pendingBytes, _, progressErr := socket.ReadSendProgress()
		inputAge, err := socket.readInputAge()
		switch err = errors.Join(progressErr, err); {
		case errors.Is(err, errors.ErrUnsupported):
			return nil
		case err != nil:
			return err
		case inputAge > maxAge:
			return fmt.Errorf("the request arrived %v ago, expected at most %v", inputAge, maxAge)
		case pendingBytes == 0:
			return nil
		case !timing.SleepFor(ctx, acknowledgementPollInterval):
			return ctx.Err()
		}
	}
}

// sendPrefixByte requires finState.mu.
func (c *connection) sendPrefixByte() error {
	if c.sentPrefixSize == len(responsePrefix) {
		return fmt.Errorf("the client was confirmed %d times", c.sentPrefixSize)
	}
	if _, err := c.Conn.Write([]byte{responsePrefix[c.sentPrefixSize]}); err != nil {
		return err
	}
	c.sentPrefixSize++
	return nil
}

// omitSentPrefix precedes each write of a response. It returns the part of data that sendPrefixByte has not sent.
func (c *connection) omitSentPrefix(data []byte) []byte {
	fin := &c.events.fin
	fin.mu.Lock()
	defer fin.mu.Unlock()
	if fin.reaction == finSendsPrefix && len(data) > 0 {
		fin.reaction = finIgnored
	}
	size := min(c.sentPrefixSize, len(data))
	c.sentPrefixSize -= size
	return data[size:]
}

func (c *connection) Write(data []byte) (int, error) {
	unsent := c.omitSentPrefix(data)
	size, err := c.Conn.Write(unsent)
	// After a failed write, net/http would discard the uploads that an exited ffmpeg has already sent. The next read ends the connection.
	if c.mayPipelineUploads && (errors.Is(err, syscall.EPIPE) || errors.Is(err, syscall.ECONNRESET)) {
		return len(data), nil
	}
	return size + len(data) - len(unsent), err
}
