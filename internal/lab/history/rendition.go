package history

import (
	"net/http"
	"strings"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/lab/workload"
)

// Each rendition is checked as a stream of its own, so every promise is checked for each. A viewer's position and deadlines
// continue across a change of rendition.

// NameRendition returns the name under which a history has rendition of stream.
func NameRendition(stream, rendition string) string {
	if rendition == "" || rendition == workload.DefaultRendition {
		return stream
	}
	return stream + "/" + rendition
}

// getStreamName is the inverse of NameRendition for the stream.
func getStreamName(name string) string {
	stream, _, _ := strings.Cut(name, "/")
	return stream
}

// getRequestedRendition reads the query, or the prefix of an HLS session's file.
func getRequestedRendition(request *http.Request) string {
	path := request.URL.Path
	if rendition, _, found := strings.Cut(path[strings.LastIndexByte(path, '/')+1:], "~"); found {
		return rendition
	}
	_, value, _ := strings.Cut("&"+request.URL.RawQuery, "&"+api.QueryRendition+"=")
	value, _, _ = strings.Cut(value, "&")
	return value
}

// followRendition continues the session in the rendition of exchange, if a response has that. A server may answer with the viewer's
// previous rendition instead of the requested one. The content of any other conflicts with that of the requested one.
func (s *session) followRendition(exchange *Exchange) {
	if exchange.Stream == s.stream || getStreamName(exchange.Stream) != getStreamName(s.stream) {
		return
	}
	if isAnswered := exchange.Number != 0 || exchange.Status == http.StatusNoContent; isAnswered && exchange.ServedRendition != s.stream {
		s.stream = strings.Clone(exchange.Stream)
	}
	exchange.Stream = s.stream
}
