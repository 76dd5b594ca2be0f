package httpserver

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"
)

func reportSharedWorker(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Result", fmt.Sprint(getConnection(request.Context()).isPolled, len(request.Header.Get("Cookie"))))
}

func TestRequestWithCookiesStaysOnSharedWorkers(t *testing.T) {
	for _, scheme := range []string{"http", "https"} {
		server := startServer(t, scheme, reportSharedWorker)
		for _, size := range []int{2100, 15000} {
			request, _ := http.NewRequest(http.MethodGet, server.url, nil)
			request.Header.Set("Cookie", strings.Repeat("c", size))
			response, err := server.client.Do(request)
			if expected := fmt.Sprint(true, size); err != nil || response.Header.Get("Result") != expected {
				t.Fatalf("%s: response = %v, %v; expected the result %q", scheme, response, err, expected)
			}
			response.Body.Close()
		}
	}
}

func TestRequestInSeveralPacketsStaysOnSharedWorkers(t *testing.T) {
	socket, err := net.Dial("tcp", startServer(t, "http", reportSharedWorker).listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	for packetSize := 5; packetSize < 45; packetSize++ {
		for packet := range slices.Chunk([]byte("\r\nGET / HTTP/1.1\r\nHost: a\r\nCookie: abc\r\n\r\n"), packetSize) {
			_, _ = socket.Write(packet) // ReadResponse reports a closed socket.
			time.Sleep(time.Millisecond)
		}
		if response, err := http.ReadResponse(bufio.NewReader(socket), nil); err != nil || response.Header.Get("Result") != "true 3" {
			t.Fatalf("packets of %d bytes: response = %v, %v; expected the result \"true 3\"", packetSize, response, err)
		}
	}
}
