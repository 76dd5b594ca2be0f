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

// sendLastChunk ends a chunked body, with its trailers.
func (r *response) sendLastChunk() {
	lines := append(r.buffers.output.AvailableBuffer(), "0\r\n"...)
	for key, values := range r.header {
		if name, isTrailer := strings.CutPrefix(key, http.TrailerPrefix); isTrailer {
			for _, value := range values {
				lines = r.appendField(lines, name, value)
			}
		}
	}
	r.sendBytes(append(lines, emptyLine...), false)
}
