package httpserver

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"
)

// The listener accepts nothing at first, like that of a paused process.
func TestRequestsKeepTheirTimesAcrossAPause(t *testing.T) {
	const requestCount, delay = 3, 100 * time.Millisecond
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	type interval struct{ start, end time.Time }
	var sent [requestCount]interval
	for index := range sent {
		sent[index].start = time.Now()
		socket, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		time.Sleep(delay)
		sent[index].end = time.Now()
		_, _ = io.WriteString(socket, "PUT / HTTP/1.1\r\nHost: node\r\nContent-Length: 1\r\n\r\n"+string(rune(index)))
		socket.Close()
		time.Sleep(delay)
	}
	resumedAt, served := time.Now(), make(chan struct{}, requestCount)
	var actual [requestCount]interval
	ctx, stop := context.WithCancel(t.Context())
	result := make(chan error)
	go func() {
		result <- Serve(ctx, listener, http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			body, _ := io.ReadAll(request.Body)
			actual[body[0]] = interval{GetRequestStart(request), GetRequestEnd(request)}
			served <- struct{}{}
		}), Options{Logger: slog.New(slog.DiscardHandler)})
	}()
	for range requestCount {
		<-served
	}
	stop()
	if err := <-result; err != nil {
		t.Errorf("Serve = %v", err)
	}
	// A busy machine can delay a measurement, so only the oldest request has an upper bound, which is far from its times.
	if !actual[0].start.Before(resumedAt) || !actual[0].end.Before(resumedAt) {
		t.Errorf("the first request lasts from %v to %v, expected times before the end of the pause at %v", actual[0].start, actual[0].end, resumedAt)
	}
	for index, expected := range sent {
		if actual[index].start.Before(expected.start.Add(-delay/2)) || actual[index].end.Before(expected.end.Add(-delay/2)) {
			t.Errorf("request %d has the times %v, expected at least %v", index, actual[index], expected)
		}
	}
}
