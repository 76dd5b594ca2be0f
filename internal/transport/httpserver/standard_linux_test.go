package httpserver

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/testkit/knownissue"
	"bitlark.example/bitlark/internal/timing"
)

// countServedUploads pipelines uploadCount uploads, and returns how many reach the handler. If exitsEarly, the client closes its
// socket before the first response, and otherwise after the last.
func countServedUploads(t *testing.T, uploadCount int, exitsEarly bool) int {
	var servedCount atomic.Int64
	accepted, mayRespond := make(chan *connection, 1), make(chan struct{})
	server := startServer(t, "http", func(writer http.ResponseWriter, request *http.Request) {
		c := getConnection(request.Context())
		if count := servedCount.Add(1); count == 1 {
			accepted <- c
			<-mayRespond
		} else if exitsEarly { // The closed socket resets the first response.
			for !isReset(c.socket) && timing.SleepFor(t.Context(), time.Millisecond) {
			}
		}
		writer.WriteHeader(http.StatusNoContent)
	})
	socket, err := net.Dial("tcp", server.listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	const upload = "PUT / HTTP/1.1\r\nHost: node\r\nUser-Agent: Lavf\r\nContent-Length: 1\r\n%s\r\na"
	fmt.Fprint(socket, strings.Repeat(fmt.Sprintf(upload, ""), uploadCount-1)+fmt.Sprintf(upload, "Connection: close\r\n"))
	c := <-accepted
	if exitsEarly {
		socket.Close()
	}
	close(mayRespond)
	_, _ = io.Copy(io.Discard, socket) // It fails at once if exitsEarly.
	c.server.open.Wait()
	return int(servedCount.Load())
}

// With -http_persistent 1, ffmpeg exits after its last request without waiting for any response.
func TestPipelinedUploadsOutlastTheirSender(t *testing.T) {
	const uploadCount = 4 // Two files, each with its playlist.
	if count := countServedUploads(t, uploadCount, false); count != uploadCount {
		t.Fatalf("%d uploads of a connected client are served, expected %d", count, uploadCount)
	}
	if count := countServedUploads(t, uploadCount, true); count != uploadCount {
		t.Errorf("%d uploads of a disconnected client are served, expected %d", count, uploadCount)
	}
}

// The part of a body that exceeds the receive window stays in the sender's closed socket, which the first response resets.
func TestLargePipelinedUploadOutlastsItsSender(t *testing.T) {
	const bodySize = 512 << 10
	var receivedSize atomic.Int64
	accepted, mayRespond := make(chan *connection, 1), make(chan struct{})
	server := startServer(t, "http", func(writer http.ResponseWriter, request *http.Request) {
		if c := getConnection(request.Context()); request.ContentLength == 1 {
			accepted <- c
			<-mayRespond
		} else {
			for !isReset(c.socket) && timing.SleepFor(t.Context(), time.Millisecond) {
			}
			size, _ := io.Copy(io.Discard, request.Body)
			receivedSize.Store(size)
		}
		writer.WriteHeader(http.StatusNoContent)
	})
	socket, err := net.Dial("tcp", server.listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	const upload = "PUT / HTTP/1.1\r\nHost: node\r\nUser-Agent: Lavf\r\nContent-Length: %d\r\n\r\n%s"
	fmt.Fprintf(socket, upload, 1, "a")
	c := <-accepted
	if err := c.Conn.(interface{ SetReadBuffer(size int) error }).SetReadBuffer(bodySize / 8); err != nil { // The host's default may hold the body.
		t.Error(err)
	}
	_ = socket.SetWriteDeadline(time.Now().Add(10 * time.Second)) // The socket is open.
	_, err = fmt.Fprintf(socket, upload, bodySize, strings.Repeat("a", bodySize))
	socket.Close()
	close(mayRespond)
	c.server.open.Wait()
	if err != nil {
		t.Skipf("the socket's buffers do not hold %d bytes: %v", bodySize, err)
	}
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if actual := receivedSize.Load(); actual != bodySize {
			t.Errorf("the handler has read %d bytes, expected %d", actual, bodySize)
		}
	})
}
