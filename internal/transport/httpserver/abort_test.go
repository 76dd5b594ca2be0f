package httpserver

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/transport/peer/peertest"
	"bitlark.example/bitlark/internal/transport/rawsocket"
)

func TestAbortRequestEndsABlockedWrite(t *testing.T) {
	listener, err := rawsocket.ListenTCP("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	written := make(chan error, 1)
	handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(time.Hour))
		time.AfterFunc(200*time.Millisecond, func() { AbortRequest(request.Context()) })
		writer.Header().Set("Content-Length", "67108864")
		written <- WriteShared(writer, make([]byte, 64<<20))
	})
	peertest.StartService(t, func(ctx context.Context) error {
		return Serve(ctx, listener, handler, Options{Logger: slog.New(slog.DiscardHandler)})
	})
	client, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	if _, err := io.WriteString(client, "GET / HTTP/1.1\r\nHost: server\r\n\r\n"); err != nil {
		t.Fatal(err)
	}
	select {
	case err := <-written:
		if err == nil {
			t.Error("the write to a client that reads nothing succeeded, expected an error")
		}
	case <-time.After(30 * time.Second):
		t.Error("the write is still blocked after 30 s")
	}
}
