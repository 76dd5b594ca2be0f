// Package http1 restricts outgoing requests to HTTP/1.1, where a canceled request closes its connection. In HTTP/2 it
// resets only a stream, so retries and hedges would keep using a connection that is lost without a reset.
package http1

import "net/http"

// CloneTransport returns a copy of base that does not offer HTTP/2.
func CloneTransport(base *http.Transport) *http.Transport {
	transport := base.Clone()
	transport.Protocols, transport.TLSNextProto = new(http.Protocols), nil
	transport.Protocols.SetHTTP1(true)
	if transport.TLSClientConfig != nil { // Clone has added h2.
		transport.TLSClientConfig.NextProtos = nil
	}
	return transport
}
