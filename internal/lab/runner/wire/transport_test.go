package wire

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"net/textproto"
	"testing"
)

type testClient struct {
	*Transport
	server    *httptest.Server
	dialCount int
}

func startTestClient(t *testing.T) *testClient {
	c := &testClient{server: httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/processing" {
			writer.WriteHeader(http.StatusProcessing)
		}
		_, _ = io.WriteString(writer, request.URL.Path)
		if request.URL.Path == "/stall" {
			_ = http.NewResponseController(writer).Flush()
			<-request.Context().Done()
		}
	}))}
	c.Transport = NewTransport(func(ctx context.Context, address string) (net.Conn, error) {
		c.dialCount++
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	})
	t.Cleanup(c.server.Close)
	t.Cleanup(c.Close)
	return c
}

func (c *testClient) openBody(ctx context.Context, t *testing.T, path string) io.ReadCloser {
	t.Helper()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.server.URL+path, nil)
	if err != nil {
		t.Fatal(err)
	}
	response, err := c.RoundTrip(request)
	if err != nil {
		t.Fatal(err)
	}
	return response.Body
}

// checkExchange reads exactly the bytes of the body, as client.Viewer does.
func (c *testClient) checkExchange(t *testing.T, path string, expectedDialCount int) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	body, content := c.openBody(ctx, t, path), make([]byte, len(path))
	defer body.Close()
	if _, err := io.ReadFull(body, content); err != nil || string(content) != path || c.dialCount != expectedDialCount {
		t.Fatalf("body %q, error %v, %d dials; expected %q and %d dials", content, err, c.dialCount, path, expectedDialCount)
	}
}

func TestConnectionIsReusedUntilTheServerClosesIt(t *testing.T) {
	c := startTestClient(t)
	c.checkExchange(t, "/first", 1)
	c.checkExchange(t, "/second", 1)
	c.server.CloseClientConnections()
	c.checkExchange(t, "/third", 2)
}

func TestUnreadBodyIsNotMistakenForTheNextResponse(t *testing.T) {
	c := startTestClient(t)
	c.openBody(t.Context(), t, "/unread").Close()
	c.checkExchange(t, "/next", 2)
}

func TestCancellationInterruptsTheBody(t *testing.T) {
	c := startTestClient(t)
	ctx, cancel := context.WithCancel(t.Context())
	body := c.openBody(ctx, t, "/stall")
	cancel()
	if _, err := io.ReadAll(body); !errors.Is(err, context.Canceled) {
		t.Fatalf("read error = %v, expected %v", err, context.Canceled)
	}
	body.Close()
	c.checkExchange(t, "/next", 2)
}

func TestContextOfSeveralExchangesInterruptsALaterOne(t *testing.T) {
	c := startTestClient(t)
	ctx, cancel := context.WithCancel(t.Context())
	first := c.openBody(ctx, t, "/first")
	_, _ = io.Copy(io.Discard, first)
	first.Close()
	second := c.openBody(ctx, t, "/stall")
	defer second.Close()
	cancel()
	if _, err := io.ReadAll(second); !errors.Is(err, context.Canceled) || c.dialCount != 1 {
		t.Fatalf("read error = %v after %d dials, expected %v after 1", err, c.dialCount, context.Canceled)
	}
}

func TestInformationalResponseIsReportedAndSkipped(t *testing.T) {
	reportedStatus := 0
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{Got1xxResponse: func(status int, _ textproto.MIMEHeader) error {
		reportedStatus = status
		return nil
	}})
	body := startTestClient(t).openBody(ctx, t, "/processing")
	defer body.Close()
	if content, err := io.ReadAll(body); string(content) != "/processing" || reportedStatus != http.StatusProcessing {
		t.Fatalf("body %q, error %v, reported status %d; expected \"/processing\" after status 102", content, err, reportedStatus)
	}
}

func TestTransportsShareConnectionsUntilClose(t *testing.T) {
	c := startTestClient(t)
	shared := NewSharedConnections([]string{c.server.Listener.Addr().String()})
	for range 2 {
		c.Transport = &Transport{dial: c.dial, Shared: shared}
		c.checkExchange(t, "/shared", 1)
	}
	shared.Close()
	c.checkExchange(t, "/own", 2)
	c.checkExchange(t, "/own", 2)
	c.Close()
}
