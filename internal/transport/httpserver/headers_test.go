package httpserver

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"
)

func dialServer(t *testing.T) net.Conn {
	server := startServer(t, "http", func(http.ResponseWriter, *http.Request) {})
	socket, err := net.Dial("tcp", server.listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { socket.Close() })
	return socket
}

func TestHeaderLimitIsExact(t *testing.T) {
	const format = "GET / HTTP/1.1\r\nHost: a\r\nPadding: %s\r\n\r\n"
	socket := dialServer(t)
	for _, step := range []struct{ size, expected int }{{maxHeaderBytes, http.StatusOK}, {maxHeaderBytes + 1, http.StatusRequestHeaderFieldsTooLarge}} {
		fmt.Fprintf(socket, format, strings.Repeat("a", step.size-len(format)+len("%s")))
		response, err := http.ReadResponse(bufio.NewReader(socket), nil)
		if err != nil {
			t.Fatal(err)
		}
		if response.Body.Close(); response.StatusCode != step.expected {
			t.Errorf("status for %d bytes = %d, expected %d", step.size, response.StatusCode, step.expected)
		}
	}
}

func TestLateFirstByteDoesNotExtendTheHeaderTimeout(t *testing.T) {
	t.Parallel()
	socket := dialServer(t)
	time.Sleep(readHeaderTimeout * 7 / 10)
	_, _ = io.WriteString(socket, "GET / HTTP/1.1\r\n") // The read below shows any failure.
	time.Sleep(readHeaderTimeout * 7 / 10)
	_, _ = io.WriteString(socket, "Host: a\r\n\r\n")
	if response, err := http.ReadResponse(bufio.NewReader(socket), nil); err == nil {
		if response.Body.Close(); response.StatusCode == http.StatusOK {
			t.Errorf("headers that took %v were accepted", readHeaderTimeout*14/10)
		}
	}
}
