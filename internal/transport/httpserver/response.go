package httpserver

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/notify"
)

const (
	// maxBufferedBodyBytes is the largest body that leaves in one write with its headers.
	maxBufferedBodyBytes  = 12 << 10
	writeTimeoutTolerance = time.Second
	unknownLength         = -1
)

// prefixWriter is implemented by *rawsocket.Conn, and by the connections above one.
type prefixWriter interface {
	WritePrefix(data []byte) (int, error)
}

// responseBuffers holds the bytes that a response has not sent yet.
type responseBuffers struct {
	output, body bytes.Buffer
	dateField    []byte
	dateSecond   int64
	held         response
}

func (b *responseBuffers) getDateField() []byte {
	if now := time.Now(); now.Unix() != b.dateSecond {
		b.dateField, b.dateSecond = now.UTC().AppendFormat(append(b.dateField[:0], "Date: "...), http.TimeFormat), now.Unix()
	}
	return b.dateField
}

var responseBufferPool = sync.Pool{New: func() any { return new(responseBuffers) }}

// response is the http.ResponseWriter of a simple request. Its trailers are those with http.TrailerPrefix.
// It sends no fields in a 1xx response.
type response struct {
	connection *connection
	header     http.Header
	buffers    *responseBuffers // Held from WriteHeader to finishResponse.

	status         int
	declaredLength int64
	writtenLength  int64
	hasContentType bool
	hasDeadline    bool
	isHeaderEnded  bool
	isChunked      bool
	isLast         bool
	err            error // The first write error.
}

func (r *response) startResponse(c *connection) {
	clear(r.header)
	*r = response{connection: c, header: r.header, declaredLength: unknownLength}
	if c.suspendedBody.isOpen {
		r.resumeBody()
	}
}

func (r *response) Header() http.Header { return r.header }

func (r *response) allowsBody() bool {
	return r.status != http.StatusNoContent && r.status != http.StatusNotModified
}

func (r *response) WriteHeader(status int) {
	if r.status != 0 {
		return
	}
	if status < http.StatusOK {
		r.sendBytes(fmt.Appendf(nil, "HTTP/1.1 %d %s\r\n\r\n", status, http.StatusText(status)), false)
		r.connection.renewFINReaction()
		return
	}
	r.status, r.buffers = status, responseBufferPool.Get().(*responseBuffers)
	r.isLast = r.connection.isLastRequest || notify.IsClosed(r.connection.server.stopping)
	lines := strconv.AppendInt(append(r.buffers.output.AvailableBuffer(), "HTTP/1.1 "...), int64(status), 10)
	lines = append(append(append(lines, ' '), http.StatusText(status)...), "\r\n"...)
	for name, values := range r.header {
		r.hasContentType = r.hasContentType || name == "Content-Type"
		for _, value := range values {
			lines = r.appendField(lines, name, value)
		}
	}
	if r.buffers.output.Write(lines); !r.allowsBody() {
		r.declaredLength = 0
	}
}

// appendField only records the fields that endHeader writes.
func (r *response) appendField(lines []byte, name, value string) []byte {
	switch name {
	case "Content-Length":
		if length, err := strconv.ParseUint(value, 10, 63); err == nil {
			r.declaredLength = int64(length)
		}
	case "Connection":
		r.isLast = r.isLast || value == "close"
	case "Date", "Transfer-Encoding":
	default:
		start := len(lines)
		lines = append(append(append(lines, name...), ": "...), value...)
		for _, lineBreak := range [...]byte{'\r', '\n'} {
			for index := bytes.IndexByte(lines[start:], lineBreak); index >= 0; index = bytes.IndexByte(lines[start:], lineBreak) {
				lines[start+index] = ' '
			}
		}
		lines = append(lines, "\r\n"...)
	}
	return lines
}

// endHeader writes the fields that depend on the start of the body.
func (r *response) endHeader(bodyStart []byte) {
	r.isHeaderEnded, r.isChunked = true, r.declaredLength == unknownLength
	fields := append(r.buffers.output.AvailableBuffer(), r.buffers.getDateField()...)
	if r.isChunked {
		fields = append(fields, "\r\nTransfer-Encoding: chunked"...)
	} else if r.allowsBody() {
		fields = strconv.AppendInt(append(fields, "\r\nContent-Length: "...), r.declaredLength, 10)
	}
	if !r.hasContentType && len(bodyStart) > 0 {
		fields = append(append(fields, "\r\nContent-Type: "...), http.DetectContentType(bodyStart)...)
	}
	if r.isLast {
		fields = append(fields, "\r\nConnection: close"...)
	}
	r.buffers.output.Write(append(fields, "\r\n\r\n"...))
}

// reserveLength accounts for size more bytes of the body.
func (r *response) reserveLength(size int) error {
	r.WriteHeader(http.StatusOK)
	switch {
	case size > 0 && !r.allowsBody():
		return http.ErrBodyNotAllowed
	case r.declaredLength != unknownLength && r.writtenLength+int64(size) > r.declaredLength:
		return http.ErrContentLength
	}
	r.writtenLength += int64(size)
	return r.err
}

func (r *response) Write(data []byte) (int, error) {
	if err := r.reserveLength(len(data)); err != nil {
		return 0, err
	}
	if r.buffers.body.Len()+len(data) <= maxBufferedBodyBytes {
		return r.buffers.body.Write(data)
	}
	r.connection.estimateGuard.PrepareWrite(len(data))
	if err := r.flushBuffers(data, false); err != nil {
		return 0, err
	}
	return len(data), nil
}

// ReadFrom passes the body of WriteShared to the connection.
func (r *response) ReadFrom(source io.Reader) (size int64, err error) {
	r.WriteHeader(http.StatusOK)
	shared, isShared := source.(*sharedReader)
	if !isShared || r.declaredLength == unknownLength {
		return io.Copy(struct{ io.Writer }{r}, source)
	}
	if err := r.reserveLength(shared.Len()); err != nil {
		return 0, err
	}
	r.connection.estimateGuard.PrepareWrite(shared.Len())
	if r.flushBuffers(nil, true) == nil {
		size, r.err = r.connection.ReadFrom(shared)
	}
	return size, r.err
}

// flushBuffers sends the buffered bytes, and then unbuffered as a further part of the body.
func (r *response) flushBuffers(unbuffered []byte, isPrefix bool) error {
	output, body := &r.buffers.output, r.buffers.body.Bytes()
	if !r.isHeaderEnded && len(body) > 0 {
		r.endHeader(body)
	} else if !r.isHeaderEnded {
		r.endHeader(unbuffered)
	}
	isChunk := r.isChunked && len(body)+len(unbuffered) > 0
	if isChunk {
		fmt.Fprintf(output, "%x\r\n", len(body)+len(unbuffered))
	}
	output.Write(body)
	r.buffers.body.Reset()
	if encrypted, isTLS := r.connection.Conn.(*tlsConn); isTLS && isChunk && len(unbuffered) > 0 && encrypted.canJoinWrites() {
		if r.renewWriteDeadline(); r.err == nil {
			r.err = encrypted.writeChunk(r.connection.omitSentPrefix(output.Bytes()), unbuffered)
		}
		output.Reset()
		return r.err
	}
	if len(unbuffered) > 0 {
		r.sendBytes(output.Next(output.Len()), true)
		r.sendBytes(unbuffered, isChunk)
	}
	if isChunk {
		output.WriteString("\r\n")
	}
	r.sendBytes(output.Bytes(), isPrefix)
	output.Reset()
	return r.err
}

// sendBytes may leave data for the packet of the next write, if isPrefix promises one.
func (r *response) sendBytes(data []byte, isPrefix bool) {
	if r.err != nil || len(data) == 0 {
		return
	}
	r.renewWriteDeadline()
	if writer, isPrefixWriter := r.connection.Conn.(prefixWriter); isPrefix && isPrefixWriter {
		_, r.err = writer.WritePrefix(r.connection.omitSentPrefix(data))
	} else {
		_, r.err = r.connection.Write(data)
	}
}

// renewWriteDeadline applies the default deadline, unless r has one. Moving a timer costs 2% of a lookup, so it moves in steps.
func (r *response) renewWriteDeadline() {
	if !r.hasDeadline && (time.Until(r.connection.writeDeadline)-writeTimeout).Abs() > writeTimeoutTolerance {
		_ = r.SetWriteDeadline(time.Now().Add(writeTimeout)) // A closed socket fails the write.
	}
	r.hasDeadline = true
}

// holdResponse moves r to its connection, unless r has a deadline: from its handler, or because it has begun.
// A chunked one still needs r.header, which the worker's next response takes.
func (r *response) holdResponse() (isHeld bool) {
	if r.WriteHeader(http.StatusOK); r.hasDeadline || r.isChunked {
		return false
	}
	r.buffers.held = *r
	r.connection.heldResponse = &r.buffers.held
	return true
}

// finishResponse reports whether the response was complete and the connection may stay open.
func (r *response) finishResponse() bool {
	r.WriteHeader(http.StatusOK)
	if !r.isHeaderEnded && r.declaredLength == unknownLength {
		r.declaredLength = r.writtenLength
	}
	if r.flushBuffers(nil, false) == nil && r.isChunked {
		r.sendLastChunk()
	}
	responseBufferPool.Put(r.buffers)
	r.buffers = nil
	return r.err == nil && !r.isLast && (r.isChunked || r.writtenLength == r.declaredLength)
}

// The methods below are those of http.ResponseController.

func (r *response) FlushError() error {
	r.WriteHeader(http.StatusOK)
	return r.flushBuffers(nil, false)
}

func (r *response) SetWriteDeadline(deadline time.Time) error {
	r.hasDeadline, r.connection.writeDeadline = true, deadline
	return r.connection.SetWriteDeadline(deadline)
}

// SetReadDeadline has nothing to limit, because the request has no body.
func (r *response) SetReadDeadline(time.Time) error { return nil }
