package httpserver

import (
	"net/http"
	"strings"
)

// suspendedBody is all that remains of a chunked response while its request is suspended.
type suspendedBody struct{ isOpen, isLast bool }

// suspendBody sends the buffered bytes of r and frees its buffers. After a failure the continuation runs with an ended context.
func (r *response) suspendBody() {
	if r.flushBuffers(nil, false) != nil || !r.isChunked {
		r.connection.abortConnection()
	}
	r.connection.suspendedBody = suspendedBody{isOpen: true, isLast: r.isLast}
	responseBufferPool.Put(r.buffers)
	r.buffers = nil
}

// resumeBody makes r the continuation of the connection's suspended response.
func (r *response) resumeBody() {
	r.status, r.buffers = http.StatusOK, responseBufferPool.Get().(*responseBuffers)
	r.isHeaderEnded, r.isChunked, r.isLast = true, true, r.connection.suspendedBody.isLast
	r.connection.suspendedBody = suspendedBody{}
}

// WriteLastChunk writes data, which ends a response without a Content-Length, and the trailer name with value.
// The end of the body needs no system call or packet of its own. The handler must not write again.
func WriteLastChunk(writer http.ResponseWriter, data []byte, name, value string) error {
	simple, isSimple := writer.(*response)
	if !isSimple {
		_, err := writer.Write(data)
		writer.Header()[http.TrailerPrefix+name] = []string{value}
		return err
	}
	if err := simple.reserveLength(len(data)); err != nil {
		return err
	}
	simple.header[http.TrailerPrefix+name], simple.needsLastChunk = []string{value}, true
	if len(data) <= maxBufferedBodyBytes {
		simple.buffers.body.Write(data)
		data = nil
	}
	err := simple.flushBuffers(data, false)
	simple.isBodyEnded = true
	return err
}

// appendLastChunk appends the end of a chunked body, with its trailers.
func (r *response) appendLastChunk(lines []byte) []byte {
	lines = append(lines, "0\r\n"...)
	for key, values := range r.header {
		if name, isTrailer := strings.CutPrefix(key, http.TrailerPrefix); isTrailer {
			for _, value := range values {
				lines = r.appendField(lines, name, value)
			}
		}
	}
	return append(lines, emptyLine...)
}
