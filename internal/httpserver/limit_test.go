package httpserver

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/testwait"
)

func TestConnectionAboveTheLimitIsClosed(t *testing.T) {
	limiter, err := newConnectionLimiter(slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	limiter.maxCount = 1
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	server.Config.ConnState = limiter.trackState
	server.Start()
	defer server.Close()
	sendRequest := func(transport *http.Transport) error {
		response, err := (&http.Client{Transport: transport}).Get(server.URL)
		if err != nil {
			return fmt.Errorf("request failed: %w", err)
		}
		return response.Body.Close()
	}
	first, second := &http.Transport{}, &http.Transport{}
	if err := sendRequest(first); err != nil {
		t.Fatal(err)
	}
	if sendRequest(second) == nil {
		t.Error("the second connection was served, expected it to be closed")
	}
	if err := sendRequest(first); err != nil {
		t.Errorf("the first connection was disturbed: %v", err)
	}
	first.CloseIdleConnections()
	testwait.WaitUntil(t, 10*time.Second, func() error { return sendRequest(second) })
}
