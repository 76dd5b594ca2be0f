package client

import (
	"context"
	"net/http"
	"sync"
	"time"
)

// backupRequestInterval is below the 30 s after which a node closes an idle connection.
const backupRequestInterval = 20 * time.Second

// backupConnection keeps an idle HTTPS connection to the stream's backup in the transport. The first upload after
// a failure of the owner then needs no handshake with a distant server, which many viewers are about to connect to.
type backupConnection struct {
	mu          sync.Mutex // Guards the fields below.
	baseURL     string
	requestedAt time.Time
	// stopRequest, unless nil, cancels the latest request and waits for its goroutine.
	stopRequest func()
}

// keepOpen starts a request to baseURL, unless the previous one went there and is recent.
func (c *backupConnection) keepOpen(transport http.RoundTripper, baseURL string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if isPlainURL(baseURL) || baseURL == c.baseURL && time.Since(c.requestedAt) < backupRequestInterval {
		return
	}
	if c.stopRequest != nil {
		c.stopRequest()
	}
	ctx, cancel := context.WithTimeout(context.Background(), uploadIdleTimeout)
	var requests sync.WaitGroup
	c.baseURL, c.requestedAt, c.stopRequest = baseURL, time.Now(), func() { cancel(); requests.Wait() }
	requests.Go(func() {
		defer cancel()
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, joinURL(baseURL, "/healthz"), nil)
		if err != nil {
			return
		}
		if response, err := transport.RoundTrip(request); err == nil { // After an error, an upload opens the connection.
			discardBody(response)
			response.Body.Close()
		}
	})
}

func (c *backupConnection) cancelRequest() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.stopRequest != nil {
		c.stopRequest()
	}
}
