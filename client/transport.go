package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync/atomic"

	"bitlark.example/bitlark/internal/transport/hedgeddial"
)

type requestContextKey struct{}

// hedgesDialKey is the context key of an *atomic.Bool that permits a second dial. A request without one permits it.
type hedgesDialKey struct{}

// viewerTransport passes each request's context to the dialers of its http.Transport.
type viewerTransport struct {
	*http.Transport
	// next is Transport, or a rotatingTransport of it.
	next http.RoundTripper
}

// NewViewerTransport returns a clone of base on which a canceled request also ends its handshake.
// An http.Transport completes that handshake for later use, which adds load to a slow node.
// A TCP handshake without an answer after 60 ms gets a second dial, and the first connection wins. A Viewer
// omits it once its handshakes are late.
func NewViewerTransport(base *http.Transport) http.RoundTripper {
	transport := base.Clone()
	dial, dialTLS := transport.DialContext, transport.DialTLSContext
	if dial == nil {
		dial = new(net.Dialer).DialContext
	}
	dial = hedgeDials(dial)
	if dialTLS == nil {
		dialTLS = func(ctx context.Context, network, address string) (net.Conn, error) {
			socket, err := dial(ctx, network, address)
			if err != nil {
				return nil, err
			}
			config := cmp.Or(transport.TLSClientConfig.Clone(), &tls.Config{})
			host, _, _ := net.SplitHostPort(address) // The dial has validated address.
			config.ServerName = cmp.Or(config.ServerName, host)
			connection := tls.Client(socket, config)
			if err := connection.HandshakeContext(ctx); err != nil {
				socket.Close()
				return nil, err
			}
			return connection, nil
		}
	}
	transport.DialContext, transport.DialTLSContext = bindToRequest(dial), bindToRequest(dialTLS)
	return viewerTransport{transport, transport}
}

type dialFunc func(ctx context.Context, network, address string) (net.Conn, error)

func hedgeDials(dial dialFunc) dialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		if hedgesDial, isSet := ctx.Value(hedgesDialKey{}).(*atomic.Bool); isSet && !hedgesDial.Load() {
			return dial(ctx, network, address)
		}
		return hedgeddial.HedgeDial(ctx, func(ctx context.Context) (net.Conn, error) { return dial(ctx, network, address) })
	}
}

func bindToRequest(dial dialFunc) dialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		return dial(ctx.Value(requestContextKey{}).(context.Context), network, address)
	}
}

func (t viewerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx := request.Context()
	return t.next.RoundTrip(request.WithContext(context.WithValue(ctx, requestContextKey{}, ctx)))
}
