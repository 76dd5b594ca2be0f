package httpserver

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"regexp"
	"strings"
	"testing"
)

func TestConnectionClosesAfterAmbiguousFraming(t *testing.T) {
	server := startServer(t, "http", func(_ http.ResponseWriter, request *http.Request) { _, _ = io.Copy(io.Discard, request.Body) })
	const chunked = "Host: a\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n"
	for request, expectsClose := range map[string]bool{
		"PUT / HTTP/1.1\r\n" + chunked:                            false,
		"PUT / HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\n\r\nx": false,
		"PUT / HTTP/1.1\r\ncontent-LENGTH: 5\r\n" + chunked:       true,
		"PUT / HTTP/1.0\r\nConnection: keep-alive\r\n" + chunked:  true,
	} {
		socket, err := net.Dial("tcp", server.listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		_, _ = io.WriteString(socket, request+simpleRequest) // ReadResponse reports a closed socket.
		reader := bufio.NewReader(socket)
		if response, err := http.ReadResponse(reader, nil); err != nil || response.StatusCode != http.StatusOK {
			t.Fatalf("response to %q = %v, %v; expected 200", request, response, err)
		}
		if _, err := http.ReadResponse(reader, nil); (err != nil) != expectsClose {
			t.Errorf("error of the request after %q = %v, expected a closed connection = %t", request, err, expectsClose)
		}
		socket.Close()
	}
}

func FuzzFramingScannerIsIndependentOfReadSizes(f *testing.F) {
	f.Add("PUT / HTTP/1.1\r\nContent-Length: 1\r\nTransfer-Encoding: chunked\r\n", uint(20))
	lengthPattern := regexp.MustCompile(`(?im)^content-length`)
	f.Fuzz(func(t *testing.T, input string, offset uint) {
		var scanner framingScanner
		offset %= uint(len(input) + 1)
		scanner.scanInput([]byte(input[:offset]))
		scanner.scanInput([]byte(input[offset:]))
		if scanner.hasLength.Load() != lengthPattern.MatchString(input) || strings.Contains(input, "\nTransfer-Encoding:") && !scanner.hasEncoding.Load() {
			t.Errorf("%q, split at %d: hasLength = %t, hasEncoding = %t", input, offset, scanner.hasLength.Load(), scanner.hasEncoding.Load())
		}
	})
}
