package httpserver

import (
	"bytes"
	"net/http"
	"sync/atomic"
)

const (
	lengthField   = "content-length"
	encodingField = "transfer-encoding"
)

// framingScanner finds the two fields that delimit a body in the input of a connection. RFC 9112, section 6.1,
// requires closing the connection after a request with both, and net/http hides one of them from the handler.
// A match in another request or in a body only costs a new connection.
type framingScanner struct {
	hasLength, hasEncoding atomic.Bool // net/http reads while the handler runs.

	lineStart     [len(encodingField)]byte
	lineStartSize int
}

func (s *framingScanner) scanInput(input []byte) {
	for line := range bytes.Lines(input) {
		s.lineStartSize += copy(s.lineStart[s.lineStartSize:], line)
		if s.hasLinePrefix(lengthField) {
			s.hasLength.Store(true)
		} else if s.hasLinePrefix(encodingField) {
			s.hasEncoding.Store(true)
		}
		if line[len(line)-1] == '\n' {
			s.lineStartSize = 0
		}
	}
}

func (s *framingScanner) hasLinePrefix(prefix string) bool {
	return s.lineStartSize >= len(prefix) && bytes.EqualFold(s.lineStart[:len(prefix)], []byte(prefix))
}

// isAmbiguous reports whether a proxy may have found another end of request than net/http.
func (s *framingScanner) isAmbiguous(request *http.Request) bool {
	return s.hasEncoding.Load() && (s.hasLength.Load() || !request.ProtoAtLeast(1, 1))
}
