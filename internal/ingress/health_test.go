package ingress

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
)

func TestProbeTriesEachAddressOfAName(t *testing.T) {
	var healthyHost atomic.Value
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr).IP.String() != healthyHost.Load() {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	server.Start()
	defer server.Close()
	_, port, _ := net.SplitHostPort(server.Listener.Addr().String())
	second, err := net.Listen("tcp", net.JoinHostPort("127.0.0.2", port))
	if err != nil {
		t.Skip("the host has no second loopback address:", err)
	}
	defer second.Close()
	go func() { _ = server.Config.Serve(second) }()
	defer func(original func(context.Context, string) ([]string, error)) { lookUpHost = original }(lookUpHost)
	lookUpHost = func(context.Context, string) ([]string, error) { return []string{"127.0.0.1", "127.0.0.2"}, nil }
	service := newTestService(nil)
	service.options.DirectoryURLs = []string{"http://localhost:" + port}
	for host, isHealthy := range map[string]bool{"127.0.0.1": true, "127.0.0.2": true, "none": false} {
		healthyHost.Store(host)
		if err := service.probeDirectories(t.Context()); (err == nil) != isHealthy {
			t.Errorf("probe with the healthy address %s = %v, expected success: %t", host, err, isHealthy)
		}
	}
}
