package httpserver

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"
)

func TestOnlyTheFirstRequestStartsWithItsConnection(t *testing.T) {
	starts := make(chan time.Time, 1)
	server := startServer(t, "http", func(_ http.ResponseWriter, request *http.Request) { starts <- GetRequestStart(request) })
	socket, err := net.Dial("tcp", strings.TrimPrefix(server.url, "http://"))
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	server.fetchBody(t, "/") // Its connection is accepted after socket.
	previous, reader := <-starts, bufio.NewReader(socket)
	for _, isFirst := range []bool{true, false} {
		_, _ = io.WriteString(socket, "PUT / HTTP/1.1\r\nHost: node\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n")
		response, err := http.ReadResponse(reader, nil)
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
		if actual := (<-starts).Before(previous); actual != isFirst {
			t.Errorf("the request starts before that of a later connection = %v, expected %v", actual, isFirst)
		}
	}
}
