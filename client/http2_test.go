package client

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestRetryLeavesTheConnectionOfACanceledRequestToAnHTTP2Proxy(t *testing.T) {
	addresses := make(chan string)
	proxy := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		addresses <- request.RemoteAddr
		<-request.Context().Done()
	}))
	proxy.EnableHTTP2 = true
	proxy.StartTLS()
	defer proxy.Close()
	transport, isUsed := newRotatingTransport(proxy.Client().Transport.(*http.Transport)), make(map[string]bool)
	defer transport.CloseIdleConnections()
	for range 2 {
		ctx, cancel := context.WithCancel(t.Context())
		go func() { isUsed[<-addresses] = true; cancel() }()
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, proxy.URL, nil)
		if _, err := transport.RoundTrip(request); ctx.Err() == nil {
			t.Fatalf("RoundTrip = %v, expected it to wait for its cancellation", err)
		}
	}
	if len(isUsed) != 2 {
		t.Errorf("connections = %v, expected one for each request", isUsed)
	}
}
