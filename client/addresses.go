package client

import (
	"context"
	"iter"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"sync"
)

// addressRotation opens each connection to a host name at the address after that of the previous one. A
// net.Dialer always starts at the first, and the kernel of a paused node there accepts every connection.
type addressRotation struct {
	dial       dialFunc
	lookUpHost func(ctx context.Context, network, host string) ([]netip.Addr, error)

	mu            sync.Mutex // Guards lastAddresses.
	lastAddresses map[string]netip.Addr
}

// rotatingTransport is the default transport of a client.
type rotatingTransport struct {
	*http.Transport
	rotation *addressRotation
}

func newRotatingTransport(base *http.Transport) rotatingTransport {
	transport := base.Clone()
	rotation := &addressRotation{dial: transport.DialContext, lookUpHost: net.DefaultResolver.LookupNetIP, lastAddresses: map[string]netip.Addr{}}
	if rotation.dial == nil {
		rotation.dial = new(net.Dialer).DialContext
	}
	transport.DialContext = rotation.dialNextAddress
	return rotatingTransport{transport, rotation}
}

func (r *addressRotation) dialNextAddress(ctx context.Context, network, address string) (net.Conn, error) {
	host, port, _ := net.SplitHostPort(address) // The dial reports a malformed address.
	if addresses := r.listAddresses(ctx, host); len(addresses) > 1 {
		r.mu.Lock()
		next := addresses[(slices.Index(addresses, r.lastAddresses[host])+1)%len(addresses)]
		r.lastAddresses[host] = next
		r.mu.Unlock()
		if connection, err := r.dial(ctx, network, net.JoinHostPort(next.String(), port)); err == nil || ctx.Err() != nil {
			return connection, err
		}
	}
	connection, err := r.dial(ctx, network, address)
	if _, parseErr := netip.ParseAddr(host); err == nil && parseErr != nil {
		if remote, isTCP := connection.RemoteAddr().(*net.TCPAddr); isTCP {
			r.mu.Lock()
			defer r.mu.Unlock()
			if _, isKnown := r.lastAddresses[host]; !isKnown {
				r.lastAddresses[host] = remote.AddrPort().Addr().Unmap()
			}
		}
	}
	return connection, err
}

// listAddresses returns the sorted addresses of host in the family of its first connection, which is known to
// work. It returns none before that connection.
func (r *addressRotation) listAddresses(ctx context.Context, host string) []netip.Addr {
	r.mu.Lock()
	last, isKnown := r.lastAddresses[host]
	r.mu.Unlock()
	if !isKnown {
		return nil
	}
	resolved, _ := r.lookUpHost(ctx, "ip", host) // The dial of the name reports a failure.
	var addresses []netip.Addr
	for _, address := range resolved {
		if address = address.Unmap(); address.Is4() == last.Is4() {
			addresses = append(addresses, address)
		}
	}
	slices.SortFunc(addresses, netip.Addr.Compare)
	return slices.Compact(addresses)
}

// listNodeURLs yields each of baseURLs once for each node that transport reaches by its host name.
func listNodeURLs(ctx context.Context, transport http.RoundTripper, baseURLs []string) iter.Seq[string] {
	rotating, isRotating := transport.(rotatingTransport)
	return func(yield func(string) bool) {
		for _, baseURL := range baseURLs {
			if !yield(baseURL) {
				return
			}
			if parsed, err := url.Parse(baseURL); err == nil && isRotating {
				for range len(rotating.rotation.listAddresses(ctx, parsed.Hostname())) - 1 {
					if !yield(baseURL) {
						return
					}
				}
			}
		}
	}
}

// closeDefaultTransport closes the idle connections of a transport that selectTransport has created.
func closeDefaultTransport(transport http.RoundTripper) {
	if rotating, isDefault := transport.(rotatingTransport); isDefault {
		rotating.CloseIdleConnections()
	}
}
