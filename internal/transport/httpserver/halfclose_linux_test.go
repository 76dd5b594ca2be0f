package httpserver

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"testing"
	"time"
)

func TestRequestIsAnsweredAfterHalfClose(t *testing.T) {
	for _, scheme := range []string{"http", "https"} {
		started := make(chan struct{}, 1)
		server := startServer(t, scheme, func(writer http.ResponseWriter, request *http.Request) {
			started <- struct{}{}
			continuation := continuationFunc(func(ctx context.Context, writer http.ResponseWriter) { fmt.Fprint(writer, ctx.Err()) })
			SuspendRequest(request.Context(), writer, continuation, func(resumer Resumer) { time.AfterFunc(100*time.Millisecond, resumer.ResumeRequest) })
		})
		for _, path := range []string{"/", fallbackPath} {
			for _, waitsForHandler := range []bool{false, true} {
				c := server.openConnection(t)
				if c.sendRequest(path); waitsForHandler {
					<-started
				}
				if err := c.socket.Conn.(*net.TCPConn).CloseWrite(); err != nil {
					t.Fatal(err)
				}
				if c.expectBody(t, "<nil>"); !waitsForHandler {
					<-started
				}
				_ = c.SetReadDeadline(time.Now().Add(idleTimeout / 2)) // A failure appears in the read.
				if _, err := c.reader.ReadByte(); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
					t.Errorf("%s: the read after the response ended with %v, expected the end of the connection", scheme, err)
				}
			}
		}
	}
}

// The first request blocks the connection, as a pause of the process would.
func TestRequestThatWasGivenUpBeforeItsStartHasAnEndedContext(t *testing.T) {
	for _, method := range []string{http.MethodGet, http.MethodDelete} {
		results := make(chan error)
		server := startServer(t, "http", func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path != "/first" {
				results <- request.Context().Err()
				return
			}
			writer.Header().Set("Content-Length", "0")
			_ = http.NewResponseController(writer).Flush() // A failure fails the client's read.
			for !getConnection(request.Context()).setFINReaction(finIgnored) {
				time.Sleep(time.Millisecond)
			}
		})
		c := server.openConnection(t)
		c.sendRequest("/first")
		c.expectBody(t, "")
		fmt.Fprintf(c, "%s / HTTP/1.1\r\nHost: a\r\n\r\n", method)
		if c.Close(); <-results == nil {
			t.Errorf("the context of a %s has not ended", method)
		}
	}
}
