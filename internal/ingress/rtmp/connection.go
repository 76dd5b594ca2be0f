package rtmp

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"time"

	"github.com/bluenviron/gortmplib/pkg/bytecounter"
	"github.com/bluenviron/gortmplib/pkg/handshake"
	"github.com/bluenviron/gortmplib/pkg/message"

	"bitlark.example/bitlark/internal/ingress"
	"bitlark.example/bitlark/internal/media/elementary"
)

const (
	plainVersion = 3
	// maxMessageBytes bounds the messages that are reassembled at once, and so the size of a frame.
	maxMessageBytes = 8 << 20
	readBufferSize  = 64 << 10
	writeTimeout    = 5 * time.Second
	// windowBytes is the acknowledgement window and the peer bandwidth that the server announces.
	windowBytes  = 2500000
	closeTimeout = 200 * time.Millisecond
)

// connection is an ingress.Connection.
type connection struct {
	net.Conn
	meter  meteredReader
	chunks *chunkReader
	writer message.Writer
	// acknowledgementWindow is 0 until the encoder asks for acknowledgements.
	acknowledgementWindow, acknowledgedBytes uint64
	hasPublishCommand                        bool
}

func newConnection(socket net.Conn) *connection {
	c := &connection{Conn: socket, meter: meteredReader{socket: socket}}
	c.chunks = newChunkReader(bufio.NewReader(&c.meter), maxHandshakeBytes)
	c.writer.BCW = bytecounter.NewWriter(socket)
	c.writer.BW = c.writer.BCW
	c.writer.Initialize()
	return c
}

func (c *connection) ReadStreamKey() (string, error) {
	if version, err := c.chunks.input.Peek(1); err != nil {
		return "", err
	} else if version[0] != plainVersion {
		return "", fmt.Errorf("input starts with the byte %#02x, expected the RTMP version %d; check the URL's scheme and port", version[0], plainVersion)
	}
	if _, _, err := handshake.DoServer(struct {
		io.Reader
		io.Writer
	}{c.chunks.input, c.Conn}, false); err != nil {
		return "", fmt.Errorf("RTMP handshake: %w", err)
	}
	for {
		next, err := c.readMessage()
		if err != nil {
			return "", err
		}
		request := parseCommand(next)
		if c.hasPublishCommand = request.name == "publish"; c.hasPublishCommand {
			return request.parsePublishName()
		}
		if err := c.writeMessages(request.buildReplies()...); err != nil {
			return "", err
		} else if request.name == "play" {
			return "", errors.New("RTMP command is play, expected publish")
		}
	}
}

func (c *connection) Reject(cause error) {
	if c.hasPublishCommand && c.writeMessages(buildRejection(cause)) == nil {
		c.awaitClose()
	}
}

func (c *connection) ReceiveMedia(sink ingress.Sink) error {
	c.startKeepAlive()
	c.meter.allowMedia()
	c.chunks.input, c.chunks.maxBufferBytes = bufio.NewReaderSize(c.chunks.input, readBufferSize), maxMessageBytes
	tags := tagParser{sink: sink, tracks: make(map[elementary.Track]*track)}
	err := c.writeMessages(&message.UserControlStreamBegin{StreamID: messageStreamID}, buildStatus("status", "NetStream.Publish.Start", "publishing"))
	for err == nil {
		var next rawMessage
		if next, err = c.readMessage(); err != nil {
			break
		}
		if name := parseCommand(next).name; name == "FCUnpublish" || name == "deleteStream" || name == "closeStream" {
			c.awaitClose()
			return nil
		}
		if err = tags.parseMessage(next); err != nil {
			c.Reject(err)
		}
	}
	return err
}

// readMessage also answers the protocol control messages.
func (c *connection) readMessage() (rawMessage, error) {
	const pingRequestEvent = 6
	next, err := c.chunks.readMessage()
	var reply message.Message
	switch {
	case err != nil:
		return next, err
	case next.messageType == message.TypeSetWindowAckSize:
		c.acknowledgementWindow = uint64(readUint32(next.body))
	case next.messageType == message.TypeUserControl && readUint32(next.body)>>16 == pingRequestEvent:
		reply = &message.UserControlPingResponse{ServerTime: readUint32(next.body[2:])}
	case c.acknowledgementWindow > 0 && c.meter.byteCount-c.acknowledgedBytes >= c.acknowledgementWindow:
		c.acknowledgedBytes, reply = c.meter.byteCount, &message.Acknowledge{Value: uint32(c.meter.byteCount)}
	}
	// An encoder that has closed its socket may have left frames to read. A read reports a broken connection.
	if reply != nil && errors.Is(c.writeMessages(reply), os.ErrDeadlineExceeded) {
		return next, fmt.Errorf("encoder has read nothing for %v: %w", writeTimeout, os.ErrDeadlineExceeded)
	}
	return next, nil
}

func (c *connection) writeMessages(messages ...message.Message) error {
	err := c.SetWriteDeadline(time.Now().Add(writeTimeout))
	for ; err == nil && len(messages) > 0; messages = messages[1:] {
		err = c.writer.Write(messages[0])
	}
	return err
}

// awaitClose lets the encoder close first. A close with unread input resets the connection, which the encoder reports as an error.
func (c *connection) awaitClose() {
	if c.SetReadDeadline(time.Now().Add(closeTimeout)) == nil {
		_, _ = io.Copy(io.Discard, c.chunks.input) // It ends with the connection, the deadline or the byte limit.
	}
}
